package cli

import (
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newObligationAmendCommand(connection *connectionFlags) *cobra.Command {
	var amountText string
	request := &pb.AmendObligationRequest{}
	command := newObligationWriteCommand(connection, "amend ID [--amount DECIMAL] [--value-date YYYY-MM-DD]",
		"Change the total or the value date of an open debt", false,
		func(s *session, key *pb.GetObligationRequest, requestID string) (_ *pb.WriteResult, err error) {
			request.Ledger, request.Debtor, request.Id = key.Ledger, key.Debtor, key.Id
			request.RequestId, request.Currency = requestID, s.command.Flag("currency").Value.String()
			if s.command.Flags().Changed("amount") {
				request.Amount, err = s.parseAmount(key.Ledger, amountText)
				if err != nil {
					return nil, err
				}
				// Beside a value date, the API reads 0 as no change.
				if err := swap.ValidateAmount("amount", request.Amount); err != nil {
					return nil, err
				}
			}
			return s.api.AmendObligation(s.ctx, request)
		})
	addOptionalAmountFlag(command, &amountText, "the new total")
	command.Flags().StringVar(&request.ValueDate, "value-date", "",
		"the new first day of netting, as `YYYY-MM-DD` in the calendar's time zone")
	command.MarkFlagsOneRequired("amount", "value-date")
	return command
}
