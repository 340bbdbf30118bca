package ledger

import (
	"bytes"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reserveLeg holds a leg's funds and obligations, queues the leg, or refuses it.
// Every check that could fail a claim happens here.
//
// previousLeg is that of the preceding command, or nil. A cycle's legs on one ledger usually arrive together.
func (l *Ledger) reserveLeg(prepared *preparedCommand, previousLeg *leg) swapResult {
	command, err := &prepared.Command, prepared.err
	claimedLegs, mayHaveEnded := l.tombstones.findSwap(&command.Terms)
	if claimedLegs &= 1 << command.LegIndex; claimedLegs != 0 {
		return repeatClaimedLegs(claimedLegs)
	}
	var state *swapState
	switch {
	case err != nil:
	case prepared.repeatsTerms && previousLeg != nil:
		state = l.swaps.records.Modify(previousLeg.swap)
	default:
		state, err = l.openSwap(command, prepared.idHash, mayHaveEnded)
	}
	if err != nil {
		return l.rejectUnopenedSwap(command.Terms.SubmissionID, err)
	}
	if existing := l.swaps.findLeg(state, command.LegIndex); existing != nil {
		if !l.isRepetition(existing, command) {
			return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
				"leg_index=%d of cycle_id=%x is known with other fields", command.LegIndex, state.hashlock)
		}
		return swapResult{leg: existing, swapVerdict: swapVerdict{isDuplicate: true}}
	}
	if state.attempt > 0 && l.version >= machine.VersionStableCycleIDs &&
		l.swaps.getSubmission(state).refusal == swap.ReasonAbandoned {
		// Even a refused leg would change the cycle ID that swap.DeriveCycle has given a gateway.
		return swapResult{swapVerdict: swapVerdict{refusal: swap.ReasonAbandoned}}
	}
	added := l.swaps.addLeg(state, command.LegIndex)
	added.isSetOff, added.isPairLeg, added.locksOnGrant = command.SetOff, len(command.Allocations) == 0, command.Lock
	added.waitUntilMS = min(command.WaitUntilMS, state.leaseUntilMS)
	l.setParties(added, command.Payer, command.Payee, &prepared.parties)
	isResolved := added.payer != compact.None
	if !added.isPairLeg {
		isResolved = l.resolveAllocations(added, prepared.allocations)
	}

	switch reason := l.checkNewLeg(state, added, isResolved); {
	case reason == noRefusal:
		l.grantLeg(state, added)
	case reason == pb.RefusalReason_REFUSAL_REASON_CONTENTION && l.timeMS < added.waitUntilMS &&
		added.payer != compact.None && !l.isBarredFromQueue(state) && !l.findQueue(added.payer).isFull():
		l.queueSequence++
		added.queueSequence = l.queueSequence
		l.enqueueLeg(state, added)
		l.setLegState(state, added, pb.LegQueued)
	default:
		l.refuseLeg(state, added, reason)
	}
	return swapResult{leg: added}
}

// isBarredFromQueue reports whether the legs of state may neither join a queue nor be granted from one.
func (l *Ledger) isBarredFromQueue(state *swapState) bool {
	return l.version >= machine.VersionMarkerBarsQueue && l.swaps.getSubmission(state).refusal != noRefusal
}

func (l *Ledger) isRepetition(existing *leg, command *wire.Command) bool {
	reader := l.newSwapReader()
	payer, payee := reader.getParties(existing)
	if payer != command.Payer || payee != command.Payee || existing.isSetOff != command.SetOff {
		return false
	}
	if len(command.Allocations) == 0 {
		// The journal does not record who chose the allocations of a claimed leg.
		return existing.isPairLeg || existing.getState() == pb.LegClaimed
	}
	return !existing.isPairLeg && bytes.Equal(l.getAllocations(existing), command.Allocations)
}

