package ledger

import (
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

// completionOperator names the ledger in the amendments that a lost leg implies.
const completionOperator = "$completion"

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
		key := getCompletedDebtKey(leg.Payer, allocation.ObligationId)
		record, isKnown := l.history.GetID(key)
		found, target := l.findChangeable(leg.Payer, allocation.ObligationId)
		if target == nil {
			if _, state := l.findObligation(leg.Payer, allocation.ObligationId); state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
				allocation.ObligationId = appendIDSuffix(allocation.ObligationId, fmt.Sprintf(".%x", hashlock[:8]))
				// After a rejection, the leg lacks its debt.
				result := l.restoreDebt(&pb.PostCommand{Debtor: leg.Payer, Id: allocation.ObligationId, Creditor: leg.Payee, Amount: allocation.Amount})
				if isKnown && result == accepted {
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
			l.recordCompletedDebt(leg.Payer, allocation.ObligationId, found, amount)
		} else {
			l.trackDebtPart(leg.Payer, allocation.ObligationId, target.GetCreditor(), target.GetAmount(), found.GetAttributes())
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

// idInferredPair is a kind of used ID: a pair of which a lost leg has paid the oldest debts. Digest is the end of the previous completion.
const idInferredPair = 'I'

func getInferredPairKey(leg *pb.Leg) machine.IDKey {
	return machine.NewIDKey(idInferredPair, leg.Payer, leg.Payee)
}

// recordInferredLeg follows the reservation of a leg that pays its pair's oldest debts. Each may have had a lost raise.
func (l *Ledger) recordInferredLeg(target *swaps.Leg, leg *pb.Leg) {
	l.history.PutID(getInferredPairKey(leg), machine.IDRecord{Digest: uint64(l.completionEndedAtMS)})
	for index := range l.getParts(target).ListParts() {
		debt := l.getDebts(target.Payer).GetObligation(index)
		l.trackDebtPart(leg.Payer, debt.GetID(), target.Payee, debt.GetRecord().GetAmount(), debt.GetAttributes())
	}
}

// dropTakenDebts lets leg pay its pair's oldest debts if an inferred leg has taken those that it names. With new debts in their
// place, the inferred leg's own would be paid a second time.
func (l *Ledger) dropTakenDebts(leg *pb.Leg) *pb.Leg {
	record, isInferred := l.history.GetID(getInferredPairKey(leg))
	if !isInferred || int64(record.Digest) != l.completionEndedAtMS || leg.GetPurpose() != nil {
		return leg
	}
	for _, allocation := range leg.Allocations {
		_, state := l.findObligation(leg.Payer, allocation.ObligationId)
		_, target := l.findChangeable(leg.Payer, allocation.ObligationId)
		if state == pb.ObligationState_OBLIGATION_STATE_SETTLED || target != nil && target.GetSettled() > 0 && target.GetFreeAmount() < allocation.Amount {
			leg = proto.CloneOf(leg)
			leg.Allocations = nil
			break
		}
	}
	return leg
}
