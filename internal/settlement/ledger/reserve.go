package ledger

import (
	"bytes"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reserveLeg holds a leg's funds and obligations, queues the leg, or refuses it.
// Every check that could fail a claim happens here.
//
// previousLeg is that of the preceding command, or nil. A cycle's legs on one ledger usually arrive together.
func (l *Ledger) reserveLeg(prepared *preparedCommand, previousLeg *swaps.Leg) swapResult {
	command, err := &prepared.Command, prepared.err
	claimedLegs, mayHaveEnded := l.tombstones.FindSwap(&command.Terms)
	if claimedLegs &= 1 << command.LegIndex; claimedLegs != 0 {
		return repeatClaimedLegs(claimedLegs)
	}
	var state *swaps.Swap
	switch {
	case err != nil:
	case prepared.repeatsTerms && previousLeg != nil:
		state = l.swaps.ModifySwap(previousLeg.Swap)
	default:
		state, err = l.openSwap(command, prepared.idHash, mayHaveEnded)
	}
	if err != nil {
		return l.rejectUnopenedSwap(command.Terms.SubmissionID, err)
	}
	if existing := l.swaps.FindLeg(state, command.LegIndex); existing != nil {
		if !l.isRepetition(existing, command) {
			return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
				"leg_index=%d of cycle_id=%x is known with other fields", command.LegIndex, state.Hashlock)
		}
		return swapResult{leg: existing, swapVerdict: swapVerdict{isDuplicate: true}}
	}
	if state.Attempt > 0 && l.version >= machine.VersionStableCycleIDs &&
		l.swaps.GetSubmission(state).Refusal == swap.ReasonAbandoned {
		// Even a refused leg would change the cycle ID that swap.DeriveCycle has given a gateway.
		return swapResult{swapVerdict: swapVerdict{refusal: swap.ReasonAbandoned}}
	}
	added := l.swaps.AddLeg(state, command.LegIndex)
	added.IsSetOff, added.IsPairLeg, added.LocksOnGrant = command.SetOff, len(command.Allocations) == 0, command.Lock
	added.WaitUntilMS = min(command.WaitUntilMS, state.LeaseUntilMS)
	if prepared.isCashLeg {
		l.storeCashLeg(added, command.Allocations)
		l.openPayeeAccount(added, command.Payer, command.Payee)
	}
	l.setParties(added, command.Payer, command.Payee, &prepared.parties)
	isResolved := added.Payer != compact.None
	if len(prepared.allocations) > 0 {
		l.releaseNamedDebts(added.Payer, prepared.allocations, l.getReleaseTimeMS())
		isResolved = l.resolveAllocations(added, prepared.allocations)
	}

	switch reason := l.checkNewLeg(state, added, isResolved); {
	case reason == noRefusal:
		l.grantLeg(state, added)
	case reason == pb.RefusalReason_REFUSAL_REASON_CONTENTION && l.timeMS < added.WaitUntilMS &&
		added.Payer != compact.None && !l.isBarredFromQueue(state) && !l.findQueue(added.Payer).isFull():
		l.queueSequence++
		added.QueueSequence = l.queueSequence
		l.enqueueLeg(state, added)
		l.setLegState(state, added, pb.LegQueued)
	default:
		l.refuseLeg(state, added, reason)
	}
	return swapResult{leg: added}
}

// isBarredFromQueue reports whether the legs of state may neither join a queue nor be granted from one.
func (l *Ledger) isBarredFromQueue(state *swaps.Swap) bool {
	return l.version >= machine.VersionMarkerBarsQueue && l.swaps.GetSubmission(state).Refusal != noRefusal
}

func (l *Ledger) isRepetition(existing *swaps.Leg, command *wire.Command) bool {
	reader := l.swaps.NewReader(l.config.ID, &l.accounts)
	payer, payee := reader.GetParties(existing)
	if payer != command.Payer || payee != command.Payee || existing.IsSetOff != command.SetOff {
		return false
	}
	if len(command.Allocations) == 0 {
		// The journal does not record who chose the allocations of a claimed leg.
		return existing.IsPairLeg || existing.GetState() == pb.LegClaimed
	}
	return !existing.IsPairLeg && bytes.Equal(l.getAllocations(existing), command.Allocations)
}

