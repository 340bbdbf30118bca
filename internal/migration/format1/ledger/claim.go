package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

// claimSwap executes a Claim command. No rejection contains the secret (S4).
func (l *Ledger) claimSwap(command *pb.ClaimCommand) *pb.LedgerResult {
	if len(command.Secret) != swap.SecretSize {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"secret has %d bytes, expected %d", len(command.Secret), swap.SecretSize)
	}
	state := l.findSwap(sha256.Sum256(command.Secret), command.SubmissionId)
	if state == nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the secret opens no hashlock on ledger=%d", l.config.ID)
	}
	isLate := command.NotAfterMs != 0 && l.timeMS >= command.NotAfterMs
	var err *pb.Error
	switch {
	case !isLate && l.claimLegs(state, command.Secret, l.timeMS, pb.ReleaseCause_RELEASE_CAUSE_CLAIM):
		if !command.FollowUp {
			l.recordReveal(state.terms, command.Secret)
		}
	case state.hasClaimedLeg():
		return l.reportLegs(true, nil, state.legs...)
	case isLate || l.timeMS >= state.terms.FirstTimeoutMs:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_EXPIRED,
			"ledger time_ms=%d is past the claim's not_after_ms or the legs' timeouts", l.timeMS)
	default:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE, "the cycle has no escrow on ledger=%d", l.config.ID)
	}
	return l.reportLegs(false, err, state.legs...)
}

// claimLegs pays each escrow of state whose timeout is after revealMS, and
// reports whether there was one.
//
// A set-off leg has no escrow of its own. It is claimed exactly when the leg
// that funds it is, so the cash goes straight to the payee at the end of the run.
func (l *Ledger) claimLegs(state *swapState, secret []byte, revealMS int64, cause pb.ReleaseCause) bool {
	legCount := len(state.terms.Ledgers)
	var isClaimed [swap.MaxHops]bool
	for _, target := range state.legs {
		switch {
		case target.state != stateLocked:
		case !target.message.SetOff:
			isClaimed[target.index] = revealMS < target.getTimeoutMS()
		case target.index > 0:
			isClaimed[target.index] = isClaimed[target.index-1]
		default:
			isClaimed[0] = revealMS < state.terms.FirstTimeoutMs && isLockedRing(state)
		}
	}
	for _, target := range state.legs {
		if !isClaimed[target.index] {
			continue
		}
		credited := state.terms.Amount
		if next := (target.index + 1) % legCount; isClaimed[next] && state.findLeg(next).message.SetOff {
			credited = 0
		}
		l.payLeg(target, legTransition{previousState: stateLocked, cause: cause, credited: credited, secret: secret})
	}
	return slices.Contains(isClaimed[:], true)
}

// isLockedRing reports whether every leg of the cycle is a locked set-off leg of this ledger.
func isLockedRing(state *swapState) bool {
	return len(state.legs) == len(state.terms.Ledgers) && !slices.ContainsFunc(state.legs, func(candidate *leg) bool {
		return candidate.state != stateLocked || !candidate.message.SetOff
	})
}

func (l *Ledger) payLeg(target *leg, transition legTransition) {
	l.addToEscrow(target.payer, -target.getCash())
	l.addToBalance(target.payee, transition.credited)
	for index, paid := range target.obligations {
		amount := target.message.Allocations[index].Amount
		paid.pending -= amount
		paid.settled += amount
		l.updateObligation(paid)
		if paid.closed && paid.cancelled == 0 {
			l.totals.dischargedObligationCount++
		}
	}
	l.setLegState(target, stateClaimed)
	l.emitLeg(target, transition)
}

// indexHashlock lets a swap that ends without its coordinator be found by its cycle ID.
func (l *Ledger) indexHashlock(state *swapState) {
	l.history.Put(l.buildKey(keyHashlock, string(state.terms.Hashlock)), []byte(state.terms.SubmissionId))
}
