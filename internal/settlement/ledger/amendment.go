package ledger

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// amendObligation records a reduction as a write-off. Only an operator may
// reduce the debt of a suspended debtor, and nobody may raise it.
func (l *Ledger) amendObligation(command *pb.AmendCommand) *pb.LedgerResult {
	if err := swap.ValidateAmount("amount", command.Amount); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	target := l.findOpenObligation(command.Debtor, command.Id)
	switch {
	case target == nil || target.cancelRequested:
		return l.rejectChange(command.Debtor, command.Id)
	case l.getAccount(target.debtor).suspended && (command.Operator == "" || command.Amount > target.amount):
		return l.rejectSuspended(command.Debtor)
	case command.Amount < target.pending+target.settled:
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d is below pending=%d plus settled=%d of id=%q", command.Amount, target.pending, target.settled, command.Id)
	}
	target.amount, target.cancelled = command.Amount, max(target.cancelled+target.amount-command.Amount, 0)
	return l.finishChange(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, target, command.Operator)
}

// cancelObligation writes off what is neither pending nor settled. Only an operator may do so for a suspended debtor.
func (l *Ledger) cancelObligation(command *pb.CancelObligationCommand) *pb.LedgerResult {
	target := l.findOpenObligation(command.Debtor, command.Id)
	if target == nil || target.cancelRequested {
		// The state alone proves no cancellation: a reduced debt whose rest was paid is CANCELLED too.
		if earlier, state := l.findObligation(command.Debtor, command.Id); earlier.GetCancelRequested() {
			return &pb.LedgerResult{Duplicate: true, Obligation: earlier, ObligationState: state}
		}
		return l.rejectChange(command.Debtor, command.Id)
	}
	if l.getAccount(target.debtor).suspended && command.Operator == "" {
		return l.rejectSuspended(command.Debtor)
	}
	target.cancelRequested = true
	return l.finishChange(pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, target, command.Operator)
}

func (l *Ledger) rejectSuspended(debtor string) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED, "debtor=%q is suspended on ledger=%d", debtor, l.config.ID)
}

// rejectChange explains why an obligation can be neither amended nor cancelled.
func (l *Ledger) rejectChange(debtor, id string) *pb.LedgerResult {
	if err := swap.ValidateID("id", id); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	description := "cancelled or written off"
	switch _, state := l.findObligation(debtor, id); state {
	case pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED:
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"debtor=%q has no obligation id=%q on ledger=%d", debtor, id, l.config.ID)
	case pb.ObligationState_OBLIGATION_STATE_SETTLED:
		description = "settled"
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED,
		"id=%q of debtor=%q is already %s", id, debtor, description)
}

func (l *Ledger) finishChange(action pb.ObligationAction, target *obligation, operator string) *pb.LedgerResult {
	l.updateObligation(target)
	l.emitObligation(action, target, operator)
	changed := l.fillObligation(target, &pb.Obligation{})
	return &pb.LedgerResult{Obligation: changed, ObligationState: changed.State}
}
