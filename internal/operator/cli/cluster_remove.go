package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

func newClusterRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove gateway-N|finder-N",
		Short: "Remove a gateway or a finder from a running cluster",
		Long: `Stop the node, and refuse its certificate from then on. It may be down already.
Take a gateway out of the clients' addresses first. After a finder, the gateways
restart one at a time. For a ledger, see "cervane ledger retire".`,
		Args: cobra.ExactArgs(1),
	}
	timeout := command.Flags().Duration("node-timeout", 5*time.Minute, "time that one stop or restart may take")
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, arguments []string, access *cluster.Access) error {
		id, err := config.ParseNodeID(arguments[0])
		if err != nil {
			return err
		}
		onRestarted := func(id config.NodeID) { fmt.Fprintf(command.ErrOrStderr(), "%s has restarted\n", id) }
		if err := access.RemoveNode(command.Context(), id, *timeout, onRestarted); err != nil {
			return err
		}
		reportSiteRisks(command, access.Config)
		return printResult(command, map[string]config.NodeID{"removed": id}, func(writer io.Writer) { fmt.Fprintf(writer, "Removed %s.\n", id) })
	})
	return command
}