// checkNewLeg returns why a leg cannot be granted now, if it cannot.
func (l *Ledger) checkNewLeg(state *swaps.Swap, target *swaps.Leg, isResolved bool) pb.RefusalReason {
	switch refusal := l.swaps.GetSubmission(state).Refusal; {
	case refusal != noRefusal:
		return refusal
	case state.IsCancelled || l.timeMS >= state.LeaseUntilMS || l.mayHaveMissedLockReport(state):
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case !isResolved && target.IsCashLeg():
		return l.explainMissingAccount(target)
	case !isResolved:
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	return l.checkLeg(state, target, l.findQueue(target.Payer).getQueuedCash())
}

// mayHaveMissedLockReport reports whether the relay from another ledger of the cycle has passed the first timeout. Its
// lock report was dropped if the swap was unknown then, so a leg that locked now would prove REFUSED and REFUNDED (S6).
func (l *Ledger) mayHaveMissedLockReport(state *swaps.Swap) bool {
	for _, ledger := range state.GetLedgers() {
		if uint32(ledger) != l.config.ID && l.peers[ledger].watermarkMS >= state.FirstTimeoutMS {
			return state.RefundGuard && l.version >= machine.VersionMissedLockReports
		}
	}
	return false
}

// checkLeg finds the pair of a resolved leg, and returns why the leg cannot be granted
// now, if it cannot. earmarkedCash belongs to legs that are ahead in the payer's
// queue. The reason is CONTENTION only if the leg would fit after other cycles release their reservations.
func (l *Ledger) checkLeg(state *swaps.Swap, target *swaps.Leg, earmarkedCash int64) (reason pb.RefusalReason) {
	switch {
	case !l.acceptsBusinessDate(state.BusinessDate):
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case l.paused || l.awaitsCompletion || l.isRetired():
		return pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	case target.IsCashLeg():
		reason = l.checkCashLeg(state, target, earmarkedCash)
	default:
		reason = l.checkFundsAndDebts(state, target, earmarkedCash, l.accounts.GetCashReserve(target.Payer))
	}
	if reason != noRefusal {
		return reason
	}
	if target.GetCash(state) > 0 && l.hasPayableUrgentDebt(target.Payer) {
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return l.checkLegDuringClose(state, target)
}

// checkFundsAndDebts is the part of checkLeg that concerns the parties of the leg, which leaves keptCash to its payer.
func (l *Ledger) checkFundsAndDebts(state *swaps.Swap, target *swaps.Leg, earmarkedCash, keptCash int64) pb.RefusalReason {
	payer := l.accounts.GetAccount(target.Payer)
	if payer.IsSuspended() || l.accounts.GetAccount(target.Payee).IsSuspended() {
		return pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED
	}
	return l.checkCoverage(state, target, earmarkedCash, keptCash, payer.GetEscrowCap())
}

// checkCoverage is checkFundsAndDebts without the parties' controls, except escrowCap unless that is 0.
func (l *Ledger) checkCoverage(state *swaps.Swap, target *swaps.Leg, earmarkedCash, keptCash, escrowCap int64) pb.RefusalReason {
	payer, cash := l.accounts.GetAccount(target.Payer), target.GetCash(state)
	debtReason := l.checkDebts(target, state.Amount)
	// Escrowed funds count as held by other cycles, because an aborted cycle returns them.
	ceiling, laterFunds := payer.GetBalance()+payer.GetEscrowed(), l.getLaterFunds(target.Payer, state.BusinessDate)
	available := payer.GetBalance() - payer.GetReserved() - max(laterFunds, keptCash)
	if escrowCap > 0 {
		available = min(available, escrowCap-payer.GetReserved()-payer.GetEscrowed())
	}
	switch {
	case debtReason == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION:
		return debtReason
	case cash > max(ceiling-keptCash, 0):
		return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
	case cash > 0 && cash > ceiling-laterFunds:
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case escrowCap > 0 && cash > escrowCap:
		return pb.RefusalReason_REFUSAL_REASON_ESCROW_CAP
	case cash > 0 && cash+earmarkedCash > available:
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return debtReason
}

// checkDebts is the part of checkLeg that concerns the obligations.
func (l *Ledger) checkDebts(target *swaps.Leg, legAmount int64) (reason pb.RefusalReason) {
	if target.IsCashLeg() {
		return noRefusal
	}
	partition := l.findLegPair(target)
	if partition == nil {
		return noRefusal
	}
	if target.Pair == compact.None {
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	if target.IsPairLeg {
		owner := partition.GetPair(target.Pair)
		switch shortfall := legAmount - owner.GetNettableAmount(); {
		case shortfall <= 0:
			return noRefusal
		case uint64(shortfall) <= owner.GetPending():
			return pb.RefusalReason_REFUSAL_REASON_CONTENTION
		}
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	for index, amount := range l.getParts(target).ListParts() {
		// Before machine.VersionMarkerBarsQueue, a queued leg may name an obligation that is not open.
		if index == compact.None {
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		}
		switch owed := partition.GetObligation(index).GetRecord(); {
		case !owed.IsEligible() || amount > owed.GetAmount()-owed.GetSettled():
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		case amount > owed.GetFreeAmount():
			reason = pb.RefusalReason_REFUSAL_REASON_CONTENTION
		}
	}
	return reason
}

// grantLeg reserves a leg that has passed checkLeg, and locks it if that was requested.
func (l *Ledger) grantLeg(state *swaps.Swap, target *swaps.Leg) {
	l.reserveDebts(target, state.Amount)
	payer := l.changeFunds(target.Payer, accounts.Funds{Reserved: target.GetCash(state)})
	if target.LocksOnGrant && (!payer.IsSelfLocking() || target.IsCashLeg()) {
		l.lockLeg(state, target, legTransition{})
		return
	}
	l.setLegState(state, target, pb.LegReserved)
	l.emitLeg(state, target, legTransition{})
}

// lockLeg moves a leg's reserved funds into escrow. It emits the leg.
func (l *Ledger) lockLeg(state *swaps.Swap, target *swaps.Leg, transition legTransition) {
	cash := target.GetCash(state)
	payer := l.changeFunds(target.Payer, accounts.Funds{Balance: -cash, Reserved: -cash, Escrowed: cash})
	target.LockedAtMS, payer.IsUnresponsive = l.timeMS, false
	l.setLegState(state, target, pb.LegLocked)
	l.emitLeg(state, target, transition)
}

// applyLock executes a Lock command of a shard, or of the participant in command.Payer.
// A reservation lapses at its lease, so a leg that is still RESERVED is within it.
func (l *Ledger) applyLock(command *wire.Command, isPayer bool) swapResult {
	var target *swaps.Leg
	state := l.findSwap(&command.Terms.Hashlock, command.Terms.SubmissionID)
	if state != nil {
		target = l.swaps.FindLeg(state, command.LegIndex)
	} else if !isPayer && l.isClaimedInJournal(command.Terms.SubmissionID) {
		if leg := uint8(1) << command.LegIndex; l.tombstones.FindClaimedLegs(&command.Terms.Hashlock)&leg != 0 {
			return repeatClaimedLegs(leg)
		}
		return swapResult{err: errClaimedInJournal}
	}
	var payer string
	if target != nil {
		reader := l.swaps.NewReader(l.config.ID, &l.accounts)
		payer, _ = reader.GetParties(target)
	}
	// Another participant's leg is reported as missing, so that a participant learns nothing about it.
	if target == nil || isPayer && command.Payer != payer {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"ledger=%d has no leg_index=%d of cycle_id=%x for this payer",
			l.config.ID, command.LegIndex, command.Terms.Hashlock)
	}
	result := swapResult{leg: target}
	switch legState := target.GetState(); {
	case legState == pb.LegLocked || legState == pb.LegClaimed:
		result.isDuplicate = true
	case legState != pb.LegReserved:
		code := pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE
		if l.timeMS >= state.LeaseUntilMS {
			code = pb.ErrorCode_ERROR_CODE_EXPIRED
		}
		result.err = pb.NewError(code, "leg_index=%d has state=%s, expected %s",
			target.LegIndex, legState, pb.LegReserved)
	case target.AwaitsPayer && !isPayer:
		result.err = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "payer=%q has given no mandate", payer)
	default:
		l.moveAllocations(target, debts.MoveNone)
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
	_, mayHaveEnded := l.tombstones.FindSwap(&command.Terms)
	state, err := l.openSwap(command, compact.HashString(command.Terms.SubmissionID), mayHaveEnded)
	if err != nil {
		return l.rejectUnopenedSwap(command.Terms.SubmissionID, err)
	}
	if state.LegsByState[pb.LegClaimed] != 0 {
		err := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE, "cycle_id=%x has a claimed leg", state.Hashlock)
		return swapResult{err: err, swap: state}
	}
	owner, wasCancelled := l.swaps.GetSubmission(state), state.IsCancelled
	state.IsCancelled, owner.IsChanged = true, owner.IsChanged || !wasCancelled
	l.keepLockReports(state, command.HasAllLocks)
	for target := range l.swaps.ListLegs(state) {
		isMissed := target.AwaitsPayer && command.Reason == pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT
		l.releaseLeg(state, target, command.Reason, pb.ReleaseCause_RELEASE_CAUSE_CANCEL)
		if isMissed {
			l.recordMissedLock(state, target)
		}
	}
	// From the first timeout on, a gateway may have derived REFUNDED, which a marker would contradict.
	if !command.Superseded && l.timeMS < state.FirstTimeoutMS {
		owner.SetRefusal(command.Reason)
	}
	return swapResult{swap: state, swapVerdict: swapVerdict{isDuplicate: wasCancelled, refusal: owner.Refusal}}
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
