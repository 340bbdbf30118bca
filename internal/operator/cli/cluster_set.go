package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set KEY=VALUE...",
		Short:   "Change settings in the cluster file",
		Example: "  cervane cluster set lock_timeout=5s && cervane cluster restart",
		Args:    cobra.MinimumNArgs(1),
	}
	command.RunE = addClusterFlag(command).withAccess(func(
		command *cobra.Command, overrides []string, access *cluster.Access,
	) error {
		if err := access.ChangeSettings(command.Context(), overrides); err != nil {
			return err
		}
		return printResult(command, overrides, func(writer io.Writer) {
			fmt.Fprintln(writer, `Saved. Run "cervane cluster restart" to put any key but repair_delay into effect.`)
		})
	})
	return command
}
