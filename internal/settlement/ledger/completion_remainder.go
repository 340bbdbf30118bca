package ledger

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A completed leg can close a debt whose post or raise is lost, and a closed debt cannot open again. So the repeated write
// opens the unpaid part as a debt of its own, the remainder. A write with the original ID names the sum of those parts.

const (
	// remainderSuffix follows the ID of a debt in that of its remainder.
	remainderSuffix = ".rest"
	// idRestoredDebt and idCompletedDebt are kinds of used ID. Their values are stored.
	idRestoredDebt  = 'L'
	idCompletedDebt = 'K'
	// idRepeatedPost is that of a restored debt's repeated post, whose amount is the Digest.
	idRepeatedPost = 'P'
	// verdictHasRemainder is that of an idCompletedDebt whose remainder is posted.
	verdictHasRemainder = 1
	// verdictIsTracked is that of a remainder, or of a debt that a lost leg pays in part. Digest is its current amount.
	// It counts as completed once it has closed without a cancellation.
	verdictIsTracked = 2
	// keyDebtTerms, debtor, ID: a pb.Obligation with the terms that a raise gives to the remainder of that debt.
	keyDebtTerms = 'D'
)

// getCompletedDebtKey is the key of the record whose Digest is what lost legs pay of a debt. Its Cursor is that of the
// last attempt of a leg that would close the debt, and its Detail is then the creditor's account.
func getCompletedDebtKey(debtor, id string) machine.IDKey {
	return machine.NewIDKey(idCompletedDebt, debtor, id)
}

// appendIDSuffix returns a valid ID for any valid id.
func appendIDSuffix(id, suffix string) string {
	if len(id)+len(suffix) > swap.MaxIDBytes {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), suffix)
	}
	return id + suffix
}

// getRestoredDebtKey is the key of the record whose Digest is the amount with which restoreDebt has opened a debt.
func getRestoredDebtKey(post *wire.Post) machine.IDKey {
	return machine.NewIDKey(idRestoredDebt, post.Debtor, post.ID+"\x00"+post.Creditor)
}

func getRepeatedPostKey(post *wire.Post) machine.IDKey {
	return machine.NewIDKey(idRepeatedPost, post.Debtor, post.ID)
}

// postRemainder returns repeated, the result of a post whose ID is used, unless that is a conflict with a restored debt.
// Such a debt has only the part that lost legs have paid, and may have closed, so the rest becomes a debt of its own.
func (l *Ledger) postRemainder(post *wire.Post, repeated *pb.LedgerResult, gatewayRejection *pb.Error) *pb.LedgerResult {
	isConflict := repeated.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	if !isConflict && !l.hasAcceptedLoss() || l.version < machine.VersionLegCompletion {
		return repeated
	}
	record, isRestored := l.history.GetID(getRestoredDebtKey(post))
	if !isRestored {
		return repeated
	}
	if first, isRepeated := l.history.GetID(getRepeatedPostKey(post)); isRepeated && int64(first.Digest) != post.Amount {
		return rejectConflict(l.config.ID, post.Debtor, post.ID)
	}
	result := repeated
	if isConflict {
		result = l.repeatRestoredPost(post, int64(record.Digest), gatewayRejection)
	}
	if result.Error == nil && gatewayRejection == nil && l.version >= machine.VersionWaitingLegs {
		l.history.PutID(getRepeatedPostKey(post), machine.IDRecord{Digest: uint64(post.Amount)})
	}
	return result
}

func (l *Ledger) repeatRestoredPost(post *wire.Post, restoredAmount int64, gatewayRejection *pb.Error) *pb.LedgerResult {
	if post.Amount <= restoredAmount {
		if l.version >= machine.VersionWaitingLegs && gatewayRejection == nil && l.loadDebtTerms(post.Debtor, post.ID) == nil {
			l.storeDebtTerms(post.Debtor, post.ID, post.Attributes)
		}
		_, state := l.findObligation(post.Debtor, post.ID)
		return &pb.LedgerResult{Duplicate: true, ObligationState: state}
	}
	remainder := post.BuildMessage()
	remainder.Id, remainder.Amount = appendIDSuffix(post.ID, remainderSuffix), post.Amount-restoredAmount
	return l.openRemainder(post.ID, restoredAmount, remainder,
		func(write *preparedWrite) *pb.LedgerResult { return l.postObligation(write, gatewayRejection) })
}

