package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// queryStep is the part of a query that runs concurrently with Apply. It
// returns a *pb.Error to reject the query, and any other error if it fails.
type queryStep func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error

// Query implements machine.StateMachine.
func (m *Machine) Query(request machine.Request) machine.Continuation {
	result := &pb.CoordinatorQueryResult{TimeMs: m.timeMS, Cursor: m.cursor}
	step, err := m.prepareQuery(request, result)
	result.Error = err
	return func(history machine.HistoryReader) ([]byte, error) {
		if step == nil {
			return pb.Encode(result), nil
		}
		if err := step(history, result); err != nil && !errors.As(err, &result.Error) {
			return nil, err
		}
		return pb.Encode(result), nil
	}
}

func (m *Machine) prepareQuery(request machine.Request, result *pb.CoordinatorQueryResult) (queryStep, *pb.Error) {
	query := &pb.CoordinatorQuery{}
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode CoordinatorQuery: %v", err)
	}
	switch kind := query.Kind.(type) {
	case *pb.CoordinatorQuery_Status:
		result.Status = m.GetStatus()
		return nil, nil
	case *pb.CoordinatorQuery_Cycles:
		return m.prepareCyclesQuery(kind.Cycles)
	case *pb.CoordinatorQuery_InFlight:
		return m.prepareInFlightQuery(kind.InFlight), nil
	case *pb.CoordinatorQuery_Finished:
		return prepareFinishedQuery(kind.Finished), nil
	case *pb.CoordinatorQuery_All:
		return m.prepareAllQuery(kind.All), nil
	case *pb.CoordinatorQuery_Recent:
		return m.prepareRecentQuery(kind.Recent), nil
	}
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "CoordinatorQuery has no known kind")
}

// GetStatus returns the shard's counts and conditions.
func (m *Machine) GetStatus() *pb.CoordinatorStatus {
	status := &pb.CoordinatorStatus{
		Shard:                  uint32(m.shard),
		InFlightCount:          uint64(m.load.pendingCount + m.load.inDoubtCount),
		InDoubtCount:           uint64(m.load.inDoubtCount),
		CancellingCount:        uint64(m.load.cancellingCount),
		SubmittedCount:         m.submittedCount,
		SupersededAttemptCount: m.supersededAttemptCount,
		Outcomes:               m.listOutcomeCounts(),
		Admission:              m.admission,
		FinderLease:            m.finderLease,
		EventCursor:            m.eventCursor,
	}
	var available []uint32
	for index := range m.policy.GetCurrencies() {
		if ledger := uint32(index + 1); !getCondition(m.admission, ledger).GetUnavailable() {
			available = append(available, ledger)
		}
	}
	if len(available) > 0 {
		status.StaggerMs = m.clampStaggerMS(m.measureTiming(available).requiredStaggerMS)
	}
	return status
}

// inFlightView describes records after the state lock is released.
type inFlightView struct {
	admission *pb.AdmissionConditions
	inspect   func(cycle *pb.Cycle)
}

func (m *Machine) getInFlightView() inFlightView {
	return inFlightView{admission: m.admission, inspect: m.inspect}
}

func (v inFlightView) getStatus(record *pb.CycleRecord) pb.CycleStatus {
	if len(getAwaitedLedgers(record, v.admission)) > 0 {
		return pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
	}
	return pb.CycleStatus_CYCLE_STATUS_PENDING
}

func (v inFlightView) describeCycle(record *pb.CycleRecord) *pb.Cycle {
	cycle := describeRecord(record)
	cycle.Status, cycle.AwaitedLedgers = v.getStatus(record), getAwaitedLedgers(record, v.admission)
	if v.inspect != nil {
		v.inspect(cycle)
	}
	return cycle
}

func (m *Machine) prepareCyclesQuery(query *pb.CyclesQuery) (queryStep, *pb.Error) {
	if len(query.SubmissionIds) > MaxSubmissions {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"submission_ids has %d entries, expected at most %d", len(query.SubmissionIds), MaxSubmissions)
	}
	var findByCycleID func(events *eventReader) (*pb.Cycle, error)
	if query.CycleId != "" {
		hashlock, err := swap.ParseCycleID(query.CycleId)
		if err != nil {
			return nil, err
		}
		findByCycleID = m.prepareHashlockSearch(hashlock)
	}
	records := make([]*pb.CycleRecord, len(query.SubmissionIds))
	for index, submissionID := range query.SubmissionIds {
		records[index] = m.records[m.sequences[submissionID]]
	}
	view := m.getInFlightView()
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		events := &eventReader{history: history}
		for index, submissionID := range query.SubmissionIds {
			if records[index] != nil {
				result.Cycles = append(result.Cycles, view.describeCycle(records[index]))
				continue
			}
			cycle, err := findFinishedCycle(events, submissionID)
			if err != nil {
				return err
			}
			result.Cycles = append(result.Cycles, cmp.Or(cycle, &pb.Cycle{SubmissionId: submissionID}))
		}
		if findByCycleID == nil {
			return nil
		}
		cycle, err := findByCycleID(events)
		result.Cycles = append(result.Cycles, cmp.Or(cycle, &pb.Cycle{}))
		return err
	}, nil
}

// prepareHashlockSearch scans the records in flight. The query is rare, and an
// index of them would cost every cycle two map updates on every replica.
func (m *Machine) prepareHashlockSearch(hashlock []byte) func(events *eventReader) (*pb.Cycle, error) {
	records, view, newestEntries := m.listRecords(), m.getInFlightView(), m.indexBuckets[getIndexBucket(hashlock)]
	isRequested := func(other []byte) bool { return bytes.Equal(other, hashlock) }
	return func(events *eventReader) (*pb.Cycle, error) {
		for _, record := range records {
			if !hasOutcome(record) &&
				(isRequested(record.Terms.Hashlock) || slices.ContainsFunc(record.SupersededHashlocks, isRequested)) {
				return view.describeCycle(record), nil
			}
		}
		return findIndexedCycle(events, hashlock, newestEntries)
	}
}
