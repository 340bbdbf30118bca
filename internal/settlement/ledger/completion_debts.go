package ledger

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A settled leg proves that its debts were payable. The ledger's copy may say otherwise, because it lacks a release, an
// amendment, or the lock that had kept a cancellation from closing the debt.

const (
	// completionOperator names the ledger in the amendments that a lost leg implies.
	completionOperator = "$completion"
	// idCompletedDebt is a kind of used ID: a debt that a lost leg may have closed, at its cursor, before its lost changes
	// were repeated. Its digest is the paid total, and its detail the creditor's account.
	idCompletedDebt = 'K'
)

// appendIDSuffix returns a valid ID for any valid id.
func appendIDSuffix(id, suffix string) string {
	if len(id)+len(suffix) > swap.MaxIDBytes {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), suffix)
	}
	return id + suffix
}

// trustsLostLeg is false once the ledger has made payments without the leg, since those may have paid its debts.
func (l *Ledger) trustsLostLeg(firstTimeoutMS int64) bool {
	return l.version >= machine.VersionWaitingLegs && l.awaitsCompletion && firstTimeoutMS > l.completionEndedAtMS
}

// makeDebtsPayable raises each debt of a lost leg that is too small, and replaces each closed one with a new debt. It
// returns the leg with those debts. A repetition changes nothing.
func (l *Ledger) makeDebtsPayable(leg *pb.Leg, hashlock *wire.Hash) *pb.Leg {
	if leg.GetPurpose() != nil {
		return leg
	}
	leg = proto.CloneOf(leg)
	for _, allocation := range leg.Allocations {
		key := machine.NewIDKey(idCompletedDebt, leg.Payer, allocation.ObligationId)
		found, target := l.findChangeable(leg.Payer, allocation.ObligationId)
		if target == nil {
			if _, state := l.findObligation(leg.Payer, allocation.ObligationId); state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
				allocation.ObligationId = appendIDSuffix(allocation.ObligationId, fmt.Sprintf(".%x", hashlock[:8]))
				// After a rejection, the leg lacks its debt.
				result := l.restoreDebt(&pb.PostCommand{Debtor: leg.Payer, Id: allocation.ObligationId, Creditor: leg.Payee, Amount: allocation.Amount})
				if record, isKnown := l.history.GetID(key); isKnown && result == accepted {
					record.Digest += uint64(allocation.Amount)
					l.history.PutID(key, record)
				}
			}
			continue
		}
		amount := target.GetSettled() + allocation.Amount
		if amount > target.GetAmount() && amount <= swap.MaxAmount && l.accounts.GetName(target.GetCreditor()) == leg.Payee {
			l.changeObligation(found, debts.Change{
				Action: pb.ObligationAction_OBLIGATION_ACTION_AMENDED, Operator: completionOperator, Amount: amount,
			})
		}
		if amount == target.GetAmount() {
			l.history.PutID(key, machine.IDRecord{Digest: uint64(amount), Detail: uint32(target.GetCreditor()), Cursor: l.cursor})
		}
	}
	return leg
}

// checkTrustedLeg is checkCoverage for a resolved leg that names its debts, which may be held or not due.
func (l *Ledger) checkTrustedLeg(state *swaps.Swap, target *swaps.Leg) pb.RefusalReason {
	if l.findLegPair(target); target.Pair == compact.None {
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	for index, amount := range l.getParts(target).ListParts() {
		if amount > l.getDebts(target.Payer).GetObligation(index).GetRecord().GetFreeAmount() {
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		}
	}
	available := l.accounts.GetAccount(target.Payer).GetFreeFunds() - l.getLaterFunds(target.Payer, state.BusinessDate)
	if target.GetCash(state) > max(available, 0) {
		return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
	}
	return noRefusal
}

// repeatLostChange answers a release or an amendment of a debt that is not open, if a lost leg has overtaken it, and
// otherwise returns nil. amount is the new total or 0. What exceeds the paid total becomes a debt of its own.
func (l *Ledger) repeatLostChange(debtor, id string, amount int64, operator string) *pb.LedgerResult {
	if l.version < machine.VersionWaitingLegs {
		return nil
	}
	record, isKnown := l.history.GetID(machine.NewIDKey(idCompletedDebt, debtor, id))
	closed, _ := l.history.GetID(debts.ComputeKey(debtor, id))
	state := getClosedState(closed)
	if !isKnown || closed.Cursor != record.Cursor || state == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		return nil
	}
	remainderID, remainder := appendIDSuffix(id, remainderSuffix), amount-int64(record.Digest)
	switch _, existing := l.findChangeable(debtor, remainderID); {
	case amount == 0 || remainder <= 0 && existing == nil:
		return &pb.LedgerResult{ObligationState: state}
	case remainder <= 0:
		return l.cancelObligation(&pb.CancelObligationCommand{Debtor: debtor, Id: remainderID, Operator: operator})
	case existing != nil:
		return l.amendObligation(&pb.AmendCommand{Debtor: debtor, Id: remainderID, Amount: remainder, Operator: operator})
	}
	creditor := l.accounts.GetName(int32(record.Detail))
	write := preparePostCommand(&pb.PostCommand{Debtor: debtor, Id: remainderID, Creditor: creditor, Amount: remainder})
	l.invalidateProbes(hashPostKey(&write.Key))
	if result := l.postObligation(write, nil); result.Error != nil {
		return result
	}
	return &pb.LedgerResult{ObligationState: state}
}
