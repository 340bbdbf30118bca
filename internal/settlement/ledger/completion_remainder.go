package ledger

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A completed leg can close a debt whose post or raise is lost, and a closed debt cannot open again. So the repeated write
// opens the unpaid part as a debt of its own, the remainder, to which the later writes with the original ID apply.

const (
	// remainderSuffix follows the ID of a debt in that of its remainder.
	remainderSuffix = ".rest"
	// idRestoredDebt and idCompletedDebt are kinds of used ID. Their values are stored.
	idRestoredDebt  = 'L'
	idCompletedDebt = 'K'
	// verdictHasRemainder is that of an idCompletedDebt whose remainder is posted.
	verdictHasRemainder = 1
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

// postRemainder returns repeated, the result of a post whose ID is used, unless that is a conflict with a restored debt.
// Such a debt has only the part that lost legs have paid, and may have closed, so the rest becomes a debt of its own.
func (l *Ledger) postRemainder(post *wire.Post, repeated *pb.LedgerResult, gatewayRejection *pb.Error) *pb.LedgerResult {
	if repeated.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT || l.version < machine.VersionLegCompletion {
		return repeated
	}
	record, isRestored := l.history.GetID(getRestoredDebtKey(post))
	if !isRestored {
		return repeated
	}
	if post.Amount <= int64(record.Digest) {
		_, state := l.findObligation(post.Debtor, post.ID)
		return &pb.LedgerResult{Duplicate: true, ObligationState: state}
	}
	remainder := post.BuildMessage()
	remainder.Id, remainder.Amount = appendIDSuffix(post.ID, remainderSuffix), post.Amount-int64(record.Digest)
	return l.openRemainder(post.ID, int64(record.Digest), remainder, gatewayRejection)
}

// openRemainder posts remainder, the part of the debt with id beyond paidAmount.
func (l *Ledger) openRemainder(id string, paidAmount int64, remainder *pb.PostCommand, gatewayRejection *pb.Error) *pb.LedgerResult {
	write := preparePostCommand(remainder)
	l.invalidateProbes(hashPostKey(&write.Key))
	result := l.postObligation(write, gatewayRejection)
	if result.Error == nil && l.version >= machine.VersionWaitingLegs {
		key := getCompletedDebtKey(remainder.Debtor, id)
		record, _ := l.history.GetID(key)
		record.Digest, record.Verdict = max(record.Digest, uint64(paidAmount)), verdictHasRemainder
		l.history.PutID(key, record)
	}
	return result
}

// findCompletedDebt returns the record of a debt that a lost leg has closed, or that has a remainder and awaits such a leg.
func (l *Ledger) findCompletedDebt(debtor, id string) (record machine.IDRecord, isFound bool) {
	if l.version < machine.VersionWaitingLegs || !l.awaitsCompletion && l.completionEndedAtMS == 0 {
		return record, false
	}
	if record, isFound = l.history.GetID(getCompletedDebtKey(debtor, id)); !isFound {
		return record, false
	}
	closed, _ := l.history.GetID(debts.ComputeKey(debtor, id))
	isClosed := getClosedState(closed) != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED
	if record.Verdict == verdictHasRemainder {
		return record, isClosed || l.awaitsCompletion
	}
	return record, isClosed && closed.Cursor == record.Cursor
}

// resolveRemainder returns the ID of the debt to which a write with id applies, and the part of the total that it lacks.
func (l *Ledger) resolveRemainder(debtor, id string) (resolvedID string, paidAmount int64) {
	for {
		record, isFound := l.findCompletedDebt(debtor, id)
		if !isFound || record.Verdict != verdictHasRemainder {
			return id, paidAmount
		}
		id, paidAmount = appendIDSuffix(id, remainderSuffix), paidAmount+int64(record.Digest)
	}
}

// findChangeableRemainder is findChangeable after resolveRemainder.
func (l *Ledger) findChangeableRemainder(debtor, id string) (debts.Ref, *debts.Obligation) {
	id, _ = l.resolveRemainder(debtor, id)
	return l.findChangeable(debtor, id)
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
	record, isFound := l.findCompletedDebt(command.Debtor, command.Id)
	if !isFound {
		return nil
	}
	remainder, hasRemainder := proto.CloneOf(command), record.Verdict == verdictHasRemainder
	remainder.Id, remainder.Amount = appendIDSuffix(command.Id, remainderSuffix), max(command.Amount-int64(record.Digest), 0)
	switch {
	case hasRemainder && command.Amount != 0 && remainder.Amount == 0:
		return l.cancelObligation(&pb.CancelObligationCommand{Debtor: command.Debtor, Id: remainder.Id, Operator: command.Operator})
	case hasRemainder:
		return l.amendObligation(remainder)
	case remainder.Amount > 0:
		post := &pb.PostCommand{
			Debtor: command.Debtor, Id: remainder.Id, Creditor: l.accounts.GetName(int32(record.Detail)), Amount: remainder.Amount,
			ValueDate: command.ValueDate,
		}
		if result := l.openRemainder(command.Id, int64(record.Digest), post, nil); result.Error != nil {
			return result
		}
	}
	return l.reportCompletedDebt(command.Debtor, command.Id)
}
