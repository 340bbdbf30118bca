package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newProgressObserver(command *cobra.Command) func(error) {
	return func(reason error) { fmt.Fprintln(command.ErrOrStderr(), "Waiting:", reason) }
}

func newNodeDrainCommand() *cobra.Command {
	var isCancelled bool
	command := &cobra.Command{
		Use:   "drain HOST",
		Short: "Move every node off a running machine, with its data",
		Long: `Move each node to another machine, in the same site if possible. Its data is copied
while it runs. It then restarts there, and only while all its peers are ready, so
no group has fewer copies at any time.

The drain continues if this command is interrupted. The machine gets no nodes until
--cancel, which makes it a spare, or ends the drain and keeps the remaining nodes.`,
		Example: "  cervane node drain a1.example.com --cluster production",
		Args:    cobra.ExactArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().BoolVar(&isCancelled, "cancel", false, "let the machine have nodes again")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		host, err := access.SetDrained(command.Context(), arguments[0], !isCancelled)
		if err != nil {
			return err
		}
		if isCancelled {
			return printPlacement(command, access.Config, host+" can have nodes again.")
		}
		if err := access.WaitUntilDrained(command.Context(), host, newProgressObserver(command)); err != nil {
			return err
		}
		return printPlacement(command, access.Config, host+" has no nodes, and can be stopped.")
	})
	return command
}

func newNodeMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move NAME HOST",
		Short: "Move one running node to a machine, with its data",
		Long: `Move one node as "node drain" does. It gets a new key, and the other nodes refuse
its previous one, also if HOST is its present machine.`,
		Example: "  cervane node move archive-1 d.example.com --cluster production",
		Args:    cobra.ExactArgs(2),
	}
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		id, err := config.ParseNodeID(arguments[0])
		if err != nil {
			return err
		}
		if err := access.MoveNode(command.Context(), id, arguments[1], newProgressObserver(command)); err != nil {
			return err
		}
		return printPlacement(command, access.Config, fmt.Sprintf("%s is ready on %s.", id, arguments[1]))
	})
	return command
}
