package ledger

import (
	"bytes"
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// findOpenObligation takes an account number or compact.None, and finds no deferred obligation.
func (l *Ledger) findOpenObligation(debtor int32, id string) (found debts.Ref, isFound bool) {
	return l.getDebts(debtor).FindObligation(debtor, id)
}

// findObligation returns the state of an open or closed obligation, or UNSPECIFIED.
// The message of a closed one is nil from machine.VersionKeyedLookups on, and before that if it has expired from history.
func (l *Ledger) findObligation(debtor, id string) (*pb.Obligation, pb.ObligationState) {
	number, key := l.accounts.FindNumber(debtor), debts.ComputeKey(debtor, id)
	if open, isOpen := l.findOpenObligation(number, id); isOpen {
		return l.describeObligation(open), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if stored := l.findDeferred(number, key); stored != nil {
		return describeDeferred(l.config.ID, stored, l.accounts.GetName), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if closed := l.findClosedObligation(debtor, id); closed != nil {
		return closed, closed.State
	}
	record, _ := l.history.GetID(key)
	return nil, getClosedState(record)
}

// describeObligation returns a message that stays valid.
func (l *Ledger) describeObligation(source debts.Ref) *pb.Obligation {
	return l.fillObligation(source.GetRecord(), bytes.Clone(source.GetText()), &pb.Obligation{})
}

// fillObligation overwrites message, whose strings then alias text.
func (l *Ledger) fillObligation(source *debts.Obligation, text []byte, message *pb.Obligation) *pb.Obligation {
	source.FillMessage(message, l.config.ID, text, l.accounts.GetName(source.GetDebtor()),
		l.accounts.GetName(source.GetCreditor()))
	if source.HasFlag(debts.FlagClosed) {
		message.State, message.ClosedAtMs = source.GetClosedState(), l.timeMS
	}
	return message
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

// postObligation takes a prepared post, and pb.PostCommand.rejection.
func (l *Ledger) postObligation(write *preparedWrite, gatewayRejection *pb.Error) *pb.LedgerResult {
	if write.err != nil {
		return &pb.LedgerResult{Error: write.err}
	}
	post, key := &write.Post, write.Key

	debtor := l.accounts.CompleteNumber(write.Parties[debts.SideDebtor], post.Debtor)
	if open, isOpen := l.findPostedObligation(write, debtor); isOpen {
		return l.postRemainder(post, l.repeatOpenPost(post, open), gatewayRejection)
	}
	if stored := l.findDeferredPost(write, debtor); stored != nil {
		repeated := compareOpenPost(l.config.ID, post, &stored.Obligation, stored.BuildText(), l.accounts.GetName)
		return l.postRemainder(post, repeated, gatewayRejection)
	}
	if record, isUsed := l.history.GetID(key); isUsed {
		if repeated := l.repeatPost(post, record); repeated != nil {
			return l.postRemainder(post, repeated, gatewayRejection)
		}
	}
	if gatewayRejection != nil {
		return l.recordRejectedPost(key, post, &pb.LedgerResult{Error: gatewayRejection})
	}
	if rejection := l.addObligation(write, debtor, false); rejection != nil {
		return l.recordRejectedPost(key, post, rejection)
	}
	return accepted
}

func (l *Ledger) repeatOpenPost(post *wire.Post, existing debts.Ref) *pb.LedgerResult {
	return compareOpenPost(l.config.ID, post, existing.GetRecord(), existing.GetText(), l.accounts.GetName)
}

// compareOpenPost returns the answer to a post that has the ID of an open obligation with text.
func compareOpenPost(ledgerID uint32, post *wire.Post, open *debts.Obligation, text []byte, getName func(int32) string) *pb.LedgerResult {
	attributes, creditor := open.GetPostedAttributes(text), getName(open.GetCreditor())
	attributes.DueAtMS = post.Attributes.DueAtMS
	if creditor != post.Creditor || open.GetPostedAmount() != post.Amount || attributes != post.Attributes {
		posted := &pb.Obligation{}
		open.FillMessage(posted, ledgerID, text, post.Debtor, creditor)
		posted.ValueDate = swap.FormatDate(attributes.ValueDate)
		return rejectOtherDebt(post, posted)
	}
	return &pb.LedgerResult{Duplicate: true, ObligationState: pb.ObligationState_OBLIGATION_STATE_OPEN}
}

// checkNewPost returns the rejection of a valid post with a new ID, even if its debtor has no account.
func (l *Ledger) checkNewPost(post *wire.Post) *pb.LedgerResult {
	if l.isRetired() {
		return l.checkNotRetired()
	}
	if rejection := l.checkExtension(&post.Attributes); rejection != nil {
		return rejection
	}
	return cmp.Or(l.applyGuarantee(post.Debtor, l.checkLedgerCapacity(post)), l.checkPostShortage(post))
}

// addObligation opens the obligation of a valid post with a new ID, or returns a rejection.
// debtor is compact.None if it has no account. A restored debt has passed its debtor's suspension and limits before.
func (l *Ledger) addObligation(write *preparedWrite, debtor int32, isRestored bool) (rejection *pb.LedgerResult) {
	post, creditor := &write.Post, write.Parties[debts.SideCreditor]
	if rejection := l.checkNewPost(post); rejection != nil {
		return rejection
	}
	if debtor == compact.None {
		debtor, rejection = l.openAccount(post.Debtor)
	} else if !isRestored {
		rejection = l.rejectNewDebt(post, debtor)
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
	write.Parties[debts.SideDebtor], write.Parties[debts.SideCreditor] = debtor, creditor
	l.noteUrgency(debtor, post)
	l.acceptPost(write, debtor)
	return nil
}
