package audit

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// corruption builds a faulty history from a prepared cycle over ledgers 1, 2 and 3.
type corruption struct {
	name          string
	expectedCheck check
	build         func(h *testHistory, cycle *testCycle)
}

var conservationCorruptions = []corruption{
	{"transfer creates money", checkBalances, func(h *testHistory, _ *testCycle) {
		h.addTransfer(1, "t", "p0", "p1", 5).PayeeBalance++
	}},
	{"negative transfer", checkBalances, func(h *testHistory, _ *testCycle) {
		h.addTransfer(1, "t", "p1", "p0", -5)
	}},
	{"lock does not debit the payer", checkBalances, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, locked, 0)[0].PayerBalance += testAmount
	}},
	{"reservation is not recorded", checkBalances, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)[0].PayerReserved = 0
	}},
	{"claim credits too much", checkBalances, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		event := h.moveLegs(cycle, claimed, 2)[0]
		event.Credited++
		event.PayeeBalance++
	}},
	{"wrong escrow total", checkBalances, func(h *testHistory, cycle *testCycle) {
		h.ledgers[1].escrowTotal++
		h.moveLegs(cycle, locked, 0)
	}},
	{"settings event changes the balance", checkBalances, func(h *testHistory, _ *testCycle) {
		h.addBatch(1,
			&pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: &pb.Account{Participant: "p0", Balance: 1}}})
	}},
	{"overdraft", checkReserved, func(h *testHistory, _ *testCycle) {
		h.addTransfer(1, "t", "p0", "p1", 2*testAmount+1)
	}},
	{"withdrawal of reserved funds", checkReserved, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)
		h.addTransfer(1, "t", "p0", issuer, testAmount+1)
	}},
	{"set-off leg claimed without its funding leg", checkSetOff, func(h *testHistory, _ *testCycle) {
		cycle := h.prepareCycle("set-off", 1, 1, 2)
		h.moveAllLegs(cycle, locked)
		h.moveLegs(cycle, claimed, 1)
	}},
	{"receipt withheld without a set-off leg", checkSetOff, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		event := h.moveLegs(cycle, claimed, 2)[0]
		event.Credited, event.PayeeBalance = 0, event.PayeeBalance-testAmount
	}},
	{"final balance differs", checkFinalState, func(h *testHistory, _ *testCycle) {
		h.ledgers[1].getAccount("p0").Balance--
		h.ledgers[1].getAccount("p1").Balance++
	}},
	{"final total differs from the supply", checkFinalState, func(h *testHistory, _ *testCycle) {
		h.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool { status.BalanceTotal++; return true }
	}},
	{"funded account is missing", checkFinalState, func(h *testHistory, _ *testCycle) {
		h.editFinalState = func(_ *pb.LedgerStatus, accounts *[]*pb.Account) bool {
			*accounts = slices.DeleteFunc(*accounts,
				func(account *pb.Account) bool { return account.Participant == "p0" })
			return true
		}
	}},
	{"open obligation is missing", checkFinalState, func(h *testHistory, _ *testCycle) {
		delete(h.ledgers[1].obligations, "c-0")
	}},
}

