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
	// From machine.VersionDebtShare on, a debtor also has at most 1/debtShareDivisor of the ledger's free capacity.
	debtShareDivisor = 5
)

// obligationRef is an open obligation, or one that the current command has closed. It is valid as the result of
// getDebts is.
type obligationRef struct {
	debts *debtPartition
	index int32
}

func (r obligationRef) getRecord() *obligation { return r.debts.obligations.records.Get(r.index) }

func (r obligationRef) modifyRecord() *obligation { return r.debts.obligations.records.Modify(r.index) }

func (r obligationRef) getText() []byte { return r.debts.obligations.texts.Get(r.getRecord().text) }

// findOpenObligation takes an account number or compact.None.
func (l *Ledger) findOpenObligation(debtor int32, id string) (found obligationRef, isFound bool) {
	found.debts = l.getDebts(debtor)
	found.index = found.debts.obligations.findIndex(debtor, id)
	return found, found.index != compact.None
}

// findObligation returns the state of an open or closed obligation, or UNSPECIFIED.
// The message of a closed one is nil from machine.VersionKeyedLookups on, and before that if it has expired from history.
func (l *Ledger) findObligation(debtor, id string) (*pb.Obligation, pb.ObligationState) {
	if open, isOpen := l.findOpenObligation(l.accounts.findNumber(debtor), id); isOpen {
		return l.describeObligation(open), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if closed := l.findClosedObligation(debtor, id); closed != nil {
		return closed, closed.State
	}
	record, _ := l.history.GetID(machine.NewIDKey(idObligation, debtor, id))
	return nil, getClosedState(record)
}

// describeObligation returns a message that stays valid.
func (l *Ledger) describeObligation(source obligationRef) *pb.Obligation {
	return l.fillObligation(source.getRecord(), bytes.Clone(source.getText()), &pb.Obligation{})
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
	if err := wire.ValidateAttempt(post.Attempt); err != nil {
		return err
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
	l.invalidateProbes(hashPostKey(&write.key))
	debtor := l.accounts.completeNumber(write.parties[sideDebtor], post.Debtor)
	if debtor != compact.None {
		debts := l.getDebts(debtor)
		if index := debts.obligations.findHashed(debtor, post.ID, write.idHash); index != compact.None {
			return l.repeatOpenPost(post, obligationRef{debts, index})
		}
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

func (l *Ledger) repeatOpenPost(post *wire.Post, existing obligationRef) *pb.LedgerResult {
	open, text := existing.getRecord(), existing.getText()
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
	if l.version < machine.VersionLargeObligationLimit {
		maxCount = maxOpenObligationsVersion2
	}
	if l.hasOpenObligations(maxCount) {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d has its maximum of %d open obligations", l.config.ID, maxCount)
	}
	if debtor == compact.None {
		debtor, rejection = l.openAccount(post.Debtor)
	} else {
		rejection = l.rejectNewDebt(post.Debtor, debtor)
	}
	if rejection != nil {
		return rejection
	}
	if creditor == compact.None {
		creditor, rejection = l.openAccount(post.Creditor)
		if rejection != nil {
			return rejection
		}
	}
	write.parties[sideDebtor], write.parties[sideCreditor] = debtor, creditor
	l.acceptPost(write, debtor)
	return nil
}

// hasOpenObligations reports whether at least count obligations are open.
func (l *Ledger) hasOpenObligations(count int) bool {
	if l.debts.entryOpenCount+l.debts.getEntryPostCount() < count {
		return false
	}
	l.finishAllOperations()
	return l.debts.getOpenCount() >= count
}

// acceptPost opens the obligation of a post that has passed every check, and whose parties have their numbers.
func (l *Ledger) acceptPost(write *preparedWrite, debtor int32) {
	// Without a zone, addPosted selects the start of the date in UTC, and this goroutine need not read the attributes.
	if attributes := &write.Post.Attributes; l.days.GetTimeZone() != nil && attributes.ValueDate != 0 {
		attributes.DueAtMS = cmp.Or(attributes.DueAtMS, l.getDueTimeMS(attributes.ValueDate))
	}
	l.debts.lastSequence++
	if l.defersDebts {
		operation := l.records.block.batches[getPartitionNumber(debtor)].addOperation(compact.None, nil, moveNone)
		operation.write, operation.value = write, l.debts.lastSequence
	} else {
		l.getDebts(debtor).addPosted(write, l.debts.lastSequence, l.timeMS)
	}
	l.records.addChange(debtor)
}

// rejectNewDebt returns nil if the account with name and number may post a debt.
func (l *Ledger) rejectNewDebt(name string, number int32) *pb.LedgerResult {
	switch maxCount := l.getMaxOpenDebts(); {
	case l.accounts.records.Get(number).suspended:
		return l.rejectSuspended(name)
	case l.getDebts(number).hasOpenDebts(number, int32(maxCount)):
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"debtor=%q has its maximum of %d open obligations on ledger=%d", name, maxCount, l.config.ID)
	}
	return nil
}

// getMaxOpenDebts returns a debtor's limit, which shrinks as the ledger fills, so that a few debtors cannot take what
// is left from the others. The obligations that the current entry has closed still count.
func (l *Ledger) getMaxOpenDebts() int {
	if l.version < machine.VersionDebtShare {
		return maxOpenDebts
	}
	freeCount := maxOpenObligations - l.debts.entryOpenCount - l.debts.getEntryPostCount()
	return min(max(freeCount/debtShareDivisor, 1), maxOpenDebts)
}
