package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type legKey struct {
	hashlock [sha256.Size]byte
	index    uint32
}

func compareLegKeys(a, b legKey) int {
	return cmp.Or(bytes.Compare(a.hashlock[:], b.hashlock[:]), cmp.Compare(a.index, b.index))
}

func describeLeg(event *legEvent) string {
	return formatLeg(event.Terms.Hashlock, event.Status.LegIndex)
}

func formatLeg(hashlock []byte, index uint32) string {
	return fmt.Sprintf("cycle_id=%s leg_index=%d", hex.EncodeToString(hashlock), index)
}

func getLegTimeoutMS(terms *pb.SwapTerms, legIndex uint32) int64 {
	return terms.FirstTimeoutMs + int64(len(terms.Ledgers)-1-int(legIndex))*terms.StaggerMs
}

// getClaimTimeoutMS returns the time from which only a relay claims the leg. The guard holds a set-off leg until the
// timeout of the leg that funds it. A cycle on one ledger has no such leg, and ends at its first timeout.
func getClaimTimeoutMS(event *legEvent) int64 {
	terms, legIndex := event.Terms, event.Status.LegIndex
	if !event.Leg.SetOff || !terms.RefundGuard {
		return getLegTimeoutMS(terms, legIndex)
	}
	if slices.Min(terms.Ledgers) == slices.Max(terms.Ledgers) {
		return terms.FirstTimeoutMs
	}
	for legIndex > 0 && terms.Ledgers[legIndex-1] == event.Leg.Ledger {
		legIndex--
	}
	return getLegTimeoutMS(terms, legIndex)
}

func isRelayed(event *legEvent) bool { return event.Cause == pb.ReleaseCause_RELEASE_CAUSE_RELAY }

// isCompletion reports whether event repeats a lock or a claim that its ledger has lost. No timeout applies to it,
// so checkCompletions requires a loss that explains it.
func isCompletion(event *legEvent) bool {
	return event.Cause == pb.ReleaseCause_RELEASE_CAUSE_COMPLETION
}

func getFinalTimeoutMS(terms *pb.SwapTerms) int64 {
	return getLegTimeoutMS(terms, 0)
}

// findLegDefect returns why event cannot be a leg of a cycle on ledger, or "".
func (l *ledgerAudit) findLegDefect(event *legEvent) string {
	terms, leg := event.Terms, event.Leg
	hopCount := len(terms.Ledgers)
	switch {
	case len(terms.Hashlock) != sha256.Size:
		return "it lacks its hashlock"
	case hopCount < minHopCount || hopCount > maxHopCount:
		return fmt.Sprintf("hop_count=%d is outside %d..%d", hopCount, minHopCount, maxHopCount)
	case slices.Min(terms.Ledgers) < 1 || slices.Max(terms.Ledgers) > MaxLedgerCount:
		return fmt.Sprintf("ledgers=%v names an unknown ledger", terms.Ledgers)
	case int(event.Status.LegIndex) >= hopCount || terms.Ledgers[event.Status.LegIndex] != l.ledger ||
		leg.Ledger != l.ledger:
		return fmt.Sprintf("ledgers=%v does not put it on this ledger", terms.Ledgers)
	case len(event.Obligations) != len(leg.Allocations):
		return fmt.Sprintf("it reports %d obligations for %d allocations", len(event.Obligations), len(leg.Allocations))
	}
	unallocated := terms.Amount
	for _, allocation := range leg.Allocations {
		if allocation.Amount <= 0 || allocation.Amount > unallocated {
			return fmt.Sprintf("id=%q has allocation=%d with %d left to allocate", allocation.ObligationId,
				allocation.Amount, unallocated)
		}
		unallocated -= allocation.Amount
	}
	if unallocated != 0 || terms.Amount <= 0 {
		return fmt.Sprintf("its allocations do not sum to amount=%d", terms.Amount)
	}
	return ""
}

func isLegalTransition(previous, next pb.LegState) bool {
	switch next {
	case pb.LegState_LEG_STATE_RESERVED:
		return previous == pb.LegState_LEG_STATE_UNSPECIFIED
	case pb.LegState_LEG_STATE_LOCKED:
		return true
	case pb.LegState_LEG_STATE_RELEASED:
		return previous == pb.LegState_LEG_STATE_RESERVED
	case pb.LegState_LEG_STATE_CLAIMED, pb.LegState_LEG_STATE_REFUNDED:
		return previous == pb.LegState_LEG_STATE_LOCKED
	default:
		return false
	}
}

func isOpenState(state pb.LegState) bool {
	return state == pb.LegState_LEG_STATE_RESERVED || state == pb.LegState_LEG_STATE_LOCKED
}

