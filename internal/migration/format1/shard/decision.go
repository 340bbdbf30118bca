package shard

import (
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
)

// attemptsPerCycle is the factor that packs a sequence and an attempt into one
// value of DriverUpdate.Reveals.
const attemptsPerCycle = 256

// applyUpdate applies the decisions that fit the present phase of their cycles
// and ignores the others, which are repeated or come from a deposed leader.
func (a *applyContext) applyUpdate(update *pb.DriverUpdate) {
	if update.Policy != nil {
		a.policy = update.Policy
	}
	if update.Admission != nil {
		a.setAdmission(update.Admission)
	}
	for _, packed := range update.Reveals {
		if record := a.findUndecided(packed/attemptsPerCycle, uint32(packed%attemptsPerCycle)); record != nil {
			a.setPhase(record, pb.CyclePhase_CYCLE_PHASE_REVEALED)
		}
	}
	for _, abort := range update.Aborts {
		if record := a.findUndecided(abort.Sequence, abort.Attempt); record != nil {
			a.applyAbort(record, abort)
		}
	}
	a.events = slices.Grow(a.events, typicalCycleBytes*(len(update.Settled)+len(update.Outcomes)))
	for _, sequence := range update.Settled {
		if record := a.records[sequence]; record.GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED {
			a.finishCycle(record, pb.CycleStatus_CYCLE_STATUS_SETTLED, reasonNone)
		}
	}
	for _, outcome := range update.Outcomes {
		if record := a.records[outcome.Sequence]; permitsOutcome(record.GetPhase(), outcome.Status) {
			a.finishCycle(record, outcome.Status, outcome.Reason)
		}
	}
	for _, sequence := range update.Retired {
		if record := a.records[sequence]; record.GetPhase() == pb.CyclePhase_CYCLE_PHASE_CANCELLING {
			a.setPhase(record, pb.CyclePhase_CYCLE_PHASE_RETIRED)
		}
	}
	for _, overdue := range update.Overdue {
		if record := a.records[overdue.Sequence]; record != nil && !hasOutcome(record) {
			next := copyRecord(record)
			next.AwaitedLedgers = overdue.AwaitedLedgers
			a.storeRecord(record, next)
		}
	}
}

// findUndecided returns the record whose current attempt is attempt and has no
// decision, or nil. It is the only path to a decision, so they exclude each other (S2).
func (m *Machine) findUndecided(sequence uint64, attempt uint32) *pb.CycleRecord {
	record := m.records[sequence]
	if record.GetPhase() != pb.CyclePhase_CYCLE_PHASE_UNDECIDED || record.Terms.Attempt != attempt {
		return nil
	}
	return record
}

// permitsOutcome allows any outcome after ABORT, because the ledgers are the
// authority (S6), even over a shard that was restored to a time before its REVEAL.
func permitsOutcome(phase pb.CyclePhase, status pb.CycleStatus) bool {
	return status.IsFinal() && (phase == pb.CyclePhase_CYCLE_PHASE_ABORTED ||
		phase == pb.CyclePhase_CYCLE_PHASE_REVEALED && status != pb.CycleStatus_CYCLE_STATUS_REFUSED)
}

func (m *Machine) setPhase(record *pb.CycleRecord, phase pb.CyclePhase) {
	next := copyRecord(record)
	next.Phase = phase
	m.storeRecord(record, next)
}

func (a *applyContext) applyAbort(record *pb.CycleRecord, abort *pb.AbortDecision) {
	next := copyRecord(record)
	if abort.Supersede && abort.Attempt+1 < attemptsPerCycle {
		a.supersededAttemptCount++
		next.SupersededHashlocks = append(slices.Clip(record.SupersededHashlocks), record.Terms.Hashlock)
		next.Terms = copyTerms(record.Terms, abort.Attempt+1, nil)
		next.ContendedLegIndex = abort.BlockingLegIndex
		a.drawSecret(next)
	} else {
		next.Phase = pb.CyclePhase_CYCLE_PHASE_ABORTED
		next.Reason, next.BlockingLegIndex = abort.Reason, abort.BlockingLegIndex
	}
	a.storeRecord(record, next)
}

// copyTerms returns the terms of another attempt of the same submission.
func copyTerms(terms *pb.SwapTerms, attempt uint32, hashlock []byte) *pb.SwapTerms {
	return &pb.SwapTerms{
		Hashlock:       hashlock,
		SubmissionId:   terms.SubmissionId,
		Attempt:        attempt,
		Amount:         terms.Amount,
		Ledgers:        terms.Ledgers,
		FirstTimeoutMs: terms.FirstTimeoutMs,
		StaggerMs:      terms.StaggerMs,
		LeaseUntilMs:   terms.LeaseUntilMs,
		RefundGuard:    terms.RefundGuard,
	}
}

// finishCycle reports an outcome. An aborted cycle stays until the Driver
// retires it, so that a new leader also completes its cancellations.
func (a *applyContext) finishCycle(record *pb.CycleRecord, status pb.CycleStatus, reason pb.RefusalReason) {
	a.reportOutcome(record, status, reason)
	delete(a.sequences, record.Terms.SubmissionId)
	if record.Phase == pb.CyclePhase_CYCLE_PHASE_ABORTED {
		a.setPhase(record, pb.CyclePhase_CYCLE_PHASE_CANCELLING)
	} else {
		a.setPhase(record, pb.CyclePhase_CYCLE_PHASE_RETIRED)
	}
}
