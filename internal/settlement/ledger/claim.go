package ledger

import (
	"math/bits"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// claimSwap executes a Claim command whose Terms.Hashlock has been computed from
// its secret. No rejection contains the secret (S4).
func (l *Ledger) claimSwap(command *wire.Command) swapResult {
	state := l.findSwap(&command.Terms.Hashlock, command.Terms.SubmissionID)
	if state == nil {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the secret opens no hashlock on ledger=%d",
			l.config.ID)
	}
	result, isLate := swapResult{swap: state}, command.NotAfterMS != 0 && l.timeMS >= command.NotAfterMS
	switch {
	case !isLate && l.claimLegs(state, &command.Secret, l.timeMS, pb.ReleaseCause_RELEASE_CAUSE_CLAIM):
		if !command.FollowUp {
			l.recordReveal(state, &command.Secret)
		}
	case l.swaps.selectLegs(state, pb.LegClaimed) != 0:
		result.isDuplicate = true
	case isLate || l.timeMS >= state.firstTimeoutMS:
		result.err = pb.NewError(pb.ErrorCode_ERROR_CODE_EXPIRED,
			"ledger time_ms=%d is past the claim's not_after_ms or the legs' timeouts", l.timeMS)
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
	var knownLegs, lockedSetOffLegs, claimedLegs uint8
	for _, target := range l.swaps.readLegs(state) {
		bit := uint8(1) << target.legIndex
		knownLegs |= bit
		switch {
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
	for target := range l.swaps.listLegs(state) {
		if claimedLegs&(1<<target.legIndex) == 0 {
			continue
		}
		transition := legTransition{previousState: pb.LegLocked, cause: cause, credited: state.amount, secret: secret}
		if next := (target.legIndex + 1) % state.hopCount; claimedLegs&lockedSetOffLegs&(1<<next) != 0 {
			transition.credited = 0
		}
		l.changeFunds(target.payer, fundsChange{escrowed: -target.getCash(state)})
		l.changeFunds(target.payee, fundsChange{balance: transition.credited})
		l.recordLaterClaim(state, target, transition.credited)
		l.moveAllocations(target, moveSettle)
		l.setLegState(state, target, pb.LegClaimed)
		l.emitLeg(state, target, transition)
	}
	state.isClaimedAtOnce = claimedLegs == knownLegs
	return true
}
