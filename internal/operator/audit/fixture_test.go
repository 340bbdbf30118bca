package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	testLedgerCount = 3
	testStartMS     = 1_000_000
	testAmount      = 100
)

// testLedger produces self-consistent events. It enforces no rule, so a test can
// make it do what a correct ledger would refuse.
type testLedger struct {
	accounts    map[string]*pb.Account
	obligations map[string]*pb.Obligation
	escrowTotal int64
	lockedCount uint64
	batches     []*pb.LedgerEventBatch
	// skippedCursor marks the batches that the auditor does not get.
	skippedCursor uint64
}

// testHistory is everything that an auditor is fed.
type testHistory struct {
	config  Config
	nowMS   int64
	ledgers [testLedgerCount + 1]*testLedger
	// clientRecords run before or after the batches; the verdict must be the same.
	clientRecords []func(*Auditor)
	// editFinalState may corrupt a ledger's final state, or withhold it by returning false.
	editFinalState func(status *pb.LedgerStatus, accounts *[]*pb.Account) bool
	rereadBatches  []*pb.LedgerEventBatch
}

type testCycle struct {
	terms  *pb.SwapTerms
	secret []byte
	legs   []*pb.Leg
	states []pb.LegState
}

func newTestHistory() *testHistory {
	history := &testHistory{config: Config{LedgerCount: testLedgerCount}, nowMS: testStartMS}
	for ledger := 1; ledger <= testLedgerCount; ledger++ {
		history.ledgers[ledger] = &testLedger{
			accounts:    map[string]*pb.Account{issuer: {Participant: issuer, Balance: supply}},
			obligations: map[string]*pb.Obligation{},
		}
	}
	return history
}

func (l *testLedger) getAccount(participant string) *pb.Account {
	if l.accounts[participant] == nil {
		l.accounts[participant] = &pb.Account{Participant: participant}
	}
	return l.accounts[participant]
}

func (l *testLedger) getCursor() uint64 {
	if len(l.batches) == 0 {
		return 0
	}
	return l.batches[len(l.batches)-1].Cursor
}

func (h *testHistory) addRecord(record func(*Auditor)) {
	h.clientRecords = append(h.clientRecords, record)
}

func (h *testHistory) addBatch(ledger uint32, events ...*pb.LedgerEvent) *pb.LedgerEventBatch {
	state := h.ledgers[ledger]
	for _, event := range events {
		event.TimeMs = h.nowMS
	}
	batch := &pb.LedgerEventBatch{
		Ledger: ledger, Cursor: state.getCursor() + 3, PreviousCursor: state.getCursor(),
		TimeMs: h.nowMS, Events: events, EscrowTotal: state.escrowTotal,
	}
	state.batches = append(state.batches, batch)
	return batch
}

func (h *testHistory) addTransfer(ledger uint32, requestID, payer, payee string, amount int64) *pb.TransferEvent {
	from, to := h.ledgers[ledger].getAccount(payer), h.ledgers[ledger].getAccount(payee)
	from.Balance -= amount
	to.Balance += amount
	event := &pb.TransferEvent{
		RequestId: requestID, Payer: payer, Payee: payee, Amount: amount, PayerBalance: from.Balance,
		PayeeBalance: to.Balance,
	}
	h.addBatch(ledger, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Transfer{Transfer: event}})
	h.addRecord(func(a *Auditor) { a.ObserveTransfer(ledger, requestID, payer, payee, amount) })
	return event
}

func (h *testHistory) addObligationEvent(
	ledger uint32, action pb.ObligationAction, state *pb.Obligation,
) *pb.ObligationEvent {
	reported := &pb.Obligation{
		Debtor: state.Debtor, Id: state.Id, Creditor: state.Creditor,
		Amount: state.Amount, Pending: state.Pending, Settled: state.Settled, HeldByCreditor: state.HeldByCreditor,
		DueAtMs: state.DueAtMs,
	}
	event := &pb.ObligationEvent{Action: action, Obligation: reported}
	h.addBatch(ledger, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: event}})
	return event
}

func (h *testHistory) addPost(ledger uint32, debtor, id, creditor string, amount int64) {
	state := &pb.Obligation{Debtor: debtor, Id: id, Creditor: creditor, Amount: amount}
	h.ledgers[ledger].obligations[id] = state
	h.addObligationEvent(ledger, pb.ObligationAction_OBLIGATION_ACTION_POSTED, state)
	h.addRecord(func(a *Auditor) { a.ObservePost(ledger, debtor, id, creditor, amount) })
}

