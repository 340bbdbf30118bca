package audit

import (
	"encoding/binary"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// attempt joins the legs of one swap across its ledgers.
type attempt struct {
	terms *pb.SwapTerms
	// legs, states and the cursors of those states are by leg index. A leg that was not seen is nil.
	legs         [maxHopCount]*pb.Leg
	states       [maxHopCount]pb.LegState
	cursors      [maxHopCount]uint64
	openCount    int
	claimedCount int
}

// getHashlockPrefix identifies an attempt once its record is gone. It is never 0.
func getHashlockPrefix(hashlock []byte) uint64 {
	return binary.BigEndian.Uint64(hashlock) | 1
}

// hashLegs returns a digest of a cycle's payments that ignores their rotation.
func hashLegs(amount int64, legs []*pb.Leg) fingerprint {
	var sum fingerprint
	for _, leg := range legs {
		payment := hashText(leg.Payer).addText(leg.Payee).addNumber(uint64(leg.Ledger))
		sum += payment.addNumber(uint64(amount)).addNumber(0)
	}
	return sum
}

func (a *attempt) getHopCount() int {
	return len(a.terms.Ledgers)
}

func (a *attempt) isFullyClaimed() bool {
	return a.claimedCount == a.getHopCount()
}

// isConcluded reports whether the attempt holds nothing and is all or nothing so far.
func (a *attempt) isConcluded() bool {
	return a.isFullyClaimed() || a.openCount == 0 && a.claimedCount == 0
}

// findRingDefect returns why leg cannot be at index of the ring seen so far, or "".
func (a *attempt) findRingDefect(index int, leg *pb.Leg) string {
	hopCount := a.getHopCount()
	if preceding := a.legs[(index+hopCount-1)%hopCount]; preceding != nil && preceding.Payee != leg.Payer {
		return fmt.Sprintf("payer=%q is not the preceding leg's payee=%q", leg.Payer, preceding.Payee)
	}
	if following := a.legs[(index+1)%hopCount]; following != nil && following.Payer != leg.Payee {
		return fmt.Sprintf("payee=%q is not the following leg's payer=%q", leg.Payee, following.Payer)
	}
	for _, other := range a.legs[:hopCount] {
		if other != nil && other.Payer == leg.Payer {
			return fmt.Sprintf("payer=%q pays two legs", leg.Payer)
		}
	}
	return ""
}

func (a *attempt) observeLeg(event *pb.LegEvent, cursor uint64, findings *findings) {
	index, next := int(event.Status.LegIndex), event.Status.State
	if a.legs[index] == nil {
		if !areTermsEqual(a.terms, event.Terms) {
			findings.addFinding(checkRing, "%s has other terms than an earlier leg", describeLeg(event))
		} else if defect := a.findRingDefect(index, event.Leg); defect != "" {
			findings.addFinding(checkRing, "%s: %s", describeLeg(event), defect)
		}
		a.legs[index] = event.Leg
	} else if !isOpenState(a.states[index]) {
		findings.addFinding(checkLegTransition, "%s goes to %s after it was %s", describeLeg(event), next, a.states[index])
	}
	if isOpenState(a.states[index]) {
		a.openCount--
	}
	if isOpenState(next) {
		a.openCount++
	} else if next == pb.LegState_LEG_STATE_CLAIMED {
		a.claimedCount++
	}
	a.states[index], a.cursors[index] = next, cursor
}

// isLegLost reports whether the leg at index can no longer be claimed.
func (a *attempt) isLegLost(index int, end *historyEnd) bool {
	switch a.states[index] {
	case pb.LegState_LEG_STATE_CLAIMED, pb.LegState_LEG_STATE_LOCKED:
		return false
	case pb.LegState_LEG_STATE_REFUNDED, pb.LegState_LEG_STATE_RELEASED:
		return true
	default:
		// The lock may lie beyond the end of what was read from its ledger.
		ledger := end.ledgers[a.terms.Ledgers[index]-1]
		return ledger.timeMS >= a.terms.LeaseUntilMs || ledger.complete && a.isClaimedBeforeEnd(end)
	}
}

// isClaimedBeforeEnd reports whether a claim precedes its ledger's final state.
func (a *attempt) isClaimedBeforeEnd(end *historyEnd) bool {
	for index, ledger := range a.terms.Ledgers {
		if a.states[index] == pb.LegState_LEG_STATE_CLAIMED && a.cursors[index] <= end.ledgers[ledger-1].statusCursor {
			return true
		}
	}
	return false
}

// findLosers reports whether the attempt is split into claimed and lost legs,
// and returns the participants that pay without being paid.
func (a *attempt) findLosers(end *historyEnd) (losers []string, isSplit bool) {
	if a.claimedCount == 0 {
		return nil, false
	}
	for index := range a.getHopCount() {
		if !a.isLegLost(index, end) {
			continue
		}
		isSplit = true
		following := (index + 1) % a.getHopCount()
		if a.legs[following] != nil && !a.isLegLost(following, end) {
			losers = append(losers, a.legs[following].Payer)
		}
	}
	return losers, isSplit
}
