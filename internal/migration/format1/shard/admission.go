package shard

import (
	"math"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
)

const (
	reasonNone = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED

	// toleratedLagMS is the watcher lag up to which admission is not slowed.
	// It covers the polling interval, two commits and one leader election.
	toleratedLagMS = 3_000
	// maxSlowdown bounds the factor by which lag divides a ledger's admission
	// limit: a watcher that is stalled for good must not stop all settlement.
	maxSlowdown = 100
	// offsetToleranceMS is the error of a logged clock offset.
	offsetToleranceMS = 300
)

// load counts the records by the status that a query reports for them.
type load struct {
	pendingCount, inDoubtCount, cancellingCount int
	// pendingCountByLedger is indexed by ledger - 1.
	pendingCountByLedger []int
}

// timing is what the admission conditions imply for one set of ledgers.
type timing struct {
	// latestClockMS is the present time on the ledger whose clock is furthest
	// ahead. Timeouts start from it, so skew never shortens them.
	latestClockMS     int64
	requiredStaggerMS int64
}

func (m *Machine) getCommitDelayMS(ledger uint32) int64 {
	return m.policy.CommitDelaysMs[ledger-1]
}

// getCondition returns nil, which reads as healthy, for an unmeasured ledger.
func getCondition(admission *pb.AdmissionConditions, ledger uint32) *pb.LedgerCondition {
	if conditions := admission.GetLedgers(); int(ledger) <= len(conditions) {
		return conditions[ledger-1]
	}
	return nil
}

// getWatcherLagMS returns the greatest lag of ledger's watcher behind sources.
// Only the ledgers of a cycle can hold its secret, so no other lag concerns it.
func (m *Machine) getWatcherLagMS(ledger uint32, sources []uint32) int64 {
	lagsMS := getCondition(m.admission, ledger).GetWatcherLagMs()
	var lagMS int64
	for _, source := range sources {
		if int(source) <= len(lagsMS) {
			lagMS = max(lagMS, lagsMS[source-1])
		}
	}
	return lagMS
}

// measureTiming sizes the stagger as 2 x lag + slowest commit delay + the
// greatest distance between two clocks; see journal/decisions/timeout-staggering.md.
func (m *Machine) measureTiming(ledgers []uint32) timing {
	var lagMS, commitDelayMS int64
	minOffsetMS, maxOffsetMS := int64(math.MaxInt64), int64(math.MinInt64)
	for _, ledger := range ledgers {
		offsetMS := getCondition(m.admission, ledger).GetClockOffsetMs()
		minOffsetMS, maxOffsetMS = min(minOffsetMS, offsetMS), max(maxOffsetMS, offsetMS)
		lagMS = max(lagMS, m.getWatcherLagMS(ledger, ledgers))
		commitDelayMS = max(commitDelayMS, m.getCommitDelayMS(ledger))
	}
	clockDistanceMS := max(2*m.policy.MaxClockSkewMs, maxOffsetMS-minOffsetMS+2*offsetToleranceMS)
	return timing{
		latestClockMS:     m.timeMS + maxOffsetMS,
		requiredStaggerMS: 2*lagMS + commitDelayMS + clockDistanceMS,
	}
}

func (m *Machine) clampStaggerMS(requiredMS int64) int64 {
	return min(max(requiredMS, m.policy.MinStaggerMs, 1), m.policy.MaxStaggerMs)
}

// checkAdmission returns the reason to refuse a new cycle, or reasonNone.
func (m *Machine) checkAdmission(record *pb.CycleRecord) pb.RefusalReason {
	terms := record.Terms
	for index, ledger := range terms.Ledgers {
		if getCondition(m.admission, ledger).GetUnavailable() {
			record.BlockingLegIndex = new(uint32(index))
			return pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE
		}
	}
	switch {
	case terms.LeaseUntilMs <= terms.FirstTimeoutMs-m.policy.FirstTimeoutMs:
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case !terms.RefundGuard && m.measureTiming(terms.Ledgers).requiredStaggerMS > terms.StaggerMs:
		return pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG
	case m.load.pendingCount >= int(m.policy.MaxInFlight) || m.exceedsLagLimit(terms.Ledgers):
		return pb.RefusalReason_REFUSAL_REASON_OVERLOAD
	}
	return reasonNone
}

// exceedsLagLimit slows admission to a ledger whose watcher lags. Its limit of
// pending cycles falls with the square of the lag: 20 s leaves about 2%.
func (m *Machine) exceedsLagLimit(ledgers []uint32) bool {
	for _, ledger := range ledgers {
		lagMS := m.getWatcherLagMS(ledger, ledgers)
		if lagMS <= toleratedLagMS || int(ledger) > len(m.load.pendingCountByLedger) {
			continue
		}
		lagMS = min(lagMS, maxSlowdown*toleratedLagMS)
		limit := int64(m.policy.MaxInFlight) * toleratedLagMS * toleratedLagMS / (lagMS * lagMS)
		limit = max(limit, int64(m.policy.MaxInFlight)/maxSlowdown, 1)
		if int64(m.load.pendingCountByLedger[ledger-1]) >= limit {
			return true
		}
	}
	return false
}

// getAwaitedLedgers returns the unreachable ledgers that make a cycle IN_DOUBT.
func getAwaitedLedgers(record *pb.CycleRecord, admission *pb.AdmissionConditions) []uint32 {
	var unavailable []uint32
	for _, ledger := range record.Terms.Ledgers {
		if getCondition(admission, ledger).GetUnavailable() {
			unavailable = append(unavailable, ledger)
		}
	}
	if unavailable == nil {
		return record.AwaitedLedgers
	}
	return sortLedgers(append(unavailable, record.AwaitedLedgers...))
}

func sortLedgers(ledgers []uint32) []uint32 {
	slices.Sort(ledgers)
	return slices.Compact(ledgers)
}

// countRecord adds record to the load if delta is 1, and removes it if delta is -1.
func (m *Machine) countRecord(record *pb.CycleRecord, delta int) {
	switch {
	case record.Phase == pb.CyclePhase_CYCLE_PHASE_RETIRED:
	case record.Phase == pb.CyclePhase_CYCLE_PHASE_CANCELLING:
		m.load.cancellingCount += delta
	case len(getAwaitedLedgers(record, m.admission)) > 0:
		m.load.inDoubtCount += delta
	default:
		m.load.pendingCount += delta
		ledgers := record.Terms.Ledgers
		for index, ledger := range ledgers {
			for int(ledger) > len(m.load.pendingCountByLedger) {
				m.load.pendingCountByLedger = append(m.load.pendingCountByLedger, 0)
			}
			if !slices.Contains(ledgers[:index], ledger) {
				m.load.pendingCountByLedger[ledger-1] += delta
			}
		}
	}
}

// setAdmission replaces the conditions, and recounts the load if a ledger's
// availability changed: cycles that await a ledger do not use up admission.
func (m *Machine) setAdmission(admission *pb.AdmissionConditions) {
	isAvailabilityUnchanged := slices.EqualFunc(m.admission.GetLedgers(), admission.GetLedgers(),
		func(previous, next *pb.LedgerCondition) bool { return previous.Unavailable == next.Unavailable })
	m.admission = admission
	if isAvailabilityUnchanged {
		return
	}
	m.load = load{}
	for _, record := range m.records {
		m.countRecord(record, 1)
	}
}
