package verify

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// leg is the last known state of one leg.
type leg struct {
	payer, payee string
	state        pb.LegState
	cursor       uint64
	timeMS       int64
	credited     int64

	isSetOff, wasLocked, isOverdue, isLockRequested, isRelayed bool
}

func (l *leg) isClaimed() bool { return l.state == pb.LegState_LEG_STATE_CLAIMED }

// attempt is one swap, under one hashlock.
type attempt struct {
	terms *pb.SwapTerms
	legs  []leg
}

func (a *attempt) getTimeoutMS(legIndex int) int64 {
	return a.terms.FirstTimeoutMs + int64(len(a.legs)-1-legIndex)*a.terms.StaggerMs
}

// getSetOffTimeoutMS returns the timeout of the cash leg that funds a set-off leg, whose claim also claims it.
// A cycle wholly on one ledger has no cash leg, and ends at its first timeout.
func (a *attempt) getSetOffTimeoutMS(legIndex int) int64 {
	ledgers := a.terms.Ledgers
	for range ledgers {
		precedingIndex := (legIndex + len(ledgers) - 1) % len(ledgers)
		if ledgers[precedingIndex] != ledgers[legIndex] {
			return a.getTimeoutMS(legIndex)
		}
		legIndex = precedingIndex
	}
	return a.terms.FirstTimeoutMs
}

func (a *attempt) countLegs(isCounted func(*leg) bool) (count int) {
	for index := range a.legs {
		if isCounted(&a.legs[index]) {
			count++
		}
	}
	return count
}

func isOpenState(state pb.LegState) bool {
	return state == pb.LegState_LEG_STATE_RESERVED || state == pb.LegState_LEG_STATE_LOCKED
}

func (v *verifier) getAttempt(terms *pb.SwapTerms) *attempt {
	result := v.attempts[string(terms.Hashlock)]
	if result == nil {
		result = &attempt{terms: terms, legs: make([]leg, len(terms.Ledgers))}
		v.attempts[string(terms.Hashlock)] = result
		submission := v.getSubmission(terms.SubmissionId)
		submission.attempts = append(submission.attempts, result)
	}
	return result
}

func (v *verifier) applyLegEvent(ledger *ledgerModel, event *pb.LegEvent) {
	attempt, legIndex, state := v.getAttempt(event.Terms), int(event.Status.LegIndex), event.Status.State
	terms := attempt.terms
	hasSameTerms := terms.Amount == event.Terms.Amount && terms.FirstTimeoutMs == event.Terms.FirstTimeoutMs &&
		terms.StaggerMs == event.Terms.StaggerMs && slices.Equal(terms.Ledgers, event.Terms.Ledgers)
	if !v.expectCondition(HashTimeLock,
		hasSameTerms && legIndex < len(attempt.legs) && terms.Ledgers[legIndex] == ledger.number &&
			terms.StaggerMs >= v.network.MinStaggerMs, "ledger=%d has leg_index=%d with terms {%v}, expected {%v}",
		ledger.number, legIndex, event.Terms, terms) {
		return
	}
	current := &attempt.legs[legIndex]
	v.expectCondition(HashTimeLock,
		event.PreviousState == current.state && (current.state == 0 || isOpenState(current.state)),
		"submission=%s leg_index=%d goes from %s to %s, but was %s",
		terms.SubmissionId, legIndex, event.PreviousState, state, current.state)
	v.checkLegTiming(attempt, event, ledger.timeMS)
	v.moveLegFunds(ledger, event)
	v.applyAllocations(ledger, event)
	v.checkRiskControls(ledger, event)
	isLocked := state == pb.LegState_LEG_STATE_LOCKED
	*current = leg{
		payer: event.Leg.Payer, payee: event.Leg.Payee, state: state, cursor: ledger.cursor, timeMS: ledger.timeMS,
		credited: event.Credited, isSetOff: event.Leg.SetOff, wasLocked: current.wasLocked || isLocked,
		isOverdue: current.isOverdue || (current.wasLocked && isLocked),
		isRelayed: event.Cause == pb.ReleaseCause_RELEASE_CAUSE_RELAY,
	}
}

