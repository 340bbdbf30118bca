package ledger

import (
	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

const (
	// maxOpenObligations bounds a ledger's memory (S10).
	maxOpenObligations = 5_000_000
	// The limits of one debtor keep it from using up the ledger's.
	maxOpenDebts              = 1_000_000
	maxOpenedCreditorAccounts = 500_000
)

// obligation mirrors pb.Obligation, which documents the fields.
type obligation struct {
	id                                   string
	debtor, creditor                     *account
	amount, pending, settled, cancelled  int64
	postedAmount, postedAtMS, closedAtMS int64
	sequence                             uint64
	cancelRequested, closed              bool
}

type obligationKey struct {
	debtor, id string
}

type obligationTable struct {
	open         map[obligationKey]*obligation
	lastSequence uint64
}

// findOpen returns an open obligation, or nil.
func (t *obligationTable) findOpen(debtor, id string) *obligation {
	return t.open[obligationKey{debtor, id}]
}

func (t *obligationTable) addOpen(added *obligation) {
	t.open[obligationKey{added.debtor.name, added.id}] = added
	added.debtor.openDebtCount++
}

func (t *obligationTable) closeObligation(target *obligation, timeMS int64) {
	target.closed, target.closedAtMS = true, timeMS
	target.debtor.openDebtCount--
	delete(t.open, obligationKey{target.debtor.name, target.id})
}

// findObligation returns an open or closed obligation, or nil.
func (l *Ledger) findObligation(debtor, id string) *pb.Obligation {
	if open := l.obligations.findOpen(debtor, id); open != nil {
		return open.fillMessage(&pb.Obligation{}, l.config.ID)
	}
	return loadMessage[pb.Obligation](l, l.buildKey(keyObligation, id, debtor))
}

func (o *obligation) fillMessage(message *pb.Obligation, ledger uint32) *pb.Obligation {
	*message = pb.Obligation{
		Ledger:          ledger,
		Debtor:          o.debtor.name,
		Id:              o.id,
		Creditor:        o.creditor.name,
		Amount:          o.amount,
		Pending:         o.pending,
		Settled:         o.settled,
		State:           pb.ObligationState_OBLIGATION_STATE_OPEN,
		CancelRequested: o.cancelRequested,
		PostedAmount:    o.postedAmount,
		PostedAtMs:      o.postedAtMS,
		Sequence:        o.sequence,
		Cancelled:       o.cancelled,
	}
	if o.closed {
		message.ClosedAtMs = o.closedAtMS
		message.State = pb.ObligationState_OBLIGATION_STATE_SETTLED
		if o.cancelled > 0 {
			message.State = pb.ObligationState_OBLIGATION_STATE_CANCELLED
		}
	}
	return message
}

func (l *Ledger) postObligation(command *pb.PostCommand) *pb.LedgerResult {
	if err := swap.ValidateID("id", command.Id); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if err := swap.ValidateDebt(command.Debtor, command.Creditor, command.Amount); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if existing := l.findObligation(command.Debtor, command.Id); existing != nil {
		if existing.Creditor != command.Creditor || existing.PostedAmount != command.Amount {
			return newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
				"id=%q of debtor=%q was posted on ledger=%d with creditor=%q and amount=%d",
				command.Id, command.Debtor, l.config.ID, existing.Creditor, existing.PostedAmount)
		}
		return &pb.LedgerResult{Duplicate: true}
	}
	if repeated := l.repeatResult(keyRejectedPost, command.Debtor, command.Id, command); repeated != nil {
		return repeated
	}
	if rejection := l.addObligation(command); rejection != nil {
		// Otherwise a delayed duplicate could create a debt that its client was told had been rejected.
		return l.recordResult(keyRejectedPost, command.Debtor, command.Id, command, rejection)
	}
	return accepted
}

// addObligation opens the obligation of a valid command with a new ID, or returns a rejection.
func (l *Ledger) addObligation(command *pb.PostCommand) *pb.LedgerResult {
	if len(l.obligations.open) >= maxOpenObligations {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d has its maximum of %d open obligations", l.config.ID, maxOpenObligations)
	}
	debtor, rejection := l.openAccount(command.Debtor)
	if rejection != nil {
		return rejection
	}
	if debtor.suspended {
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED,
			"debtor=%q was suspended on ledger=%d when id=%q was first posted; post it with a new ID after the suspension",
			command.Debtor, l.config.ID, command.Id)
	}
	creditor, rejection := l.admitDebt(debtor, command.Creditor)
	if rejection != nil {
		return rejection
	}
	l.obligations.lastSequence++
	posted := &obligation{
		id:           command.Id,
		debtor:       debtor,
		creditor:     creditor,
		amount:       command.Amount,
		postedAmount: command.Amount,
		postedAtMS:   l.timeMS,
		sequence:     l.obligations.lastSequence,
	}
	l.obligations.addOpen(posted)
	l.emitObligation(pb.ObligationAction_OBLIGATION_ACTION_POSTED, posted)
	return nil
}

