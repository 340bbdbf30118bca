package ledger

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
	"github.com/cervane/cervane/internal/replication/machine"
)

// reserveLeg holds a leg's funds and obligations, queues the leg, or refuses it.
// Every check that could fail a claim happens here.
func (l *Ledger) reserveLeg(command *pb.ReserveCommand) *pb.LedgerResult {
	if err := l.validateReserve(command); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	state, rejection := l.openSwap(command.Terms)
	if rejection != nil {
		return rejection
	}
	if existing := state.findLeg(int(command.LegIndex)); existing != nil {
		if !haveEqualEncoding(existing.message, command.Leg) {
			return newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
				"leg_index=%d of cycle_id=%x is known with other fields", command.LegIndex, command.Terms.Hashlock)
		}
		return l.reportLegs(true, nil, existing)
	}
	added := &leg{
		swap:        state,
		index:       int(command.LegIndex),
		message:     command.Leg,
		lockOnGrant: command.Lock,
		waitUntilMS: min(command.WaitUntilMs, command.Terms.LeaseUntilMs),
	}
	state.legs = append(state.legs, added)
	slices.SortFunc(state.legs, func(left, right *leg) int { return cmp.Compare(left.index, right.index) })

	switch reason := l.checkNewLeg(added); {
	case reason == noRefusal:
		l.grantLeg(added)
	case reason == pb.RefusalReason_REFUSAL_REASON_CONTENTION && l.timeMS < added.waitUntilMS && !added.payer.queue.isFull():
		l.queueSequence++
		added.queueSequence = l.queueSequence
		added.payer.enqueueLeg(added)
		l.setLegState(added, stateQueued)
	default:
		l.refuseLeg(added, reason)
	}
	return l.reportLegs(false, nil, added)
}

func (l *Ledger) validateTerms(terms *pb.SwapTerms) *pb.Error {
	if err := swap.ValidateTerms(terms); err != nil {
		return err
	}
	for _, ledger := range terms.Ledgers {
		if err := swap.ValidateLedger(ledger, l.config.LedgerCount); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) validateReserve(command *pb.ReserveCommand) *pb.Error {
	if err := l.validateTerms(command.Terms); err != nil {
		return err
	}
	if err := swap.ValidateLeg(command.Leg, command.Terms.Amount); err != nil {
		return err
	}
	ledgers, index := command.Terms.Ledgers, int(command.LegIndex)
	if index >= len(ledgers) || ledgers[index] != l.config.ID || command.Leg.Ledger != l.config.ID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"leg_index=%d of ledgers=%v is not on ledger=%d", index, ledgers, l.config.ID)
	}
	if !command.Leg.SetOff {
		return nil
	}
	// Leg 0 follows the leg with the earliest timeout, so it can be set off only if the ring is claimed as a whole.
	funding := ledgers
	if index > 0 {
		funding = ledgers[index-1 : index]
	}
	if slices.ContainsFunc(funding, func(ledger uint32) bool { return ledger != l.config.ID }) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"leg_index=%d of ledgers=%v has set_off, but no leg on ledger=%d funds it", index, ledgers, l.config.ID)
	}
	return nil
}