var debtCorruptions = []corruption{
	{"debt paid twice", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.moveAllLegs(h.createAttempt(cycle, "second", 0), locked, claimed)
	}},
	{"debt reserved beyond its amount", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)
		h.moveLegs(h.createAttempt(cycle, "second", 0), reserved, 0)
	}},
	{"debt paid after its cancellation", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.addCancellation(1, "c-0")
		h.moveAllLegs(cycle, locked, claimed)
	}},
	{"debt paid after its cancellation while another part is pending", checkDebt, func(
		h *testHistory, cycle *testCycle,
	) {
		h.moveLegs(cycle, reserved, 0)
		h.addCancellation(1, "c-0")
		h.addAmendment(1, "c-0", 2*testAmount)
		h.moveLegs(h.createAttempt(cycle, "second", 0), reserved, 0)
	}},
	{"held debt joins a cycle", checkDebt, func(h *testHistory, cycle *testCycle) {
		state := h.ledgers[1].obligations["c-0"]
		state.HeldByCreditor = true
		h.addObligationEvent(1, pb.ObligationAction_OBLIGATION_ACTION_HELD, state)
		h.moveAllLegs(cycle, locked, claimed)
	}},
	{"payment settles a debt without a transfer", checkDebt, func(h *testHistory, _ *testCycle) {
		state := h.ledgers[1].obligations["c-0"]
		state.Settled++
		h.addObligationEvent(1, pb.ObligationAction_OBLIGATION_ACTION_PAID, state).Paid = 1
	}},
	{"payment leaves its debt open", checkDebt, func(h *testHistory, _ *testCycle) {
		h.addTransfer(1, "t", "p0", "p1", 1).ObligationId = "c-0"
	}},
	{"debt paid to another creditor", checkDebt, func(h *testHistory, cycle *testCycle) {
		cycle.legs[0].Payee = "p2"
		h.moveLegs(cycle, locked, 0)
	}},
	{"leg of a debt whose value date was postponed", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.ledgers[1].obligations["c-0"].DueAtMs = h.nowMS + 3_600_000
		h.addAmendment(1, "c-0", testAmount)
		h.moveAllLegs(cycle, reserved)
	}},
	{"amendment below the pending part", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)
		h.addAmendment(1, "c-0", testAmount-1)
	}},
	{"amendment reopens a settled debt", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.addAmendment(1, "c-0", 2*testAmount)
	}},
	{"claim leaves the debt unsettled", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		h.moveLegs(cycle, claimed, 2)[0].Obligations[0].Settled = 0
	}},
	{"settled debt posted again", checkDebt, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.addPost(1, "p0", "c-0", "p1", testAmount)
	}},
}

var atomicityCorruptions = []corruption{
	{"claim without a lock", checkLegTransition, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)
		h.moveLegs(cycle, claimed, 0)
	}},
	{"refund after a claim", checkLegTransition, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.moveLegs(cycle, refunded, 0)[0].PreviousState = locked
	}},
	{"lock after a refund", checkLegTransition, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, refunded)
		h.moveLegs(cycle, locked, 0)[0].PreviousState = pb.LegState_LEG_STATE_UNSPECIFIED
	}},
	{"lock after the cycle settled", checkLegTransition, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.moveLegs(cycle, locked, 2)[0].PreviousState = pb.LegState_LEG_STATE_UNSPECIFIED
	}},
	{"payee changes while locked", checkLegTransition, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		cycle.legs[2] = proto.CloneOf(cycle.legs[2])
		cycle.legs[2].Payee = "thief"
		h.moveLegs(cycle, claimed, 2)
	}},
	{"ring does not close", checkRing, func(h *testHistory, cycle *testCycle) {
		cycle.legs[2].Payee = "outsider"
		h.moveAllLegs(cycle, locked)
	}},
	{"ledgers hold different terms", checkRing, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, locked, 0)
		cycle.terms = proto.CloneOf(cycle.terms)
		cycle.terms.StaggerMs = 1
		h.moveLegs(cycle, locked, 1)
	}},
	{"allocations do not sum to the amount", checkRing, func(h *testHistory, cycle *testCycle) {
		cycle.legs[0].Allocations[0].Amount--
		h.moveLegs(cycle, locked, 0)
	}},
	{"leg without terms", checkRing, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, locked, 0)[0].Terms = nil
	}},
	{"wrong secret", checkSecret, func(h *testHistory, cycle *testCycle) {
		cycle.secret = make([]byte, 32)
		h.moveAllLegs(cycle, locked, claimed)
	}},
	{"lock at the end of the lease", checkTimeout, func(h *testHistory, cycle *testCycle) {
		h.nowMS = cycle.terms.LeaseUntilMs
		h.moveLegs(cycle, locked, 0)
	}},
	{"guarded refund before the first timeout", checkTimeout, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		h.nowMS = cycle.terms.FirstTimeoutMs - 1
		h.moveLegs(cycle, refunded, 1)[0].Cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
	}},
	{"refund before the timeout", checkTimeout, func(h *testHistory, cycle *testCycle) {
		cycle.terms.RefundGuard = false
		h.moveAllLegs(cycle, locked)
		h.nowMS = getLegTimeoutMS(cycle.terms, 1) - 1
		h.moveLegs(cycle, refunded, 1)[0].Cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
	}},
	{"unguarded claim at the timeout", checkTimeout, func(h *testHistory, cycle *testCycle) {
		cycle.terms.RefundGuard = false
		h.moveAllLegs(cycle, locked)
		h.nowMS = cycle.terms.FirstTimeoutMs
		h.moveLegs(cycle, claimed, 2)
	}},
	{"split cycle", checkAllOrNothing, splitCycle},
	{"guarded refund before a deviating payee's timeout", checkAllOrNothing, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		h.moveLegs(cycle, claimed, 2)
		h.moveLegs(cycle, claimed, 1)
		h.nowMS = cycle.terms.FirstTimeoutMs
		h.moveLegs(cycle, refunded, 0)[0].Cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
		h.addOutcome(cycle, pb.CycleStatus_CYCLE_STATUS_PARTIAL)
		h.addRecord(func(a *Auditor) { a.ObserveDeviation("p1") })
	}},
	{"split cycle in which another participant deviated", checkAllOrNothing, func(h *testHistory, cycle *testCycle) {
		cycle.terms.RefundGuard = false
		splitCycle(h, cycle)
		h.addRecord(func(a *Auditor) { a.ObserveDeviation("p0") })
	}},
	{"claim while a leg was never locked", checkAllOrNothing, func(h *testHistory, cycle *testCycle) {
		for _, next := range []pb.LegState{locked, claimed} {
			h.moveLegs(cycle, next, 1)
			h.moveLegs(cycle, next, 2)
		}
	}},
	{"two attempts claimed", checkSingleAttempt, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.addOutcome(cycle, statusSettled)
		h.moveAllLegs(h.createAttempt(h.prepareCycle("other", 1, 2, 3), "c", 1), locked, claimed)
	}},
}