func (l *ledgerAudit) observeLeg(event *legEvent, timeMS int64) {
	if defect := l.findLegDefect(event); defect != "" {
		l.addViolation(checkRing, "%s is malformed: %s", describeLeg(event), defect)
		return
	}
	l.highestNamedLedger = max(l.highestNamedLedger, slices.Max(event.Terms.Ledgers))
	open, isOpen := l.openLegs.getValue(event.key)
	previous, next := open.state, event.Status.State
	if !isOpen && l.isTruncated() && l.config.beginsBeforeAudit(event.Terms.FirstTimeoutMs) {
		previous = event.PreviousState
	}
	if previous != event.PreviousState || !isLegalTransition(previous, next) {
		l.addViolation(checkLegTransition, "%s goes to %s with previous_state=%s, but it was %s",
			describeLeg(event), next, event.PreviousState, previous)
		return
	}
	if isOpen && event.digest != open.digest {
		l.addViolation(checkLegTransition, "%s changed its terms or its leg on the way to %s", describeLeg(event), next)
	}
	if isOpenState(next) {
		l.openLegs.storeLeg(event)
	} else {
		l.openLegs.removeLeg(event.key, open)
	}
	if previous == next {
		return // The OVERDUE flag moves nothing; the auditor applies the bound itself.
	}
	l.checkLegTime(event, timeMS)
	l.applyLegFunds(event)
	isCashLeg := event.Leg.GetPurpose() != nil
	if isCashLeg {
		l.applyPurpose(event, previous)
	} else {
		l.applyAllocations(event, previous)
	}
	l.queueLegUpdate(event)

	switch next {
	case pb.LegState_LEG_STATE_LOCKED:
		l.batchCounts.LockedLegs++
	case pb.LegState_LEG_STATE_CLAIMED:
		l.batchCounts.ClaimedLegs++
		if isCompletion(event) {
			l.batchCounts.CompletedLegs++
		}
		if isCashLeg {
			l.batchCounts.CashLegs++
		} else {
			l.batchCounts.ValueCleared = addSaturating(l.batchCounts.ValueCleared, event.Terms.Amount)
		}
		if !event.isClaimedWithSecret {
			l.addViolation(checkSecret, "%s is claimed with a secret that does not match its hashlock",
				describeLeg(event))
		}
		l.reportEscrow(event, timeMS)
	case pb.LegState_LEG_STATE_REFUNDED:
		l.batchCounts.RefundedLegs++
		l.reportEscrow(event, timeMS)
	case pb.LegState_LEG_STATE_RELEASED:
		l.checkReservationBound(event, timeMS)
	}
}

// checkLegTime checks the deadlines on which the staggered schedule rests.
func (l *ledgerAudit) checkLegTime(event *legEvent, timeMS int64) {
	state, timeoutMS := event.Status.State, getClaimTimeoutMS(event)
	refundFromMS := timeoutMS
	if event.Terms.RefundGuard {
		// The guard has then proven that no leg is claimed, which the check of atomicity verifies.
		refundFromMS = event.Terms.FirstTimeoutMs
	}
	switch {
	case isCompletion(event):
		l.completions.addEvent(event, timeMS)
	case isOpenState(state) && timeMS >= event.Terms.LeaseUntilMs:
		l.addViolation(checkTimeout, "%s is %s at time_ms=%d, not before lease_until_ms=%d",
			describeLeg(event), state, timeMS, event.Terms.LeaseUntilMs)
	case state == pb.LegState_LEG_STATE_REFUNDED && event.Cause != pb.ReleaseCause_RELEASE_CAUSE_CANCEL &&
		timeMS < refundFromMS:
		l.addViolation(checkTimeout, "%s is refunded at time_ms=%d, before timeout_ms=%d", describeLeg(event), timeMS,
			refundFromMS)
	case state == pb.LegState_LEG_STATE_CLAIMED && timeMS >= timeoutMS && (!event.Terms.RefundGuard || !isRelayed(event)):
		// With the guard, a relay claims a timed-out escrow. The join checks that a timely claim is its source.
		l.addViolation(checkTimeout, "%s is claimed at time_ms=%d, not before timeout_ms=%d", describeLeg(event),
			timeMS, timeoutMS)
	}
}

// applyLegFunds applies the table of LegEvent in events.proto.
func (l *ledgerAudit) applyLegFunds(event *legEvent) {
	cash := event.Terms.Amount
	if event.Leg.SetOff {
		cash = 0
	}
	payer := accountChange{
		participant: event.Leg.Payer, key: event.payer, submissionID: event.Terms.SubmissionId,
		reportedBalance: event.PayerBalance, reportedReserved: &event.PayerReserved,
	}
	switch event.Status.State {
	case pb.LegState_LEG_STATE_RESERVED:
		payer.reserved = cash
	case pb.LegState_LEG_STATE_RELEASED:
		payer.reserved = -cash
	case pb.LegState_LEG_STATE_LOCKED:
		payer.balance, payer.escrowed = -cash, cash
		if event.PreviousState == pb.LegState_LEG_STATE_RESERVED {
			payer.reserved = -cash
		}
	case pb.LegState_LEG_STATE_REFUNDED:
		payer.balance, payer.escrowed = cash, -cash
	case pb.LegState_LEG_STATE_CLAIMED:
		payer.escrowed = -cash
		l.applyReceipt(event)
	}
	l.escrowTotal += payer.escrowed
	l.applyAccountChange(payer)
}