// checkNewLeg resolves a leg and returns why it cannot be granted now, if it cannot.
func (l *Ledger) checkNewLeg(target *leg) pb.RefusalReason {
	switch state := target.swap; {
	case state.submission.refusal != noRefusal:
		return state.submission.refusal
	case state.cancelled || l.timeMS >= state.terms.LeaseUntilMs:
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	case !l.resolveLeg(target):
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	return l.checkLeg(target, target.payer.queue.getQueuedCash())
}

// checkLeg returns why a resolved leg cannot be granted now, if it cannot.
// earmarkedCash belongs to legs that are ahead in the payer's queue. The reason
// is CONTENTION only if the leg would fit after other cycles let go.
func (l *Ledger) checkLeg(target *leg, earmarkedCash int64) pb.RefusalReason {
	payer, cash := target.payer, target.getCash()
	switch {
	case l.paused:
		return pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	case payer.suspended || target.payee.suspended:
		return pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED
	}
	isContended := false
	for index, owed := range target.obligations {
		amount, unsettled := target.message.Allocations[index].Amount, owed.amount-owed.settled
		if owed.cancelRequested || amount > unsettled {
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		}
		isContended = isContended || amount > unsettled-owed.pending
	}
	// Escrowed funds count as held by other cycles, because an aborted cycle returns them.
	ceiling, available := payer.balance+payer.escrowed, payer.balance-payer.reserved
	if payer.escrowCap > 0 {
		available = min(available, payer.escrowCap-payer.reserved-payer.escrowed)
	}
	switch {
	case cash > ceiling:
		return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
	case payer.escrowCap > 0 && cash > payer.escrowCap:
		return pb.RefusalReason_REFUSAL_REASON_ESCROW_CAP
	case isContended || cash > 0 && cash+earmarkedCash > available:
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return noRefusal
}

// grantLeg reserves a leg that has passed checkLeg, and locks it if that was requested.
func (l *Ledger) grantLeg(target *leg) {
	for index, held := range target.obligations {
		held.pending += target.message.Allocations[index].Amount
	}
	l.addToReserved(target.payer, target.getCash())
	if target.lockOnGrant && !target.payer.selfLocking {
		l.lockLeg(target)
		return
	}
	l.setLegState(target, stateReserved)
	l.emitLeg(target, legTransition{})
}

// lockLeg moves a leg's reserved funds into escrow.
func (l *Ledger) lockLeg(target *leg) {
	previousState, cash := target.state, target.getCash()
	l.addToReserved(target.payer, -cash)
	l.addToBalance(target.payer, -cash)
	l.addToEscrow(target.payer, cash)
	target.lockedAtMS = l.timeMS
	l.setLegState(target, stateLocked)
	l.emitLeg(target, legTransition{previousState: previousState})
}

// applyLock executes a Lock command. A reservation lapses at its lease, so a leg
// that is still RESERVED is within it.
func (l *Ledger) applyLock(caller machine.Role, command *pb.LockCommand) *pb.LedgerResult {
	var target *leg
	if len(command.Hashlock) == swap.SecretSize {
		if state := l.findSwap(hashlock(command.Hashlock), command.SubmissionId); state != nil {
			target = state.findLeg(int(command.LegIndex))
		}
	}
	isPayer := caller == machine.RoleGateway
	// Another participant's leg is reported as missing, so that a participant learns nothing about it.
	if target == nil || isPayer && command.Payer != target.message.Payer {
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"ledger=%d has no leg_index=%d of cycle_id=%.32x for this payer", l.config.ID, command.LegIndex, command.Hashlock)
	}
	var err *pb.Error
	switch {
	case target.state == stateLocked || target.state == stateClaimed:
		return l.reportLegs(true, nil, target)
	case target.state != stateReserved:
		code := pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE
		if l.timeMS >= target.swap.terms.LeaseUntilMs {
			code = pb.ErrorCode_ERROR_CODE_EXPIRED
		}
		err = pb.NewError(code, "leg_index=%d has state=%s, expected %s", target.index, target.state, stateReserved)
	case target.awaitsPayer && !isPayer:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "payer=%q has given no mandate", target.payer.name)
	default:
		l.lockLeg(target)
	}
	return l.reportLegs(false, err, target)
}

// cancelSwap releases every leg of an aborted swap and refuses later ones.
func (l *Ledger) cancelSwap(command *pb.CancelSwapCommand) *pb.LedgerResult {
	if err := l.validateTerms(command.Terms); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if command.Reason == noRefusal {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cancellation of cycle_id=%x has no reason", command.Terms.Hashlock)
	}
	state, rejection := l.openSwap(command.Terms)
	if rejection != nil {
		return rejection
	}
	if state.hasClaimedLeg() {
		err := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE, "cycle_id=%x has a claimed leg", command.Terms.Hashlock)
		return l.reportLegs(false, err, state.legs...)
	}
	wasCancelled := state.cancelled
	state.cancelled = true
	state.submission.changed = state.submission.changed || !wasCancelled
	for _, target := range state.legs {
		l.releaseLeg(target, command.Reason, pb.ReleaseCause_RELEASE_CAUSE_CANCEL)
	}
	// From the first timeout on, a gateway may have derived REFUNDED, which a marker would contradict.
	if !command.Superseded && l.timeMS < state.terms.FirstTimeoutMs {
		state.submission.setRefusal(command.Reason)
	}
	result := l.reportLegs(wasCancelled, nil, state.legs...)
	result.Refusal = state.submission.refusal
	return result
}