func (h *testHistory) addAmendment(ledger uint32, id string, amount int64) {
	state := h.ledgers[ledger].obligations[id]
	state.Amount = amount
	h.addObligationEvent(ledger, pb.ObligationAction_OBLIGATION_ACTION_AMENDED, state)
	h.addRecord(func(a *Auditor) { a.ObserveAmendment(ledger, state.Debtor, id, amount) })
}

func (h *testHistory) addCancellation(ledger uint32, id string) {
	state := h.ledgers[ledger].obligations[id]
	state.Amount, state.CancelRequested = state.Pending+state.Settled, true
	h.addObligationEvent(ledger, pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, state)
	h.addRecord(func(a *Auditor) { a.ObserveCancellation(ledger, state.Debtor, id) })
}

// prepareCycle funds participants p0, p1, ... and posts a ring of debts with the
// IDs "<submissionID>-<leg index>". A leg is set off if it can be.
func (h *testHistory) prepareCycle(submissionID string, ledgers ...uint32) *testCycle {
	cycle := &testCycle{terms: &pb.SwapTerms{SubmissionId: submissionID, Amount: testAmount, Ledgers: ledgers}}
	for index, ledger := range ledgers {
		leg := &pb.Leg{
			Ledger: ledger, Payer: fmt.Sprintf("p%d", index), Payee: fmt.Sprintf("p%d", (index+1)%len(ledgers)),
			Allocations: []*pb.Allocation{{
				ObligationId: fmt.Sprintf("%s-%d", submissionID, index), Amount: testAmount,
			}},
			SetOff: ledger == ledgers[(index+len(ledgers)-1)%len(ledgers)],
		}
		cycle.legs = append(cycle.legs, leg)
		if !leg.SetOff {
			h.addTransfer(ledger, leg.Allocations[0].ObligationId, issuer, leg.Payer, 2*testAmount)
		}
		h.addPost(ledger, leg.Payer, leg.Allocations[0].ObligationId, leg.Payee, testAmount)
	}
	return h.createAttempt(cycle, submissionID, 0)
}

// createAttempt returns a new swap with the legs of cycle.
func (h *testHistory) createAttempt(cycle *testCycle, submissionID string, attemptIndex uint32) *testCycle {
	secret := sha256.Sum256(fmt.Appendf(nil, "%s/%d", submissionID, attemptIndex))
	hashlock := sha256.Sum256(secret[:])
	return &testCycle{
		secret: secret[:], legs: cycle.legs, states: make([]pb.LegState, len(cycle.legs)),
		terms: &pb.SwapTerms{
			Hashlock: hashlock[:], SubmissionId: submissionID, Attempt: attemptIndex, Amount: testAmount,
			Ledgers:        cycle.terms.Ledgers,
			FirstTimeoutMs: h.nowMS + 30_000, StaggerMs: 30_000, LeaseUntilMs: h.nowMS + 10_000, RefundGuard: true,
		},
	}
}

// moveLegs adds one batch that moves the given legs, which share a ledger.
func (h *testHistory) moveLegs(cycle *testCycle, next pb.LegState, indexes ...int) []*pb.LegEvent {
	var legEvents []*pb.LegEvent
	var events []*pb.LedgerEvent
	for _, index := range indexes {
		event := h.ledgers[cycle.legs[index].Ledger].moveLeg(cycle, index, next)
		legEvents = append(legEvents, event)
		events = append(events, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: event}})
	}
	h.addBatch(cycle.legs[indexes[0]].Ledger, events...)
	return legEvents
}

