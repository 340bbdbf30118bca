package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeConflict  = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	codeSuspended = pb.ErrorCode_ERROR_CODE_SUSPENDED

	stateOpen      = pb.ObligationState_OBLIGATION_STATE_OPEN
	stateSettled   = pb.ObligationState_OBLIGATION_STATE_SETTLED
	stateCancelled = pb.ObligationState_OBLIGATION_STATE_CANCELLED
)

// expireAllHistory moves the clock by a day and expires everything but the used IDs.
func (f *fixture) expireAllHistory() {
	f.advanceTo(f.timeMS + 86_400_000)
	f.history.BeginEntry(f.index, f.timeMS, f.timeMS)
	f.restartLedger()
}

func (f *fixture) setSuspended(participant string, isSuspended bool) {
	f.t.Helper()
	f.requireAccepted(&pb.ConfigureAccountCommand{
		RequestId: f.newRequestID(), Participant: participant, Suspended: &isSuspended,
	})
}

func (f *fixture) expectDuplicate(message any, expected pb.ErrorCode) *pb.LedgerResult {
	f.t.Helper()
	eventCursor := f.ledger.GetStatus().EventCursor
	result := f.expectCode(message, expected)
	if !result.Duplicate || f.ledger.GetStatus().EventCursor != eventCursor {
		f.t.Fatalf("%T{%v} has result={%v}, expected a duplicate without an event", message, message, result)
	}
	return result
}

func buildPost(id string, amount int64, attempt uint32) *pb.PostCommand {
	return &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: amount, Attempt: attempt}
}

func TestObligationIDOutlivesHistory(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(buildPost("open", 100, 0))
	f.requireAccepted(withLock(buildLastLeg("s", "x", 100)))
	f.requireAccepted(buildClaim("s"))
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "c", Debtor: "alice", Id: "y"})
	f.expireAllHistory()
	if listed := f.listObligations(&pb.ObligationsQuery{Debtor: "alice", Id: "x"}).Obligations; len(listed) != 0 {
		t.Fatalf("obligations=%v, expected x to have expired", listed)
	}
	for id, expectedState := range map[string]pb.ObligationState{
		"x": stateSettled, "y": stateCancelled, "open": stateOpen,
	} {
		for attempt := range uint32(2) {
			if state := f.expectDuplicate(buildPost(id, 100, attempt), 0).ObligationState; state != expectedState {
				t.Errorf("id=%q has obligation_state=%s, expected %s", id, state, expectedState)
			}
		}
		f.expectCode(buildPost(id, 101, 0), codeConflict)
		f.expectCode(&pb.PostCommand{Debtor: "alice", Id: id, Creditor: "carol", Amount: 100}, codeConflict)
		f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: id, Creditor: "alice", Amount: 1})
	}
	closed := pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED
	f.expectCode(&pb.AmendCommand{RequestId: "late-amend", Debtor: "alice", Id: "x", Amount: 200}, closed)
	f.expectCode(&pb.CancelObligationCommand{RequestId: "late-cancel", Debtor: "alice", Id: "x"}, closed)
	f.expectDuplicate(&pb.CancelObligationCommand{RequestId: "second-cancel", Debtor: "alice", Id: "y"}, 0)
}

