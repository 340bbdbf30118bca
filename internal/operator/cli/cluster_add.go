package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

var addableRoles = map[string]config.Role{
	"ledger": config.RoleLedger, "shard": config.RoleCoordinator,
	"gateway": config.RoleGateway, "finder": config.RoleFinder, "archive": config.RoleArchive,
}

func newClusterAddCommand() *cobra.Command {
	var addition cluster.Addition
	command := &cobra.Command{
		Use:   "add ledger|shard|gateway|finder|archive",
		Short: "Add a ledger, a shard, a gateway, a finder or a log archive to a running cluster",
		Long: `Add the nodes to the cluster file, wait until they run, and put them into service.
Their machines, or "cluster up", start them. A new machine needs "machine add".

Gateways restart one at a time, and for a ledger so do the coordinators. If the
command is interrupted, "cluster restart" completes the addition.

A log archive needs no restart. The command ends when it has a copy of each of
its groups. A further archive takes over some of the groups.`,
		Example:   "  cervane cluster add ledger --set currency=EUR --set commit_delay=50ms",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"ledger", "shard", "gateway", "finder", "archive"},
	}
	flag, flags := addClusterFlag(command), command.Flags()
	flags.StringArrayVar(&addition.LedgerValues, "set", nil,
		"`KEY=VALUE` for a new ledger, such as currency=EUR; repeatable")
	flags.StringSliceVar(&addition.Hosts, "hosts", nil,
		"one machine `name` for each new node (default: those with the fewest nodes)")
	flags.DurationVar(&addition.StartTimeout, "start-timeout", 30*time.Minute, "time to wait for the new nodes")
	flags.DurationVar(&addition.NodeTimeout, "node-timeout", 5*time.Minute, "time that one restart may take")
	command.RunE = flag.withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		progress := command.ErrOrStderr()
		addition.Role = addableRoles[arguments[0]]
		addition.OnRestarted = func(id config.NodeID) { fmt.Fprintf(progress, "%s has restarted\n", id) }
		addition.OnWritten = func(nodes []config.Node) {
			for _, node := range nodes {
				fmt.Fprintf(progress, "Waiting for %s on %s\n", node.ID, node.GetHost())
			}
			for _, host := range access.ListUnjoinedHosts() {
				fmt.Fprintf(progress, "Machine %s has yet to join; run \"cervane machine add %[1]s\" meanwhile\n", host)
			}
		}
		added, err := access.AddNodes(command.Context(), addition)
		if err != nil {
			return err
		}
		if addition.Role == config.RoleArchive {
			reportArchivePlacement(command, access.Config)
		}
		return printAddedNodes(command, added)
	})
	return command
}

func printAddedNodes(command *cobra.Command, nodes []config.Node) error {
	type addedNode struct {
		Name       config.NodeID `json:"name"`
		Address    string        `json:"address"`
		APIAddress string        `json:"api_address,omitempty"`
	}
	var result []addedNode
	for _, node := range nodes {
		result = append(result, addedNode{node.ID, node.Address, node.APIAddress})
	}
	return printResult(command, result, func(writer io.Writer) {
		for _, node := range result {
			fmt.Fprintf(writer, "Added %s at %s\n", node.Name, node.Address)
			if node.APIAddress != "" {
				fmt.Fprintf(writer, "API and console\thttps://%s\n", node.APIAddress)
			}
		}
	})
}
