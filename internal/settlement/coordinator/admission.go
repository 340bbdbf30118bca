package coordinator

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	reasonNone = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED

	// toleratedLagMS is the watcher lag up to which admission is not slowed.
	// It covers the polling interval, two commits and one leader election.
	toleratedLagMS = 3_000
	// toleratedGuardedLagMS replaces it for a cycle with the refund guard. Less lag neither costs money nor makes an
	// escrow overdue, and a ledger that is itself too slow reaches the congestion limit. See journal/decisions/overload.md.
	toleratedGuardedLagMS = swap.ReleaseBoundMS
	// maxSlowdown bounds the factor by which lag divides a ledger's admission
	// limit: a watcher that is stalled for good must not stop all settlement.
	maxSlowdown = 100
	// maxLagBase caps the limit that lag divides. A watcher relays no faster because max_in_flight_cycles is high.
	maxLagBase = 100_000
	// OffsetToleranceMS is the error up to which a logged clock offset is left as it is.
	OffsetToleranceMS = 300
	// clockMeasurementErrorMS covers stale readings of two clocks, as during an election.
	clockMeasurementErrorMS = 3_000
)

// conditions is the logged policy and admission in the form that each submission reads.
// An unmeasured ledger reads as healthy.
type conditions struct {
	unavailable wire.LedgerSet
	// isLagging is true if any watcher lags by more than toleratedLagMS.
	isLagging                      bool
	commitDelaysMS, clockOffsetsMS wire.ByLedger[int64]
	// watcherLagsMS is indexed by the watcher's ledger, then by the source.
	watcherLagsMS wire.ByLedger[wire.ByLedger[int64]]
}

// load counts the records by the status that a query reports for them.
type load struct {
	pendingCount, inDoubtCount, cancellingCount int
	// unconfirmedCount is the part of cancellingCount that has a leg on an unavailable ledger.
	unconfirmedCount int
	// unadmittedCount is part of no other count.
	unadmittedCount int
	// deferredMarkerBytes is the size of the records with deferred markers, which are part of no count.
	deferredMarkerBytes int
	// pendingCounts is maintained only while conditions.isLagging.
	pendingCounts wire.ByLedger[int]
}

// timing is what the admission conditions imply for one set of ledgers.
type timing struct {
	// latestClockMS is the present time on the ledger whose clock is furthest
	// ahead. Timeouts start from it, so skew never shortens them.
	latestClockMS            int64
	requiredStaggerMS, lagMS int64
	// clockSpreadMS is the measured distance between the earliest and the latest clock.
	clockSpreadMS int64
}

// GetCondition returns nil, which reads as healthy, for an unmeasured ledger.
func GetCondition(admission *pb.AdmissionConditions, ledger uint32) *pb.LedgerCondition {
	if conditions := admission.GetLedgers(); int(ledger) <= len(conditions) {
		return conditions[ledger-1]
	}
	return nil
}

// setConditions replaces those of policy and admission that are not nil. It recounts the load
// if a ledger's availability changed: cycles that await a ledger do not use up admission.
func (m *Machine) setConditions(policy *pb.CoordinatorPolicy, admission *pb.AdmissionConditions) {
	if policy == nil && admission == nil {
		return
	}
	m.policy, m.admission = cmp.Or(policy, m.policy), cmp.Or(admission, m.admission)
	previouslyUnavailable, wasLagging := m.conditions.unavailable, m.conditions.isLagging
	m.conditions = conditions{}
	copy(m.conditions.commitDelaysMS[1:], m.policy.GetCommitDelaysMs())
	for ledger := uint32(1); ledger <= wire.MaxLedgers; ledger++ {
		condition := GetCondition(m.admission, ledger)
		m.conditions.clockOffsetsMS[ledger] = condition.GetClockOffsetMs()
		copy(m.conditions.watcherLagsMS[ledger][1:], condition.GetWatcherLagMs())
		if slices.Max(m.conditions.watcherLagsMS[ledger][:]) > toleratedLagMS {
			m.conditions.isLagging = true
		}
		if condition.GetUnavailable() {
			m.conditions.unavailable |= wire.NewLedgerSet(ledger)
		}
	}
	if m.conditions.unavailable == previouslyUnavailable && m.conditions.isLagging == wasLagging {
		return
	}
	view := m.records.captureView()
	defer view.Release()
	m.load = load{}
	for record := range view.iterateRecords() {
		m.countRecord(record, 1)
	}
}

