package gateway_test

import (
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStatedCurrencyMustMatchLedger(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "ledger.3.currency=EUR")...)
	ctx, api := newTestContext(t), f.operator
	f.applyWrites(t, newDeposit(3, "alice", "a", 100), newDeposit(3, "bob", "b", 100),
		newPost(3, "alice", "old", "bob", 5))
	submission := f.prepareCycle(t, "ring", 5, 3, 3)
	executeWrites := func(currency string) []error {
		submission.Currency = currency
		funds := &pb.FundsRequest{Ledger: 3, Participant: "alice", Amount: 1, RequestId: "funds", Currency: currency}
		return []error{
			getError(api.Deposit(ctx, funds)),
			getError(api.Withdraw(ctx, funds)),
			getError(api.PostObligation(ctx, &pb.PostObligationRequest{
				Ledger: 3, Debtor: "alice", Id: "new", Creditor: "bob", Amount: 1, Currency: currency,
			})),
			getError(api.AmendObligation(ctx, &pb.AmendObligationRequest{
				Ledger: 3, Debtor: "alice", Id: "old", Amount: 6, RequestId: "amend", Currency: currency,
			})),
			getError(api.Transfer(ctx, &pb.TransferRequest{
				Ledger: 3, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "transfer", Currency: currency,
			})),
			getError(api.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
				Ledgers: []uint32{
					3,
				},
				Participant: "alice",
				EscrowCap:   new(int64(9)),
				RequestId:   "cap",
				Currency:    currency,
			})),
			getError(api.SubmitCycle(ctx, submission)),
		}
	}
	cursorsBefore := f.getEventCursors(t)
	for _, err := range executeWrites("USD") {
		expectError(t, err, pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH, `currency="USD"`, "ledger=3 is in EUR")
	}
	if cursorsAfter := f.getEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
	for _, err := range executeWrites("eur") {
		requireNoError(t, err)
	}
}

func TestPaddedIDsAreRefused(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	ctx := newTestContext(t)
	for _, err := range []error{
		getError(f.operator.PostObligation(ctx, newPost(1, "alice", "invoice-1 ", "bob", 5).GetPost())),
		getError(f.operator.Deposit(ctx, newDeposit(1, "alice", "\u00a0wire-1", 5).GetDeposit())),
		getError(f.operator.SubmitCycle(ctx, newSubmission("ring\u200b", 5, 1, 2))),
	} {
		expectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "begins or ends with a space")
	}
}
