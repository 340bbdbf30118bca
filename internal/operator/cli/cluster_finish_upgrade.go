package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/machine"
)

func newClusterFinishUpgradeCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Switch every group to the rules of this release",
		Long: `After "cluster restart" has loaded a new binary, the groups still follow the rules of
the previous release, and its binary can return. This command ends that period.

It changes nothing unless every node is ready, and every node and machine's daemon
runs this release. Traffic continues. Repeat it if it is interrupted.`,
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "time to wait for the nodes")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		if err := access.FinishUpgrade(ctx); err != nil {
			return err
		}
		return printResult(command, map[string]int{"version": machine.NewestVersion}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Every group runs state-machine version %d.\n", machine.NewestVersion)
		})
	})
	return command
}

// reportUpgrade returns an error while some node runs an earlier release, and prints a note if only the last step remains.
func reportUpgrade(command *cobra.Command, state cluster.UpgradeState) error {
	err := state.CheckFinished()
	if err == nil || len(state.OldNodes) > 0 {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Note: %v.\n", err)
	return nil
}
