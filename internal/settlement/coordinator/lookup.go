package coordinator

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cycleLookup finds the cycles of one CyclesQuery. Its methods return nil for an unknown cycle.
type cycleLookup struct {
	view       inFlightView
	lastCursor uint64
	history    machine.HistoryReader
	renderer   wire.Renderer
	outcome    wire.Outcome
	// reader is on the record at cursor, which the next client's cycle is likely to share.
	cursor uint64
	reader wire.OutcomeReader
}

func (m *Machine) prepareCyclesQuery(query *pb.CyclesQuery) (queryStep, *pb.Error) {
	if len(query.SubmissionIds) > MaxSubmissions {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"submission_ids has %d entries, expected at most %d", len(query.SubmissionIds), MaxSubmissions)
	}
	lookup := &cycleLookup{view: m.getInFlightView(), lastCursor: m.cursor}
	var searches []func() (*pb.Cycle, error)
	for _, submissionID := range query.SubmissionIds {
		searches = append(searches, m.prepareSubmissionSearch(lookup, submissionID))
	}
	if query.CycleId != "" {
		hashlock, err := swap.ParseCycleID(query.CycleId)
		if err != nil {
			return nil, err
		}
		searches = append(searches, m.prepareHashlockSearch(lookup, hashlock))
	}
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		lookup.history = history
		for index, search := range searches {
			cycle, err := search()
			if err == nil && cycle != nil && query.WithActors {
				cycle.Actor, err = findSubmitter(history, cycle)
			}
			if err != nil {
				return err
			}
			unknown := &pb.Cycle{}
			if index < len(query.SubmissionIds) {
				unknown.SubmissionId = query.SubmissionIds[index]
			}
			result.Cycles = append(result.Cycles, cmp.Or(cycle, unknown))
		}
		return nil
	}, nil
}

func (m *Machine) prepareSubmissionSearch(l *cycleLookup, submissionID string) func() (*pb.Cycle, error) {
	if stored := m.records.findBySubmissionID(submissionID); stored != nil {
		record := *stored
		return func() (*pb.Cycle, error) { return l.view.describeCycle(&record, &l.renderer), nil }
	}
	if !isFinderID(submissionID) {
		return func() (*pb.Cycle, error) { return l.findByUsedID(submissionID) }
	}
	search := m.index.prepareSearch(getSubmissionKey(submissionID))
	return func() (*pb.Cycle, error) {
		return l.findIndexed(search, func(outcome *wire.Outcome) bool { return outcome.ID == submissionID })
	}
}

// prepareHashlockSearch scans the records in flight. The query is rare, and an
// index of them would cost every cycle two updates on every replica.
func (m *Machine) prepareHashlockSearch(l *cycleLookup, hashlock []byte) func() (*pb.Cycle, error) {
	records, search := m.records.captureView(), m.index.prepareSearch(getHashlockKey(hashlock))
	return func() (*pb.Cycle, error) {
		defer records.Release()
		for record := range records.iterateRecords() {
			if !record.hasOutcome() && hasAttempt(&record.terms.Hashlock, record.supersededHashlocks, hashlock) {
				return l.view.describeCycle(record, &l.renderer), nil
			}
		}
		records.Release()
		return l.findIndexed(search, func(outcome *wire.Outcome) bool {
			return hasAttempt(&outcome.Hashlock, outcome.SupersededHashlocks, hashlock)
		})
	}
}

func (l *cycleLookup) findByUsedID(submissionID string) (*pb.Cycle, error) {
	used, isUsed, err := l.history.GetID(getIDKey(submissionID))
	if !isUsed || err != nil {
		return nil, err
	}
	if used.Cursor != l.cursor {
		record, err := l.history.GetRecord(machine.StreamEvents, used.Cursor)
		if err != nil {
			return nil, err
		}
		l.cursor, l.reader = used.Cursor, wire.NewOutcomeReader(record)
	}
	l.reader.SetOffset(used.Detail)
	if !l.reader.ReadOutcome(&l.outcome) {
		return nil, l.reader.GetError()
	}
	return l.renderer.BuildCycle(&l.outcome), nil
}

func (l *cycleLookup) findIndexed(
	search indexSearch, isRequested func(*wire.Outcome) bool,
) (found *pb.Cycle, err error) {
	err = search.visitNewestFirst(l.history, l.lastCursor, func(_ uint64, record []byte) (bool, error) {
		reader := wire.NewOutcomeReader(record)
		for found == nil && reader.ReadOutcome(&l.outcome) {
			if isRequested(&l.outcome) {
				found = l.renderer.BuildCycle(&l.outcome)
			}
		}
		return found == nil, reader.GetError()
	})
	return found, err
}
