package ledger

import (
	"bytes"
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxOpenObligations bounds a ledger's memory (S10), at about 250 bytes each.
	maxOpenObligations = 25_000_000
	// maxOpenObligationsVersion2 is that bound for entries of version 2.
	maxOpenObligationsVersion2 = 10_000_000
	// maxOpenDebts keeps one debtor from using up the ledger's limit.
	maxOpenDebts = 1_000_000
	// maxAttempt keeps the next attempt of a post within 32 bits.
	maxAttempt = 1<<31 - 1
)

// findOpenObligation returns the index of an open obligation, or compact.None.
func (l *Ledger) findOpenObligation(debtor, id string) int32 {
	return l.obligations.findIndex(l.accounts.findNumber(debtor), id)
}

// findObligation returns the state of an open or closed obligation, or UNSPECIFIED.
// The message is nil if the obligation has expired from history.
func (l *Ledger) findObligation(debtor, id string) (*pb.Obligation, pb.ObligationState) {
	if index := l.findOpenObligation(debtor, id); index != compact.None {
		return l.describeObligation(index), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if closed := l.findClosedObligation(debtor, id); closed != nil {
		return closed, closed.State
	}
	record, _ := l.history.GetID(machine.NewIDKey(idObligation, debtor, id))
	return nil, getClosedState(record)
}

// describeObligation returns a message that stays valid.
func (l *Ledger) describeObligation(index int32) *pb.Obligation {
	source := l.obligations.records.Get(index)
	return l.fillObligation(source, bytes.Clone(l.obligations.texts.Get(source.text)), &pb.Obligation{})
}

// fillObligation overwrites message, whose strings then alias text.
func (l *Ledger) fillObligation(source *obligation, text []byte, message *pb.Obligation) *pb.Obligation {
	source.fillMessage(message, l.config.ID, text, l.accounts.getName(source.debtor),
		l.accounts.getName(source.creditor))
	if source.hasFlag(flagClosed) {
		message.State, message.ClosedAtMs = source.getClosedState(), l.timeMS
	}
	return message
}

func (o *obligation) getClosedState() pb.ObligationState {
	if o.cancelled > 0 {
		return pb.ObligationState_OBLIGATION_STATE_CANCELLED
	}
	return pb.ObligationState_OBLIGATION_STATE_SETTLED
}

func validatePost(post *wire.Post) *pb.Error {
	if err := swap.ValidateID("id", post.ID); err != nil {
		return err
	}
	if err := swap.ValidateDebt(post.Debtor, post.Creditor, post.Amount); err != nil {
		return err
	}
	if post.Attempt > maxAttempt {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"attempt=%d, expected at most %d", post.Attempt, maxAttempt)
	}
	return post.Attributes.Validate()
}

func computePostKey(post *wire.Post) machine.IDKey {
	return machine.NewIDKey(idObligation, post.Debtor, post.ID)
}

// postObligation takes a prepared post, and pb.PostCommand.rejection.
func (l *Ledger) postObligation(write *preparedWrite, gatewayRejection *pb.Error) *pb.LedgerResult {
	if write.err != nil {
		return &pb.LedgerResult{Error: write.err}
	}
	post, key := &write.Post, write.key
	debtor := l.accounts.completeNumber(write.parties[sideDebtor], post.Debtor)
	if index := l.obligations.findHashed(debtor, post.ID, write.idHash); index != compact.None {
		return l.repeatOpenPost(post, l.obligations.records.Get(index))
	}
	if record, isUsed := l.history.GetID(key); isUsed {
		if repeated := l.repeatPost(post, record); repeated != nil {
			return repeated
		}
	}
	if gatewayRejection != nil {
		return l.recordRejectedPost(key, post, &pb.LedgerResult{Error: gatewayRejection})
	}
	if rejection := l.addObligation(write, debtor); rejection != nil {
		return l.recordRejectedPost(key, post, rejection)
	}
	return accepted
}

