package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterRestoreCommand() *cobra.Command {
	var acceptLoss bool
	command := &cobra.Command{
		Use:   "restore BACKUP DIRECTORY",
		Short: "Create a new cluster from a backup",
		Long: `Create a new cluster in DIRECTORY, with the last consistent state in BACKUP, or the
last one up to --time. Everything after that state is lost, settled cycles included.
Without --accept-loss, the command only reports its time. A single lost group needs
no restore: it rebuilds from its log archive, or see "cervane cluster accept-loss".

The new cluster has new credentials, and its ledgers move no money until
"cervane ledger resume all". It is local unless --hosts is given. The other options
of "cluster init" default to those of the cluster that was backed up.`,
		Example: "  cervane cluster restore s3:https://s3.example.com/backups/production restored --key backup.key --accept-loss",
		Args:    cobra.ExactArgs(2),
	}
	flags := addBackupFlags(command, addClusterFlag(command))
	flags.addTimeFlag(command)
	deployment := addDeploymentFlags(command, cluster.Deployment{})
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "restore, and lose what followed the state")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// The replay needs as much space as one replica of each group, which the system's directory may lack.
		for _, directory := range []string{filepath.Dir(filepath.Clean(arguments[1])), arguments[1]} {
			if info, err := os.Stat(directory); err == nil && info.IsDir() && acceptLoss {
				flags.defaultWorkDirectory = directory
			}
		}
		opened, state, err := flags.openState(command, arguments[0])
		if err != nil {
			return err
		}
		defer opened.Close()
		report, isArchived, joinCommands := backupReport{ClusterID: opened.ClusterID, CapturedAt: state.Time.UTC()}, false, ""
		if acceptLoss {
			restored, err := opened.Restore(command.Context(), state, arguments[1], *deployment)
			if err != nil {
				return err
			}
			report.Directory, isArchived = arguments[1], restored.Settings.ArchiveCount > 0
			if len(deployment.Hosts) > 0 {
				if report.JoinTokens, joinCommands, err = issueJoinTokens(command.Context(), arguments[1]); err != nil {
					return err
				}
				joinCommands += "\n"
			}
		}
		err = printResult(command, report, func(writer io.Writer) {
			writeRestoreReport(writer, report, isArchived)
			fmt.Fprint(writer, joinCommands)
		})
		if err != nil || acceptLoss {
			return err
		}
		return errors.New("nothing was restored; to proceed, add --accept-loss")
	}
	return command
}

func writeRestoreReport(writer io.Writer, report backupReport, isArchived bool) {
	fmt.Fprintf(writer, "The backup's state is that of %s, %s ago. A restore undoes every later write and settled cycle.\n",
		formatStateTime(report.CapturedAt), time.Since(report.CapturedAt).Round(time.Second))
	if report.Directory == "" {
		return
	}
	fmt.Fprintf(writer, "Restored into %s, with every ledger paused. Stop the previous cluster, start this one\n"+
		"(on separate machines, with \"cervane cluster bootstrap\"), issue new tokens, and run \"cervane ledger resume all\".\n", report.Directory)
	if !isArchived {
		fmt.Fprintln(writer, `It has no log archive: run "cervane cluster finish-upgrade" and "cervane cluster add archive".`)
	}
	fmt.Fprintln(writer, `It has no continuous backup until you run "cervane backup enable" with a new location.`)
}