// checkNewLeg returns why a leg cannot be granted now, if it cannot.
func (l *Ledger) checkNewLeg(state *swapState, target *leg, isResolved bool) pb.RefusalReason {
	switch refusal := l.swaps.getSubmission(state).refusal; {
	case refusal != noRefusal:
		return refusal
	case state.isCancelled || l.timeMS >= state.leaseUntilMS || l.mayHaveMissedLockReport(state):
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case !isResolved:
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	return l.checkLeg(state, target, l.findQueue(target.payer).getQueuedCash())
}

// mayHaveMissedLockReport reports whether the relay from another ledger of the cycle has passed the first timeout. Its
// lock report was dropped if the swap was unknown then, so a leg that locked now would prove REFUSED and REFUNDED (S6).
func (l *Ledger) mayHaveMissedLockReport(state *swapState) bool {
	for _, ledger := range state.getLedgers() {
		if uint32(ledger) != l.config.ID && l.peers[ledger].watermarkMS >= state.firstTimeoutMS {
			return state.refundGuard && l.version >= machine.VersionMissedLockReports
		}
	}
	return false
}

// checkLeg finds the pair of a resolved leg, and returns why the leg cannot be granted
// now, if it cannot. earmarkedCash belongs to legs that are ahead in the payer's
// queue. The reason is CONTENTION only if the leg would fit after other cycles release their reservations.
func (l *Ledger) checkLeg(state *swapState, target *leg, earmarkedCash int64) pb.RefusalReason {
	switch {
	case !l.acceptsBusinessDate(state.businessDate):
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case l.paused || l.awaitsCompletion:
		return pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	}
	return l.checkFundsAndDebts(state, target, earmarkedCash)
}

// checkFundsAndDebts is the part of checkLeg that concerns the parties of the leg.
func (l *Ledger) checkFundsAndDebts(state *swapState, target *leg, earmarkedCash int64) pb.RefusalReason {
	payer, cash := l.accounts.records.Get(target.payer), target.getCash(state)
	if payer.suspended || l.accounts.records.Get(target.payee).suspended {
		return pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED
	}
	debtReason := l.checkDebts(target, state.amount)
	// Escrowed funds count as held by other cycles, because an aborted cycle returns them.
	ceiling, laterFunds := payer.balance+payer.escrowed, l.getLaterFunds(target.payer, state.businessDate)
	available := payer.balance - payer.reserved - laterFunds
	if payer.escrowCap > 0 {
		available = min(available, payer.escrowCap-payer.reserved-payer.escrowed)
	}
	switch {
	case debtReason == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION:
		return debtReason
	case cash > ceiling:
		return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
	case cash > 0 && cash > ceiling-laterFunds:
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case payer.escrowCap > 0 && cash > payer.escrowCap:
		return pb.RefusalReason_REFUSAL_REASON_ESCROW_CAP
	case cash > 0 && cash+earmarkedCash > available:
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return debtReason
}

// checkDebts is the part of checkLeg that concerns the obligations.
func (l *Ledger) checkDebts(target *leg, legAmount int64) (reason pb.RefusalReason) {
	target.pair = l.findProbedPair()
	if target.pair != compact.None {
		return noRefusal
	}
	l.invalidateProbes(hashPair([sideCount]int32{target.payer, target.payee}))
	debts := l.getDebts(target.payer)
	target.pair = debts.pairs.findIndex(target.payer, target.payee)
	if target.pair == compact.None {
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	if target.isPairLeg {
		owner := debts.pairs.records.Get(target.pair)
		switch shortfall := legAmount - owner.getNettableAmount(); {
		case shortfall <= 0:
			return noRefusal
		case uint64(shortfall) <= owner.pending:
			return pb.RefusalReason_REFUSAL_REASON_CONTENTION
		}
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	for index, amount := range l.getParts(target).iterate() {
		// Before machine.VersionMarkerBarsQueue, a queued leg may name an obligation that is not open.
		if index == compact.None {
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		}
		switch owed := debts.obligations.records.Get(index); {
		case !owed.isEligible() || amount > owed.amount-owed.settled:
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		case amount > owed.getFreeAmount():
			reason = pb.RefusalReason_REFUSAL_REASON_CONTENTION
		}
	}
	return reason
}

// grantLeg reserves a leg that has passed checkLeg, and locks it if that was requested.
func (l *Ledger) grantLeg(state *swapState, target *leg) {
	l.reserveDebts(target, state.amount)
	payer := l.changeFunds(target.payer, fundsChange{reserved: target.getCash(state)})
	if target.locksOnGrant && !payer.selfLocking {
		l.lockLeg(state, target, legTransition{})
		return
	}
	l.setLegState(state, target, pb.LegReserved)
	l.emitLeg(state, target, legTransition{})
}

// lockLeg moves a leg's reserved funds into escrow. It emits the leg.
func (l *Ledger) lockLeg(state *swapState, target *leg, transition legTransition) {
	cash := target.getCash(state)
	payer := l.changeFunds(target.payer, fundsChange{balance: -cash, reserved: -cash, escrowed: cash})
	target.lockedAtMS, payer.isUnresponsive = l.timeMS, false
	l.setLegState(state, target, pb.LegLocked)
	l.emitLeg(state, target, transition)
}

// applyLock executes a Lock command of a shard, or of the participant in command.Payer.
// A reservation lapses at its lease, so a leg that is still RESERVED is within it.
func (l *Ledger) applyLock(command *wire.Command, isPayer bool) swapResult {
	var target *leg
	state := l.findSwap(&command.Terms.Hashlock, command.Terms.SubmissionID)
	if state != nil {
		target = l.swaps.findLeg(state, command.LegIndex)
	} else if !isPayer && l.isClaimedInJournal(command.Terms.SubmissionID) {
		if leg := uint8(1) << command.LegIndex; l.tombstones.findClaimedLegs(&command.Terms.Hashlock)&leg != 0 {
			return repeatClaimedLegs(leg)
		}
		return swapResult{err: errClaimedInJournal}
	}
	var payer string
	if target != nil {
		reader := l.newSwapReader()
		payer, _ = reader.getParties(target)
	}
	// Another participant's leg is reported as missing, so that a participant learns nothing about it.
	if target == nil || isPayer && command.Payer != payer {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"ledger=%d has no leg_index=%d of cycle_id=%x for this payer",
			l.config.ID, command.LegIndex, command.Terms.Hashlock)
	}
	result := swapResult{leg: target}
	switch legState := target.getState(); {
	case legState == pb.LegLocked || legState == pb.LegClaimed:
		result.isDuplicate = true
	case legState != pb.LegReserved:
		code := pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE
		if l.timeMS >= state.leaseUntilMS {
			code = pb.ErrorCode_ERROR_CODE_EXPIRED
		}
		result.err = pb.NewError(code, "leg_index=%d has state=%s, expected %s",
			target.legIndex, legState, pb.LegReserved)
	case target.awaitsPayer && !isPayer:
		result.err = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "payer=%q has given no mandate", payer)
	default:
		l.moveAllocations(target, moveNone)
		l.lockLeg(state, target, legTransition{previousState: pb.LegReserved})
	}
	return result
}

// cancelSwap releases every leg of an aborted swap and refuses later ones.
func (l *Ledger) cancelSwap(command *wire.Command) swapResult {
	if err := command.Terms.Validate(); err != nil {
		return swapResult{err: err}
	}
	if command.Reason == noRefusal {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"cancellation of cycle_id=%x has no reason", command.Terms.Hashlock)
	}
	_, mayHaveEnded := l.tombstones.findSwap(&command.Terms)
	state, err := l.openSwap(command, compact.HashString(command.Terms.SubmissionID), mayHaveEnded)
	if err != nil {
		return l.rejectUnopenedSwap(command.Terms.SubmissionID, err)
	}
	if state.legsByState[pb.LegClaimed] != 0 {
		err := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE, "cycle_id=%x has a claimed leg", state.hashlock)
		return swapResult{err: err, swap: state}
	}
	owner, wasCancelled := l.swaps.getSubmission(state), state.isCancelled
	state.isCancelled, owner.isChanged = true, owner.isChanged || !wasCancelled
	l.keepLockReports(state, command.HasAllLocks)
	for target := range l.swaps.listLegs(state) {
		isMissed := target.awaitsPayer && command.Reason == pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT
		l.releaseLeg(state, target, command.Reason, pb.ReleaseCause_RELEASE_CAUSE_CANCEL)
		if isMissed {
			l.recordMissedLock(state, target)
		}
	}
	// From the first timeout on, a gateway may have derived REFUNDED, which a marker would contradict.
	if !command.Superseded && l.timeMS < state.firstTimeoutMS {
		owner.setRefusal(command.Reason)
	}
	return swapResult{swap: state, swapVerdict: swapVerdict{isDuplicate: wasCancelled, refusal: owner.refusal}}
}

// validatePosition checks the leg index and the set-off of a Reserve command with valid terms.
func validatePosition(command *wire.Command, ledgerID uint32) *pb.Error {
	terms, legIndex := &command.Terms, command.LegIndex
	if legIndex >= terms.HopCount || uint32(terms.Ledgers[legIndex]) != ledgerID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"leg_index=%d of ledgers=%v is not on ledger=%d", legIndex, bytes.Clone(terms.GetLedgers()), ledgerID)
	}
	if !command.SetOff {
		return nil
	}
	// Leg 0 follows the leg with the earliest timeout, so it can be set off only if the ring is claimed as a whole.
	funding := terms.GetLedgers()
	if legIndex > 0 {
		funding = funding[legIndex-1 : legIndex]
	}
	if wire.NewLedgerSet(funding...) != wire.NewLedgerSet(ledgerID) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"leg_index=%d of ledgers=%v has set_off, but no leg on ledger=%d funds it",
			legIndex, bytes.Clone(terms.GetLedgers()), ledgerID)
	}
	return nil
}