func (l *testLedger) moveLeg(cycle *testCycle, index int, next pb.LegState) *pb.LegEvent {
	leg, previous := cycle.legs[index], cycle.states[index]
	cycle.states[index] = next
	event := &pb.LegEvent{
		Terms: cycle.terms, Leg: leg, PreviousState: previous,
		Status: &pb.LegStatus{LegIndex: uint32(index), State: next},
	}
	payer := l.getAccount(leg.Payer)
	payee := l.getAccount(leg.Payee)
	debt := l.obligations[leg.Allocations[0].ObligationId]
	cash := cycle.terms.Amount
	if leg.SetOff {
		cash = 0
	}
	// Undo what the previous state holds, then take what the next one holds.
	for _, step := range []struct {
		state pb.LegState
		sign  int64
	}{{previous, -1}, {next, 1}} {
		switch step.state {
		case reserved:
			payer.Reserved += step.sign * cash
			debt.Pending += step.sign * testAmount
		case locked:
			payer.Balance -= step.sign * cash
			payer.Escrowed += step.sign * cash
			l.escrowTotal += step.sign * cash
			l.lockedCount += uint64(step.sign)
			debt.Pending += step.sign * testAmount
		}
	}
	if next == claimed {
		if !cycle.legs[(index+1)%len(cycle.legs)].SetOff {
			event.Credited = testAmount
		}
		payer.Balance -= cash
		payee.Balance += event.Credited
		debt.Settled += testAmount
		event.Secret = cycle.secret
	} else if !isOpenState(next) && debt.CancelRequested {
		debt.Amount -= testAmount
	}
	if next == refunded {
		event.Cause = pb.ReleaseCause_RELEASE_CAUSE_CANCEL
	}
	event.PayerBalance, event.PayerReserved, event.PayeeBalance = payer.Balance, payer.Reserved, payee.Balance
	event.Obligations = []*pb.ObligationProgress{{Amount: debt.Amount, Pending: debt.Pending, Settled: debt.Settled}}
	return event
}

const (
	reserved = pb.LegState_LEG_STATE_RESERVED
	locked   = pb.LegState_LEG_STATE_LOCKED
	claimed  = pb.LegState_LEG_STATE_CLAIMED
	refunded = pb.LegState_LEG_STATE_REFUNDED
	released = pb.LegState_LEG_STATE_RELEASED

	statusSettled  = pb.CycleStatus_CYCLE_STATUS_SETTLED
	statusRefused  = pb.CycleStatus_CYCLE_STATUS_REFUSED
	statusRefunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED
	statusPartial  = pb.CycleStatus_CYCLE_STATUS_PARTIAL
)

// moveAllLegs moves every leg through states, with one batch for each ledger and state.
func (h *testHistory) moveAllLegs(cycle *testCycle, states ...pb.LegState) {
	for _, next := range states {
		for ledger := uint32(1); ledger <= testLedgerCount; ledger++ {
			var indexes []int
			for index, leg := range cycle.legs {
				if leg.Ledger == ledger {
					indexes = append(indexes, index)
				}
			}
			if len(indexes) > 0 {
				h.moveLegs(cycle, next, indexes...)
			}
		}
	}
}

func (h *testHistory) addOutcome(cycle *testCycle, status pb.CycleStatus) *pb.Cycle {
	outcome := &pb.Cycle{
		SubmissionId: cycle.terms.SubmissionId, CycleId: hex.EncodeToString(cycle.terms.Hashlock), Status: status,
		Amount: testAmount, Legs: cycle.legs, FirstTimeoutMs: cycle.terms.FirstTimeoutMs,
		StaggerMs: cycle.terms.StaggerMs,
	}
	receivedAtMS := h.nowMS
	h.addRecord(func(a *Auditor) { a.ObserveOutcome(outcome, receivedAtMS) })
	return outcome
}

func (h *testHistory) addSubmission(cycle *testCycle, amount int64) {
	submission := &pb.CycleSubmission{SubmissionId: cycle.terms.SubmissionId, Amount: amount, Legs: cycle.legs}
	submittedAtMS := h.nowMS
	h.addRecord(func(a *Auditor) { a.ObserveSubmission(submission, submittedAtMS) })
}

func (h *testHistory) addOutage(outage Outage) {
	h.addRecord(func(a *Auditor) { a.ObserveOutage(outage) })
}

func (h *testHistory) settleCycle(submissionID string, ledgers ...uint32) *testCycle {
	cycle := h.prepareCycle(submissionID, ledgers...)
	h.moveAllLegs(cycle, reserved, locked, claimed)
	h.addOutcome(cycle, statusSettled)
	return cycle
}

