package cli

import (
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/server/node"
)

func newNodeCommand(faults node.Faults) *cobra.Command {
	options := node.Options{Faults: faults}
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one ledger, coordinator, finder or gateway process",
		Long: `Run one process of a cluster until SIGINT or SIGTERM.

"cervane machine run" and "cervane cluster up" write the node file, and run this command.
Logs go to standard error, as JSON.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return node.Run(command.Context(), options) },
	}
	options.BindFlags(command.Flags())
	command.AddCommand(newNodeDrainCommand(), newNodeMoveCommand(), newNodeReplaceCommand())
	return command
}
