package coordinator

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// AttemptsPerCycle is the factor that packs a sequence and an attempt into one
// value of DriverUpdate.Reveals.
const AttemptsPerCycle = 256

// applyUpdate applies the decisions that fit the present phase of their cycles
// and ignores the others, which are repeated or come from a deposed leader.
func (m *Machine) applyUpdate(update *pb.DriverUpdate) {
	m.setConditions(m.dropOutdatedPolicy(update.Policy), update.Admission)
	m.applyReveals(update.Reveals, update.RevealAllocations)
	for _, abort := range update.Aborts {
		if record := m.findUndecided(abort.Sequence, abort.Attempt); record != nil {
			m.applyAbort(record, abort)
		}
	}
	for index, sequence := range update.Settled {
		if index%prefetchCount == 0 {
			m.records.prefetchDecided(update.Settled[index:min(index+prefetchCount, len(update.Settled))], 1, true)
		}
		if record := m.records.findBySequence(sequence); record != nil && record.Phase == PhaseRevealed {
			m.finishCycle(record, pb.CycleStatus_CYCLE_STATUS_SETTLED, reasonNone, nil)
		}
	}
	for _, outcome := range update.Outcomes {
		switch record := m.records.findBySequence(outcome.Sequence); {
		case record == nil || !permitsOutcome(record.Phase, outcome.Status):
		case outcome.RivalDigest != 0 && m.mayBeWithdrawn(record):
			m.withdrawCycle(record, outcome.RivalDigest)
		default:
			m.finishCycle(record, outcome.Status, outcome.Reason, outcome)
		}
	}
	for _, sequence := range update.Retired {
		if record := m.records.findBySequence(sequence); record != nil && record.Phase == PhaseCancelling {
			m.endPhase(record, PhaseRetired)
		}
	}
	for _, overdue := range update.Overdue {
		if record := m.records.findBySequence(overdue.Sequence); record != nil && !record.HasOutcome() {
			m.countRecord(record, -1)
			record.AwaitedLedgers = wire.NewLedgerSet(overdue.AwaitedLedgers...)
			m.countRecord(record, 1)
			m.publishChange(record)
		}
	}
}

// applyReveals retains allocations.
func (m *Machine) applyReveals(reveals []uint64, allocations []byte) {
	for index, packed := range reveals {
		if index%prefetchCount == 0 {
			m.records.prefetchDecided(reveals[index:min(index+prefetchCount, len(reveals))], AttemptsPerCycle, false)
		}
		var revealed []byte
		revealed, allocations = cutRevealAllocations(allocations)
		if record := m.findUndecided(packed/AttemptsPerCycle, uint32(packed%AttemptsPerCycle)); record != nil {
			record.Phase, record.revealedAllocations = PhaseRevealed, revealed
			m.publishChange(record)
		}
	}
}

// cutRevealAllocations returns the legs of the first reveal in encoded, which are well formed, and the rest.
func cutRevealAllocations(encoded []byte) (legs, rest []byte) {
	if len(encoded) == 0 {
		return nil, nil
	}
	end := 1
	for range encoded[0] {
		_, size := protowire.ConsumeBytes(encoded[end:])
		if size < 0 {
			return nil, nil
		}
		end += size
	}
	if end == 1 {
		return nil, encoded[end:]
	}
	return encoded[1:end], encoded[end:]
}

// findUndecided returns the record whose current attempt is attempt and has no
// decision, or nil. It is the only path to a decision, so they exclude each other (S2).
func (m *Machine) findUndecided(sequence uint64, attempt uint32) *Record {
	record := m.records.findBySequence(sequence)
	if record == nil || record.Phase != PhaseUndecided || uint32(record.Terms.Attempt) != attempt {
		return nil
	}
	return record
}

// permitsOutcome allows any outcome after ABORT, because the ledgers are the
// authority (S6), even over a shard that was restored to a time before its REVEAL.
func permitsOutcome(phase pb.CyclePhase, status pb.CycleStatus) bool {
	return status.IsFinal() &&
		(phase == PhaseAborted || phase == PhaseRevealed && status != pb.CycleStatus_CYCLE_STATUS_REFUSED)
}

func (m *Machine) applyAbort(record *Record, abort *pb.AbortDecision) {
	if abort.Supersede && abort.Attempt+1 < AttemptsPerCycle {
		m.supersededAttemptCount++
		record.SupersededHashlocks = slices.Concat(record.SupersededHashlocks, record.Terms.Hashlock[:])
		record.Terms.Attempt++
		record.ContendedLeg = wire.ConvertLegIndex(abort.BlockingLegIndex)
		m.drawSecret(record)
	} else {
		record.Phase, record.Reason = PhaseAborted, abort.Reason
		record.blockingLeg = wire.ConvertLegIndex(abort.BlockingLegIndex)
	}
	m.publishChange(record)
}

// finishCycle reports an outcome. An aborted cycle stays until the Driver
// retires it, so that a new leader also completes its cancellations. So does a refunded one.
func (m *Machine) finishCycle(record *Record, status pb.CycleStatus, reason pb.RefusalReason, decision *pb.OutcomeDecision) {
	m.reportOutcome(record, status, reason, decision)
	m.records.releaseSubmissionID(record)
	if status == pb.CycleStatus_CYCLE_STATUS_REFUSED && record.IsUnadmitted && m.canDeferMarkers() {
		record.Reason = reason
		m.endPhase(record, PhaseCancelling)
		return
	}
	if record.Phase == PhaseAborted && !record.IsUnadmitted ||
		status == pb.CycleStatus_CYCLE_STATUS_REFUNDED && m.entry.Version >= machine.VersionUnconfirmedRefunds {
		m.endPhase(record, PhaseCancelling)
	} else {
		m.endPhase(record, PhaseRetired)
	}
}

// endPhase moves record to CANCELLING, or to RETIRED, which removes it.
func (m *Machine) endPhase(record *Record, next pb.CyclePhase) {
	m.countRecord(record, -1)
	record.Phase = next
	m.countRecord(record, 1)
	m.publishChange(record)
	if next == PhaseRetired {
		m.records.removeRecord(record)
	}
}