// getWatcherLagMS returns the greatest lag of ledger's watcher behind sources.
// Only the ledgers of a cycle can hold its secret, so no other lag concerns it.
func (m *Machine) getWatcherLagMS(ledger uint8, sources []uint8) (lagMS int64) {
	lagsMS := &m.conditions.watcherLagsMS[ledger]
	for _, source := range sources {
		lagMS = max(lagMS, lagsMS[source])
	}
	return lagMS
}

// measureTiming sizes the stagger as 2 x lag + slowest commit delay + the
// greatest distance between two clocks; see journal/decisions/timeout-staggering.md.
func (m *Machine) measureTiming(ledgers []uint8) timing {
	var lagMS, commitDelayMS int64
	minOffsetMS, maxOffsetMS := int64(math.MaxInt64), int64(math.MinInt64)
	for _, ledger := range ledgers {
		offsetMS := m.conditions.clockOffsetsMS[ledger]
		minOffsetMS, maxOffsetMS = min(minOffsetMS, offsetMS), max(maxOffsetMS, offsetMS)
		lagMS = max(lagMS, m.getWatcherLagMS(ledger, ledgers))
		commitDelayMS = max(commitDelayMS, m.conditions.commitDelaysMS[ledger])
	}
	clockDistanceMS := max(2*m.policy.MaxClockSkewMs, maxOffsetMS-minOffsetMS+2*OffsetToleranceMS)
	return timing{
		latestClockMS:     m.timeMS + maxOffsetMS,
		requiredStaggerMS: 2*lagMS + commitDelayMS + clockDistanceMS,
		lagMS:             lagMS,
		clockSpreadMS:     maxOffsetMS - minOffsetMS,
	}
}

func (m *Machine) clampStaggerMS(requiredMS int64) int64 {
	return min(max(requiredMS, m.policy.MinStaggerMs, 1), m.policy.MaxStaggerMs)
}

// checkAdmission returns the reason to refuse a new cycle, or reasonNone.
func (m *Machine) checkAdmission(record *Record, timing timing) pb.RefusalReason {
	terms, ledgers := &record.Terms, record.Terms.GetLedgers()
	isExpired := terms.LeaseUntilMS <= terms.FirstTimeoutMS-m.policy.FirstTimeoutMs
	if isExpired && swap.IsFinderID(terms.SubmissionID) && m.entry.Version >= machine.VersionFoundDeadlines &&
		timing.clockSpreadMS <= m.getMaxClockSpreadMS() {
		// Its finder may have written markers with this reason.
		return swap.ReasonAbandoned
	}
	for index, ledger := range ledgers {
		if m.conditions.unavailable&wire.NewLedgerSet(ledger) != 0 {
			record.blockingLeg = int8(index)
			return pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE
		}
	}
	switch {
	case timing.clockSpreadMS > m.getMaxClockSpreadMS():
		record.blockingLeg = m.findClockOutlier(ledgers)
		return pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE
	case isExpired:
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case m.isAdmissionHeld():
		return pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	case !terms.RefundGuard && timing.requiredStaggerMS > terms.StaggerMS:
		return pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG
	case m.load.pendingCount >= int(m.policy.MaxInFlight), m.exceedsCongestionLimit(),
		timing.lagMS > toleratedLagMS && m.exceedsLagLimit(terms):
		return pb.RefusalReason_REFUSAL_REASON_OVERLOAD
	}
	return reasonNone
}

func (m *Machine) exceedsCongestionLimit() bool {
	limit := int(m.admission.GetCongestionLimit())
	cycleCount := m.load.pendingCount + m.load.cancellingCount
	if m.entry.Version >= machine.VersionUnconfirmedCycles {
		cycleCount -= m.load.unconfirmedCount
	}
	return limit > 0 && cycleCount >= limit
}

