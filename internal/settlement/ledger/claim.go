package ledger

import (
	"math/bits"

	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyShardClaim is claimSwap for a shard's batch, in which a tombstone answers a repetition.
func (l *Ledger) applyShardClaim(command *wire.Command) swapResult {
	state := l.swaps.FindSwap(&command.Terms.Hashlock)
	if state == nil {
		if claimedLegs := l.tombstones.FindClaimedLegs(&command.Terms.Hashlock); claimedLegs != 0 {
			return repeatClaimedLegs(claimedLegs)
		}
		state = l.findSwap(&command.Terms.Hashlock, command.Terms.SubmissionID)
	}
	return l.claimSwap(state, command)
}

// claimSwap executes a Claim command. state is the swap of its secret, or nil. No rejection contains the secret (S4).
func (l *Ledger) claimSwap(state *swaps.Swap, command *wire.Command) swapResult {
	if state == nil {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the secret opens no hashlock on ledger=%d",
			l.config.ID)
	}
	result, isLate := swapResult{swap: state}, command.NotAfterMS != 0 && l.timeMS >= command.NotAfterMS
	revealMS, cause := l.timeMS, pb.ReleaseCause_RELEASE_CAUSE_CLAIM
	if command.FollowUp && l.timeMS >= state.FirstTimeoutMS && l.hasProvenRelease(state) && !l.isFenced(state) {
		// The shard has seen a claim, which preceded the first timeout (S3). It relays that in place of a watcher.
		revealMS, cause = state.FirstTimeoutMS-1, pb.ReleaseCause_RELEASE_CAUSE_RELAY
	}
	switch {
	case !isLate && l.claimLegs(state, &command.Secret, revealMS, cause):
		if !command.FollowUp {
			l.recordReveal(state, &command.Secret)
		}
	case state.LegsByState[pb.LegClaimed] != 0:
		result.isDuplicate = true
	case isLate || l.timeMS >= state.FirstTimeoutMS:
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
func (l *Ledger) claimLegs(state *swaps.Swap, secret *wire.Hash, revealMS int64, cause pb.ReleaseCause) bool {
	if l.hasLostLock(state) {
		// A claim of the locked legs alone would hide the others from the completion, which pays all of them.
		for target := range l.swaps.ListLegs(state) {
			l.releaseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, pb.ReleaseCause_RELEASE_CAUSE_CANCEL)
		}
		return false
	}
	// These sets have a bit for each leg index.
	var lockedSetOffLegs, claimedLegs uint8
	for target := range l.swaps.ReadLegs(state) {
		switch bit := target.GetBit(); {
		case target.GetState() != pb.LegLocked:
		case target.IsSetOff:
			lockedSetOffLegs |= bit
			claimedLegs |= claimedLegs << 1 & bit
		case revealMS < state.GetTimeoutMS(target.LegIndex):
			claimedLegs |= bit
		}
	}
	if bits.OnesCount8(lockedSetOffLegs) == int(state.HopCount) && revealMS < state.FirstTimeoutMS {
		claimedLegs = lockedSetOffLegs
	}
	if claimedLegs == 0 {
		return false
	}
	// The cash of a leg that precedes a claimed set-off leg goes on to a later payee.
	claimedSetOffLegs := claimedLegs & lockedSetOffLegs
	fundingLegs := claimedSetOffLegs>>1 | claimedSetOffLegs&1<<(state.HopCount-1)
	for target := range l.swaps.ListLegs(state) {
		if claimedLegs&target.GetBit() == 0 {
			continue
		}
		transition := legTransition{previousState: pb.LegLocked, cause: cause, credited: state.Amount, secret: secret}
		if fundingLegs&target.GetBit() != 0 {
			transition.credited = 0
		}
		l.changeFunds(target.Payer, accounts.Funds{Escrowed: -target.GetCash(state)})
		l.changeFunds(target.Payee, accounts.Funds{Balance: transition.credited})
		l.recordLaterClaim(state, target, transition.credited)
		l.moveAllocations(target, debts.MoveSettle)
		l.setLegState(state, target, pb.LegClaimed)
		l.emitLeg(state, target, transition)
	}
	state.IsClaimedAtOnce = claimedLegs == state.GetKnownLegs()
	return true
}