func (v *verifier) checkLegTiming(attempt *attempt, event *pb.LegEvent, timeMS int64) {
	id, legIndex := attempt.terms.SubmissionId, event.Status.LegIndex
	claimTimeoutMS := attempt.getTimeoutMS(int(legIndex))
	refundTimeoutMS := claimTimeoutMS
	if event.Leg.SetOff {
		claimTimeoutMS = attempt.getSetOffTimeoutMS(int(legIndex))
		refundTimeoutMS = min(refundTimeoutMS, claimTimeoutMS)
	}
	if attempt.terms.RefundGuard {
		// The guard has then proven that no leg is claimed, which the check of atomicity verifies.
		refundTimeoutMS = attempt.terms.FirstTimeoutMs
	}
	switch event.Status.State {
	case pb.LegState_LEG_STATE_CLAIMED:
		hash := sha256.Sum256(event.Secret)
		isInTime := timeMS < claimTimeoutMS ||
			(attempt.terms.RefundGuard && event.Cause == pb.ReleaseCause_RELEASE_CAUSE_RELAY)
		v.expectCondition(HashTimeLock, bytes.Equal(hash[:], attempt.terms.Hashlock) && isInTime &&
			event.PreviousState == pb.LegState_LEG_STATE_LOCKED,
			"submission=%s leg_index=%d was claimed at time_ms=%d with timeout_ms=%d, "+
				"secret=%x cause=%s previous_state=%s",
			id, legIndex, timeMS, claimTimeoutMS, event.Secret, event.Cause, event.PreviousState)
		v.Coverage[claimCauses[event.Cause]]++
	case pb.LegState_LEG_STATE_REFUNDED:
		if event.Cause == pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT {
			v.Coverage["legs: refunded by timeout"]++
			v.expectCondition(HashTimeLock, timeMS >= refundTimeoutMS,
				"submission=%s leg_index=%d timed out at time_ms=%d, before timeout_ms=%d",
				id, legIndex, timeMS, refundTimeoutMS)
		}
	}
	if event.Status.State != pb.LegState_LEG_STATE_CLAIMED {
		v.expectCondition(HashTimeLock, len(event.Secret) == 0, "submission=%s discloses its secret in state=%s",
			id, event.Status.State)
	}
}

var claimCauses = map[pb.ReleaseCause]string{
	pb.ReleaseCause_RELEASE_CAUSE_CLAIM: "legs: claimed directly",
	pb.ReleaseCause_RELEASE_CAUSE_RELAY: "legs: claimed by a watcher",
}

// moveLegFunds applies the table in the comment of LegEvent.
func (v *verifier) moveLegFunds(ledger *ledgerModel, event *pb.LegEvent) {
	cash := event.Terms.Amount
	if event.Leg.SetOff {
		cash = 0
	}
	var change funds
	switch event.PreviousState {
	case pb.LegState_LEG_STATE_RESERVED:
		change = funds{reserved: -cash}
	case pb.LegState_LEG_STATE_LOCKED:
		change = funds{balance: cash, escrowed: -cash}
	}
	switch event.Status.State {
	case pb.LegState_LEG_STATE_RESERVED:
		change.reserved += cash
	case pb.LegState_LEG_STATE_LOCKED:
		change.balance -= cash
		change.escrowed += cash
	case pb.LegState_LEG_STATE_CLAIMED:
		change.balance -= cash
	}
	payer := v.changeAccount(ledger, event.Leg.Payer, change)
	payee := v.changeAccount(ledger, event.Leg.Payee, funds{balance: event.Credited})
	v.expectCondition(Conservation, payer.balance == event.PayerBalance && payer.reserved == event.PayerReserved &&
		payee.balance == event.PayeeBalance,
		"ledger=%d cursor=%d event {%v}: expected payer %+v and payee %+v",
		ledger.number, ledger.cursor, event, payer.funds, payee.funds)
}

// checkRiskControls judges a leg that begins to hold something, after its funds have moved.
func (v *verifier) checkRiskControls(ledger *ledgerModel, event *pb.LegEvent) {
	if event.PreviousState != pb.LegState_LEG_STATE_UNSPECIFIED {
		return
	}
	payer := ledger.getAccount(event.Leg.Payer)
	escrowCap := payer.settings.GetEscrowCap()
	isWithinCap := escrowCap == 0 || event.Leg.SetOff || payer.reserved+payer.escrowed <= escrowCap
	v.expectCondition(RiskControls, !ledger.isPaused && !payer.settings.GetSuspended() && isWithinCap,
		"ledger=%d cursor=%d paused=%t admitted submission=%s for a payer with %+v and the settings {%v}",
		ledger.number, ledger.cursor, ledger.isPaused, event.Terms.SubmissionId, payer.funds, payer.settings)
}

func (v *verifier) noteLockRequest(entry *record.Entry, request *pb.LockLegRequest) {
	hashlock, _ := hex.DecodeString(request.CycleId) // A malformed ID matches no attempt.
	if attempt := v.attempts[string(hashlock)]; attempt != nil && int(request.LegIndex) < len(attempt.legs) {
		leg := &attempt.legs[request.LegIndex]
		leg.isLockRequested = leg.isLockRequested || leg.payer == entry.Caller
	}
}