// splitCycle refunds leg 0 and claims the others, so p1 pays without being paid.
func splitCycle(h *testHistory, cycle *testCycle) {
	h.moveAllLegs(cycle, locked)
	h.moveLegs(cycle, claimed, 2)
	h.moveLegs(cycle, claimed, 1)
	h.moveLegs(cycle, refunded, 0)
	h.addOutcome(cycle, statusPartial)
}

// refundLate refunds every leg lateMS after the release bound.
func refundLate(h *testHistory, cycle *testCycle, lateMS int64) {
	h.moveAllLegs(cycle, locked)
	h.addOutcome(cycle, statusRefunded)
	h.nowMS = getFinalTimeoutMS(cycle.terms) + releaseBoundMS + lateMS
	h.moveAllLegs(cycle, refunded)
}

var releaseCorruptions = []corruption{
	{"late refund", checkEscrowBound, func(h *testHistory, cycle *testCycle) { refundLate(h, cycle, 1) }},
	{"escrow never released", checkEscrowBound, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, locked, 0)
		h.nowMS += 200_000
	}},
	{"late refund after an outage of another ledger", checkEscrowBound, func(h *testHistory, _ *testCycle) {
		h.addOutage(Outage{Ledger: 3, StartMS: testStartMS})
		refundLate(h, h.prepareCycle("pair", 1, 2), 1)
	}},
	{"late refund long after an outage", checkEscrowBound, func(h *testHistory, cycle *testCycle) {
		h.addOutage(Outage{Ledger: 3, StartMS: testStartMS, EndMS: testStartMS + 50_000})
		refundLate(h, cycle, 1)
	}},
	{"late refund before an outage", checkEscrowBound, func(h *testHistory, cycle *testCycle) {
		refundLate(h, cycle, 10_000)
		h.addOutage(Outage{Ledger: 3, StartMS: h.nowMS - 1})
	}},
	{"late refund under a small lag", checkEscrowBound, func(h *testHistory, cycle *testCycle) {
		h.addOutage(Outage{Kind: OutageLag, StartMS: testStartMS, LagMS: 20_000})
		refundLate(h, cycle, 1)
	}},
	{"late refund during a gateway outage", checkEscrowBound, func(h *testHistory, cycle *testCycle) {
		h.addOutage(Outage{Kind: OutageGateway, StartMS: testStartMS})
		refundLate(h, cycle, 1)
	}},
	{"reservation never released", checkReservationBound, func(h *testHistory, cycle *testCycle) {
		h.moveLegs(cycle, reserved, 0)
		h.nowMS = cycle.terms.LeaseUntilMs + releaseBoundMS + 1
	}},
}

