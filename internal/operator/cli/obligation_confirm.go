package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newObligationConfirmCommand(connection *connectionFlags) *cobra.Command {
	var amountText, minAmountText string
	request := &pb.ConfirmObligationRequest{}
	command := newObligationWriteCommand(connection, "confirm ID --amount DECIMAL [--value-date YYYY-MM-DD]",
		"Confirm a debt as its creditor, or consent to a change of it", true,
		func(s *session, key *pb.GetObligationRequest, requestID string) (_ *pb.WriteResult, err error) {
			request.Ledger, request.Debtor, request.Id, request.RequestId = key.Ledger, key.Debtor, key.Id, requestID
			if request.Amount, err = s.parseAmount(key.Ledger, amountText); err != nil {
				return nil, err
			}
			if s.command.Flags().Changed("min-amount") {
				minAmount, err := s.parseDecimal(key.Ledger, minAmountText)
				if err != nil {
					return nil, fmt.Errorf("--min-amount %q: %w", minAmountText, err)
				}
				request.MinAmount = &minAmount
			}
			return s.api.ConfirmObligation(s.ctx, request)
		})
	command.Long = `--amount and --value-date must be the debt's present total and value date. Its debtor can then lower, postpone or
cancel it only within --min-amount and --latest-value-date. A later confirmation replaces those bounds.`
	addAmountFlag(command, &amountText, "the debt's total")
	flags := command.Flags()
	flags.StringVar(&request.ValueDate, "value-date", "", "the debt's value date as `YYYY-MM-DD`, if it has one")
	flags.StringVar(&minAmountText, "min-amount", "", "let the debtor lower the total to this `decimal`; 0 lets it cancel")
	flags.StringVar(&request.LatestValueDate, "latest-value-date", "", "let the debtor postpone the debt until `YYYY-MM-DD`")
	flags.StringVar(&request.Creditor, "creditor", "", "the creditor's `ID` (default: the token's participant)")
	return command
}

// describeConfirmation returns "" for an obligation that is not confirmed.
func describeConfirmation(s *session, o *pb.Obligation) string {
	bounds := o.Confirmation
	if bounds == nil {
		return ""
	}
	description := " (confirmed"
	if bounds.MinAmount < o.Amount {
		description += ", at least " + s.formatAmount(o.Ledger, bounds.MinAmount)
	}
	if bounds.LatestValueDate > o.ValueDate {
		description += ", due by " + bounds.LatestValueDate
	}
	return description + ")"
}