// checkAttempts judges the final state of every swap that any ledger has seen.
func (v *verifier) checkAttempts() {
	for _, attempt := range v.attempts {
		claimedCount := attempt.countLegs((*leg).isClaimed)
		v.expectCondition(Atomicity, claimedCount == 0 || claimedCount == len(attempt.legs),
			"submission=%s has %d of %d legs claimed: %+v",
			attempt.terms.SubmissionId, claimedCount, len(attempt.legs), attempt.legs)
		if claimedCount > 0 {
			timelyCount := attempt.countLegs(func(l *leg) bool {
				return l.isClaimed() && !l.isRelayed && l.timeMS < attempt.terms.FirstTimeoutMs
			})
			v.expectCondition(HashTimeLock, timelyCount > 0,
				"submission=%s has no direct claim before first_timeout_ms=%d: %+v",
				attempt.terms.SubmissionId, attempt.terms.FirstTimeoutMs, attempt.legs)
		}
		for index := range attempt.legs {
			if current := &attempt.legs[index]; current.state != pb.LegState_LEG_STATE_UNSPECIFIED {
				v.checkRelease(attempt, index)
				v.checkPayer(attempt, index)
			}
		}
	}
}

func (v *verifier) checkRelease(attempt *attempt, index int) {
	current := &attempt.legs[index]
	id, deadlineMS := attempt.terms.SubmissionId, attempt.getTimeoutMS(0)+releaseBoundMS
	if isOpenState(current.state) {
		v.expectCondition(ReleaseBound, false, "submission=%s has a leg that is still open: %+v", id, *current)
		return
	}
	hadOutage := func(number uint32) bool {
		return isExplainedByOutage(v.listOwnOutages(number), deadlineMS, current.timeMS)
	}
	isExcepted := current.timeMS > deadlineMS
	if isExcepted && current.isOverdue && slices.ContainsFunc(attempt.terms.Ledgers, hadOutage) &&
		!v.isFateKnown(attempt, index) {
		v.Coverage["exception: escrows OVERDUE during a whole-ledger outage"]++
	} else if isExcepted && !current.wasLocked && hadOutage(attempt.terms.Ledgers[index]) {
		// Only an escrow has the OVERDUE flag. A reservation awaits no other ledger.
		v.Coverage["exception: reservations released late by a ledger that was down"]++
	} else {
		isExcepted = false
		v.recordMaximum("latest release after the final timeout, ms", current.timeMS-attempt.getTimeoutMS(0))
	}
	v.expectCondition(ReleaseBound, current.timeMS <= deadlineMS || isExcepted,
		"submission=%s released a leg %d ms after the bound: %+v", id, current.timeMS-deadlineMS, *current)
}

// isFateKnown reports whether the ledger of a late escrow could have learned its fate earlier from another leg. One that
// is not in escrow after the first timeout is claimed, or proves that none is.
func (v *verifier) isFateKnown(attempt *attempt, index int) bool {
	releasedAtMS := attempt.legs[index].timeMS
	wasSilent := func(legIndex int) bool {
		return isExplainedByOutage(v.getLedger(attempt.terms.Ledgers[legIndex]).silences.groupOutages,
			releasedAtMS, releasedAtMS)
	}
	for otherIndex, other := range attempt.legs {
		knownFromMS := attempt.terms.FirstTimeoutMs
		if other.wasLocked {
			knownFromMS = max(knownFromMS, other.timeMS)
		}
		if !isOpenState(other.state) && releasedAtMS > knownFromMS+outageRecoveryMS &&
			!wasSilent(index) && !wasSilent(otherIndex) {
			return true
		}
	}
	return false
}

// checkPayer compares what the payer of one leg gave with what it received from the preceding leg.
func (v *verifier) checkPayer(attempt *attempt, index int) {
	terms, incomingIndex := attempt.terms, (index+len(attempt.legs)-1)%len(attempt.legs)
	outgoing, incoming := &attempt.legs[index], &attempt.legs[incomingIndex]
	if strings.Contains(outgoing.payer, record.ManualMarker) && v.isOfThisRun(outgoing.payer) {
		v.expectCondition(Mandate, !outgoing.wasLocked || outgoing.isLockRequested,
			"submission=%s locked the leg of %s, which has no mandate and sent no LockLeg",
			terms.SubmissionId, outgoing.payer)
	}
	if !outgoing.isClaimed() {
		return
	}
	cash := terms.Amount
	if outgoing.isSetOff {
		cash = 0
		v.expectCondition(SetOff, terms.Ledgers[incomingIndex] == terms.Ledgers[index] &&
			incoming.cursor == outgoing.cursor && incoming.credited == 0,
			"submission=%s has the set-off leg %+v, which was not claimed together with %+v",
			terms.SubmissionId, *outgoing, *incoming)
	}
	v.expectCondition(NoLoss, incoming.isClaimed() && incoming.payee == outgoing.payer && incoming.credited == cash,
		"submission=%s: %s paid cash=%d, and its incoming leg is %+v",
		terms.SubmissionId, outgoing.payer, cash, *incoming)
}