// completeAfterLoss gives the claim of leg 0 the cause COMPLETION, on a ledger with a loss that ends at lossEndMS, or none for 0.
func completeAfterLoss(h *testHistory, cycle *testCycle, lossEndMS int64) {
	h.moveLegs(cycle, locked, 0)
	h.moveLegs(cycle, claimed, 0)[0].Cause = pb.ReleaseCause_RELEASE_CAUSE_COMPLETION
	replicas := []*pb.ReplicaInfo{{}}
	if lossEndMS != 0 {
		replicas[0].AcceptedLosses = []*pb.AcceptedLoss{{EndMs: lossEndMS}}
	}
	h.addRecord(func(a *Auditor) { a.ObserveLedgerLosses(cycle.legs[0].Ledger, replicas) })
}

var durabilityCorruptions = []corruption{
	{"completion without a loss", checkTimeout, func(h *testHistory, cycle *testCycle) { completeAfterLoss(h, cycle, 0) }},
	{"completion before the loss", checkTimeout, func(h *testHistory, cycle *testCycle) { completeAfterLoss(h, cycle, h.nowMS+1) }},
	{"completion of a cycle from long after the loss", checkTimeout, func(h *testHistory, cycle *testCycle) {
		cycle.terms.FirstTimeoutMs += maxLostTimeoutMS
		completeAfterLoss(h, cycle, h.nowMS)
	}},
	{"accepted loss", checkAcceptedLoss, func(h *testHistory, _ *testCycle) {
		replicas := []*pb.ReplicaInfo{{AcceptedLosses: []*pb.AcceptedLoss{{EndMs: h.nowMS}}}}
		h.addRecord(func(a *Auditor) { a.ObserveAcceptedLosses("ledger-1", replicas) })
	}},
	{"batch skipped", checkStream, func(h *testHistory, _ *testCycle) {
		h.ledgers[1].batches = h.ledgers[1].batches[1:]
	}},
	{"batch repeated", checkStream, func(h *testHistory, _ *testCycle) {
		h.ledgers[1].batches = append(h.ledgers[1].batches, h.ledgers[1].batches[1])
	}},
	{"clock goes back", checkStream, func(h *testHistory, cycle *testCycle) {
		h.nowMS--
		h.moveLegs(cycle, reserved, 0)
	}},
	{"stream ends early", checkStream, func(h *testHistory, _ *testCycle) {
		h.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool { status.EventCursor++; return true }
	}},
	{"ledger loses its last batch", checkStream, func(h *testHistory, _ *testCycle) {
		h.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool { status.EventCursor -= 3; return true }
	}},
	{"ledger unreadable without an outage", checkStream, func(h *testHistory, _ *testCycle) {
		h.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool { return status.Ledger != 2 }
	}},
	{"second reading differs", checkReread, func(h *testHistory, _ *testCycle) {
		changed := proto.CloneOf(h.ledgers[1].batches[1])
		changed.Events[0].GetObligation().Obligation.Amount++
		h.rereadBatches = []*pb.LedgerEventBatch{h.ledgers[1].batches[0], changed}
	}},
	{"second reading lacks the tail", checkReread, func(h *testHistory, _ *testCycle) {
		h.rereadBatches = h.ledgers[1].batches[:1]
	}},
	{"post lost", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addRecord(func(a *Auditor) { a.ObservePost(1, "p0", "lost", "p1", 1) })
	}},
	{"post stored with another amount", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addRecord(func(a *Auditor) { a.ObservePost(1, "p0", "c-0", "p1", testAmount+1) })
	}},
	{"amendment back to an earlier amount lost", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addAmendment(1, "c-0", 7)
		h.addAmendment(1, "c-0", 8)
		h.addRecord(func(a *Auditor) { a.ObserveAmendment(1, "p0", "c-0", 7) })
	}},
	{"cancellation lost", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addRecord(func(a *Auditor) { a.ObserveCancellation(1, "p0", "c-0") })
	}},
	{"transfer lost", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addRecord(func(a *Auditor) { a.ObserveTransfer(1, "lost", "p0", "p1", 1) })
	}},
	{"transfer applied twice", checkAcknowledgedWrite, func(h *testHistory, _ *testCycle) {
		h.addTransfer(1, "t", "p0", "p1", 1)
		h.addTransfer(1, "t", "p0", "p1", 1)
	}},
	{"SETTLED while a leg is locked", checkSettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked)
		h.moveLegs(cycle, claimed, 2)
		h.moveLegs(cycle, claimed, 1)
		h.addOutcome(cycle, statusSettled)
	}},
	{"SETTLED without any leg", checkSettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.addOutcome(cycle, statusSettled)
	}},
	{"SETTLED under another cycle ID", checkSettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.addOutcome(h.createAttempt(cycle, "c", 1), statusSettled)
	}},
	{"SETTLED with another amount than was claimed", checkSettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.addOutcome(cycle, statusSettled).Amount++
	}},
	{"SETTLED with another amount than was submitted", checkSettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.addSubmission(cycle, testAmount+1)
		h.moveAllLegs(cycle, locked, claimed)
		h.addOutcome(cycle, statusSettled)
	}},
}