func (l *Ledger) repeatOpenPost(post *wire.Post, open *obligation) *pb.LedgerResult {
	text := l.obligations.texts.Get(open.text)
	attributes := open.getPostedAttributes(text)
	attributes.DueAtMS = post.Attributes.DueAtMS
	if l.accounts.getName(open.creditor) != post.Creditor || open.postedAmount != post.Amount ||
		attributes != post.Attributes {
		posted := l.fillObligation(open, text, &pb.Obligation{})
		posted.ValueDate = swap.FormatDate(attributes.ValueDate)
		return l.rejectOtherDebt(post, posted)
	}
	return &pb.LedgerResult{Duplicate: true, ObligationState: pb.ObligationState_OBLIGATION_STATE_OPEN}
}

// addObligation opens the obligation of a valid post with a new ID, or returns a rejection.
// debtor is compact.None if it has no account.
func (l *Ledger) addObligation(write *preparedWrite, debtor int32) (rejection *pb.LedgerResult) {
	post, creditor := &write.Post, write.parties[sideCreditor]
	maxCount := maxOpenObligations
	if l.version < 3 {
		maxCount = maxOpenObligationsVersion2
	}
	if l.obligations.openCount >= maxCount {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d has its maximum of %d open obligations", l.config.ID, maxCount)
	}
	if debtor == compact.None {
		debtor, rejection = l.openAccount(post.Debtor)
		if rejection != nil {
			return rejection
		}
	}
	rejection = l.rejectNewDebt(post.Debtor, debtor)
	if rejection != nil {
		return rejection
	}
	if creditor == compact.None {
		creditor, rejection = l.openAccount(post.Creditor)
		if rejection != nil {
			return rejection
		}
	}
	l.obligations.lastSequence++
	added := obligation{
		debtor:       debtor,
		creditor:     creditor,
		amount:       post.Amount,
		postedAmount: post.Amount,
		postedAtMS:   l.timeMS,
		debtDigest:   write.debtDigest,
		sequence:     l.obligations.lastSequence,
	}
	attributes := post.Attributes
	attributes.DueAtMS = cmp.Or(attributes.DueAtMS, int64(attributes.ValueDate)*swap.DayMS)
	if attributes.DueAtMS > l.timeMS {
		added.flags = flagNotDue
	}
	l.value = attributes.AppendFields(l.value[:0])
	index, nettableChange := l.storeObligation(&added, write.key, post.ID, write.idHash, l.value)
	l.emitObligation(index,
		obligationChange{action: pb.ObligationAction_OBLIGATION_ACTION_POSTED, nettableChange: nettableChange})
	return nil
}

// rejectNewDebt returns nil if the account with name and number may post a debt.
func (l *Ledger) rejectNewDebt(name string, number int32) *pb.LedgerResult {
	switch source := l.accounts.records.Get(number); {
	case source.suspended:
		return l.rejectSuspended(name)
	case source.openDebtCount >= maxOpenDebts:
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"debtor=%q has its maximum of %d open obligations on ledger=%d", name, maxOpenDebts, l.config.ID)
	}
	return nil
}

// updateObligation follows every change of an obligation that had nettableBefore.
// It cancels what a cancelled obligation no longer has pending, and moves an
// obligation with nothing left to pay into history.
func (l *Ledger) updateObligation(index, pairIndex int32, nettableBefore int64) {
	t, target, owner := &l.obligations, l.getObligation(index), l.getPair(pairIndex)
	l.scheduleRecheck(target.debtor)
	if target.hasFlag(flagCancelRequested) {
		remainder := target.getFreeAmount()
		target.amount -= remainder
		target.cancelled += remainder
	}
	if target.settled < target.amount {
		t.updatePair(owner, index, nettableBefore)
		return
	}
	t.detachFromPair(owner, index, nettableBefore)
	target.flags |= flagClosed
	l.getAccount(target.debtor).openDebtCount--
	t.openCount--
	hash := hashObligation(target.debtor, t.getID(target))
	t.closed = append(t.closed, closedObligation{index: index, pair: pairIndex, hash: hash})
	l.prefetchRemoval(hash, owner)
	l.archiveObligation(target)
}
