// Command cervane-evm backs a ledger with ERC-20 tokens in a vault. It is a module of its own, because go-ethereum is large
// and under the LGPL.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/version"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "cervane-evm",
		Short: "Back a Cervane ledger with ERC-20 tokens in a vault",
		Long: `Back a Cervane ledger with ERC-20 tokens in a vault.
The vault is custodial, and has had no security review.

The commands reach the cluster through $CERVANE_ADDRESS, $CERVANE_CA_FILE and $CERVANE_TOKEN, and the chain through $CERVANE_RPC_URL.`,
		Version: version.Get(), SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(newCreateKeyCommand(), newDeployCommand(), newBindCommand(), newDepositCommand(), newAttestCommand(),
		newReplaceAttestorCommand(), newAuditCommand(), newDemoCommand())
	return root
}

// urlPattern captures the scheme and the host of a URL. A provider's key can be in any other part.
var urlPattern = regexp.MustCompile(`(\w+://)(?:[^/\s"]*@)?([^/?#\s"]*)[^\s"]*`)

// formatError returns the text of err, with each URL reduced to its scheme and host.
func formatError(err error) string { return urlPattern.ReplaceAllString(err.Error(), "$1$2") }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cervane-evm:", formatError(err))
		os.Exit(1)
	}
}