var outcomeCorruptions = []corruption{
	{"REFUSED but claimed", checkUnsettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.addOutcome(cycle, statusRefused)
		h.moveAllLegs(cycle, locked, claimed)
	}},
	{"PARTIAL but refunded", checkUnsettledOutcome, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, refunded)
		h.addOutcome(cycle, statusPartial)
	}},
	{"outcome changes", checkOutcomeStable, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, refunded)
		h.addOutcome(cycle, statusRefused)
		h.addOutcome(cycle, statusRefunded)
	}},
	{"late outcome", checkOutcomeBound, func(h *testHistory, cycle *testCycle) {
		h.nowMS = getFinalTimeoutMS(cycle.terms) + releaseBoundMS + 1
		h.addOutcome(cycle, statusRefused)
	}},
	{"submission without an outcome", checkOutcomeBound, func(h *testHistory, cycle *testCycle) {
		h.addSubmission(cycle, testAmount)
		h.nowMS += 120_001
	}},
	{"claimed cycle without an outcome", checkOutcomeBound, func(h *testHistory, cycle *testCycle) {
		h.moveAllLegs(cycle, locked, claimed)
		h.nowMS += 120_001
	}},
}

// Each check needs at least one corrupted history.
func TestAuditFailsOnCorruptedHistory(t *testing.T) {
	corruptions := slices.Concat(conservationCorruptions, debtCorruptions, atomicityCorruptions,
		releaseCorruptions, durabilityCorruptions, outcomeCorruptions)
	for _, testCase := range corruptions {
		t.Run(testCase.name, func(t *testing.T) {
			history := newTestHistory()
			testCase.build(history, history.prepareCycle("c", 1, 2, 3))
			history.assertVerdict(t, checkTable[testCase.expectedCheck].name)
		})
	}
	for tested := range checkCount {
		if !slices.ContainsFunc(corruptions, func(c corruption) bool { return c.expectedCheck == tested }) {
			t.Errorf("check %q has no corrupted history", checkTable[tested].name)
		}
	}
}
