package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (l *Ledger) getAllocations(source *swaps.Leg) wire.Allocations {
	text := l.getAllocationText(source)
	return source.GetAllocations(text)
}

// getParts takes a leg that is open, or that has ended in the current command.
func (l *Ledger) getParts(source *swaps.Leg) debts.Parts {
	return source.GetParts(l.getAllocationText(source))
}

func (l *Ledger) storeAllocations(target *swaps.Leg, collected *debts.AllocationBuffer) {
	collected.EncodeText(l.swaps.AllocateLegText(&l.prefetcher, target, collected.GetTextLength(), collected.GetCount()))
}

// parseLeg validates a leg of amount with up to maxCount allocations, and appends those, which alias encoded, to list.
func parseLeg(list *[]debts.NamedAllocation, payer, payee string, encoded wire.Allocations, amount int64, maxCount int) *pb.Error {
	if err := swap.ValidateParties("payer", payer, "payee", payee); err != nil || len(encoded) == 0 {
		return err
	}
	validator := swap.AllocationValidator{LegAmount: amount, MaxCount: maxCount}
	for id, part := range encoded.Iterate() {
		if err := validator.AddAllocation(id, part); err != nil {
			return err
		}
		added := compact.ExtendList(list)
		added.ID, added.Amount, added.IDHash = id, part, compact.HashString(id)
	}
	return validator.ValidateSum()
}

// parseStoredLeg is parseLeg for a leg of a record or of a completion, which may be a cash leg.
func parseStoredLeg(source *pb.Leg, amount int64) (encoded wire.Allocations, named []debts.NamedAllocation, err *pb.Error) {
	encoded = wire.AppendAllocationMessages(nil, source.GetAllocations())
	if source.GetPurpose() != nil {
		return encoded, nil, parseCashLeg(source.Payer, source.Payee, encoded, amount)
	}
	err = parseLeg(&named, source.GetPayer(), source.GetPayee(), encoded, amount, swap.MaxPairAllocations)
	return encoded, named, err
}

// resolveAllocations stores the valid, non-empty allocations of a new leg, and
// reports whether each obligation is open and owed by the payer to the payee.
func (l *Ledger) resolveAllocations(target *swaps.Leg, allocations []debts.NamedAllocation) (isResolved bool) {
	collected, isResolved := l.getDebts(target.Payer).ResolveAllocations(target.Payer, target.Payee, allocations)
	l.storeAllocations(target, collected)
	return isResolved
}
