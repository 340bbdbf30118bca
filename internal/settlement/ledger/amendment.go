package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// findChangeable returns an open obligation that has not been cancelled, or nil.
func (l *Ledger) findChangeable(debtor, id string) (obligationRef, *obligation) {
	found, isFound := l.findOpenObligation(l.accounts.findNumber(debtor), id)
	if !isFound || found.getRecord().hasFlag(flagCancelRequested) {
		return found, nil
	}
	return found, found.modifyRecord()
}

// amendObligation records a reduction as a write-off. Only an operator may
// reduce the debt of a suspended debtor, and nobody may raise it.
func (l *Ledger) amendObligation(command *pb.AmendCommand) *pb.LedgerResult {
	if err := swap.ValidateAmendment(command.Amount, command.ValueDate); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		return l.rejectChange(command.Debtor, command.Id)
	}
	amount := cmp.Or(command.Amount, target.amount)
	switch {
	case l.getAccount(target.debtor).suspended && (command.Operator == "" || amount > target.amount):
		return l.rejectSuspended(command.Debtor)
	case (amount < target.amount || l.isPostponement(found, command.ValueDate)) &&
		l.isDisputed(target, command.Operator):
		return rejectDisputed(command.Debtor, command.Id)
	case amount < target.pending+target.settled:
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d is below pending=%d plus settled=%d of id=%q",
			amount, target.pending, target.settled, command.Id)
	}
	nettableChange := l.changeObligation(found, func() {
		target.amount, target.cancelled = amount, max(target.cancelled+target.amount-amount, 0)
		if command.ValueDate != 0 {
			l.changeValueDate(found, command.ValueDate)
		}
	})
	l.emitObligation(found, obligationChange{
		action: pb.ObligationAction_OBLIGATION_ACTION_AMENDED, nettableChange: nettableChange,
		operator: command.Operator,
	})
	return l.reportObligation(found)
}

// cancelObligation writes off what is neither pending nor settled. Only an operator may do so for a suspended debtor.
func (l *Ledger) cancelObligation(command *pb.CancelObligationCommand) *pb.LedgerResult {
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		if repeated := l.repeatCancellation(command.Debtor, command.Id); repeated != nil {
			return repeated
		}
		return l.rejectChange(command.Debtor, command.Id)
	}
	if l.getAccount(target.debtor).suspended && command.Operator == "" {
		return l.rejectSuspended(command.Debtor)
	}
	if l.isDisputed(target, command.Operator) {
		return rejectDisputed(command.Debtor, command.Id)
	}
	nettableChange := l.changeObligation(found, func() { target.flags |= flagCancelRequested })
	l.emitObligation(found, obligationChange{
		action: pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, nettableChange: nettableChange,
		operator: command.Operator,
	})
	result := l.reportObligation(found)
	l.storeCancelled(result.Obligation)
	return result
}

// isDisputed reports whether the creditor's hold forbids a change in the debtor's favor.
// operator is empty if the debtor asks for it.
func (l *Ledger) isDisputed(target *obligation, operator string) bool {
	return l.version >= machine.VersionDisputes && target.hasFlag(flagHeldByCreditor) && operator == ""
}

func rejectDisputed(debtor, id string) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_DISPUTED,
		"the creditor holds id=%q of debtor=%q, so only an operator may cancel, lower or postpone it", id, debtor)
}

func (l *Ledger) rejectSuspended(debtor string) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED, "debtor=%q is suspended on ledger=%d", debtor, l.config.ID)
}

func (l *Ledger) rejectMissing(debtor, id string) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		"debtor=%q has no obligation id=%q on ledger=%d", debtor, id, l.config.ID)
}

// rejectChange explains why findChangeable has found nothing.
func (l *Ledger) rejectChange(debtor, id string) *pb.LedgerResult {
	if err := swap.ValidateID("id", id); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	description := "cancelled or written off"
	switch _, state := l.findObligation(debtor, id); state {
	case pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED:
		return l.rejectMissing(debtor, id)
	case pb.ObligationState_OBLIGATION_STATE_SETTLED:
		description = "settled"
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED,
		"id=%q of debtor=%q is already %s", id, debtor, description)
}

// changeObligation runs change, which modifies changed, and returns the change of its pair's nettable amount.
func (l *Ledger) changeObligation(changed obligationRef, change func()) (nettableChange int64) {
	debts, target := changed.debts, changed.modifyRecord()
	l.invalidateProbes(hashPair([sideCount]int32{target.debtor, target.creditor}))
	pairIndex := debts.pairs.findIndex(target.debtor, target.creditor)
	nettableBefore, pairBefore := target.getNettableAmount(), debts.getPair(pairIndex).getNettableAmount()
	change()
	l.scheduleRecheck(target.debtor)
	debts.updateObligation(changed.index, pairIndex, nettableBefore)
	l.archiveClosedIDs(&debts.output.closedIDs)
	return debts.getPair(pairIndex).getNettableAmount() - pairBefore
}

func (l *Ledger) reportObligation(reported obligationRef) *pb.LedgerResult {
	changed := l.describeObligation(reported)
	return &pb.LedgerResult{Obligation: changed, ObligationState: changed.State}
}