func (h *testHistory) feedFinalState(auditor *Auditor, ledger uint32) {
	state := h.ledgers[ledger]
	status := &pb.LedgerStatus{
		Ledger: ledger, TimeMs: h.nowMS, Cursor: state.getCursor() + 10, EventCursor: state.getCursor(),
		EscrowTotal: state.escrowTotal, LockedLegCount: state.lockedCount,
	}
	var accounts []*pb.Account
	for _, account := range state.accounts {
		accounts = append(accounts, &pb.Account{
			Participant: account.Participant, Balance: account.Balance, Reserved: account.Reserved,
			Escrowed: account.Escrowed,
		})
		status.BalanceTotal += account.Balance
		status.ReservedTotal += account.Reserved
	}
	for _, debt := range state.obligations {
		if debt.Settled < debt.Amount {
			status.OpenObligationCount++
		}
	}
	if h.editFinalState == nil || h.editFinalState(status, &accounts) {
		auditor.ObserveFinalState(status, accounts)
	}
}

// runAudit feeds the history. With recordsFirst, the client records precede the
// batches and the ledgers are read in descending order.
func (h *testHistory) runAudit(recordsFirst bool) *Report {
	auditor := New(h.config)
	h.feedAuditors(recordsFirst, auditor)
	return auditor.Finish(h.nowMS)
}

// createParts returns auditors among which the ledgers alternate.
func (h *testHistory) createParts(t *testing.T, partCount int) []*Auditor {
	parts := make([]*Auditor, partCount)
	for index := range parts {
		config := h.config
		config.Partition = Partition{
			Index: index, Count: partCount,
			IsLocalLedger: func(ledger uint32) bool { return int(ledger)%partCount == index },
			Forward: func(part int, message []byte) {
				if err := parts[part].ObserveForwarded(message); err != nil {
					t.Error(err)
				}
			},
		}
		parts[index] = New(config)
	}
	return parts
}

func (h *testHistory) finishParts(parts []*Auditor) *Report {
	var ledgers []LedgerResult
	var results []PartResult
	for _, part := range parts {
		ledgers = append(ledgers, part.FinishLedgers(h.nowMS)...)
	}
	for _, part := range parts {
		results = append(results, part.FinishCycles(h.nowMS, ledgers))
	}
	return parts[0].BuildReport(h.nowMS, ledgers, results)
}

// feedAuditors gives each ledger to its part, and the client records to every part.
func (h *testHistory) feedAuditors(recordsFirst bool, parts ...*Auditor) {
	h.feedInSteps(recordsFirst, parts, func() {})
}

// feedInSteps is feedAuditors that calls afterStep, which may replace an element of parts, after each batch and record.
func (h *testHistory) feedInSteps(recordsFirst bool, parts []*Auditor, afterStep func()) {
	var steps []func()
	for ledger := 1; ledger <= testLedgerCount; ledger++ {
		steps = append(steps, func() {
			parts[ledger%len(parts)].ObserveSkippedHistory(uint32(ledger), h.ledgers[ledger].skippedCursor)
			for _, batch := range h.ledgers[ledger].batches {
				if batch.Cursor > h.ledgers[ledger].skippedCursor {
					parts[ledger%len(parts)].ObserveBatch(batch)
					afterStep()
				}
			}
		})
	}
	steps = append(steps, func() {
		for _, record := range h.clientRecords {
			for _, part := range parts {
				record(part)
			}
			afterStep()
		}
	})
	if recordsFirst {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		step()
	}
	for ledger := uint32(1); ledger <= testLedgerCount; ledger++ {
		h.feedFinalState(parts[int(ledger)%len(parts)], ledger)
	}
	for _, batch := range h.rereadBatches {
		parts[int(batch.Ledger)%len(parts)].ObserveRereadBatch(batch, encodeEvents(batch))
	}
}

// assertVerdict checks, for both feeding orders, that expectedCheck fails, or
// that the audit passes if it is empty. A divided audit, and one with checkpoints, must give the same report.
func (h *testHistory) assertVerdict(t *testing.T, expectedCheck string) *Report {
	t.Helper()
	var report *Report
	for _, recordsFirst := range []bool{false, true} {
		report = h.runAudit(recordsFirst)
		hasExpected := slices.ContainsFunc(report.Promises, func(verdict Verdict) bool {
			return !verdict.Passed &&
				slices.ContainsFunc(verdict.Violations, func(v Violation) bool { return v.Check == expectedCheck })
		})
		if report.Passed != (expectedCheck == "") || !report.Passed && !hasExpected {
			t.Fatalf("records_first=%t: result is %v, expected failing check %q", recordsFirst, report.GetError(),
				expectedCheck)
		}
		h.requireEqualDividedReport(t, recordsFirst, report)
		h.requireEqualResumedReport(t, recordsFirst, report)
	}
	return report
}