// admitDebt applies the debtor's limits, and returns the creditor's account.
func (l *Ledger) admitDebt(debtor *account, creditorName string) (*account, *pb.LedgerResult) {
	if debtor.openDebtCount >= maxOpenDebts {
		return nil, newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"debtor=%q has its maximum of %d open obligations on ledger=%d", debtor.name, maxOpenDebts, l.config.ID)
	}
	if creditor := l.accounts.findByName(creditorName); creditor != nil {
		return creditor, nil
	}
	if debtor.openedAccountCount >= maxOpenedCreditorAccounts {
		return nil, newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"creditor=%q has no account on ledger=%d, and the debts of %q have opened their maximum of %d",
			creditorName, l.config.ID, debtor.name, maxOpenedCreditorAccounts)
	}
	creditor, rejection := l.openAccount(creditorName)
	if rejection == nil {
		debtor.openedAccountCount++
	}
	return creditor, rejection
}

func (l *Ledger) amendObligation(command *pb.AmendCommand) *pb.LedgerResult {
	if err := swap.ValidateAmount("amount", command.Amount); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	target := l.obligations.findOpen(command.Debtor, command.Id)
	switch {
	case target == nil || target.cancelRequested:
		return l.rejectChange(command.Debtor, command.Id)
	case target.debtor.suspended && command.Amount > target.amount:
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED, "debtor=%q is suspended on ledger=%d", command.Debtor, l.config.ID)
	case command.Amount < target.pending+target.settled:
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED, "amount=%d is below pending=%d plus settled=%d of id=%q",
			command.Amount, target.pending, target.settled, command.Id)
	}
	target.amount = command.Amount
	return l.finishChange(pb.ObligationAction_OBLIGATION_ACTION_AMENDED, target)
}

func (l *Ledger) cancelObligation(command *pb.CancelObligationCommand) *pb.LedgerResult {
	target := l.obligations.findOpen(command.Debtor, command.Id)
	if target == nil || target.cancelRequested {
		if earlier := l.findObligation(command.Debtor, command.Id); earlier.GetCancelRequested() {
			return &pb.LedgerResult{Duplicate: true, Obligation: earlier}
		}
		return l.rejectChange(command.Debtor, command.Id)
	}
	target.cancelRequested = true
	return l.finishChange(pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, target)
}

// rejectChange explains why an obligation can be neither amended nor cancelled.
func (l *Ledger) rejectChange(debtor, id string) *pb.LedgerResult {
	if err := swap.ValidateID("id", id); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	existing := l.findObligation(debtor, id)
	if existing == nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "debtor=%q has no obligation id=%q on ledger=%d", debtor, id, l.config.ID)
	}
	state := "settled"
	if existing.CancelRequested {
		state = "cancelled"
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED, "id=%q of debtor=%q is already %s", id, debtor, state)
}

func (l *Ledger) finishChange(action pb.ObligationAction, target *obligation) *pb.LedgerResult {
	l.updateObligation(target)
	l.emitObligation(action, target)
	return &pb.LedgerResult{Obligation: target.fillMessage(&pb.Obligation{}, l.config.ID)}
}

// updateObligation follows every change of an obligation's amounts. It cancels
// what a cancelled obligation no longer has pending, and moves an obligation
// with nothing left to pay into history.
func (l *Ledger) updateObligation(target *obligation) {
	l.scheduleRecheck(target.debtor)
	if target.cancelRequested {
		remainder := target.amount - target.pending - target.settled
		target.amount -= remainder
		target.cancelled += remainder
	}
	if target.settled < target.amount {
		return
	}
	l.obligations.closeObligation(target, l.timeMS)
	l.storeMessage(l.buildKey(keyObligation, target.id, target.debtor.name), target.fillMessage(&l.output.obligation, l.config.ID))
}
