package ledger

import (
	"math/bits"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyShardClaim is claimSwap for a shard's batch, in which a tombstone answers a repetition.
func (l *Ledger) applyShardClaim(command *wire.Command) swapResult {
	state := l.swaps.findSwap(&command.Terms.Hashlock)
	if state == nil {
		if claimedLegs := l.tombstones.findClaimedLegs(&command.Terms.Hashlock); claimedLegs != 0 {
			return repeatClaimedLegs(claimedLegs)
		}
		state = l.findSwap(&command.Terms.Hashlock, command.Terms.SubmissionID)
	}
	return l.claimSwap(state, command)
}

// claimSwap executes a Claim command. state is the swap of its secret, or nil. No rejection contains the secret (S4).
func (l *Ledger) claimSwap(state *swapState, command *wire.Command) swapResult {
	if state == nil {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the secret opens no hashlock on ledger=%d",
			l.config.ID)
	}
	result, isLate := swapResult{swap: state}, command.NotAfterMS != 0 && l.timeMS >= command.NotAfterMS
	revealMS, cause := l.timeMS, pb.ReleaseCause_RELEASE_CAUSE_CLAIM
	if command.FollowUp && l.timeMS >= state.firstTimeoutMS && l.hasProvenRelease(state) && !l.isFenced(state) {
		// The shard has seen a claim, which preceded the first timeout (S3). It relays that in place of a watcher.
		revealMS, cause = state.firstTimeoutMS-1, pb.ReleaseCause_RELEASE_CAUSE_RELAY
	}
	switch {
	case !isLate && l.claimLegs(state, &command.Secret, revealMS, cause):
		if !command.FollowUp {
			l.recordReveal(state, &command.Secret)
		}
	case state.legsByState[pb.LegClaimed] != 0:
		result.isDuplicate = true
	case isLate || l.timeMS >= state.firstTimeoutMS:
		result.err = pb.NewError(pb.ErrorCode_ERROR_CODE_EXPIRED,
			"ledger time_ms=%d is past the claim's not_after_ms or the legs' timeouts", l.timeMS)
		result.mayHaveLostClaim = l.mayHaveLostClaim(state)
	default:
		result.err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE,
			"the cycle has no escrow on ledger=%d", l.config.ID)
	}
	return result
}

// claimLegs pays each escrow of state whose timeout is after revealMS, and
// reports whether there was one.
//
// A set-off leg has no escrow of its own. It is claimed exactly when the leg
// that funds it is, so the cash goes straight to the payee at the end of the run.
func (l *Ledger) claimLegs(state *swapState, secret *wire.Hash, revealMS int64, cause pb.ReleaseCause) bool {
	// These sets have a bit for each leg index.
	var lockedSetOffLegs, claimedLegs uint8
	for target := range l.swaps.readLegs(state) {
		switch bit := target.getBit(); {
		case target.getState() != pb.LegLocked:
		case target.isSetOff:
			lockedSetOffLegs |= bit
			claimedLegs |= claimedLegs << 1 & bit
		case revealMS < state.getTimeoutMS(target.legIndex):
			claimedLegs |= bit
		}
	}
	if bits.OnesCount8(lockedSetOffLegs) == int(state.hopCount) && revealMS < state.firstTimeoutMS {
		claimedLegs = lockedSetOffLegs
	}
	if claimedLegs == 0 {
		return false
	}
	// The cash of a leg that precedes a claimed set-off leg goes on to a later payee.
	claimedSetOffLegs := claimedLegs & lockedSetOffLegs
	fundingLegs := claimedSetOffLegs>>1 | claimedSetOffLegs&1<<(state.hopCount-1)
	for target := range l.swaps.listLegs(state) {
		if claimedLegs&target.getBit() == 0 {
			continue
		}
		transition := legTransition{previousState: pb.LegLocked, cause: cause, credited: state.amount, secret: secret}
		if fundingLegs&target.getBit() != 0 {
			transition.credited = 0
		}
		l.changeFunds(target.payer, fundsChange{escrowed: -target.getCash(state)})
		l.changeFunds(target.payee, fundsChange{balance: transition.credited})
		l.recordLaterClaim(state, target, transition.credited)
		l.moveAllocations(target, moveSettle)
		l.setLegState(state, target, pb.LegClaimed)
		l.emitLeg(state, target, transition)
	}
	state.isClaimedAtOnce = claimedLegs == state.knownLegs
	return true
}