// GetMaxClockSpreadMS bounds the distance between the clocks of a cycle's
// ledgers. Timeouts start from the latest clock, so the distance lengthens them
// on every other ledger. Beyond the greatest stagger, no schedule covers it.
func GetMaxClockSpreadMS(maxStaggerMS, maxClockSkewMS int64) int64 {
	return max(maxStaggerMS, 2*maxClockSkewMS+clockMeasurementErrorMS)
}

func (m *Machine) getMaxClockSpreadMS() int64 {
	return GetMaxClockSpreadMS(m.policy.MaxStaggerMs, m.policy.MaxClockSkewMs)
}

// findClockOutlier returns the index of the first leg on the ledger whose clock
// is furthest from the median of all ledgers' clocks and the shard's own.
func (m *Machine) findClockOutlier(ledgers []uint8) int8 {
	offsetsMS := []int64{0}
	for _, condition := range m.admission.GetLedgers() {
		offsetsMS = append(offsetsMS, condition.ClockOffsetMs)
	}
	slices.Sort(offsetsMS)
	medianMS := offsetsMS[len(offsetsMS)/2]
	var outlierIndex int
	var maxDistanceMS int64
	for index, ledger := range ledgers {
		errorMS := m.conditions.clockOffsetsMS[ledger] - medianMS
		if distanceMS := max(errorMS, -errorMS); distanceMS > maxDistanceMS {
			outlierIndex, maxDistanceMS = index, distanceMS
		}
	}
	return int8(outlierIndex)
}

// exceedsLagLimit slows admission to a ledger whose watcher lags. Its limit of
// pending cycles falls with the square of the lag: 7 times the tolerated lag leaves 2%.
func (m *Machine) exceedsLagLimit(terms *wire.Terms) bool {
	ledgers, toleratedMS := terms.GetLedgers(), int64(toleratedLagMS)
	if terms.RefundGuard && m.entry.Version >= machine.VersionGuardedLag {
		toleratedMS = toleratedGuardedLagMS
	}
	for _, ledger := range ledgers {
		lagMS := m.getWatcherLagMS(ledger, ledgers)
		if lagMS <= toleratedMS {
			continue
		}
		lagMS = min(lagMS, maxSlowdown*toleratedMS)
		base := min(int64(m.policy.MaxInFlight), maxLagBase)
		limit := max(base*toleratedMS*toleratedMS/(lagMS*lagMS), base/maxSlowdown, 1)
		if int64(m.load.pendingCounts[ledger]) >= limit {
			return true
		}
	}
	return false
}

// getAwaitedLedgers returns the unreachable ledgers that make a cycle IN_DOUBT.
func (r *Record) getAwaitedLedgers(unavailable wire.LedgerSet) wire.LedgerSet {
	if unavailable == 0 {
		return r.AwaitedLedgers
	}
	return r.AwaitedLedgers | r.GetLedgerSet()&unavailable
}

// countRecord adds record to the load if delta is 1, and removes it if delta is -1.
func (m *Machine) countRecord(record *Record, delta int) {
	switch {
	case record.Phase == PhaseRetired:
	case record.HasDeferredMarkers():
		m.load.deferredMarkerBytes += delta * (recordOverheadBytes + len(record.submission))
	case record.IsUnadmitted:
		m.load.unadmittedCount += delta
	case record.Phase == PhaseCancelling:
		m.load.cancellingCount += delta
		if record.getUnconfirmedLedgers(m.conditions.unavailable) != 0 {
			m.load.unconfirmedCount += delta
		}
	case record.getAwaitedLedgers(m.conditions.unavailable) != 0:
		m.load.inDoubtCount += delta
	default:
		m.load.pendingCount += delta
		if !m.conditions.isLagging {
			return
		}
		for ledgers := uint64(record.GetLedgerSet()); ledgers != 0; ledgers &= ledgers - 1 {
			m.load.pendingCounts[bits.TrailingZeros64(ledgers)+1] += delta
		}
	}
}
