package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterAcceptLossCommand() *cobra.Command {
	var absentNames []string
	command := &cobra.Command{
		Use:   "accept-loss [GROUP] [--without NODE|HOST,...]",
		Short: "Let fenced ledgers or shards continue with the data that is left",
		Long: `A group that may have lost confirmed writes stays fenced, and "cluster status" says
why. This command lets it continue from the most complete log that is left, or
from an empty one. Every replica must be running, except those in --without.
Without GROUP, it concerns each group that awaits one of those.

The group logs the decision, and "cluster status" and "cervane audit" report it.
Any lost write is undone on its group only: balances fall back, a repeated
request applies again, and a cycle can be split. Prefer to start the awaited
replicas or to restore a backup.`,
		Example: `  cervane cluster accept-loss ledger-3 --cluster production
  cervane cluster accept-loss --without a.example.com --cluster production`,
		Args: cobra.MaximumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().StringSliceVar(&absentNames, "without", nil,
		"continue without these `replicas or hosts`, which do not answer")
	command.RunE = flag.withAccess(func(command *cobra.Command, groupNames []string, access *cluster.Access) error {
		if len(groupNames)+len(absentNames) == 0 {
			return errors.New("expected a GROUP or --without")
		}
		decisions, err := access.AcceptLoss(command.Context(), groupNames, absentNames)
		if err != nil && len(decisions) == 0 {
			return err
		}
		var result any = decisions
		if len(groupNames) > 0 {
			result = decisions[0]
		}
		return errors.Join(err, printResult(command, result, func(writer io.Writer) {
			for _, decision := range decisions {
				fmt.Fprintf(writer, "%s continues, although %s.\n", decision.Group, decision.Evidence)
			}
			if len(decisions) == 0 {
				fmt.Fprintln(writer, "No group awaits these replicas, so nothing has changed.")
			}
		}))
	})
	return command
}
