package cli

import (
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newObligationAmendCommand(connection *connectionFlags) *cobra.Command {
	var amountText string
	var requestID *requestIDFlag
	request := &pb.AmendObligationRequest{}
	command := newObligationIDCommand(connection, "amend ID [--amount DECIMAL] [--value-date YYYY-MM-DD]",
		"Change the total or the value date of an open debt",
		func(s *session, key *pb.GetObligationRequest) (err error) {
			request.Ledger, request.Debtor, request.Id = key.Ledger, key.Debtor, key.Id
			request.RequestId, request.Currency = requestID.getValue(), s.command.Flag("currency").Value.String()
			if s.command.Flags().Changed("amount") {
				request.Amount, err = s.parseAmount(key.Ledger, amountText)
				if err != nil {
					return err
				}
				// Beside a value date, the API reads 0 as no change.
				if err := swap.ValidateAmount("amount", request.Amount); err != nil {
					return err
				}
			}
			result, err := s.api.AmendObligation(s.ctx, request)
			if err != nil {
				return requestID.explainError(err)
			}
			return printChangeResult(s, result)
		})
	addOptionalAmountFlag(command, &amountText, "the new total")
	command.Flags().StringVar(&request.ValueDate, "value-date", "",
		"the new first day of netting, as `YYYY-MM-DD` in UTC")
	command.MarkFlagsOneRequired("amount", "value-date")
	requestID = addRequestIDFlag(command, "request-id")
	return command
}
