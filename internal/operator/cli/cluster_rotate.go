package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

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
		Long: `Give every node a new key and certificate. Running nodes load them within a
second. Separate machines also renew their certificates by themselves.

To replace the authority, run --authority add, switch and remove in that order.
Give clients the new ca.pem after "add". A step is refused until every node has
loaded the previous one. An authority that has expired is replaced at once.`,
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().StringVar(&step, "authority", "", "`step` of replacing the authority: add, switch or remove")
	command.Flags().BoolVar(&replaceTokenKey, "token-key", false, "also replace the token key, which ends every token")
	command.RunE = func(command *cobra.Command, _ []string) error {
		// Opening the cluster reports a missing one more clearly.
		isReplaced, err := cluster.ReplaceExpiredAuthority(flag.getPath())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if isReplaced {
			step = string(cluster.AuthorityKeep)
		}
		access, err := flag.openCluster()
		if err != nil {
			return err
		}
		defer access.Close()
		if err := access.RotateCredentials(command.Context(), cluster.AuthorityStep(step),
			replaceTokenKey); err != nil {
			return err
		}
		if !access.IsLocal() {
			if err := access.CheckCredentialsLoaded(command.Context()); err != nil {
				fmt.Fprintln(command.ErrOrStderr(), "Warning: not every node and machine has its new certificates yet:", err)
			}
		}
		result := rotationResult{
			len(access.Config.Nodes), access.GetCAFile(), access.GetCertificateExpiry(), isReplaced,
		}
		return printResult(command, result, result.writeText)
	}
	return command
}

type rotationResult struct {
	NodeCount                int       `json:"node_count"`
	CAFile                   string    `json:"ca_file"`
	ExpiresAt                time.Time `json:"expires_at"`
	ReplacedExpiredAuthority bool      `json:"replaced_expired_authority"`
}

func (r rotationResult) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "Issued new certificates for %d nodes, valid until %s. Clients trust %s.\n",
		r.NodeCount, r.ExpiresAt.Format(time.DateOnly), r.CAFile)
	if r.ReplacedExpiredAuthority {
		fmt.Fprintln(writer, "The authority had expired and was replaced: give every client that file again.")
	}
}
