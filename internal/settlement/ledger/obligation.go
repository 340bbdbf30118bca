package ledger

import (
	"bytes"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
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

// findOpenObligation takes an account number or compact.None.
func (l *Ledger) findOpenObligation(debtor int32, id string) (found debts.Ref, isFound bool) {
	return l.getDebts(debtor).FindObligation(debtor, id)
}

// findObligation returns the state of an open or closed obligation, or UNSPECIFIED.
// The message of a closed one is nil from machine.VersionKeyedLookups on, and before that if it has expired from history.
func (l *Ledger) findObligation(debtor, id string) (*pb.Obligation, pb.ObligationState) {
	if open, isOpen := l.findOpenObligation(l.accounts.FindNumber(debtor), id); isOpen {
		return l.describeObligation(open), pb.ObligationState_OBLIGATION_STATE_OPEN
	}
	if closed := l.findClosedObligation(debtor, id); closed != nil {
		return closed, closed.State
	}
	record, _ := l.history.GetID(debts.ComputeKey(debtor, id))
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
	if record, isUsed := l.history.GetID(key); isUsed {
		if repeated := l.repeatPost(post, record); repeated != nil {
			return l.postRemainder(post, repeated, gatewayRejection)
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

func (l *Ledger) repeatOpenPost(post *wire.Post, existing debts.Ref) *pb.LedgerResult {
	open, text := existing.GetRecord(), existing.GetText()
	attributes := open.GetPostedAttributes(text)
	attributes.DueAtMS = post.Attributes.DueAtMS
	if l.accounts.GetName(open.GetCreditor()) != post.Creditor || open.GetPostedAmount() != post.Amount ||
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
	post, creditor := &write.Post, write.Parties[debts.SideCreditor]
	if l.isRetired() {
		return l.checkNotRetired()
	}
	if rejection := l.checkExtension(&post.Attributes); rejection != nil {
		return rejection
	}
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
	write.Parties[debts.SideDebtor], write.Parties[debts.SideCreditor] = debtor, creditor
	if !l.intraday.debtors.HasAccount(debtor) && post.Attributes.Extension.DecodeFields().GetUrgent() {
		l.addIntradayDebtor(debtor)
	}
	l.acceptPost(write, debtor)
	return nil
}

// rejectNewDebt returns nil if the account with name and number may post a debt.
func (l *Ledger) rejectNewDebt(name string, number int32) *pb.LedgerResult {
	switch maxCount := l.getMaxOpenDebts(); {
	case l.accounts.GetAccount(number).IsSuspended():
		return l.rejectSuspended(name)
	case l.getDebts(number).HasOpenDebts(number, int32(maxCount)):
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
	freeCount := maxOpenObligations - l.debts.GetMaxOpenCount()
	return min(max(freeCount/debtShareDivisor, 1), maxOpenDebts)
}
