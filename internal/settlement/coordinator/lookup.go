package coordinator

import (
	"cmp"
	"slices"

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
	// record is the one at cursor, which the next client's cycle is likely to share.
	cursor uint64
	record []byte
}

func (m *Machine) prepareCyclesQuery(query *pb.CyclesQuery) (queryStep, *pb.Error) {
	if len(query.SubmissionIds) > MaxSubmissions {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"submission_ids has %d entries, expected at most %d", len(query.SubmissionIds), MaxSubmissions)
	}
	lookup := &cycleLookup{view: m.getInFlightView(), lastCursor: m.cursor}
	if query.CursorsOnly {
		return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) (err error) {
			result.SubmissionCursors, err = listOutcomeCursors(history, query.SubmissionIds)
			return err
		}, nil
	}
	var searches []func() (*pb.Cycle, error)
	for _, submissionID := range query.SubmissionIds {
		searches = append(searches, m.prepareSubmissionSearch(lookup, submissionID))
	}
	if query.CycleId != "" {
		hashlock, err := swap.ParseCycleID(query.CycleId)
		if err != nil {
			return nil, err
		}
		if query.CancellingOnly {
			return m.prepareCancellingQuery(hashlock), nil
		}
		searches = append(searches, m.prepareHashlockSearch(lookup, hashlock))
	}
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		lookup.history = history
		order, err := sortSearches(history, query.SubmissionIds, len(searches))
		if err != nil {
			return err
		}
		result.Cycles = make([]*pb.Cycle, len(searches))
		for _, index := range order {
			cycle, err := searches[index]()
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
			result.Cycles[index] = cmp.Or(cycle, unknown)
		}
		if query.WithDigests {
			result.SubmissionDigests, err = listMarkerDigests(history, query.SubmissionIds)
		}
		return err
	}, nil
}

// listMarkerDigests returns the digest of the submission that each client's ID is used or reserved for, or 0.
func listMarkerDigests(history machine.HistoryReader, submissionIDs []string) ([]uint64, error) {
	digests := make([]uint64, len(submissionIDs))
	for index, submissionID := range submissionIDs {
		used, _, err := history.GetID(getIDKey(submissionID))
		if err != nil {
			return nil, err
		}
		digests[index] = used.Digest
		if used.Verdict != verdictReserved {
			digests[index] = wire.BuildMarkerDigest(used.Digest, used.Verdict&verdictNoWait != 0)
		}
	}
	return digests, nil
}

// listOutcomeCursors returns the cursor of the record with each client's outcome, or 0.
func listOutcomeCursors(history machine.HistoryReader, submissionIDs []string) ([]uint64, error) {
	cursors := make([]uint64, len(submissionIDs))
	for index, submissionID := range submissionIDs {
		used, _, err := history.GetID(getIDKey(submissionID))
		if err != nil {
			return nil, err
		}
		cursors[index] = used.Cursor
	}
	return cursors, nil
}

// sortSearches returns the indexes of the searches, of which the first are for
// submissionIDs, in an order in which each record of outcomes is read once.
func sortSearches(history machine.HistoryReader, submissionIDs []string, searchCount int) (order []int, err error) {
	for index := range searchCount {
		order = append(order, index)
	}
	if len(submissionIDs) < 2 {
		return order, nil
	}
	cursors, err := listOutcomeCursors(history, submissionIDs)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(order[:len(cursors)], func(left, right int) int {
		return cmp.Compare(cursors[left], cursors[right])
	})
	return order, nil
}

func (m *Machine) prepareSubmissionSearch(l *cycleLookup, submissionID string) func() (*pb.Cycle, error) {
	if stored := m.records.findBySubmissionID(submissionID); stored != nil {
		record := *stored
		return func() (*pb.Cycle, error) { return l.view.describeCycle(&record, &l.renderer), nil }
	}
	if !swap.IsFinderID(submissionID) {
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
			if !record.HasOutcome() && hasAttempt(&record.Terms.Hashlock, record.SupersededHashlocks, hashlock) {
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
	if !isUsed || used.Verdict == verdictReserved || err != nil {
		return nil, err
	}
	if used.Cursor != l.cursor {
		record, err := l.history.GetRecord(machine.StreamEvents, used.Cursor)
		if err != nil {
			return nil, err
		}
		l.cursor, l.record = used.Cursor, record
	}
	if isFound, err := readOutcomeAt(l.record, used.Detail, submissionID, &l.outcome); !isFound {
		return nil, err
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
