package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterBootstrapCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Let a new or restored cluster on separate machines start",
		Long: `Replicas without data cannot tell a new cluster from one that has lost its disks,
so they wait. Run this command once, after "cluster init" or "cluster restore"
and each machine's "machine join". It admits the machines, uploads restored data,
and returns when every node is ready.

It changes nothing in a group that has started, and can be repeated. Once it has
completed, it refuses groups that have lost all their disks.`,
		Example: "  cervane cluster bootstrap --cluster production",
		Args:    cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "the `duration` to wait for every node")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if err := access.Bootstrap(ctx); err != nil {
			return err
		}
		nodeCount := len(access.Config.Nodes)
		return printResult(command, map[string]int{"ready_node_count": nodeCount}, func(writer io.Writer) {
			fmt.Fprintf(writer, "All %d nodes are ready.\n", nodeCount)
		})
	})
	return command
}