// postRaisedRemainder stores no rejection and ignores a stored one, because an amendment has no attempt number.
func (l *Ledger) postRaisedRemainder(write *preparedWrite) *pb.LedgerResult {
	if _, state := l.findObligation(write.Post.Debtor, write.Post.ID); write.err != nil || state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		return l.postObligation(write, nil)
	}
	return cmp.Or(l.addObligation(write, l.accounts.FindNumber(write.Post.Debtor), false), accepted)
}

// openRemainder posts remainder, the part of the debt with id beyond paidAmount.
func (l *Ledger) openRemainder(id string, paidAmount int64, remainder *pb.PostCommand, applyPost func(*preparedWrite) *pb.LedgerResult) *pb.LedgerResult {
	write := preparePostCommand(remainder)
	l.invalidateProbes(hashPostKey(&write.Key))
	result := applyPost(write)
	if result.Error == nil && l.version >= machine.VersionWaitingLegs {
		key := getCompletedDebtKey(remainder.Debtor, id)
		record, _ := l.history.GetID(key)
		record.Digest, record.Verdict = max(record.Digest, uint64(paidAmount)), verdictHasRemainder
		l.history.PutID(key, record)
		if !result.Duplicate {
			l.trackDebtPart(remainder.Debtor, remainder.Id, l.accounts.FindNumber(remainder.Creditor), remainder.Amount, write.Post.Attributes)
		}
	}
	return result
}

// trackDebtPart lets a raise open a remainder after a payment, a cycle or a reduction has closed the part with id.
func (l *Ledger) trackDebtPart(debtor, id string, creditor int32, amount int64, attributes wire.Attributes) {
	key := getCompletedDebtKey(debtor, id)
	if record, _ := l.history.GetID(key); record.Verdict != verdictHasRemainder {
		l.history.PutID(key, machine.IDRecord{Digest: uint64(amount), Detail: uint32(creditor), Verdict: verdictIsTracked})
		l.storeKnownDebtTerms(debtor, id, creditor, attributes)
	}
}

// isTrackedPart reports whether the part with id has verdictIsTracked.
func (l *Ledger) isTrackedPart(debtor, id string) bool {
	record, _ := l.findCompletedDebt(debtor, id)
	return record.Verdict == verdictIsTracked
}

// updateTrackedPart follows a change of the amount or the terms of part.
func (l *Ledger) updateTrackedPart(part debts.Ref) {
	target := part.GetRecord()
	if debtor, id := l.accounts.GetName(target.GetDebtor()), part.GetID(); l.isTrackedPart(debtor, id) {
		l.trackDebtPart(debtor, id, target.GetCreditor(), target.GetAmount(), part.GetAttributes())
	}
}

// checkRaiseAwaited returns a retryable rejection if lost legs may have paid the part of the debt that command had paid.
func (l *Ledger) checkRaiseAwaited(command *pb.PayObligationCommand, freeAmount int64) *pb.LedgerResult {
	id := l.listDebtParts(command.Debtor, command.Id)[0].id
	if _, isCompleted := l.findCompletedDebt(command.Debtor, id); !isCompleted && (freeAmount == 0 || !l.isTrackedPart(command.Debtor, id)) {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"amount=%d, but id=%q has %d left to pay after lost legs have paid it; first repeat its lost raise, if it had one",
		command.Amount, command.Id, freeAmount)
}

