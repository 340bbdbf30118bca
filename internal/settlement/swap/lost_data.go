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

// HasExpiredClaim reports whether a ledger of views has claimed its legs of the submission with digest, in expired history.
func HasExpiredClaim(views map[uint32]LedgerView, digest uint64) bool {
	for _, view := range views {
		if view.Record.GetHasExpiredClaim() && view.Record.SubmissionDigest == digest {
			return true
		}
	}
	return false
}
