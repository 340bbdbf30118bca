package coordinator

import (
	"errors"
	"math"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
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
		if result.Status != nil {
			result.Status.HistoryStartMs = history.GetHorizonMS()
		}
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
		if kind.Status.GetWithSettlementBound() {
			return m.prepareSettlementBoundQuery(), nil
		}
		return m.prepareUnfinishedQuery(kind.Status), nil
	case *pb.CoordinatorQuery_Cycles:
		return m.prepareCyclesQuery(kind.Cycles)
	case *pb.CoordinatorQuery_InFlight:
		if kind.InFlight.Unconfirmed {
			return m.prepareUnconfirmedQuery(kind.InFlight), nil
		}
		return m.prepareInFlightQuery(kind.InFlight), nil
	case *pb.CoordinatorQuery_Finished:
		return m.prepareFinishedQuery(kind.Finished), nil
	case *pb.CoordinatorQuery_All:
		return m.prepareAllQuery(kind.All), nil
	case *pb.CoordinatorQuery_UndecidedUntilDate:
		return m.prepareDayQuery(kind.UndecidedUntilDate, result), nil
	case *pb.CoordinatorQuery_Recent:
		return m.prepareRecentQuery(kind.Recent), nil
	}
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "CoordinatorQuery has no known kind")
}

func (m *Machine) prepareUnfinishedQuery(query *pb.CoordinatorStatusQuery) queryStep {
	if query.GetSubmittedUntilMs() == 0 {
		return nil
	}
	records := m.records.captureView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		for record := range records.iterateRecords() {
			if id := record.Terms.SubmissionID; !record.HasOutcome() && record.SubmittedAtMS <= query.SubmittedUntilMs &&
				strings.HasPrefix(id, query.UnfinishedPrefix) {
				result.UnfinishedIds = append(result.UnfinishedIds, id)
			}
		}
		return nil
	}
}

// prepareSettlementBoundQuery returns nil if a finished cycle with a claim may be PARTIAL, and before the first entry
// since a start, which has the time of any accepted loss.
func (m *Machine) prepareSettlementBoundQuery() queryStep {
	if m.outcomeCounts[pb.CycleStatus_CYCLE_STATUS_PARTIAL][reasonNone] > 0 || m.version == 0 {
		return nil
	}
	records := m.records.captureView()
	bound := &pb.SettlementBound{
		FirstTimeoutMs: math.MaxInt64, LossAcceptedBeforeMs: m.lossAcceptedBeforeMS, ShardCount: m.policy.GetShardCount(),
	}
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		for record := range records.iterateRecords() {
			if !record.HasOutcome() {
				bound.FirstTimeoutMs = min(bound.FirstTimeoutMs, record.Terms.FirstTimeoutMS)
			}
		}
		result.SettlementBound = bound
		return nil
	}
}

// GetStatus returns the shard's counts and conditions.
func (m *Machine) GetStatus() *pb.CoordinatorStatus {
	status := &pb.CoordinatorStatus{
		Shard:                  uint32(m.shard),
		InFlightCount:          uint64(m.load.pendingCount + m.load.inDoubtCount + m.load.unadmittedCount),
		InDoubtCount:           uint64(m.load.inDoubtCount),
		CancellingCount:        uint64(m.load.cancellingCount),
		UnconfirmedCount:       uint64(m.load.unconfirmedCount),
		SubmittedCount:         m.submittedCount,
		SupersededAttemptCount: m.supersededAttemptCount,
		Outcomes:               m.outcomeCounts.listCounts(),
		Admission:              m.admission,
		FinderLease:            m.describeFinderLease(),
		EventCursor:            m.eventCursor,
	}
	var available []uint8
	for index := range m.policy.GetCurrencies() {
		if ledger := uint8(index + 1); m.conditions.unavailable&wire.NewLedgerSet(ledger) == 0 {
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
	unavailable wire.LedgerSet
	inspect     func(cycle *pb.Cycle)
}

func (m *Machine) getInFlightView() inFlightView {
	return inFlightView{unavailable: m.conditions.unavailable, inspect: m.inspect}
}

func (v inFlightView) getStatus(record *Record) pb.CycleStatus {
	if record.getAwaitedLedgers(v.unavailable) != 0 {
		return pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
	}
	return pb.CycleStatus_CYCLE_STATUS_PENDING
}

func (v inFlightView) describeCycle(record *Record, renderer *wire.Renderer) *pb.Cycle {
	var description wire.Outcome
	record.describeCycle(&description, v.getStatus(record), reasonNone, 0)
	cycle := renderer.BuildCycle(&description)
	cycle.AwaitedLedgers = record.getAwaitedLedgers(v.unavailable).ListLedgers()
	if v.inspect != nil {
		v.inspect(cycle)
	}
	return cycle
}

// describeFinderLease omits the checkpoint, which names participants.
func (m *Machine) describeFinderLease() *pb.FinderLease {
	if lease := m.finderLease; lease != nil {
		return &pb.FinderLease{Holder: lease.Holder, ExpiresAtMs: lease.ExpiresAtMs, Epoch: lease.Epoch}
	}
	return nil
}
