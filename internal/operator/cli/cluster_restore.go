package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restoreReport is the output of "cluster restore".
type restoreReport struct {
	CapturedAt time.Time `json:"captured_at"`
	// Loss is nil if no previous cluster was named.
	Loss     *cluster.Loss `json:"loss,omitempty"`
	LegsFile string        `json:"legs_file,omitempty"`
	// Directory is empty unless the cluster was restored.
	Directory string `json:"directory,omitempty"`
}

func newClusterRestoreCommand() *cobra.Command {
	var (
		previousCluster, outputDirectory string
		acceptLoss                       bool
	)
	command := &cobra.Command{
		Use:   "restore BACKUP DIRECTORY",
		Short: "Create a new cluster from a backup",
		Long: `Create a new cluster in DIRECTORY, with the state of BACKUP.

Everything that followed the backup is lost, settled cycles included. Without
--accept-loss, the command only reports that loss. With --previous, it reads the
ledgers that survive and lists each claimed leg that the restore undoes.

The new cluster has new credentials, and its ledgers are paused until
"cervane ledger resume all". It is local unless --hosts is given.`,
		Example: "  cervane cluster restore backups/monday restored --previous production",
		Args:    cobra.ExactArgs(2),
	}
	deployment := addDeploymentFlags(command)
	command.Flags().StringVar(&previousCluster, "previous", "", "cluster `file` of the cluster that was backed up")
	command.Flags().StringVar(&outputDirectory, "output", "restore-loss", "`directory` for the legs.csv of the undone legs")
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "restore, and lose what followed the backup")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		backup, err := cluster.OpenBackup(arguments[0])
		if err != nil {
			return err
		}
		report := restoreReport{CapturedAt: backup.CapturedAt}
		if previousCluster != "" {
			if err := report.measureLoss(command, backup, previousCluster, outputDirectory); err != nil {
				return err
			}
		}
		if acceptLoss {
			if _, err := backup.Restore(command.Context(), arguments[1], *deployment); err != nil {
				return err
			}
			report.Directory = arguments[1]
		}
		if err := printResult(command, report, report.writeText); err != nil || acceptLoss {
			return err
		}
		if previousCluster != "" {
			return errors.New("nothing was restored; to proceed, replace --previous with --accept-loss")
		}
		return errors.New("nothing was restored; to proceed, add --accept-loss")
	}
	return command
}

func (r *restoreReport) measureLoss(command *cobra.Command, backup *cluster.Backup, previousCluster, outputDirectory string) error {
	previous, err := cluster.Open(previousCluster)
	if err != nil {
		return err
	}
	defer previous.Close()
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	// An earlier list may come from ledgers that have been lost since.
	r.LegsFile = filepath.Join(outputDirectory, dayfile.LegsFile)
	if _, err := os.Stat(r.LegsFile); err == nil {
		return fmt.Errorf("%s exists; choose another --output directory", r.LegsFile)
	}
	var format dayfile.Format
	for _, ledger := range backup.Settings.GetLedgers() {
		format.DecimalPlaces = append(format.DecimalPlaces, ledger.Decimals)
	}
	legsFile, err := format.CreateLegFile(outputDirectory)
	if err != nil {
		return err
	}
	loss, err := previous.MeasureLoss(command.Context(), backup, func(event *pb.LegEvent) { writeClaimedLeg(legsFile, event) })
	r.Loss = &loss
	return errors.Join(err, legsFile.Close())
}

func writeClaimedLeg(legsFile *dayfile.File[dayfile.LegRow], event *pb.LegEvent) {
	for _, allocation := range event.Leg.Allocations {
		legsFile.Write(dayfile.LegRow{
			CycleID:        swap.FormatCycleID(event.Terms.Hashlock),
			LegIndex:       int(event.Status.LegIndex),
			Ledger:         event.Leg.Ledger,
			Payer:          event.Leg.Payer,
			Payee:          event.Leg.Payee,
			ObligationID:   allocation.ObligationId,
			Amount:         allocation.Amount,
			State:          "CLAIMED",
			TimeoutMS:      swap.GetLegTimeoutMS(event.Terms, int(event.Status.LegIndex)),
			FinalTimeoutMS: swap.GetFinalTimeoutMS(event.Terms),
			ReleasedAtMS:   event.Status.ReleasedAtMs,
		})
	}
}

func (r restoreReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "The backup ends at %s. A restore undoes every later write and settled cycle.\n", r.CapturedAt.Format(time.RFC3339))
	if r.Loss == nil {
		fmt.Fprintln(writer, "The size of that loss is unknown. If any ledger survives, measure it with --previous.")
	} else {
		fmt.Fprintf(writer, "Since then, the previous cluster has claimed %d legs (listed in %s) and made %d other changes.\n",
			r.Loss.ClaimedLegCount, r.LegsFile, r.Loss.OtherChangeCount)
		for _, ledger := range slices.Sorted(maps.Keys(r.Loss.UnreadLedgers)) {
			fmt.Fprintf(writer, "The loss on ledger %d is not fully known: %s.\n", ledger, r.Loss.UnreadLedgers[ledger])
		}
	}
	if r.Directory != "" {
		fmt.Fprintf(writer, "Restored into %s, with every ledger paused. Stop the previous cluster, start this one, reconcile, then run \"cervane ledger resume all\".\n", r.Directory)
	}
}
