package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newNodeReplaceCommand() *cobra.Command {
	var host string
	command := &cobra.Command{
		Use:   "replace NAME|HOST... [--host HOST]",
		Short: "Replace nodes whose machine or disk is lost for good",
		Long: `Give a successor to each named node, or to each node of a named machine, and retire
its certificate. The controllers do this by themselves after repair_delay, if the
site has a spare and the group a healthy majority.

The successor has the same name. It starts with an empty disk, and catches up
before it votes or answers. No other node needs a restart.

The command refuses a replica that its fenced group awaits, because that replica
may hold the only copy of confirmed writes. Start it, or first give up those
writes with "cluster accept-loss --without".`,
		Example: "  cervane node replace c.example.com --host d.example.com --cluster production",
		Args:    cobra.MinimumNArgs(1),
	}
	flag := addClusterFlag(command)
	command.Flags().StringVar(&host, "host", "", "the successors' machine (default: the same `host`)")
	command.RunE = flag.withAccess(func(command *cobra.Command, names []string, access *cluster.Access) error {
		ids, err := access.ResolveNodes(names)
		if err != nil {
			return err
		}
		if err := access.ReplaceNodes(command.Context(), ids, host); err != nil {
			return err
		}
		nextStep := "The successors' machines start them."
		if unjoined := access.ListUnjoinedHosts(); len(unjoined) > 0 {
			nextStep = fmt.Sprintf(`The machines %v have yet to join; run "cervane machine add HOST" for each.`, unjoined)
		}
		return printPlacement(command, access.Config, nextStep)
	})
	return command
}
