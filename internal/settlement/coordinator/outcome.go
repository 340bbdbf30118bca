package coordinator

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxReusedBufferBytes keeps one large entry from retaining its buffer.
const maxReusedBufferBytes = 4 << 20

// outcomeCounts is indexed by status, then by reason.
type outcomeCounts [pb.CycleStatus_CYCLE_STATUS_PARTIAL + 1][1 << reasonBits]uint64

func (c *outcomeCounts) listCounts() (counts []*pb.OutcomeCount) {
	for status := range c {
		for reason, count := range &c[status] {
			if count > 0 {
				counts = append(counts,
					&pb.OutcomeCount{Status: pb.CycleStatus(status), Reason: pb.RefusalReason(reason), Count: count})
			}
		}
	}
	return counts
}

// reportOutcome adds the final state of record to the entry's records, and leaves it in m.outcome.
// decision may be nil.
func (m *Machine) reportOutcome(record *Record, status pb.CycleStatus, reason pb.RefusalReason, decision *pb.OutcomeDecision) {
	record.describeCycle(&m.outcome, status, reason, m.timeMS)
	if hashlock := decision.GetReportedHashlock(); len(hashlock) > 0 && m.entry.Version >= machine.VersionCycleWithdrawals {
		selectReportedAttempt(&m.outcome, hashlock)
	}
	earlier := decision.GetEarlierOutcome()
	hasEarlierTerms := len(earlier) > 0 && m.entry.Version >= machine.VersionCycleWithdrawals &&
		copyEarlierTerms(&m.outcome, earlier)
	m.outcomeCounts[status][uint8(reason)]++
	offset := wire.GetNextOutcomeOffset(m.events)
	if len(record.revealedAllocations) == 0 && !hasEarlierTerms {
		m.events = append(wire.AppendOutcomeHeader(m.events, &m.outcome), record.submission...)
	} else {
		m.events = wire.AppendOutcome(m.events, &m.outcome)
	}
	if status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		m.notices = wire.AppendOutcome(m.notices, &m.outcome)
	}
	m.indexOutcome(&m.outcome, m.history, m.cursor, offset)
}

// indexOutcome makes the outcome at offset in the record at cursor findable, once the index is flushed.
func (m *Machine) indexOutcome(outcome *wire.Outcome, history machine.History, cursor uint64, offset uint32) {
	if swap.IsFinderID(outcome.ID) {
		m.index.addKey(getSubmissionKey(outcome.ID))
	} else {
		m.storeUsedID(history, outcome, cursor, offset)
	}
	m.index.addKey(getHashlockKey(outcome.Hashlock[:]))
	for hashlock := range slices.Chunk(outcome.SupersededHashlocks, swap.SecretSize) {
		m.index.addKey(getHashlockKey(hashlock))
	}
	for index := range outcome.HopCount {
		m.index.addKey(getParticipantKey(outcome.Legs[index].Payer))
	}
	m.index.addKey(getStatusKey(outcome.Status))
}

func (m *Machine) appendOutcomes() {
	if len(m.events) == 0 {
		return
	}
	m.eventCursor = m.cursor
	m.flushIDs()
	m.index.flushKeys(m.cursor, m.history, m.version)
	m.history.Append(machine.StreamEvents, slices.Clone(m.events))
	if m.notices != nil {
		m.history.Append(machine.StreamNotices, m.notices)
	}
	m.events, m.notices = m.events[:0], nil
	if cap(m.events) > maxReusedBufferBytes {
		m.events = nil
	}
}

// ImportOutcomes indexes outcomes, and returns them as the event stream's record
// at cursor. A migration calls it in ascending order of cursor.
func (m *Machine) ImportOutcomes(history machine.History, cursor uint64, outcomes []wire.Outcome) (record []byte) {
	for index := range outcomes {
		m.indexOutcome(&outcomes[index], history, cursor, wire.GetNextOutcomeOffset(record))
		record = wire.AppendOutcome(record, &outcomes[index])
	}
	m.index.flushKeys(cursor, history, machine.OldestVersion)
	return record
}
