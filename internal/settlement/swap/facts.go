package swap

import (
	"math"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cycleFacts is what the views of a cycle's own ledgers say about it.
type cycleFacts struct {
	// terms has the fields that all attempts share.
	terms    *pb.SwapTerms
	attempts []*attempt
	views    map[uint32]LedgerView
	// earliestTimeMS and latestTimeMS span the clocks of the ledgers that answered.
	earliestTimeMS, latestTimeMS int64
	lastReleaseMS                int64
	// awaitedLedgers did not answer, are named by an OVERDUE leg, or have lost their legs of a claimed cycle.
	awaitedLedgers []uint32
	// lostLedgers is the result of findLostLedgers.
	lostLedgers                []uint32
	hasOpenLeg, mayHaveExpired bool
}

func summarizeViews(attempts []*attempt, views map[uint32]LedgerView) *cycleFacts {
	f := &cycleFacts{terms: attempts[0].terms, attempts: attempts, views: views, earliestTimeMS: math.MaxInt64}
	for _, ledger := range f.terms.Ledgers {
		view, hasAnswered := views[ledger]
		if !hasAnswered {
			f.awaitedLedgers = append(f.awaitedLedgers, ledger)
			continue
		}
		f.earliestTimeMS, f.latestTimeMS = min(f.earliestTimeMS, view.TimeMS), max(f.latestTimeMS, view.TimeMS)
		f.mayHaveExpired = f.mayHaveExpired || f.terms.FirstTimeoutMs < view.CompleteFromMS
	}
	for _, joined := range attempts {
		for _, leg := range joined.legs {
			status := leg.GetStatus()
			f.hasOpenLeg = f.hasOpenLeg || IsOpen(status.GetState())
			f.lastReleaseMS = max(f.lastReleaseMS, status.GetReleasedAtMs())
			f.awaitedLedgers = append(f.awaitedLedgers, status.GetAwaitedLedgers()...)
		}
	}
	f.lostLedgers = f.findLostLedgers()
	if !f.hasOpenLeg && attempts[len(attempts)-1].countLegs(pb.LegClaimed) > 0 {
		f.awaitedLedgers = append(f.awaitedLedgers, f.lostLedgers...)
	}
	slices.Sort(f.awaitedLedgers)
	f.awaitedLedgers = slices.Compact(f.awaitedLedgers)
	return f
}

func (f *cycleFacts) deriveStatus() (pb.CycleStatus, pb.RefusalReason) {
	last, marker := f.attempts[len(f.attempts)-1], findRefusal(f.terms.Ledgers, f.views)
	claimedCount := last.countLegs(pb.LegState_LEG_STATE_CLAIMED)
	mayHaveClaim := f.mayHaveClaim(claimedCount)
	// From the first timeout on, no leg is locked and no shard writes a marker.
	isDecidable := !mayHaveClaim && f.earliestTimeMS >= f.terms.FirstTimeoutMs
	candidate := f.findLastCandidate()
	switch {
	case claimedCount == len(last.legs):
		return pb.CycleStatus_CYCLE_STATUS_SETTLED, noRefusal
	case f.mayHaveExpired:
		return pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED, noRefusal
	case marker != noRefusal && !mayHaveClaim:
		return pb.CycleStatus_CYCLE_STATUS_REFUSED, marker
	case claimedCount > 0 && last.countLegs(pb.LegState_LEG_STATE_REFUNDED) > 0 && !f.hasOpenLeg && !f.awaitsCompletion():
		return pb.CycleStatus_CYCLE_STATUS_PARTIAL, noRefusal
	case isDecidable && candidate == nil:
		return pb.CycleStatus_CYCLE_STATUS_REFUSED, ReasonAbandoned
	case isDecidable && f.isRefunded(candidate):
		return pb.CycleStatus_CYCLE_STATUS_REFUNDED, noRefusal
	case len(f.awaitedLedgers) > 0:
		return pb.CycleStatus_CYCLE_STATUS_IN_DOUBT, noRefusal
	}
	return pb.CycleStatus_CYCLE_STATUS_PENDING, noRefusal
}

// countLocks counts the legs of joined that were locked at the first timeout,
// those of which that is unknown, and those whose ledger may have lost the lock.
func (f *cycleFacts) countLocks(joined *attempt) (lockedCount, unknownCount, lostCount int) {
	for index, ledger := range f.terms.Ledgers[:min(len(f.terms.Ledgers), len(joined.legs))] {
		view, hasAnswered := f.views[ledger]
		switch status := joined.legs[index].GetStatus(); {
		case joined.lockedLegs&(1<<index) != 0,
			status.GetState() == pb.LegState_LEG_STATE_LOCKED,
			status.GetState() == pb.LegState_LEG_STATE_REFUNDED && status.ReleasedAtMs >= f.terms.FirstTimeoutMs:
			lockedCount++
		case joined.hasAllLockReports:
		case !hasAnswered || view.LossAcceptedBeforeMS == UnknownLossTimeMS:
			unknownCount++
		case slices.Contains(f.lostLedgers, ledger) && status.GetState() != pb.LegRefunded:
			lostCount++
		}
	}
	return lockedCount, unknownCount, lostCount
}

// findLastCandidate returns the last attempt that may have had every leg locked at the first timeout, or nil.
// A lost leg counts as locked and refunded, because a shard that has logged REVEAL cannot report REFUSED.
func (f *cycleFacts) findLastCandidate() *attempt {
	for _, joined := range slices.Backward(f.attempts) {
		lockedCount, unknownCount, lostCount := f.countLocks(joined)
		if lockedCount+unknownCount+lostCount == len(joined.legs) && lostCount < len(joined.legs) {
			return joined
		}
	}
	return nil
}

func (f *cycleFacts) isRefunded(joined *attempt) bool {
	lockedCount, _, lostCount := f.countLocks(joined)
	refundedCount := joined.countLegs(pb.LegState_LEG_STATE_REFUNDED)
	return lockedCount+lostCount == len(joined.legs) && refundedCount > 0 &&
		IsRefundFinal(joined.terms, refundedCount+lostCount, f.latestTimeMS)
}

// IsRefundFinal reports whether a swap that had every leg locked, and has
// refundedCount legs known to be refunded at timeMS, is REFUNDED. Under the guard
// one refund proves that no secret was revealed, so the other legs are refunded too.
func IsRefundFinal(terms *pb.SwapTerms, refundedCount int, timeMS int64) bool {
	return refundedCount == len(terms.Ledgers) ||
		refundedCount > 0 && terms.RefundGuard && timeMS >= GetFinalTimeoutMS(terms)+RefundWaitMS
}

func (a *attempt) countLegs(state pb.LegState) (count int) {
	for _, leg := range a.legs {
		if leg.GetStatus().GetState() == state {
			count++
		}
	}
	return count
}
