package coordinator

import (
	"fmt"
	"io"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// SnapshotFormatVersion also covers the history keys and values, which a
	// replica always stores and transfers together with a snapshot.
	SnapshotFormatVersion = 2
	snapshotChunkBytes    = 256 << 10
)

// Snapshot implements machine.StateMachine.
func (m *Machine) Snapshot() func(writer io.Writer) error {
	records := m.records.captureView()
	header := &pb.CoordinatorSnapshot{
		FormatVersion:          SnapshotFormatVersion,
		Cursor:                 m.cursor,
		TimeMs:                 m.timeMS,
		EventCursor:            m.eventCursor,
		SubmittedCount:         m.submittedCount,
		SupersededAttemptCount: m.supersededAttemptCount,
		Outcomes:               m.outcomeCounts.listCounts(),
		Policy:                 m.policy,
		Admission:              m.admission,
		FinderLease:            m.finderLease,
		IndexBuckets:           slices.Clone(m.index.buckets[:]),
		IndexValueCount:        m.index.valueCount,
		BusinessDate:           m.businessDate,
		LedgerBusinessDates:    m.ledgerBusinessDates,
		OpenDayStartMs:         m.openDayStartMS,
		AdmissionHeldUntilMs:   m.admissionHeldUntilMS,
		CloseProposal:          m.closeProposal,
		ScheduleSetAtMs:        m.scheduleSetAtMS,
	}
	if m.businessDate != 0 {
		header.FormatVersion = machine.VersionBusinessDays
	}
	return func(writer io.Writer) error {
		defer records.Release()
		chunk, renderer := pb.Encode(header), &recordRenderer{}
		for record := range records.iterateBySequence() {
			if len(chunk) >= snapshotChunkBytes {
				if _, err := writer.Write(chunk); err != nil {
					return err
				}
				chunk = chunk[:0]
			}
			chunk, _ = pb.AppendField(chunk, field.CoordinatorSnapshotRecords, renderer.renderRecord(record))
		}
		_, err := writer.Write(chunk)
		return err
	}
}

// Restore implements machine.StateMachine.
func (m *Machine) Restore(reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return fmt.Errorf("read coordinator snapshot: %w", err)
	}
	snapshot := &pb.CoordinatorSnapshot{}
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode coordinator snapshot: %w", err)
	}
	return m.LoadSnapshot(snapshot)
}

// LoadSnapshot replaces the in-memory state, and retains parts of snapshot.
func (m *Machine) LoadSnapshot(snapshot *pb.CoordinatorSnapshot) error {
	if snapshot.FormatVersion < SnapshotFormatVersion || snapshot.FormatVersion > machine.NewestVersion {
		return fmt.Errorf("coordinator snapshot has format_version=%d, expected %d to %d",
			snapshot.FormatVersion, SnapshotFormatVersion, machine.NewestVersion)
	}
	m.EndChanges()
	m.state = state{
		cursor: snapshot.Cursor, timeMS: snapshot.TimeMs, eventCursor: snapshot.EventCursor,
		finderLease: snapshot.FinderLease, businessDate: snapshot.BusinessDate, openDayStartMS: snapshot.OpenDayStartMs,
		submittedCount: snapshot.SubmittedCount, supersededAttemptCount: snapshot.SupersededAttemptCount,
		admissionHeldUntilMS: snapshot.AdmissionHeldUntilMs, ledgerBusinessDates: snapshot.LedgerBusinessDates,
		closeProposal: snapshot.CloseProposal, scheduleSetAtMS: snapshot.ScheduleSetAtMs,
	}
	m.setConditions(snapshot.Policy, snapshot.Admission)
	copy(m.index.buckets[:], snapshot.IndexBuckets)
	m.index.valueCount = snapshot.IndexValueCount
	for _, outcome := range snapshot.Outcomes {
		if !outcome.Status.IsFinal() {
			return fmt.Errorf("coordinator snapshot counts outcomes with status=%s", outcome.Status)
		}
		m.outcomeCounts[outcome.Status][uint8(outcome.Reason)] = outcome.Count
	}
	for _, message := range snapshot.Records {
		record, err := convertRecord(message)
		if err != nil {
			return err
		}
		m.countRecord(m.records.addRecord(&record), 1)
	}
	return nil
}
