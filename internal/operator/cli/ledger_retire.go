package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newLedgerRetireCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "retire LEDGER",
		Short: "Close an empty ledger to debts, deposits and cycles for good",
		Long: `The command is refused while the ledger has a balance, or an open debt, trade, withdrawal or escrow.
"account list" shows the balances, and "obligation list --state open" the debts.

The ledger's nodes keep running, and serve its history, statements and audit.`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = connection.withSession(func(s *session) error {
		if s.arguments[0] == "all" {
			return errors.New(`ledger "all": expected the number of one ledger`)
		}
		ledgers, err := parseLedgerArguments(s)
		if err != nil {
			return err
		}
		if _, err := s.api.RetireLedger(s.ctx, &pb.RetireLedgerRequest{Ledger: ledgers[0]}); err != nil {
			return err
		}
		result := struct {
			Ledger  uint32 `json:"ledger"`
			Retired bool   `json:"retired"`
		}{ledgers[0], true}
		return printResult(command, result, func(writer io.Writer) { fmt.Fprintf(writer, "Ledger %d is retired.\n", result.Ledger) })
	})
	return command
}
