package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxOpenObligations bounds a ledger's memory (S10).
	maxOpenObligations = 5_000_000
	// The limits of one debtor keep it from using up the ledger's.
	maxOpenDebts              = 1_000_000
	maxOpenedCreditorAccounts = 500_000
	// maxAttempt keeps the next attempt of a post within 32 bits.
	maxAttempt = 1<<31 - 1
)

// obligation mirrors pb.Obligation, which documents the fields.
type obligation struct {
	id   string
	hash uint64
	// index is the position in obligationTable.records; debtor and creditor are indexes of accounts.
	index, debtor, creditor              int32
	amount, pending, settled, cancelled  int64
	postedAmount, postedAtMS, closedAtMS int64
	sequence                             uint64
	cancelRequested, closed              bool
}

// findObligation returns the state of an open or closed obligation, or UNSPECIFIED.
// The message is nil if the obligation has expired from history.
func (l *Ledger) findObligation(debtor, id string) (*pb.Obligation, pb.ObligationState) {
	if open := l.findOpenObligation(debtor, id); open != nil {
		return l.fillObligation(open, &pb.Obligation{}), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if closed := loadMessage[pb.Obligation](l, l.buildKey(keyObligation, id, debtor)); closed != nil {
		return closed, closed.State
	}
	record, _ := l.history.GetID(machine.NewIDKey(idObligation, debtor, id))
	return nil, getClosedState(record)
}

func (l *Ledger) fillObligation(source *obligation, message *pb.Obligation) *pb.Obligation {
	return source.fillMessage(message, l.config.ID, l.accounts.getName(source.debtor), l.accounts.getName(source.creditor))
}

func (o *obligation) fillMessage(message *pb.Obligation, ledger uint32, debtor, creditor string) *pb.Obligation {
	*message = pb.Obligation{
		Ledger:          ledger,
		Debtor:          debtor,
		Id:              o.id,
		Creditor:        creditor,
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
	if command.Attempt > maxAttempt {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"attempt=%d, expected at most %d", command.Attempt, maxAttempt)
	}
	if open := l.findOpenObligation(command.Debtor, command.Id); open != nil {
		if l.accounts.getName(open.creditor) != command.Creditor || open.postedAmount != command.Amount {
			return l.rejectOtherDebt(command, l.accounts.getName(open.creditor), open.postedAmount)
		}
		return &pb.LedgerResult{Duplicate: true, ObligationState: pb.ObligationState_OBLIGATION_STATE_OPEN}
	}
	key := l.prefetching.getIDKey(command)
	if record, isUsed := l.history.GetID(key); isUsed {
		if repeated := l.repeatPost(command, record); repeated != nil {
			return repeated
		}
	}
	if rejection := l.addObligation(command); rejection != nil {
		return l.recordRejectedPost(key, command, rejection)
	}
	return accepted
}

// addObligation opens the obligation of a valid command with a new ID, or returns a rejection.
func (l *Ledger) addObligation(command *pb.PostCommand) *pb.LedgerResult {
	if command.Rejection != nil {
		return &pb.LedgerResult{Error: command.Rejection}
	}
	if l.obligations.openCount >= maxOpenObligations {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d has its maximum of %d open obligations", l.config.ID, maxOpenObligations)
	}
	debtor, rejection := l.openAccount(command.Debtor)
	if rejection != nil {
		return rejection
	}
	if debtor.suspended {
		return l.rejectSuspended(command.Debtor)
	}
	creditor, rejection := l.admitDebt(debtor, command.Creditor)
	if rejection != nil {
		return rejection
	}
	l.obligations.lastSequence++
	posted := &obligation{
		id:           command.Id,
		debtor:       debtor.index,
		creditor:     creditor.index,
		amount:       command.Amount,
		postedAmount: command.Amount,
		postedAtMS:   l.timeMS,
		sequence:     l.obligations.lastSequence,
	}
	posted = l.addOpenObligation(posted)
	l.emitObligation(pb.ObligationAction_OBLIGATION_ACTION_POSTED, posted, "")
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

// updateObligation follows every change of an obligation's amounts. It cancels
// what a cancelled obligation no longer has pending, and moves an obligation
// with nothing left to pay into history.
func (l *Ledger) updateObligation(target *obligation) {
	l.scheduleRecheck(l.getAccount(target.debtor))
	if target.cancelRequested {
		remainder := target.amount - target.pending - target.settled
		target.amount -= remainder
		target.cancelled += remainder
	}
	if target.settled < target.amount {
		return
	}
	l.closeObligation(target)
	l.storeMessage(
		l.buildKey(keyObligation, target.id, l.accounts.getName(target.debtor)),
		l.fillObligation(target, &l.output.obligation),
	)
	recordClosedObligation(l.history, &l.output.obligation, l.cursor)
	l.indexClosing(&l.output.obligation)
}
