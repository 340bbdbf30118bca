package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// attemptTerms is what the join across ledgers keeps of SwapTerms.
type attemptTerms struct {
	hashlock [sha256.Size]byte
	// digest covers every field of the terms.
	digest               fingerprint
	ledgers              [maxHopCount]uint8
	hopCount             int
	amount, leaseUntilMS int64
	isGuarded            bool
}

// legUpdate is a leg's transition, as the join across ledgers needs it.
type legUpdate struct {
	terms attemptTerms
	// submissionID points into the event's batch.
	submissionID                   string
	submissionKey, payer, payee    fingerprint
	firstTimeoutMS, finalTimeoutMS int64
	index                          int
	state                          pb.LegState
	// isTimelyClaim is true for a claim before the first timeout that is no relay.
	isTimelyClaim bool
	// isCompletion is the result of that function.
	isCompletion bool
}

func (u *legUpdate) describeLeg() string {
	return formatLeg(u.terms.hashlock[:], uint32(u.index))
}

// attempt joins the legs of one swap across its ledgers.
type attempt struct {
	attemptTerms
	openCount, claimedCount       uint8
	hasTimelyClaim, hasCompletion bool
	// states, payers, payees and the cursors of the claims are by leg index. A leg that was not seen is UNSPECIFIED.
	states         [maxHopCount]uint8
	payers, payees [maxHopCount]fingerprint
	claimCursors   [maxHopCount]uint64
}

// getHashlockPrefix identifies an attempt once its record is gone. It is never 0.
func (t *attemptTerms) getHashlockPrefix() uint64 {
	return binary.BigEndian.Uint64(t.hashlock[:]) | 1
}

func hashPayment(payer, payee fingerprint, ledger uint32, amount int64) fingerprint {
	return payer.addNumber(uint64(payee)).addNumber(uint64(ledger)).addNumber(uint64(amount)).addNumber(0)
}

// hashLegs returns a digest of a cycle's payments that ignores their rotation.
func hashLegs(amount int64, legs []*pb.Leg) (sum fingerprint) {
	for _, leg := range legs {
		sum += hashPayment(hashText(leg.Payer), hashText(leg.Payee), leg.Ledger, amount)
	}
	return sum
}

// hashLegs is the function of that name for the legs that the ledgers reported.
func (a *attempt) hashLegs() (sum fingerprint) {
	for index := range a.hopCount {
		sum += hashPayment(a.payers[index], a.payees[index], uint32(a.ledgers[index]), a.amount)
	}
	return sum
}

func (a *attempt) getState(index int) pb.LegState {
	return pb.LegState(a.states[index])
}

func (a *attempt) hasLeg(index int) bool {
	return a.getState(index) != pb.LegState_LEG_STATE_UNSPECIFIED
}

func (a *attempt) listStates() (states []pb.LegState) {
	for index := range a.hopCount {
		states = append(states, a.getState(index))
	}
	return states
}

func (a *attempt) isFullyClaimed() bool {
	return int(a.claimedCount) == a.hopCount
}

// isConcluded reports whether the attempt holds nothing and is all or nothing so far.
func (a *attempt) isConcluded() bool {
	return a.isFullyClaimed() || a.openCount == 0 && a.claimedCount == 0
}

// findRingDefect returns why update cannot be a leg of the ring seen so far, or "".
func (a *attempt) findRingDefect(update *legUpdate) string {
	preceding, following := (update.index+a.hopCount-1)%a.hopCount, (update.index+1)%a.hopCount
	switch {
	case update.terms.digest != a.digest:
		return "it has other terms than an earlier leg"
	case a.hasLeg(preceding) && a.payees[preceding] != update.payer:
		return fmt.Sprintf("its payer is not the payee of leg_index=%d", preceding)
	case a.hasLeg(following) && a.payers[following] != update.payee:
		return fmt.Sprintf("its payee is not the payer of leg_index=%d", following)
	case slices.Contains(a.payers[:a.hopCount], update.payer):
		return fmt.Sprintf("its payer also pays leg_index=%d", slices.Index(a.payers[:], update.payer))
	}
	return ""
}

