package audit

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addDebtEvent reports alice's debt "x" on ledger 1 after change.
func (h *testHistory) addDebtEvent(action pb.ObligationAction, change func(debt *pb.Obligation)) {
	debt := proto.CloneOf(h.ledgers[1].obligations["x"])
	change(debt)
	h.ledgers[1].obligations["x"] = debt
	h.addBatch(1, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: &pb.ObligationEvent{Action: action, Obligation: debt}}})
}

func (h *testHistory) addSettings(participant string, settings *pb.AccountSettings) {
	account := proto.CloneOf(h.ledgers[1].getAccount(participant))
	account.Settings = settings
	h.addBatch(1, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: account}})
}

func TestConfirmedDebtStaysWithinItsBounds(t *testing.T) {
	t.Parallel()
	const farFutureMS = 1 << 50
	for name, testCase := range map[string]struct {
		amend         func(debt *pb.Obligation)
		expectedCheck string
	}{
		"lowered to the bound":   {func(debt *pb.Obligation) { debt.Amount-- }, ""},
		"lowered further":        {func(debt *pb.Obligation) { debt.Amount -= 2 }, "debt"},
		"postponed to the bound": {func(debt *pb.Obligation) { debt.ValueDate, debt.DueAtMs = "2099-01-01", farFutureMS }, ""},
		"postponed further":      {func(debt *pb.Obligation) { debt.ValueDate, debt.DueAtMs = "2099-01-02", farFutureMS }, "debt"},
		"confirmation lost":      {func(debt *pb.Obligation) { debt.Confirmation = nil }, "debt"},
	} {
		h := newTestHistory()
		h.addPost(1, "alice", "x", "bob", testAmount)
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_CONFIRMED, func(debt *pb.Obligation) {
			debt.Confirmation = &pb.Confirmation{MinAmount: testAmount - 1, LatestValueDate: "2099-01-01"}
		})
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, testCase.amend)
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestIntradayPaymentNeedsConsentAndKeepsTheReserve(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isOptedIn, isUrgent bool
		cashReserve         int64
		expectedCheck       string
	}{
		"opted in":           {isOptedIn: true, cashReserve: 5},
		"urgent":             {isUrgent: true, cashReserve: 6},
		"not opted in":       {expectedCheck: "debt"},
		"spends the reserve": {isOptedIn: true, cashReserve: 6, expectedCheck: "debt"},
	} {
		h := newTestHistory()
		h.addTransfer(1, "deposit", issuer, "alice", testAmount+5)
		h.addPost(1, "alice", "x", "bob", testAmount)
		h.addSettings("alice", &pb.AccountSettings{IntradayPayments: &testCase.isOptedIn, CashReserve: &testCase.cashReserve})
		debt, payer, payee := h.ledgers[1].obligations["x"], h.ledgers[1].getAccount("alice"), h.ledgers[1].getAccount("bob")
		debt.Settled, debt.Urgent, payer.Balance, payee.Balance = testAmount, testCase.isUrgent, 5, testAmount
		transfer := &pb.TransferEvent{
			RequestId: "intraday", Payer: "alice", Payee: "bob", Amount: testAmount, ObligationId: "x",
			PayerBalance: payer.Balance, PayeeBalance: payee.Balance,
		}
		paid := &pb.ObligationEvent{
			Action: pb.ObligationAction_OBLIGATION_ACTION_PAID, Obligation: debt, Paid: testAmount, Operator: intradayOperator,
		}
		h.addBatch(1, &pb.LedgerEvent{Actor: &pb.Actor{Subject: intradayOperator}, Kind: &pb.LedgerEvent_Transfer{Transfer: transfer}},
			&pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: paid}})
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestDisputedDebtIsNotPostponed(t *testing.T) {
	t.Parallel()
	for valueDate, expectedCheck := range map[string]string{"1970-01-01": "", "1970-01-03": "debt"} {
		h := newTestHistory()
		h.addPost(1, "alice", "x", "bob", testAmount)
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.ValueDate = "1970-01-02" })
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_HELD, func(debt *pb.Obligation) { debt.HeldByCreditor = true })
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.ValueDate = valueDate })
		t.Run(valueDate, func(t *testing.T) { h.assertVerdict(t, expectedCheck) })
	}
}

