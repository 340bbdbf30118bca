package ledger

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// findChangeable returns an open obligation that has not been cancelled, or nil. It reloads a deferred one.
func (l *Ledger) findChangeable(debtor, id string) (debts.Ref, *debts.Obligation) {
	number := l.accounts.FindNumber(debtor)
	found, isFound := l.findOpenObligation(number, id)
	if !isFound {
		key := debts.ComputeKey(debtor, id)
		if stored := l.findDeferred(number, key); stored != nil {
			found, isFound = l.reloadObligation(key, stored, l.getReleaseTimeMS()), true
		}
	}
	if !isFound || found.GetRecord().HasFlag(debts.FlagCancelRequested) {
		return found, nil
	}
	l.markDeadlineBeforeChange(found)
	return found, found.GetRecord()
}

// amendObligation records a reduction as a write-off. Only an operator may
// reduce the debt of a suspended debtor, and nobody may raise it.
func (l *Ledger) amendObligation(command *pb.AmendCommand) *pb.LedgerResult {
	if err := swap.ValidateAmendment(command.Amount, command.ValueDate); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if result := l.amendRemainder(command); result != nil {
		return result
	}
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target == nil {
		return l.rejectChange(command.Debtor, command.Id)
	}
	amount := cmp.Or(command.Amount, target.GetAmount())
	switch {
	case l.accounts.GetAccount(target.GetDebtor()).IsSuspended() && (command.Operator == "" || amount > target.GetAmount()):
		return l.rejectSuspended(command.Debtor)
	case command.LacksFundsPermission && target.IsUrgent() && l.version < machine.VersionGuardTable:
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"id=%q is urgent, so the ledger pays it at once, and its amendment needs the permission funds", command.Id)
	case (amount < target.GetAmount() || l.isPostponement(found, command.ValueDate)) &&
		l.isDisputed(target, command.Operator):
		return rejectDisputed(command.Debtor, command.Id)
	case amount < target.GetPending()+target.GetSettled():
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d is below pending=%d plus settled=%d of id=%q",
			amount, target.GetPending(), target.GetSettled(), command.Id)
	}
	if rejection := cmp.Or(l.checkConfirmedBounds(found, amount, command.ValueDate),
		checkDeadline(found.GetAttributes().Extension, command.ValueDate, l.getDueTimeMS(command.ValueDate))); rejection != nil {
		return rejection
	}
	// As with a hold, a leg that has already reserved a part continues after a postponement.
	l.changeObligation(found, debts.Change{
		Action: pb.ObligationAction_OBLIGATION_ACTION_AMENDED, Operator: command.Operator,
		Amount: amount, ValueDate: command.ValueDate, DueAtMS: l.getDueTimeMS(command.ValueDate),
		AwaitsRelease: l.getDueTimeMS(command.ValueDate) > l.getReleaseTimeMS(),
	})
	l.updateTrackedPart(found)
	return l.reportObligation(found)
}

// cancelObligation writes off what is neither pending nor settled. Only an operator may do so for a suspended debtor.
func (l *Ledger) cancelObligation(command *pb.CancelObligationCommand) *pb.LedgerResult {
	return l.writeOffObligation(command, l.checkCancellationAwaited)
}

// writeOffObligation calls checkAwaited after the checks that no deferred payment or waiting leg can change.
func (l *Ledger) writeOffObligation(command *pb.CancelObligationCommand, checkAwaited func(debtor, id string) *pb.LedgerResult) *pb.LedgerResult {
	parts := l.listChangeableParts(command.Debtor, command.Id)
	if len(parts) == 0 {
		if repeated := l.repeatCancellation(command.Debtor, l.listDebtParts(command.Debtor, command.Id)[0].id); repeated != nil {
			return repeated
		}
		return l.rejectChange(command.Debtor, command.Id)
	}
	for _, part := range parts {
		rejection := l.checkCancellation(command, part)
		if rejection.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_CONFIRMED {
			return cmp.Or(checkAwaited(command.Debtor, command.Id), rejection)
		} else if rejection != nil {
			return rejection
		}
	}
	if rejection := checkAwaited(command.Debtor, command.Id); rejection != nil {
		return rejection
	}
	result := accepted
	for _, part := range slices.Backward(parts) {
		l.changeObligation(part, debts.Change{
			Action: pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, Operator: command.Operator,
			SetFlags: debts.FlagCancelRequested,
		})
		result = l.reportObligation(part)
		l.storeCancelled(result.Obligation)
	}
	return result
}

func (l *Ledger) checkCancellation(command *pb.CancelObligationCommand, part debts.Ref) *pb.LedgerResult {
	target := part.GetRecord()
	if l.accounts.GetAccount(target.GetDebtor()).IsSuspended() && command.Operator == "" {
		return l.rejectSuspended(command.Debtor)
	}
	if l.isDisputed(target, command.Operator) {
		return rejectDisputed(command.Debtor, command.Id)
	}
	// A pending part is written off too if its leg is released.
	return l.checkConfirmedBounds(part, target.GetSettled(), 0)
}

// isDisputed reports whether the creditor's hold forbids a change in the debtor's favor.
// operator is empty if the debtor asks for it.
func (l *Ledger) isDisputed(target *debts.Obligation, operator string) bool {
	return l.version >= machine.VersionDisputes && target.HasFlag(debts.FlagHeldByCreditor) && operator == ""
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

func (l *Ledger) reportObligation(reported debts.Ref) *pb.LedgerResult {
	changed := l.describeObligation(reported)
	return &pb.LedgerResult{Obligation: changed, ObligationState: changed.State}
}

// isPostponement reports whether valueDate, which may be 0, would make target nettable later than it is now, or take
// it out of the close of an earlier date.
func (l *Ledger) isPostponement(target debts.Ref, valueDate uint32) bool {
	attributes := target.GetAttributes()
	return l.getDueTimeMS(valueDate) > max(attributes.DueAtMS, l.timeMS) ||
		l.version >= machine.VersionBegunDatePostponement && valueDate > attributes.ValueDate
}
