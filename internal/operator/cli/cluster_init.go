package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newClusterInitCommand() *cobra.Command {
	var overrides []string
	command := &cobra.Command{
		Use:   "init DIRECTORY --hosts HOST,HOST,HOST",
		Short: "Write the configuration, certificates and systemd units for separate machines",
		Long: `Assign the nodes to the hosts in turn, and write DIRECTORY/hosts/HOST for each.

Copy each of those directories to /etc/cervane on its machine. Keep DIRECTORY
itself private: it holds the keys that sign certificates and tokens.

Each ledger simulates a chain's commit delay of 20 to 250 ms, unless you pass
--set min_commit_delay=0s --set max_commit_delay=0s.`,
		Example: "  cervane cluster init production --hosts a.example.com,b.example.com,c.example.com --archive-hosts d.example.com",
		Args:    cobra.ExactArgs(1),
	}
	addOverrideFlag(command, &overrides)
	deployment := addDeploymentFlags(command, cluster.Deployment{BasePort: cluster.DefaultBasePort, DataDirectory: cluster.DefaultDataDirectory})
	command.MarkFlagsOneRequired("hosts")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		created, err := cluster.Initialize(arguments[0], *deployment, overrides)
		if err != nil {
			return err
		}
		return printPlacement(command, created,
			fmt.Sprintf("The ledgers simulate commit delays from min_commit_delay=%s to max_commit_delay=%s.\n"+
				"Copy each %s/hosts/HOST to /etc/cervane on its machine, and enable cervane.target there.\n"+
				`Then run "cervane cluster bootstrap".`,
				created.Settings.MinCommitDelay, created.Settings.MaxCommitDelay, arguments[0]))
	}
	return command
}

func addDeploymentFlags(command *cobra.Command, defaults cluster.Deployment) *cluster.Deployment {
	deployment := &cluster.Deployment{}
	flags := command.Flags()
	flags.StringSliceVar(&deployment.Hosts, "hosts", nil, "the machines' `names` or IP addresses, comma-separated")
	flags.StringSliceVar(&deployment.ArchiveHosts, "archive-hosts", nil,
		"the `names` of the log archives' own machines (default: those of --hosts)")
	flags.Uint16Var(&deployment.BasePort, "base-port", defaults.BasePort,
		"first `port` on each machine; a node takes two and a gateway three")
	flags.StringVar(&deployment.DataDirectory, "data-directory", defaults.DataDirectory,
		"`directory` for the nodes' data on each machine")
	flags.StringVar(&deployment.BindHost, "bind-host", "",
		"listen on this `address`, such as 0.0.0.0, instead of each host's own")
	flags.StringSliceVar(&deployment.APINames, "api-names", nil,
		"further `names` for the gateways' certificates, such as a load balancer's")
	return deployment
}

// printPlacement prints each host's nodes, then what the operator does next.
func printPlacement(command *cobra.Command, placed *config.Cluster, nextStep string) error {
	defer reportArchivePlacement(command, placed)
	hosts, nodesByHost := cluster.GroupByHost(placed)
	namesByHost := map[string][]string{}
	for host, nodes := range nodesByHost {
		for _, node := range nodes {
			namesByHost[host] = append(namesByHost[host], node.ID.String())
		}
	}
	return printResult(command, namesByHost, func(writer io.Writer) {
		fmt.Fprintln(writer, "HOST\tNODES")
		for _, host := range hosts {
			fmt.Fprintf(writer, "%s\t%s\n", host, strings.Join(namesByHost[host], " "))
		}
		fmt.Fprintf(writer, "\n%s\n", nextStep)
	})
}
