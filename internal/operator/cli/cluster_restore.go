package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

// restoreReport is the output of "cluster restore".
type restoreReport struct {
	CapturedAt time.Time `json:"captured_at"`
	// Loss is nil if no previous cluster was named.
	Loss     *cluster.Loss `json:"loss,omitempty"`
	LegsFile string        `json:"legs_file,omitempty"`
	// LossDirectory is the argument of "cluster reapply".
	LossDirectory string `json:"loss_directory,omitempty"`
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
ledgers that survive and lists each claimed leg and each write that the restore undoes.
"cervane cluster reapply" then repeats those writes on the new cluster.

The new cluster has new credentials, and its ledgers move no money until
"cervane cluster reapply" or "cervane ledger resume all". Only the latter
resumes cycles. It is local unless --hosts is given.`,
		Example: "  cervane cluster restore backups/monday restored --previous production",
		Args:    cobra.ExactArgs(2),
	}
	deployment := addDeploymentFlags(command)
	command.Flags().StringVar(&previousCluster, "previous", "", "cluster `file` of the cluster that was backed up")
	command.Flags().StringVar(&outputDirectory, "output", "restore-loss",
		"new `directory` for the lists of lost legs and writes")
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
			if err := backup.ReadUsedIndex(outputDirectory); err != nil {
				return err
			}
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

func (r *restoreReport) measureLoss(
	command *cobra.Command, backup *cluster.Backup, previousCluster, outputDirectory string,
) error {
	previous, err := cluster.Open(previousCluster)
	if err != nil {
		return err
	}
	defer previous.Close()
	r.LegsFile = filepath.Join(outputDirectory, dayfile.LegsFile)
	r.LossDirectory = outputDirectory
	loss, err := previous.WriteLossReport(command.Context(), backup, outputDirectory)
	r.Loss = &loss
	return err
}

func (r restoreReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "The backup ends at %s. A restore undoes every later write and settled cycle.\n",
		r.CapturedAt.Format(time.RFC3339))
	if r.Loss == nil {
		fmt.Fprintln(writer, "The size of that loss is unknown. If any ledger survives, measure it with --previous.")
	} else {
		fmt.Fprintf(writer,
			"Since then, the previous cluster has claimed %d legs (listed in %s) and made %d other changes (%s).\n",
			r.Loss.ClaimedLegCount, r.LegsFile, r.Loss.OtherChangeCount, r.LossDirectory)
		writeUnknownLoss(writer, *r.Loss)
	}
	if r.Directory != "" {
		fmt.Fprintf(writer, "Restored into %s, with every ledger paused. Stop the previous cluster, start this one,\n"+
			"and run \"cervane cluster reapply\". No cycle settles until you run \"cervane ledger resume all\".\n",
			r.Directory)
	}
}

func writeUnknownLoss(writer io.Writer, loss cluster.Loss) {
	for _, ledger := range slices.Sorted(maps.Keys(loss.UnreadLedgers)) {
		fmt.Fprintf(writer, "The loss on ledger %d is not fully known: %s.\n", ledger, loss.UnreadLedgers[ledger])
	}
	if loss.UnreadLegCount > 0 {
		fmt.Fprintf(writer, "The shards have settled %d more legs there; the report lists them in %s.\n",
			loss.UnreadLegCount, filepath.Join(cluster.UnreadLegsDirectory, dayfile.LegsFile))
	}
	for _, shard := range slices.Sorted(maps.Keys(loss.UnreadShards)) {
		fmt.Fprintf(writer, "The legs that shard %d has settled there are not fully known: %s.\n", shard,
			loss.UnreadShards[shard])
	}
	if loss.UnreadRegistry != "" {
		fmt.Fprintf(writer, "The loss in the registry of members is not fully known: %s.\n", loss.UnreadRegistry)
	}
}