func (l *ledgerAudit) applyReceipt(event *legEvent) {
	if event.Leg.SetOff {
		l.addSetOffBalance(event.Terms, event.Status.LegIndex, -1)
	}
	if event.Credited == 0 {
		l.addSetOffBalance(event.Terms, event.Status.LegIndex+1, 1)
	} else if event.Credited != event.Terms.Amount {
		l.addViolation(checkBalances, "%s has credited=%d, expected %d or 0", describeLeg(event), event.Credited,
			event.Terms.Amount)
	}
	l.applyAccountChange(accountChange{
		participant: event.Leg.Payee, key: event.payee, balance: event.Credited, reportedBalance: event.PayeeBalance,
	})
}

func (l *ledgerAudit) addSetOffBalance(terms *pb.SwapTerms, legIndex uint32, change int) {
	key := legKey{hashlock: [sha256.Size]byte(terms.Hashlock), index: legIndex % uint32(len(terms.Ledgers))}
	if balance := l.setOffBalances[key] + change; balance == 0 {
		delete(l.setOffBalances, key)
	} else {
		l.setOffBalances[key] = balance
	}
}

// checkSetOffPairs completes the proof of conservation for one batch: a set-off
// leg pays out without an escrow, so the receipt before it must be withheld.
func (l *ledgerAudit) checkSetOffPairs() {
	if len(l.setOffBalances) == 0 {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(l.setOffBalances), compareLegKeys) {
		problem := "is claimed by set-off, but no receipt of its payer funds it"
		if l.setOffBalances[key] > 0 {
			problem = "is not claimed by set-off, but its payer's receipt is withheld"
		}
		l.addViolation(checkSetOff, "cycle_id=%x leg_index=%d %s", key.hashlock, key.index, problem)
	}
	clear(l.setOffBalances)
}

func (l *ledgerAudit) checkReservationBound(event *legEvent, heldUntilMS int64) {
	terms := event.Terms
	if boundMS := terms.LeaseUntilMs + releaseBoundMS; heldUntilMS > boundMS {
		l.findings.addLateReservation(MissedBound{
			SubmissionID: strings.Clone(terms.SubmissionId), CycleID: hex.EncodeToString(terms.Hashlock),
			LegIndex: event.Status.LegIndex, Ledger: l.ledger, CycleLedgers: []uint32{l.ledger},
			FirstTimeoutMS: terms.LeaseUntilMs, BoundMS: boundMS, ObservedAtMS: heldUntilMS,
		})
	}
}

// reportEscrow applies the release bound to an escrow that was held until
// heldUntilMS, and emits its rows.
func (l *ledgerAudit) reportEscrow(event *legEvent, heldUntilMS int64) {
	terms, status := event.Terms, event.Status
	isReleased := status.State != pb.LegState_LEG_STATE_LOCKED
	if boundMS := getFinalTimeoutMS(terms) + releaseBoundMS; heldUntilMS > boundMS && !isCompletion(event) {
		l.findings.addOverdue(MissedBound{
			SubmissionID: strings.Clone(terms.SubmissionId), CycleID: hex.EncodeToString(terms.Hashlock),
			LegIndex: status.LegIndex, Ledger: l.ledger, CycleLedgers: slices.Clone(terms.Ledgers),
			FirstTimeoutMS: terms.FirstTimeoutMs, BoundMS: boundMS, ObservedAtMS: heldUntilMS, Resolved: isReleased,
		})
	}
	if l.config.OnLegRow == nil {
		return
	}
	row := LegRow{
		Hashlock: terms.Hashlock, LegIndex: status.LegIndex, Ledger: l.ledger,
		Payer: event.Leg.Payer, Payee: event.Leg.Payee, State: status.State,
		TimeoutMS: getClaimTimeoutMS(event), FirstTimeoutMS: terms.FirstTimeoutMs,
		FinalTimeoutMS: getFinalTimeoutMS(terms),
	}
	if isReleased {
		row.ReleasedAtMS = heldUntilMS
	}
	for _, allocation := range event.Leg.Allocations {
		row.ObligationID, row.Amount = allocation.ObligationId, allocation.Amount
		l.config.OnLegRow(row)
	}
}

func (l *ledgerAudit) finishOpenLegs() {
	for _, event := range l.openLegs.decodeLegs() {
		if event.Status.State == pb.LegState_LEG_STATE_LOCKED {
			l.reportEscrow(event, l.timeMS)
		} else {
			l.checkReservationBound(event, l.timeMS)
		}
	}
}