func TestLateChangeFollowsMissedDeadline(t *testing.T) {
	t.Parallel()
	for expectedCheck, isRecorded := range map[string]bool{"": true, "debt": false} {
		h := newTestHistory()
		h.addPost(1, "alice", "x", "bob", testAmount)
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.DeadlineMs = 1 })
		if isRecorded {
			h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED, func(debt *pb.Obligation) { debt.DeadlineMissed = true })
		}
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.Amount++ })
		t.Run(expectedCheck, func(t *testing.T) { h.assertVerdict(t, expectedCheck) })
	}
}

func TestEntriesOfVersion7NeedNoMissedDeadline(t *testing.T) {
	t.Parallel()
	h := newTestHistory()
	h.addPost(1, "alice", "x", "bob", testAmount)
	h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.DeadlineMs = 1 })
	h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) { debt.Amount++ })
	for firstCursor, expectedCount := range map[uint64]int{1: 1, 1 << 40: 0} {
		auditor := New(h.config)
		auditor.ObserveFirstVersion8Cursor(1, firstCursor)
		if h.feedConcurrently(auditor); auditor.GetViolationCount() != expectedCount {
			t.Errorf("first_version8_cursor=%d gives violation_count=%d, expected %d", firstCursor, auditor.GetViolationCount(), expectedCount)
		}
	}
}

func TestRoutineDebtIsNotPaidBeforeUrgentOne(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		change        func(urgent *pb.Obligation)
		expectedCheck string
	}{
		"payable": {func(*pb.Obligation) {}, "debt"},
		"held":    {func(urgent *pb.Obligation) { urgent.HeldByDebtor = true }, ""},
		"not due": {func(urgent *pb.Obligation) { urgent.DueAtMs = 1 << 50 }, ""},
	} {
		h := newTestHistory()
		h.addTransfer(1, "deposit", issuer, "alice", testAmount)
		h.addPost(1, "alice", "routine", "bob", testAmount)
		h.addPost(1, "alice", "x", "carol", testAmount)
		h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, func(debt *pb.Obligation) {
			debt.Urgent = true
			testCase.change(debt)
		})
		if name == "held" {
			h.addDebtEvent(pb.ObligationAction_OBLIGATION_ACTION_HELD, testCase.change)
		}
		debt := h.ledgers[1].obligations["routine"]
		debt.Settled, h.ledgers[1].getAccount("alice").Balance, h.ledgers[1].getAccount("bob").Balance = testAmount, 0, testAmount
		transfer := &pb.TransferEvent{
			RequestId: "close", Payer: "alice", Payee: "bob", Amount: testAmount, ObligationId: debt.Id, PayeeBalance: testAmount,
		}
		paid := &pb.ObligationEvent{Action: pb.ObligationAction_OBLIGATION_ACTION_PAID, Obligation: debt, Paid: testAmount, Operator: closeOperator}
		h.addBatch(1, &pb.LedgerEvent{Actor: &pb.Actor{Subject: closeOperator}, Kind: &pb.LedgerEvent_Transfer{Transfer: transfer}},
			&pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: paid}})
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestAmendmentDoesNotReleaseAHold(t *testing.T) {
	h := newTestHistory()
	cycle := h.prepareCycle("c", 1, 2, 3)
	state := h.ledgers[1].obligations["c-0"]
	state.HeldByCreditor = true
	h.addObligationEvent(1, pb.ObligationAction_OBLIGATION_ACTION_HELD, state)
	state.HeldByCreditor = false
	h.addAmendment(1, "c-0", state.Amount)
	h.moveAllLegs(cycle, pb.LegReserved)
	h.assertVerdict(t, "debt")
}

func TestReleaseDoesNotAdvanceTheDueTime(t *testing.T) {
	h := newTestHistory()
	cycle := h.prepareCycle("c", 1, 2, 3)
	state := h.ledgers[1].obligations["c-0"]
	state.DueAtMs = h.nowMS + 3_600_000
	h.addAmendment(1, "c-0", state.Amount)
	state.DueAtMs = 0
	h.addObligationEvent(1, pb.ObligationAction_OBLIGATION_ACTION_RELEASED, state)
	h.moveAllLegs(cycle, pb.LegReserved)
	h.assertVerdict(t, "debt")
}
