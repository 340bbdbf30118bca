package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
)

func newClusterRotateCommand() *cobra.Command {
	var (
		step            string
		replaceTokenKey bool
	)
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Renew every certificate, or replace the authority, without downtime",
		Long: `Write a new key and certificate for every node. Running nodes load them within a
second; on separate machines, first copy each hosts/HOST to its machine again.

To replace the authority, run --authority add, switch and remove in that order.
Give clients the new ca.pem after "add". A step is refused until every node has
loaded the previous one.`,
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().StringVar(&step, "authority", "", "`step` of replacing the authority: add, switch or remove")
	command.Flags().BoolVar(&replaceTokenKey, "token-key", false, "also replace the token key, which ends every token when the gateways restart")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		if err := access.RotateCredentials(command.Context(), cluster.AuthorityStep(step), replaceTokenKey); err != nil {
			return err
		}
		result := struct {
			NodeCount int    `json:"node_count"`
			CAFile    string `json:"ca_file"`
		}{len(access.Config.Nodes), access.GetCAFile()}
		return printResult(command, result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Wrote new certificates for %d nodes. Clients trust %s.\n", result.NodeCount, result.CAFile)
		})
	})
	return command
}