// findCompletedDebt returns the record of a debt that a lost leg has closed, that has a remainder, or that is tracked and
// has closed. It also returns any other record, with isFound=false.
func (l *Ledger) findCompletedDebt(debtor, id string) (record machine.IDRecord, isFound bool) {
	if !l.hasAcceptedLoss() {
		return record, false
	}
	if record, isFound = l.history.GetID(getCompletedDebtKey(debtor, id)); !isFound {
		return record, false
	}
	if record.Verdict == verdictHasRemainder {
		return record, true
	}
	closed, _ := l.history.GetID(debts.ComputeKey(debtor, id))
	isPaid := record.Verdict == verdictIsTracked && closed.Detail&detailCancelRequested == 0
	return record, getClosedState(closed) != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED && (isPaid || closed.Cursor == record.Cursor)
}

// debtPart is a debt or one of its remainders. precedingAmount is the sum of the earlier parts.
type debtPart struct {
	id              string
	precedingAmount int64
}

// listDebtParts returns the parts of the debt with id, the last remainder first. An earlier part is open if its leg is
// awaited, abandoned or of an undone cycle.
func (l *Ledger) listDebtParts(debtor, id string) []debtPart {
	parts := []debtPart{{id: id}}
	for {
		record, isFound := l.findCompletedDebt(debtor, parts[0].id)
		if !isFound || record.Verdict != verdictHasRemainder {
			return parts
		}
		parts = slices.Insert(parts, 0, debtPart{appendIDSuffix(parts[0].id, remainderSuffix), parts[0].precedingAmount + int64(record.Digest)})
	}
}

// listChangeableParts returns what findChangeable finds of listDebtParts.
func (l *Ledger) listChangeableParts(debtor, id string) (changeable []debts.Ref) {
	for _, part := range l.listDebtParts(debtor, id) {
		if found, target := l.findChangeable(debtor, part.id); target != nil {
			changeable = append(changeable, found)
		}
	}
	return changeable
}

// isUrgentDebt reports whether the last part of the debt with id is urgent, or the remainder that a raise would open.
func (l *Ledger) isUrgentDebt(debtor, id string) bool {
	id = l.listDebtParts(debtor, id)[0].id
	if debt, state := l.findObligation(debtor, id); state == pb.ObligationState_OBLIGATION_STATE_OPEN {
		return debt.Urgent
	}
	_, isCompleted := l.findCompletedDebt(debtor, id)
	return isCompleted && l.loadDebtTerms(debtor, id).GetUrgent()
}

func (l *Ledger) storeDebtTerms(debtor, id string, attributes wire.Attributes) {
	terms := &pb.Obligation{Reference: attributes.Reference, CounterpartyId: attributes.CounterpartyID, ValueDate: swap.FormatDate(attributes.ValueDate)}
	attributes.Extension.MergeInto(terms)
	l.storeMessage(l.buildKey(keyDebtTerms, debtor, id), terms)
}

// loadDebtTerms returns nil if the terms are lost, or have expired from history.
func (l *Ledger) loadDebtTerms(debtor, id string) *pb.Obligation {
	return loadMessage[pb.Obligation](l, l.buildKey(keyDebtTerms, debtor, id))
}

// recordCompletedDebt lets a later raise open a remainder, if the current entry closes part with paidAmount.
func (l *Ledger) recordCompletedDebt(debtor, id string, part debts.Ref, paidAmount int64) {
	key, creditor := getCompletedDebtKey(debtor, id), part.GetRecord().GetCreditor()
	record, _ := l.history.GetID(key)
	record.Digest, record.Detail, record.Cursor = uint64(paidAmount), uint32(creditor), l.cursor
	l.history.PutID(key, record)
	l.storeKnownDebtTerms(debtor, id, creditor, part.GetAttributes())
}

// storeKnownDebtTerms skips a restored debt, which has its terms only in its repeated post.
func (l *Ledger) storeKnownDebtTerms(debtor, id string, creditor int32, attributes wire.Attributes) {
	if _, isRestored := l.history.GetID(getRestoredDebtKey(&wire.Post{Debtor: debtor, ID: id, Creditor: l.accounts.GetName(creditor)})); !isRestored {
		l.storeDebtTerms(debtor, id, attributes)
	}
}