func TestRequestIDOutlivesHistory(t *testing.T) {
	f := newFundedFixture(t)
	deposit := &pb.TransferCommand{RequestId: "d", Payer: swap.Issuer, Payee: "alice", Amount: 50}
	overdraft := &pb.TransferCommand{RequestId: "o", Payer: "alice", Payee: "bob", Amount: 500}
	commands := []any{
		deposit,
		&pb.TransferCommand{RequestId: "w", Payer: "alice", Payee: swap.Issuer, Amount: 5},
		&pb.AmendCommand{RequestId: "a", Debtor: "alice", Id: "x", Amount: 70},
		&pb.CancelObligationCommand{RequestId: "c", Debtor: "alice", Id: "y"},
		&pb.ConfigureAccountCommand{RequestId: "m", Participant: "alice", SelfLocking: new(true)},
		&pb.SetPausedCommand{RequestId: "p", Paused: true},
	}
	for _, command := range commands {
		f.requireAccepted(command)
	}
	f.expectCode(overdraft, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.depositFunds("alice", 1000)
	f.expireAllHistory()

	for _, command := range commands {
		f.expectDuplicate(command, 0)
	}
	f.expectDuplicate(overdraft, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.expectDuplicate(&pb.AmendCommand{RequestId: "a", Debtor: "alice", Id: "x", Amount: 70, Operator: "root"}, 0)
	if account := f.expectDuplicate(deposit, 0).Account; account.GetBalance() != 1145 {
		t.Errorf("account={%v}, expected the present balance=1145", account)
	}
	f.expectCode(&pb.TransferCommand{RequestId: "d", Payer: swap.Issuer, Payee: "alice", Amount: 51}, codeConflict)

	f.history.ExpireIDs(f.timeMS)
	if f.requireAccepted(deposit).Duplicate {
		t.Error("duplicate=true after the ID has expired, expected a new deposit")
	}
}

func TestNewAttemptFollowsRejectedPost(t *testing.T) {
	f := newFixture(t)
	f.setSuspended("alice", true)
	for attempt := range uint32(2) {
		if next := f.expectCode(buildPost("x", 1, attempt), codeSuspended).Error.NextAttempt; next != attempt+1 {
			t.Errorf("attempt=%d has next_attempt=%d, expected %d", attempt, next, attempt+1)
		}
	}
	f.setSuspended("alice", false)
	f.expireAllHistory()
	for attempt := range uint32(2) {
		results := []*pb.LedgerResult{
			f.expectDuplicate(buildPost("x", 1, attempt), codeSuspended),
			f.expectCode(buildPost("x", 2, attempt), codeConflict),
		}
		for _, result := range results {
			if result.Error.NextAttempt != 2 {
				t.Errorf("attempt=%d has error={%v}, expected next_attempt=2", attempt, result.Error)
			}
		}
	}
	f.expectCode(&pb.CancelObligationCommand{RequestId: "early", Debtor: "alice", Id: "x"},
		pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.expectCode(buildPost("x", 2, 1<<32-1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	if f.requireAccepted(buildPost("x", 2, 2)).Duplicate {
		t.Error("attempt=2 has duplicate=true, expected a new obligation")
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "c", Debtor: "alice", Id: "x"})
	f.expectCode(buildPost("x", 1, 0), codeConflict)
	f.expectDuplicate(buildPost("x", 2, 3), 0)
}

func TestOnlyOperatorReducesSuspendedDebts(t *testing.T) {
	f := newFundedFixture(t)
	f.setSuspended("alice", true)
	f.expectCode(&pb.CancelObligationCommand{RequestId: "1", Debtor: "alice", Id: "x"}, codeSuspended)
	f.expectCode(&pb.AmendCommand{RequestId: "2", Debtor: "alice", Id: "y", Amount: 1}, codeSuspended)
	f.expectCode(&pb.AmendCommand{RequestId: "3", Debtor: "alice", Id: "y", Amount: 101, Operator: "root"},
		codeSuspended)
	cursor := f.index
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "4", Debtor: "alice", Id: "x", Operator: "root"})
	f.requireAccepted(&pb.AmendCommand{RequestId: "5", Debtor: "alice", Id: "y", Amount: 1, Operator: "root"})

	query := &pb.ParticipantEventsQuery{Participant: "bob", AfterCursor: cursor}
	kind := &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}
	batches := f.executeQuery(&pb.LedgerQuery{Kind: kind}).EventBatches
	for index, expectedWriteOff := range []int64{100, 99} {
		event := batches[index].Events[0].GetObligation()
		if event.Operator != "root" || event.Obligation.Cancelled != expectedWriteOff {
			t.Errorf("event={%v}, expected operator=root and cancelled=%d", event, expectedWriteOff)
		}
	}
}

func TestPaidRestOfAReducedDebtCannotBeCancelled(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.AmendCommand{RequestId: "1", Debtor: "alice", Id: "x", Amount: 15})
	f.requireAccepted(withLock(buildLastLeg("s", "x", 15)))
	f.requireAccepted(buildClaim("s"))
	f.expectCode(&pb.CancelObligationCommand{RequestId: "2", Debtor: "alice", Id: "x"},
		pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
}

func TestReductionIsWriteOff(t *testing.T) {
	testCases := []struct {
		name              string
		amounts           []int64
		expectedState     pb.ObligationState
		expectedCancelled int64
	}{
		{name: "to the settled part", amounts: []int64{15}, expectedState: stateCancelled, expectedCancelled: 85},
		{name: "above the settled part", amounts: []int64{60, 40}, expectedState: stateOpen, expectedCancelled: 60},
		{name: "partly put back", amounts: []int64{60, 90}, expectedState: stateOpen, expectedCancelled: 10},
		{name: "raised beyond the posted amount", amounts: []int64{60, 120}, expectedState: stateOpen},
		{name: "after a raise", amounts: []int64{120, 100}, expectedState: stateOpen, expectedCancelled: 20},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.requireAccepted(withLock(buildLastLeg("s", "x", 15)))
			f.requireAccepted(buildClaim("s"))
			for _, amount := range testCase.amounts {
				f.requireAccepted(&pb.AmendCommand{
					RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Amount: amount,
				})
			}
			f.restartLedger()
			actual := f.getObligation("alice", "x")
			if actual.State != testCase.expectedState || actual.Cancelled != testCase.expectedCancelled {
				t.Errorf("obligation={%v}, expected %s with cancelled=%d",
					actual, testCase.expectedState, testCase.expectedCancelled)
			}
		})
	}
}

func TestExpiredSubmissionIsNotAbandoned(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("settled", "x", 100)))
	f.requireAccepted(buildClaim("settled"))
	f.expireAllHistory()
	for id, isRefused := range map[string]bool{"settled": false, "unknown": true} {
		if refusal := f.requireAccepted(&pb.AbandonCommand{SubmissionId: id}).Refusal; (refusal != 0) != isRefused {
			t.Errorf("submission_id=%q has refusal=%s, expected is_refused=%t", id, refusal, isRefused)
		}
	}
}
