package cli

import (
	"cmp"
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
		Short: "Create a cluster for separate machines, and print the command with which each joins",
		Long: `Assign the nodes to the hosts, and print one "cervane machine join" command for each.

Write a host as HOST@SITE to name its site, such as a data centre. With three
or more sites, no site gets a majority of any group's replicas.

Keep DIRECTORY private: it holds the keys that sign certificates and tokens.`,
		Example: `  cervane cluster init production --hosts a.example.com,b.example.com,c.example.com --archive-hosts d.example.com
  cervane cluster init production --hosts a1@london,b1@paris,c1@oslo --archive-hosts b2@paris --spare-hosts a2@london`,
		Args: cobra.ExactArgs(1),
	}
	addOverrideFlag(command, &overrides)
	deployment := addDeploymentFlags(command, cluster.Deployment{BasePort: cluster.DefaultBasePort, DataDirectory: cluster.DefaultDataDirectory})
	command.MarkFlagsOneRequired("hosts")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		created, err := cluster.Initialize(arguments[0], *deployment, overrides)
		if err != nil {
			return err
		}
		tokensByHost, joinCommands, err := issueJoinTokens(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		result := map[string]any{"nodes": groupNodeNamesByHost(created), "join_tokens": tokensByHost}
		return printPlacementResult(command, result, created, joinCommands)
	}
	return command
}

func addDeploymentFlags(command *cobra.Command, defaults cluster.Deployment) *cluster.Deployment {
	deployment := &cluster.Deployment{}
	flags := command.Flags()
	flags.StringSliceVar(&deployment.Hosts, "hosts", nil, "the machines' `names` or IP addresses, comma-separated, each with an optional @SITE")
	flags.StringSliceVar(&deployment.ArchiveHosts, "archive-hosts", nil,
		"the `names` of the log archives' own machines (default: those of --hosts)")
	flags.StringSliceVar(&deployment.SpareHosts, "spare-hosts", nil, "the `names` of machines that replace a dead one in their site")
	flags.StringToStringVar(&deployment.NodeHosts, "node-hosts", nil,
		"the machines of single nodes, as `NODE=HOST,...`, such as those of a busy ledger (default: spread evenly)")
	flags.StringSliceVar(&deployment.PreferredSites, "preferred-sites", nil,
		"the `sites` for leaders and the active finder, the best first (default: as ordered in --hosts; the first two share them if the first has one host)")
	flags.Uint16Var(&deployment.BasePort, "base-port", defaults.BasePort,
		"first `port` on each machine; the machine takes two, the API one, and each node two")
	flags.StringVar(&deployment.DataDirectory, "data-directory", defaults.DataDirectory,
		"`directory` for the nodes' data on each machine")
	flags.StringVar(&deployment.BindHost, "bind-host", "",
		"listen on this `address`, such as 0.0.0.0, instead of each host's own")
	flags.StringSliceVar(&deployment.APINames, "api-names", nil,
		"further `names` for the gateways' certificates, such as a load balancer's")
	return deployment
}

func groupNodeNamesByHost(placed *config.Cluster) map[string][]string {
	namesByHost := map[string][]string{}
	for _, machine := range placed.ListMachines() {
		namesByHost[machine.Host] = []string{}
		for _, node := range placed.ListNodesOn(machine.Host) {
			namesByHost[machine.Host] = append(namesByHost[machine.Host], node.ID.String())
		}
	}
	return namesByHost
}

// printPlacement prints each host's nodes, then what the operator does next.
func printPlacement(command *cobra.Command, placed *config.Cluster, nextStep string) error {
	return printPlacementResult(command, groupNodeNamesByHost(placed), placed, nextStep)
}

// printPlacementResult is printPlacement with jsonResult as the output of --json.
func printPlacementResult(command *cobra.Command, jsonResult any, placed *config.Cluster, nextStep string) error {
	defer reportArchivePlacement(command, placed)
	defer reportSiteRisks(command, placed)
	machines, namesByHost := placed.ListMachines(), groupNodeNamesByHost(placed)
	return printResult(command, jsonResult, func(writer io.Writer) {
		fmt.Fprintln(writer, "HOST\tNODES")
		for _, machine := range machines {
			emptyText := map[bool]string{false: "none (spare)", true: "none (drained)"}[machine.IsDrained]
			fmt.Fprintf(writer, "%s\t%s\n", machine, cmp.Or(strings.Join(namesByHost[machine.Host], " "), emptyText))
		}
		if len(placed.PreferredSites) > 0 {
			fmt.Fprintf(writer, "\nLeaders prefer the sites %s, in that order.\n", strings.Join(placed.PreferredSites, ", "))
			if placed.SharesLeaders {
				fmt.Fprintln(writer, "The first two share them. With --preferred-sites, all run in the first.")
			}
		} else if len(placed.ListSites()) == 0 && len(machines) > placed.Settings.ReplicaCount+placed.Settings.ArchiveCount {
			fmt.Fprintln(writer, "\nThe hosts have no sites. If some can fail together, list each as HOST@SITE instead.")
		}
		fmt.Fprintf(writer, "\n%s\n", nextStep)
	})
}
