package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildPayment(requestID, id string, amount int64) *pb.PayObligationCommand {
	return &pb.PayObligationCommand{RequestId: requestID, Debtor: "alice", Id: id, Amount: amount}
}

func TestPaymentSettlesItsObligationOnce(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("s", "x", 20)))
	first := f.requireAccepted(buildPayment("part", "x", 30))
	if first.Obligation.Settled != 30 || first.Account.Balance != 50 {
		t.Errorf("payment has result={%v}, expected settled=30 and balance=50", first)
	}
	f.restartLedger()
	if repeated := f.requireAccepted(buildPayment("part", "x", 30)); !repeated.Duplicate {
		t.Errorf("repeated payment has result={%v}, expected a duplicate", repeated)
	}
	f.expectCode(buildPayment("part", "x", 31), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	f.expectCode(buildPayment("excess", "x", 51), pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED)
	f.expectCode(buildPayment("negative", "x", -1), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
	f.expectCode(buildPayment("unknown", "z", 1), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.expectCode(buildPayment("unfunded", "y", 0), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.expectFunds("bob", 30, 0, 0)
	if nettable := f.getNettableTotal(); nettable != 150 {
		t.Errorf("nettable amount=%d, expected 150", nettable)
	}

	f.requireAccepted(buildClaim("s"))
	rest := f.requireAccepted(buildPayment("rest", "x", 0))
	if rest.ObligationState != pb.ObligationState_OBLIGATION_STATE_SETTLED {
		t.Errorf("payment of the rest has result={%v}, expected SETTLED", rest)
	}
	f.expectCode(buildPayment("closed", "x", 1), pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
	f.expectFunds("alice", 0, 0, 0)
	f.expectFunds("bob", 100, 0, 0)

	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{Debtor: "alice", Id: "x"}}}
	payments := f.executeQuery(query).Payments
	if len(payments) != 3 || payments[0].Amount != 50 || payments[1].SubmissionId != "s" ||
		payments[2].Unsettled != 70 {
		t.Errorf("payments=%v, expected 50 in cash, 20 by the cycle and 30 in cash", payments)
	}
	f.advanceTo(startMS + 1)
	entry := f.getStatement(&pb.StatementQuery{Participant: "bob"}).Statement.Entries[0]
	if entry.Kind != pb.EntryKind_ENTRY_KIND_PAYMENT || entry.ObligationId != "x" || entry.BalanceChange != 30 {
		t.Errorf("statement has entry={%v}, expected a PAYMENT of 30 for x", entry)
	}
}

func TestPaymentLeavesReservedFundsAndAmounts(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(buildLastLeg("s", "x", 100))
	f.expectCode(buildPayment("reserved-debt", "x", 0), pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED)
	f.expectCode(buildPayment("reserved-funds", "y", 1), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.expectFunds("alice", 100, 100, 0)
}

func TestOnlyAnOperatorPaysForASuspendedDebtor(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "suspend", Participant: "alice", Suspended: new(true)})
	f.expectCode(buildPayment("own", "x", 0), pb.ErrorCode_ERROR_CODE_SUSPENDED)
	byOperator := buildPayment("operator", "x", 0)
	byOperator.Operator = "carol"
	f.requireAccepted(byOperator)
	f.expectFunds("bob", 100, 0, 0)
	events := f.listParticipantEvents("bob")
	transfer, paid := events[len(events)-2].GetTransfer(), events[len(events)-1].GetObligation()
	if transfer.GetObligationId() != "x" || paid.GetPaid() != 100 || paid.GetOperator() != "carol" {
		t.Errorf("the last events are {%v} and {%v}, expected carol's payment of 100 for x", transfer, paid)
	}
}

func TestRestoredLedgerRefusesPaymentsUntilResumed(t *testing.T) {
	f := newFundedFixture(t)
	f.index++
	f.history.Apply(f.ledger, &machine.Entry{
		Version: machine.NewestVersion, Index: f.index, TimeMS: f.timeMS, FollowsRestore: true,
	})
	f.expectCode(buildPayment("pay", "x", 0), pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
	f.requireAccepted(&pb.SetPausedCommand{RequestId: "resume", Paused: true, ResumePayments: true})
	f.requireAccepted(buildPayment("pay", "x", 0))
}

func (f *fixture) listParticipantEvents(participant string) (events []*pb.LedgerEvent) {
	query := &pb.ParticipantEventsQuery{Participant: participant}
	kind := &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}
	for _, batch := range f.executeQuery(&pb.LedgerQuery{Kind: kind}).EventBatches {
		events = append(events, batch.Events...)
	}
	return events
}