func (a *attempt) observeLeg(update *legUpdate, cursor uint64, findings *findings) {
	index, previous := update.index, a.getState(update.index)
	switch {
	case !a.hasLeg(index):
		if defect := a.findRingDefect(update); defect != "" {
			findings.addFinding(checkRing, "%s: %s", update.describeLeg(), defect)
		}
		a.payers[index], a.payees[index] = update.payer, update.payee
	case isOpenState(previous):
		a.openCount--
	case update.isCompletion && previous != pb.LegState_LEG_STATE_CLAIMED:
		// The leg has ended because its ledger had lost the next step.
	default:
		findings.addFinding(checkLegTransition, "%s goes to %s after it was %s", update.describeLeg(), update.state,
			previous)
	}
	if isOpenState(update.state) {
		a.openCount++
	} else if update.state == pb.LegState_LEG_STATE_CLAIMED {
		a.claimedCount++
		a.claimCursors[index] = cursor
	}
	a.states[index], a.hasTimelyClaim = uint8(update.state), a.hasTimelyClaim || update.isTimelyClaim
	a.hasCompletion = a.hasCompletion || update.isCompletion
	if a.isFullyClaimed() {
		a.checkFirstClaim(findings)
	}
}

// checkFirstClaim runs once every claim that can have caused one of the attempt's has been read.
func (a *attempt) checkFirstClaim(findings *findings) {
	// The first claim may be one that a completion has replaced.
	if !a.hasTimelyClaim && !a.hasCompletion {
		findings.addFinding(checkTimeout,
			"cycle_id=%x has claims, but each is a relay or follows the first timeout", a.hashlock)
	}
}

// isLegLost reports whether the leg at index can no longer be claimed.
func (a *attempt) isLegLost(index int, end *historyEnd) bool {
	switch a.getState(index) {
	case pb.LegState_LEG_STATE_CLAIMED, pb.LegState_LEG_STATE_LOCKED:
		return false
	case pb.LegState_LEG_STATE_REFUNDED, pb.LegState_LEG_STATE_RELEASED:
		return true
	default:
		// The lock may lie beyond the end of what was read from its ledger.
		ledger := end.ledgers[a.ledgers[index]-1]
		return ledger.TimeMS >= a.leaseUntilMS || ledger.IsComplete && a.isClaimedBeforeEnd(end)
	}
}

// isClaimedBeforeEnd reports whether a claim precedes its ledger's final state.
func (a *attempt) isClaimedBeforeEnd(end *historyEnd) bool {
	for index, ledger := range a.ledgers[:a.hopCount] {
		if a.getState(index) == pb.LegState_LEG_STATE_CLAIMED &&
			a.claimCursors[index] <= end.ledgers[ledger-1].StatusCursor {
			return true
		}
	}
	return false
}

// findUnpaidLegs reports whether the attempt is split into claimed and lost legs,
// and returns the lost legs whose payees pay without being paid.
func (a *attempt) findUnpaidLegs(end *historyEnd) (unpaid []UnpaidLeg, isSplit bool) {
	if a.claimedCount == 0 {
		return nil, false
	}
	for index := range a.hopCount {
		if !a.isLegLost(index, end) {
			continue
		}
		isSplit = true
		if following := (index + 1) % a.hopCount; a.hasLeg(following) && !a.isLegLost(following, end) {
			unpaid = append(unpaid, UnpaidLeg{
				Payee: end.ledgers[a.ledgers[following]-1].getNames()[a.payers[following]], Ledger: uint32(a.ledgers[index]),
				Amount: a.amount, CycleID: hex.EncodeToString(a.hashlock[:]), LegIndex: uint32(index),
			})
		}
	}
	return unpaid, isSplit
}
