package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newClusterRestartCommand() *cobra.Command {
	var nodeTimeout time.Duration
	command := &cobra.Command{
		Use:   "restart",
		Short: "Restart every node, one at a time, under load",
		Long: `Restart every node, to load a new binary or new settings.

Settings in which the cluster file differs from the running cluster are first
logged in every group, and take effect at that moment. Every node must already
have the new file.

Each node is asked to exit only while its whole group is ready. systemd, or
"cluster up", starts it again. The command stops at a node that does not return.
It fails at its end if some node still runs an earlier release.`,
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&nodeTimeout, "node-timeout", 5*time.Minute, "time that one node may take")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		var restarted []config.NodeID
		err := access.RestartNodes(command.Context(), nodeTimeout, func(id config.NodeID) {
			restarted = append(restarted, id)
			fmt.Fprintf(command.ErrOrStderr(), "[%d/%d] %s is ready again\n",
				len(restarted), len(access.Config.Nodes), id)
		})
		if err != nil {
			return err
		}
		err = printResult(command, restarted, func(writer io.Writer) {
			fmt.Fprintf(writer, "Restarted %d nodes.\n", len(restarted))
		})
		if err != nil {
			return err
		}
		return reportUpgrade(command, access.GetUpgradeState(command.Context()))
	})
	return command
}
