package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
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
rolled back. The command then runs "cluster complete-legs" for each ledger that
awaits it.`,
		Example: `  cervane cluster accept-loss ledger-3 --cluster production
  cervane cluster accept-loss --without a.example.com --cluster production`,
		Args: cobra.MaximumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().StringSliceVar(&absentNames, "without", nil,
		"continue without these `replicas or hosts`, which do not answer")
	backupFlags := addBackupFlags(command, flag)
	backupAddress := command.Flags().String("backup", "", "`location` of the backup with the groups' latest copies (default: the continuous backup)")
	ignoresBackup := command.Flags().Bool("no-backup", false, "continue without the copy in the continuous backup")
	command.MarkFlagsMutuallyExclusive("backup", "no-backup")
	command.RunE = flag.withAccess(func(command *cobra.Command, groupNames []string, access *cluster.Access) error {
		if len(groupNames)+len(absentNames) == 0 {
			return errors.New("expected a GROUP or --without")
		}
		isLoaded := false
		if !*ignoresBackup {
			groups, err := access.ListLossGroups(groupNames, absentNames)
			if err == nil {
				isLoaded, err = loadGroupsFromBackup(command, access, groups, backupFlags, *backupAddress)
			}
			if err != nil {
				return err
			}
		}
		decisions, err := access.AcceptLoss(command.Context(), groupNames, absentNames)
		if isLoaded && len(groupNames) > 0 && errors.Is(err, replica.ErrNoLoss) {
			// The backup's copy is never proven, so the log archive had a later one.
			fmt.Fprintf(command.ErrOrStderr(), "%s has been rebuilt from the log archive, and has lost nothing.\n", groupNames[0])
			return nil
		}
		if len(groupNames) > 0 && errors.Is(err, replica.ErrNoLoss) && strings.HasPrefix(groupNames[0], "ledger-") {
			return fmt.Errorf(`%w; if an earlier acceptance was interrupted, run "cervane cluster complete-legs %s"`, err, groupNames[0])
		}
		if err != nil && len(decisions) == 0 {
			return err
		}
		completed, completionErr := completeLostLegs(command, access, decisions)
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
				for _, report := range decision.EarlierCompletions {
					writeCompletionReport(writer, access, report)
				}
			}
			if len(decisions) == 0 {
				fmt.Fprintln(writer, "No group awaits these replicas, so nothing has changed.")
			}
		}))
	})
	return command
}

// loadGroupsFromBackup reports whether any group has loaded a copy. It does nothing if address is empty and the cluster
// has no continuous backup.
func loadGroupsFromBackup(
	command *cobra.Command, access *cluster.Access, groups []config.NodeID, flags *backupFlags, address string,
) (isLoaded bool, err error) {
	if address == "" {
		err = access.CheckBackupFile(command.Context())
	}
	var source recovery.Source
	if err == nil {
		source, err = flags.findSource(address)
	}
	if errors.Is(err, errNoBackupLocation) {
		fmt.Fprintln(command.ErrOrStderr(), "The cluster has no continuous backup.")
		return false, nil
	} else if err == nil {
		err = recovery.LoadGroups(command.Context(), access, groups, source, func(group string, copyTime time.Time) {
			isLoaded = true
			fmt.Fprintf(command.ErrOrStderr(), "%s has loaded its copy of %s from the backup.\n", group, formatStateTime(copyTime))
		})
	}
	if err != nil {
		return false, fmt.Errorf("%w. Nothing was accepted. --backup names another backup, and --no-backup continues without one", err)
	}
	return isLoaded, nil
}
