package shard

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// recentCycleCount is the number of outcomes that RecentCyclesQuery covers.
	recentCycleCount = 1_000
	// cycleBatchCyclesField lets a cycle be encoded once, into its CycleBatch.
	cycleBatchCyclesField = 1
	// typicalCycleBytes sizes the buffer of a CycleBatch.
	typicalCycleBytes = 448
)

type outcomeKey struct {
	status pb.CycleStatus
	reason pb.RefusalReason
}

// describeRecord returns the public fields of record. It omits the secret (S2).
func describeRecord(record *pb.CycleRecord) *pb.Cycle {
	terms := record.Terms
	cycle := &pb.Cycle{
		SubmissionId:     terms.SubmissionId,
		CycleId:          swap.FormatCycleID(terms.Hashlock),
		Amount:           terms.Amount,
		Legs:             record.Legs,
		FirstTimeoutMs:   terms.FirstTimeoutMs,
		StaggerMs:        terms.StaggerMs,
		SubmittedAtMs:    record.SubmittedAtMs,
		BlockingLegIndex: record.BlockingLegIndex,
		HopCount:         uint32(len(record.Legs)),
	}
	for _, hashlock := range record.SupersededHashlocks {
		cycle.SupersededCycleIds = append(cycle.SupersededCycleIds, swap.FormatCycleID(hashlock))
	}
	return cycle
}

// reportOutcome writes the final state of record to the history and the streams.
func (a *applyContext) reportOutcome(record *pb.CycleRecord, status pb.CycleStatus, reason pb.RefusalReason) *pb.Cycle {
	cycle := describeRecord(record)
	cycle.Status, cycle.Reason, cycle.FinishedAtMs = status, reason, a.timeMS
	a.outcomeCounts[outcomeKey{status, reason}]++

	location := eventLocation{cursor: a.cursor, offset: uint32(len(a.events))}
	var encoded []byte
	a.events, encoded = pb.AppendField(a.events, cycleBatchCyclesField, cycle)
	if status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		a.notices = append(a.notices, a.events[location.offset:]...)
	}
	a.addRecentCycle(encoded)
	a.storeFinishedCycle(record, cycle, encoded, location)
	a.indexAttempt(record.Terms.Hashlock, location)
	for _, hashlock := range record.SupersededHashlocks {
		a.indexAttempt(hashlock, location)
	}
	return cycle
}

// addRecentCycle only appends to the backing array, so a slice taken earlier stays valid.
func (m *Machine) addRecentCycle(encoded []byte) {
	if len(m.recentCycles) == recentCycleCount {
		m.recentCycles = m.recentCycles[1:]
	}
	m.recentCycles = append(m.recentCycles, encoded)
}

func (a *applyContext) appendOutcomes() {
	if len(a.events) > 0 {
		a.eventCursor = a.cursor
		a.history.Append(machine.StreamEvents, a.events)
	}
	if a.notices != nil {
		a.history.Append(machine.StreamNotices, a.notices)
	}
}

// eventLocation addresses one finished cycle in the event stream.
type eventLocation struct {
	cursor uint64
	offset uint32
}

func (m *Machine) listOutcomeCounts() []*pb.OutcomeCount {
	counts := make([]*pb.OutcomeCount, 0, len(m.outcomeCounts))
	for key, count := range m.outcomeCounts {
		counts = append(counts, &pb.OutcomeCount{Status: key.status, Reason: key.reason, Count: count})
	}
	slices.SortFunc(counts, func(left, right *pb.OutcomeCount) int {
		return cmp.Or(cmp.Compare(left.Status, right.Status), cmp.Compare(left.Reason, right.Reason))
	})
	return counts
}
