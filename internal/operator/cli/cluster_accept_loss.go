package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newClusterAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-loss GROUP",
		Short: "Let a ledger or shard that has lost data continue with what is left",
		Long: `A group that may have lost confirmed writes stays fenced, and "cluster status" says
why. This command lets it continue from the most complete log that is left, or
from an empty one. Every member must be running.

The lost writes are undone on this group only: balances fall back, a repeated
request applies again, and a cycle can be split. Prefer "cluster restore", and
run "cervane audit" afterwards.`,
		Example: "  cervane cluster accept-loss ledger-3 --cluster production",
		Args:    cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.RunE = flag.withAccess(func(command *cobra.Command, names []string, access *cluster.Access) error {
		ids := access.Config.Settings.ListNodeIDs()
		index := slices.IndexFunc(ids, func(id config.NodeID) bool {
			return id.Role.IsReplicated() && id.GetGroupName() == names[0]
		})
		if index < 0 {
			return fmt.Errorf("group %q: expected a ledger-N or coordinator-N of this cluster", names[0])
		}
		group := access.NewGroupClient(ids[index].Role, ids[index].Group)
		defer group.Close()
		evidence, err := group.AcceptDataLoss(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"group": names[0], "evidence": evidence}, func(writer io.Writer) {
			fmt.Fprintf(writer, "%s continues, although %s.\n", names[0], evidence)
		})
	})
	return command
}
