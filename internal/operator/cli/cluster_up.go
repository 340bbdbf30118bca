package cli

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newClusterUpCommand(extension Extension) *cobra.Command {
	options := cluster.Options{RegisterSupervisor: extension.RegisterSupervisor}
	command := &cobra.Command{
		Use:   "up [DIRECTORY]",
		Short: "Run a local cluster until interrupted",
		Long: `Run a cluster on this machine, one process for each node, on free loopback ports.

DIRECTORY holds the configuration, credentials, data and logs. The default is
$CERVANE_CLUSTER, or else ./` + defaultClusterDirectory + `.
If it holds a cluster already, that cluster restarts with its data and settings.`,
		Example: "  cervane cluster up --set ledger_count=4 --set ledger.4.currency=EUR",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var location clusterFlag
			if len(arguments) == 1 {
				location.path = arguments[0]
			}
			options.Directory = location.getPath()
			if filepath.Base(options.Directory) == config.ClusterFileName {
				options.Directory = filepath.Dir(options.Directory)
			}
			options.HasTrueClocks = !options.EnableFaults
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return runLocalCluster(command, options)
		},
	}
	addOverrideFlag(command, &options.Overrides)
	flags := command.Flags()
	flags.Uint16Var(&options.APIPort, "port", 0, "`port` of the public API (default: a free one)")
	flags.BoolVar(&options.EnableFaults, "enable-faults", false,
		"accept injected faults, and skew a new cluster's clocks (for tests)")
	flags.BoolVar(&options.SimulatesSites, "simulate-sites", false,
		"spread a new cluster over three sites, with round trips of 20, 70 and 80 ms under --enable-faults")
	flags.BoolVar(&options.EnablePprof, "enable-pprof", false, "serve /debug/pprof on each node's metrics address")
	return command
}

func runLocalCluster(command *cobra.Command, options cluster.Options) error {
	startTime := time.Now()
	local, err := cluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	defer local.Stop()
	summary := struct {
		ClusterFile string   `json:"cluster_file"`
		Addresses   []string `json:"addresses"`
		CAFile      string   `json:"ca_file"`
	}{local.ClusterFile, local.GetGatewayAddresses(), local.GetCAFile()}
	err = printResult(command, summary, func(writer io.Writer) {
		fmt.Fprintf(writer, "%d nodes are ready after %.1f s. Press Ctrl-C to stop them.\n\n",
			len(local.Config.Nodes), time.Since(startTime).Seconds())
		fmt.Fprintf(writer, "API and console\thttps://%s\n", strings.Join(summary.Addresses, ", https://"))
		fmt.Fprintf(writer, "CA certificate\t%s\n", summary.CAFile)
		fmt.Fprintf(writer, "Cluster file\t%s\n", summary.ClusterFile)
		fmt.Fprintf(writer, "Get a token\tcervane token issue --operator NAME --cluster %s\n", summary.ClusterFile)
	})
	if err != nil {
		return err
	}
	if err := reportUpgrade(command, local.GetUpgradeState(command.Context())); err != nil {
		return err
	}
	<-command.Context().Done()
	return nil
}
