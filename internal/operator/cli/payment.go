package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newObligationPayCommand(connection *connectionFlags) *cobra.Command {
	var amountText string
	request := &pb.PayObligationRequest{}
	command := newObligationWriteCommand(connection, "pay ID {--amount DECIMAL | --in-full}",
		"Pay a debt from free funds", false,
		func(s *session, key *pb.GetObligationRequest, requestID string) (_ *pb.WriteResult, err error) {
			request.Ledger = key.Ledger
			request.Debtor = key.Debtor
			request.Id = key.Id
			request.RequestId = requestID
			if !request.InFull {
				request.Amount, err = s.parseAmount(key.Ledger, amountText)
				if err != nil {
					return nil, err
				}
			}
			return s.api.PayObligation(s.ctx, request)
		})
	command.Flags().StringVar(&amountText, "amount", "", "the part to pay, as a `decimal`")
	command.Flags().StringVar(&request.Currency, "currency", "", "refuse the payment unless the ledger has this `code`")
	command.Flags().BoolVar(&request.InFull, "in-full", false, "pay all that is neither pending nor settled")
	command.MarkFlagsOneRequired("amount", "in-full")
	command.MarkFlagsMutuallyExclusive("amount", "in-full")
	return command
}

func newObligationHoldCommand(connection *connectionFlags, use, summary string, isRelease bool) *cobra.Command {
	var party string
	command := newObligationWriteCommand(connection, use, summary, true,
		func(s *session, key *pb.GetObligationRequest, requestID string) (*pb.WriteResult, error) {
			return s.api.HoldObligation(s.ctx, &pb.HoldObligationRequest{
				Ledger: key.Ledger, Debtor: key.Debtor, Id: key.Id, Party: party, Release: isRelease,
				RequestId: requestID,
			})
		})
	command.Flags().StringVar(&party, "party", "", "the debtor's or creditor's `ID` (default: the token's participant)")
	return command
}

func describePayment(payment *pb.ObligationPayment) string {
	switch {
	case payment.CycleId != "":
		return payment.CycleId
	case payment.SetOff:
		return "set-off " + payment.RequestId + " by operator " + payment.Operator
	case payment.Operator != "":
		return "direct payment " + payment.RequestId + " by operator " + payment.Operator
	}
	return "direct payment " + payment.RequestId
}

func newObligationPaymentsCommand(connection *connectionFlags) *cobra.Command {
	var limit uint32
	command := newObligationIDCommand(connection, "payments ID", "List a debt's payments, newest first",
		func(s *session, key *pb.GetObligationRequest) error {
			table := messageTable[*pb.ObligationPayment]{
				columns: []tableColumn{{"TIME", 0}, {"AMOUNT", 0}, {"REMAINING", 0}, {"CYCLE OR REQUEST", 0}},
				getCells: func(s *session, payment *pb.ObligationPayment) []any {
					return []any{
						formatTime(payment.TimeMs), s.formatAmount(key.Ledger, payment.Amount),
						s.formatAmount(key.Ledger, payment.Unsettled), describePayment(payment),
					}
				},
			}
			request := &pb.ListPaymentsRequest{
				Ledger: key.Ledger, Debtor: key.Debtor, Id: key.Id, Limit: getPageLimit(limit),
			}
			// The retained payments are printed before the error that reports the expired ones.
			var expired *client.ExpiredPaymentsError
			retained := func(yield func(*pb.ObligationPayment, error) bool) {
				for payment, err := range s.api.IteratePayments(s.ctx, request) {
					if errors.As(err, &expired) || !yield(payment, err) {
						return
					}
				}
			}
			if err := table.printList(s, retained, limit); err != nil || expired == nil {
				return err
			}
			return fmt.Errorf("the list is incomplete: earlier payments of %s %s have expired from history",
				s.formatAmount(key.Ledger, expired.Amount), s.getCurrency(key.Ledger))
		})
	addLimitFlag(command, &limit)
	return command
}
