package audit

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addCloseSetOffs adds one batch in which actor sets off amount of each debt of ledger 1 with one of ids.
func (h *testHistory) addCloseSetOffs(actor string, amount int64, ids ...string) {
	var events []*pb.LedgerEvent
	for _, id := range ids {
		debt := h.ledgers[1].obligations[id]
		debt.Settled += amount
		transfer := &pb.TransferEvent{
			RequestId: "close-" + id, Payer: debt.Debtor, Payee: debt.Creditor, Amount: amount, ObligationId: id,
			PayerBalance: h.ledgers[1].getAccount(debt.Debtor).Balance,
			PayeeBalance: h.ledgers[1].getAccount(debt.Creditor).Balance, SetOff: true,
		}
		paid := &pb.ObligationEvent{Action: pb.ObligationAction_OBLIGATION_ACTION_PAID, Obligation: debt, Paid: amount}
		events = append(events,
			&pb.LedgerEvent{Actor: &pb.Actor{Subject: actor}, Kind: &pb.LedgerEvent_Transfer{Transfer: transfer}},
			&pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: paid}})
	}
	h.addBatch(1, events...)
}

func TestSetOffsOfACloseMustBeBalancedInTheirBatch(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, actor   string
		batches       [][]string
		expectedCheck string
	}{
		{"whole cycle", closeOperator, [][]string{{"x", "y"}}, ""},
		{"part of a cycle", closeOperator, [][]string{{"x"}}, "debt"},
		{"cycle in two batches", closeOperator, [][]string{{"x"}, {"y"}}, "debt"},
		{"set-off by a member", "alice", [][]string{{"x", "y"}}, "debt"},
	} {
		h := newTestHistory()
		// A member's request ID may equal one of the close.
		h.addTransfer(1, "deposit", issuer, "alice", 5)
		h.addTransfer(1, "close-x", "alice", "bob", 1)
		h.addPost(1, "alice", "x", "bob", testAmount)
		h.addPost(1, "bob", "y", "alice", testAmount)
		for _, ids := range testCase.batches {
			h.addCloseSetOffs(testCase.actor, testAmount, ids...)
		}
		t.Run(testCase.name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}
