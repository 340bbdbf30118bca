package finder

import (
	"github.com/cervane/cervane/internal/base/capacity"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Overloads lower the base limit to Config.BaseInFlight / maxBaseDivisor.
	maxBaseDivisor = 32
	// stalledCountIntervalMS is the interval at which the cycles that await an unreachable ledger are counted.
	stalledCountIntervalMS = 1_000
)

type congestionState struct {
	// meter counts the cycles that settle, and those that ledgers refuse for another reason than an overload.
	meter capacity.Meter
	// withheldCount is the part of Config.MaxInFlight that is not available now.
	withheldCount int
	// observedClaimCount counts the legs that a standby has seen claimed, so that it takes over at full speed.
	observedClaimCount uint64
	// baseReduction is the part of Config.BaseInFlight that overloads have removed, at reducedAtMS for the last time.
	baseReduction int
	reducedAtMS   int64
	// stalledCount cycles awaited an unreachable ledger at stalledAtMS.
	stalledCount int
	stalledAtMS  int64
}

// updateInFlightLimit allows Config.BaseInFlight cycles, and as many more as finish within Config.DrainTime at the best
// rate that was measured recently. A backlog that exceeds the cluster's capacity would otherwise start at once, miss its
// deadlines and start again. See journal/decisions/admission-by-capacity.md.
func (f *Finder) updateInFlightLimit() {
	if f.config.DrainTime == 0 {
		return
	}
	state := &f.congestion
	drainableCount := state.meter.MeasureDrainable(f.nowMS, f.config.DrainTime.Milliseconds())
	// A cycle that awaits a payer's lock uses no capacity, so a silent payer must not use up the base.
	limit := f.config.BaseInFlight - state.baseReduction + drainableCount + min(len(f.lockWindows.cycles), f.config.BaseInFlight)
	state.withheldCount = max(f.config.MaxInFlight-limit-f.countStalledCycles(limit), 0)
}

// countStalledCycles returns the number of cycles in flight that await an unreachable ledger, and so use no capacity.
// It reads every record, so it does that only if the cycles in flight are near limit.
func (f *Finder) countStalledCycles(limit int) int {
	state, unreachable := &f.congestion, f.probes.refusedLedgers
	for index := range f.ledgers {
		if f.ledgers[index].isUnreachable {
			unreachable |= graph.Ledger(index).AsSet()
		}
	}
	switch {
	case unreachable == 0 || f.cycles.inFlightCount < shareImport.computeCount(limit):
		state.stalledCount = 0
	case f.nowMS >= state.stalledAtMS+stalledCountIntervalMS:
		state.stalledCount, state.stalledAtMS = 0, f.nowMS
		for index := range f.cycles.records.GetLength() {
			if record := f.cycles.records.Get(index); record.openHops != 0 && !record.isRefused && record.getLedgerSet()&unreachable != 0 {
				state.stalledCount++
			}
		}
	}
	return state.stalledCount
}

// observeFinishedCycle counts a cycle that the ledgers have had the capacity to settle or to refuse.
func (f *Finder) observeFinishedCycle(record *cycleRecord) {
	state := &f.congestion
	state.meter.AddFinished(int64(uint32(f.nowMS) - record.startedAtMS))
	state.baseReduction = max(state.baseReduction-1, 0)
}

// observeRefusedCycle halves the base limit after an overload, once for all cycles that were in flight together. A
// refusal costs the shard a record, and its cycle is submitted again after refusalHoldMS.
func (f *Finder) observeRefusedCycle(record *cycleRecord, reason pb.RefusalReason) {
	switch state, base := &f.congestion, f.config.BaseInFlight; reason {
	case pb.RefusalReason_REFUSAL_REASON_OVERLOAD, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED:
		if int64(uint32(f.nowMS)-record.startedAtMS) <= f.nowMS-state.reducedAtMS {
			state.baseReduction, state.reducedAtMS = base-max((base-state.baseReduction)/2, base/maxBaseDivisor, 1), f.nowMS
		}
	case pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION,
		pb.RefusalReason_REFUSAL_REASON_CONTENTION, pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT:
		f.observeFinishedCycle(record)
	default:
	}
}

// observeForeignClaim counts a cycle for each swap.MaxHops claims, which underrates shorter ones.
func (s *congestionState) observeForeignClaim() {
	if s.observedClaimCount++; s.observedClaimCount%swap.MaxHops == 0 {
		s.meter.AddUntimed()
	}
}

func (f *Finder) getInFlightLimit() int { return f.config.MaxInFlight - f.congestion.withheldCount }
