package cli

import (
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newNodeReplaceCommand() *cobra.Command {
	var host string
	command := &cobra.Command{
		Use:   "replace NAME... [--host HOST]",
		Short: "Replace nodes whose machine or disk is lost for good",
		Long: `Write the files of a successor to each node, and retire the node's certificate.

The successor has the same name. It starts with an empty disk, and catches up
before it votes or answers. No other node needs a restart.

The command refuses a replica that its fenced group awaits, because that replica
may hold the only copy of confirmed writes. Start it, or first give up those
writes with "cluster accept-loss --without".`,
		Example: "  cervane node replace ledger-3-2 ledger-7-1 --host d.example.com --cluster production",
		Args:    cobra.MinimumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().StringVar(&host, "host", "", "the successors' machine (default: the same `host`)")
	command.RunE = flag.withAccess(func(command *cobra.Command, names []string, access *cluster.Access) error {
		ids := make([]config.NodeID, len(names))
		for index, name := range names {
			if err := ids[index].UnmarshalText([]byte(name)); err != nil {
				return err
			}
		}
		if err := access.ReplaceNodes(command.Context(), ids, host); err != nil {
			return err
		}
		return printPlacement(command, access.Config,
			"Copy each hosts/HOST to /etc/cervane on its machine again, then start the successors.")
	})
	return command
}
