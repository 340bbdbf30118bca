package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/replication/replica"
)

func newClusterAcceptLossCommand() *cobra.Command {
	var absentNames []string
	command := &cobra.Command{
		Use:   "accept-loss [GROUP] [--without NODE|HOST,...]",
		Short: "Let fenced ledgers or shards continue with the data that is left",
		Long: `A group that may have lost confirmed writes stays fenced, and "cluster status" says
why. This command lets it continue from the most complete log that is left, in a
replica, the log archive or the backup, or else from an empty one. Every
replica must be running, except those in --without. Without GROUP, it concerns
each group that awaits one of those.

The group logs the decision, and "cluster status" and "cervane audit" report it.
Any lost write is undone on its group only: balances fall back, and a repeated
request applies again. Prefer to start the awaited replicas. No other group is
rolled back. For a ledger, the command then runs "cluster complete-legs".`,
		Example: `  cervane cluster accept-loss ledger-3 --cluster production
  cervane cluster accept-loss --without a.example.com --cluster production`,
		Args: cobra.MaximumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().StringSliceVar(&absentNames, "without", nil,
		"continue without these `replicas or hosts`, which do not answer")
	backupFlags := addBackupFlags(command, flag)
	backupAddress := command.Flags().String("backup", "", "`location` of the backup with GROUP's latest copy (default: the continuous backup)")
	ignoresBackup := command.Flags().Bool("no-backup", false, "continue without the copy in the continuous backup")
	command.MarkFlagsMutuallyExclusive("backup", "no-backup")
	command.RunE = flag.withAccess(func(command *cobra.Command, groupNames []string, access *cluster.Access) error {
		if len(groupNames)+len(absentNames) == 0 {
			return errors.New("expected a GROUP or --without")
		}
		if len(groupNames) == 0 && *backupAddress != "" {
			return errors.New("--backup needs a GROUP")
		}
		isLoaded := false
		if len(groupNames) > 0 && !*ignoresBackup {
			var err error
			if isLoaded, err = loadGroupFromBackup(command, access, groupNames[0], backupFlags, *backupAddress); err != nil {
				return err
			}
		}
		decisions, err := access.AcceptLoss(command.Context(), groupNames, absentNames)
		if isLoaded && errors.Is(err, replica.ErrNoLoss) {
			decisions, err = []cluster.LossDecision{{Group: groupNames[0], Evidence: "it had lost its disks; no witness knows a write after its copy"}}, nil
		}
		if err != nil && len(decisions) == 0 {
			return err
		}
		completed, completionErr := completeLostLegs(command.Context(), command.ErrOrStderr(), access, decisions)
		var result any = completed
		if len(groupNames) > 0 {
			result = completed[0]
		}
		return errors.Join(err, completionErr, printResult(command, result, func(writer io.Writer) {
			for _, decision := range completed {
				fmt.Fprintf(writer, "%s continues, although %s.\n", decision.Group, decision.Evidence)
				if decision.Completion != nil {
					writeCompletionReport(writer, access, decision.Completion)
				}
			}
			if len(decisions) == 0 {
				fmt.Fprintln(writer, "No group awaits these replicas, so nothing has changed.")
			}
		}))
	})
	return command
}

// loadGroupFromBackup does nothing if address is empty and the cluster has no continuous backup.
func loadGroupFromBackup(command *cobra.Command, access *cluster.Access, group string, flags *backupFlags, address string) (isLoaded bool, err error) {
	source, err := flags.findSource(address)
	if errors.Is(err, errNoBackupLocation) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	copyTime, err := recovery.LoadGroup(command.Context(), access, group, func() (*recovery.Backup, error) {
		opened, err := recovery.Open(command.Context(), source)
		if err != nil {
			return nil, fmt.Errorf("%w; name a readable copy with --backup, or continue without one with --no-backup", err)
		}
		return opened, nil
	})
	if err != nil || copyTime.IsZero() {
		return false, err
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s has loaded its copy of %s from the backup.\n", group, formatStateTime(copyTime))
	return true, nil
}