// reportCompletedDebt answers a change that a lost leg has overtaken, or returns nil if none has closed the debt.
func (l *Ledger) reportCompletedDebt(debtor, id string) *pb.LedgerResult {
	if _, isFound := l.findCompletedDebt(debtor, id); !isFound {
		return nil
	}
	_, state := l.findObligation(debtor, id)
	return &pb.LedgerResult{ObligationState: state}
}

// amendRemainder returns nil unless findCompletedDebt finds the debt of command.
func (l *Ledger) amendRemainder(command *pb.AmendCommand) *pb.LedgerResult {
	last := l.listDebtParts(command.Debtor, command.Id)[0]
	paidAmount := last.precedingAmount
	record, isCompleted := l.findCompletedDebt(command.Debtor, last.id)
	if isCompleted {
		paidAmount += int64(record.Digest)
	} else if last.id == command.Id {
		return nil
	}
	remainder := proto.CloneOf(command)
	remainder.Id, remainder.Amount = last.id, max(command.Amount-last.precedingAmount, 0)
	switch {
	case command.Amount != 0 && command.Amount < paidAmount:
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=%d is below the %d that lost legs have paid of id=%q", command.Amount, paidAmount, command.Id)
	case isCompleted:
		return l.amendCompletedDebt(remainder, record)
	case command.Amount == paidAmount:
		return l.writeOffRemainder(remainder)
	}
	return l.amendObligation(remainder)
}

// writeOffRemainder reduces the remainder of command to 0. A repetition of a later raise then opens another.
func (l *Ledger) writeOffRemainder(command *pb.AmendCommand) *pb.LedgerResult {
	found, target := l.findChangeable(command.Debtor, command.Id)
	if target != nil && target.GetPending()+target.GetSettled() > 0 {
		return newRejection(pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED,
			"amount=0 is below pending=%d plus settled=%d of id=%q", target.GetPending(), target.GetSettled(), command.Id)
	}
	// As any reduction, it does not wait, or a later raise would overtake it.
	result := l.writeOffObligation(&pb.CancelObligationCommand{Debtor: command.Debtor, Id: command.Id, Operator: command.Operator},
		func(string, string) *pb.LedgerResult { return nil })
	if target != nil && result.Error == nil {
		l.recordCompletedDebt(command.Debtor, command.Id, found, 0)
	}
	return result
}

// amendCompletedDebt takes a closed debt with record and no remainder. A raise opens one with the debt's terms.
func (l *Ledger) amendCompletedDebt(command *pb.AmendCommand, record machine.IDRecord) *pb.LedgerResult {
	terms := cmp.Or(l.loadDebtTerms(command.Debtor, command.Id), &pb.Obligation{})
	if command.ValueDate != 0 {
		terms.ValueDate = swap.FormatDate(command.ValueDate)
	}
	// storeDebtTerms has formatted the date.
	valueDate, _ := swap.ParseDate("value_date", terms.ValueDate)
	if amount := command.Amount - int64(record.Digest); amount > 0 {
		post := &pb.PostCommand{
			Debtor: command.Debtor, Id: appendIDSuffix(command.Id, remainderSuffix), Creditor: l.accounts.GetName(int32(record.Detail)), Amount: amount,
			ValueDate: valueDate, Reference: terms.Reference, CounterpartyId: terms.CounterpartyId, Urgent: terms.Urgent, DeadlineMs: terms.DeadlineMs,
		}
		if result := l.openRemainder(command.Id, int64(record.Digest), post, l.postRaisedRemainder); result.Error != nil {
			return result
		}
		if found, target := l.findChangeable(post.Debtor, post.Id); target != nil && terms.Confirmation != nil {
			// The closed part covers the confirmed min_amount.
			l.setConfirmation(found, &pb.Confirmation{LatestValueDate: terms.Confirmation.LatestValueDate}, completionOperator)
		}
	} else if command.ValueDate != 0 {
		l.storeMessage(l.buildKey(keyDebtTerms, command.Debtor, command.Id), terms)
	}
	return l.reportCompletedDebt(command.Debtor, command.Id)
}
