package gateway_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestPaymentsAndHoldsAreLimitedToTheParties(t *testing.T) {
	f := startFixture(t, "finder_count=0", "replica_count=1")
	ctx, notFound := t.Context(), pb.ErrorCode_ERROR_CODE_NOT_FOUND
	f.applyWrites(t, newDeposit(1, "debtor", "d", 100), newDeposit(1, "other", "o", 100),
		newPost(1, "debtor", "invoice", "creditor", 60))
	debtor, creditor := f.newParticipantClient("debtor"), f.newParticipantClient("creditor")
	other := f.newParticipantClient("other")

	payment := &pb.PayObligationRequest{Ledger: 1, Debtor: "debtor", Id: "invoice", RequestId: "pay"}
	expectError(t, getError(debtor.PayObligation(ctx, payment)), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
	payment.Amount = 10
	expectError(t, getError(creditor.PayObligation(ctx, payment)), deniedCode)
	if paid, err := debtor.PayObligation(ctx, payment); paid.GetObligation().GetSettled() != 10 ||
		paid.Account.Balance != 90 {
		t.Fatalf("PayObligation = %v, %v; expected settled=10 and balance=90", paid, err)
	}

	hold := &pb.HoldObligationRequest{Ledger: 1, Debtor: "debtor", Id: "invoice", RequestId: "hold"}
	expectError(t, getError(other.HoldObligation(ctx, hold)), notFound)
	if held, err := creditor.HoldObligation(ctx, hold); !held.GetObligation().GetHeldByCreditor() ||
		held.Account != nil {
		t.Fatalf("HoldObligation = %v, %v; expected held_by_creditor and no account", held, err)
	}
	hold.Party, hold.Release = "creditor", true
	expectError(t, getError(debtor.HoldObligation(ctx, hold)), deniedCode)

	payments := &pb.ListPaymentsRequest{Ledger: 1, Debtor: "debtor", Id: "invoice"}
	expectError(t, getError(other.ListPayments(ctx, payments)), notFound)
	if listed, err := creditor.ListPayments(ctx, payments); len(listed.GetPayments()) != 1 {
		t.Errorf("ListPayments = %v, %v; expected one payment", listed, err)
	}
	expectError(t, getError(other.ListPositions(ctx, &pb.ListPositionsRequest{Participant: "debtor"})), deniedCode)

	// The creditor's event of the payment does not show the debtor's balance.
	for _, event := range collectEvents(t, creditor, &pb.StreamParticipantEventsRequest{}) {
		if event.GetTransfer().GetPayerBalance() != 0 {
			t.Errorf("event={%v}, expected no payer_balance", event)
		}
	}
}
