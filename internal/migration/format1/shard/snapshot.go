package shard

import (
	"google.golang.org/protobuf/proto"

	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
)

// snapshotFormatVersion also covers the history keys and values, which a
// replica always stores and transfers together with a snapshot.
const snapshotFormatVersion = 1

// Export returns the in-memory state. Its records are in sequence order.
func (m *Machine) Export() *pb.CoordinatorSnapshot {
	records := slices.SortedFunc(maps.Values(m.records), func(left, right *pb.CycleRecord) int {
		return cmp.Compare(left.Sequence, right.Sequence)
	})
	return &pb.CoordinatorSnapshot{
		FormatVersion:          snapshotFormatVersion,
		Cursor:                 m.cursor,
		TimeMs:                 m.timeMS,
		EventCursor:            m.eventCursor,
		SubmittedCount:         m.submittedCount,
		SupersededAttemptCount: m.supersededAttemptCount,
		Outcomes:               m.listOutcomeCounts(),
		Policy:                 m.policy,
		Admission:              m.admission,
		FinderLease:            m.finderLease,
		Records:                records,
		RecentCycles:           m.recentCycles,
		IndexBuckets:           slices.Clone(m.indexBuckets),
	}
}

// Restore replaces the state with a snapshot.
func (m *Machine) Restore(reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return fmt.Errorf("read coordinator snapshot: %w", err)
	}
	snapshot := &pb.CoordinatorSnapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return fmt.Errorf("decode coordinator snapshot: %w", err)
	}
	if snapshot.FormatVersion != snapshotFormatVersion {
		return fmt.Errorf("coordinator snapshot has format_version=%d, expected %d",
			snapshot.FormatVersion, snapshotFormatVersion)
	}
	m.state = newState()
	m.cursor, m.timeMS, m.eventCursor = snapshot.Cursor, snapshot.TimeMs, snapshot.EventCursor
	m.submittedCount, m.supersededAttemptCount = snapshot.SubmittedCount, snapshot.SupersededAttemptCount
	m.policy, m.admission, m.finderLease = snapshot.Policy, snapshot.Admission, snapshot.FinderLease
	m.recentCycles = snapshot.RecentCycles
	copy(m.indexBuckets, snapshot.IndexBuckets)
	for _, outcome := range snapshot.Outcomes {
		m.outcomeCounts[outcomeKey{outcome.Status, outcome.Reason}] = outcome.Count
	}
	for _, record := range snapshot.Records {
		if record.Terms == nil {
			return fmt.Errorf("coordinator snapshot has no terms for sequence=%d", record.Sequence)
		}
		m.storeRecord(nil, record)
		if !hasOutcome(record) {
			m.sequences[record.Terms.SubmissionId] = record.Sequence
		}
	}
	return nil
}
