package swap

import (
	"math"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lossMarginMS covers the interval between the locks of one attempt, and the distance of the ledgers' clocks.
const lossMarginMS = 10 * 60 * 1000

// UnknownLossTimeMS is the loss time of a replica before its first entry. It follows every
// first timeout, and leaves room to add an interval.
const UnknownLossTimeMS int64 = math.MaxInt64 / 2

// MayPrecedeLoss reports whether timeMS, on any ledger's clock, may precede a loss of data that was accepted
// before lossMS, which is 0 if there was none.
func MayPrecedeLoss(timeMS, lossMS int64) bool { return lossMS != 0 && timeMS < lossMS+lossMarginMS }

// findLostLedgers returns the ledgers whose views have no claim, but may have lost one with an accepted loss of data.
func (f *cycleFacts) findLostLedgers() (lost []uint32) {
	beginMS := f.terms.FirstTimeoutMs
	for _, leg := range f.attempts[len(f.attempts)-1].legs {
		if lockedAtMS := leg.GetStatus().GetLockedAtMs(); lockedAtMS != 0 {
			beginMS = min(beginMS, lockedAtMS)
		}
	}
	for _, ledger := range f.terms.Ledgers {
		if view := f.views[ledger]; MayPrecedeLoss(beginMS, view.LossAcceptedBeforeMS) &&
			!HasLegInState(view.Record, pb.LegClaimed) {
			lost = append(lost, ledger)
		}
	}
	return lost
}

// awaitsCompletion reports whether a ledger may yet claim a leg that it has refunded since an accepted loss.
func (f *cycleFacts) awaitsCompletion() bool {
	return slices.ContainsFunc(f.lostLedgers, func(ledger uint32) bool { return f.views[ledger].LossAcceptedBeforeMS == UnknownLossTimeMS })
}

// mayHaveClaim reports whether a leg is claimed, or may be despite a marker or an unlocked leg on one of lostLedgers.
func (f *cycleFacts) mayHaveClaim(claimedCount int) bool {
	if claimedCount > 0 || len(f.lostLedgers) == 0 {
		return claimedCount > 0
	}
	for _, ledger := range f.terms.Ledgers {
		view, hasAnswered := f.views[ledger]
		isUnlocked := view.TimeMS >= f.terms.FirstTimeoutMs && !HasLegInState(view.Record, pb.LegLocked)
		if hasAnswered && !slices.Contains(f.lostLedgers, ledger) && (view.Record.GetRefusal() != noRefusal || isUnlocked) {
			return false
		}
	}
	return f.hasOpenLeg || len(f.awaitedLedgers) > 0
}

// HasLegInState reports whether any attempt of record, which may be nil, has a leg with state.
func HasLegInState(record *pb.SubmissionRecord, state pb.LegState) bool {
	return slices.ContainsFunc(record.GetSwaps(), func(attempt *pb.SwapRecord) bool {
		return slices.ContainsFunc(attempt.Legs, func(leg *pb.LegRecord) bool { return leg.Status.GetState() == state })
	})
}

// HasAcceptedLoss reports whether the ledger of view has ever had a loss accepted. Without any, its loss time is close to 0.
func HasAcceptedLoss(view LedgerView) bool { return view.LossAcceptedBeforeMS > view.TimeMS/2 }

// ResolveLostLegs makes the status of cycle final if it is claimed except for legs that a ledger has lost, and
// its shard has lost it too. cycle is a result of DeriveCycle for views, or nil.
func ResolveLostLegs(cycle *pb.Cycle, views map[uint32]LedgerView) {
	isOpen := func(status *pb.LegStatus) bool { return IsOpen(status.State) }
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_IN_DOUBT || slices.ContainsFunc(cycle.LegStatuses, isOpen) {
		return
	}
	hasClaim := false
	for _, leg := range cycle.Legs {
		view, hasAnswered := views[leg.Ledger]
		if !hasAnswered || view.LossAcceptedBeforeMS == UnknownLossTimeMS {
			return
		}
		hasClaim = hasClaim || HasLegInState(view.Record, pb.LegClaimed)
	}
	if hasClaim {
		cycle.Status, cycle.AwaitedLedgers = pb.CycleStatus_CYCLE_STATUS_PARTIAL, nil
	}
}
