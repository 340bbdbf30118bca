package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newDayPreviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preview",
		Short: "Show what a close with --pay-due would leave unpaid now, and change nothing",
		Args:  cobra.NoArgs,
	}
	request := &pb.GetClosePreviewRequest{}
	command.Flags().StringVar(&request.WithoutParticipant, "without", "", "assume that the member with this `ID` is suspended")
	command.Flags().StringVar(&request.Currency, "currency", "", "only the ledgers of this currency `code`")
	command.Flags().Var((*decimalFlag)(&request.Limit), "limit", "the `number` of debtors to list for each ledger (default 10)")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		response, err := s.api.GetClosePreview(s.ctx, request)
		if isUnavailable(err) {
			request.AllowPartial = true
			response, err = s.api.GetClosePreview(s.ctx, request)
		}
		if err != nil {
			return err
		}
		err = printResult(s.command, response, func(writer io.Writer) { writeClosePreviews(s, writer, response.Ledgers) })
		return cmp.Or(err, newPartialError(response.UnreachableLedgers))
	})
	return command
}

func writeClosePreviews(s *session, writer io.Writer, previews []*pb.ClosePreview) {
	writeCells(writer, "LEDGER", "CURRENCY", "PAID IN CASH", "PAID BY SET-OFF", "UNPAID DEBTS", "UNPAID", "DEBTORS", "MOVED")
	hasShortfall := false
	for _, preview := range previews {
		ledger := preview.Ledger
		writeCells(writer, ledger, s.getCurrency(ledger), s.formatAmount(ledger, preview.CashAmount),
			s.formatAmount(ledger, preview.SetOffAmount), preview.UnpaidCount, s.formatAmount(ledger, preview.UnpaidAmount),
			preview.UnpaidDebtorCount, s.formatAmount(ledger, preview.MovedAmount))
		hasShortfall = hasShortfall || len(preview.Shortfalls) > 0
	}
	if hasShortfall {
		writeCells(writer, "\nLEDGER", "DEBTOR", "UNPAID DEBTS", "UNPAID", "OF WHICH BLOCKED", "NOT RECEIVED")
	}
	for _, preview := range previews {
		for _, shortfall := range preview.Shortfalls {
			ledger := preview.Ledger
			writeCells(writer, ledger, shortfall.Participant, shortfall.UnpaidCount, s.formatAmount(ledger, shortfall.UnpaidAmount),
				s.formatAmount(ledger, shortfall.BlockedAmount), s.formatAmount(ledger, shortfall.UnpaidReceivable))
		}
	}
	for _, preview := range previews {
		if preview.Paused {
			fmt.Fprintf(writer, "\nLedger %d is paused, so a close pays nothing on it.\n", preview.Ledger)
		}
		if preview.OmitsMoves {
			fmt.Fprintf(writer, "\nLedger %d has too many accounts or unpaid debts for a preview of its moves, so a close may pay more.\n", preview.Ledger)
		}
	}
}
