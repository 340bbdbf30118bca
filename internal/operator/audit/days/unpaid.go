package days

import (
	"context"
	"fmt"
	"hash/maphash"

	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// trackedDebt is a debt whose post the events have, up to the day's cut-off.
type trackedDebt struct {
	// amount, dueAtMS and valueDate are the latest values, and paid is what this day and the earlier ones have paid.
	amount, paid, dueAtMS int64
	valueDate             uint32
	// postedCursor names the debt in an error, because millions of IDs would fill the memory.
	postedCursor uint64
}

// unpaidTracker derives one ledger's unpaid debts from its events. It knows none that was posted before them.
type unpaidTracker struct {
	seed maphash.Seed
	// debts is keyed by the hash of the debtor and the ID.
	debts map[uint64]trackedDebt
}

func (t *unpaidTracker) hashDebt(debtor, id string) uint64 {
	return maphash.Comparable(t.seed, [...]string{debtor, id})
}

// collectChange takes a change at cursor. isLater is true if that follows the cut-off.
func (t *unpaidTracker) collectChange(change *pb.ObligationEvent, cursor uint64, isLater bool) {
	key := t.hashDebt(change.Obligation.Debtor, change.Obligation.Id)
	debt, isTracked := t.debts[key]
	if change.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
		debt, isTracked = trackedDebt{postedCursor: cursor}, !isLater
	}
	if !isTracked {
		return
	}
	debt.amount, debt.dueAtMS = change.Obligation.Amount, change.Obligation.DueAtMs
	// A malformed date counts as none, so the debt must be listed.
	debt.valueDate, _ = swap.ParseDate("value_date", change.Obligation.ValueDate)
	if !isLater {
		debt.paid += change.Paid
	}
	t.debts[key] = debt
}

// collectLeg takes any transition of a leg. isLater is true if its cycle belongs to a later day.
func (t *unpaidTracker) collectLeg(event *pb.LegEvent, isLater bool) {
	for index, allocation := range event.Leg.Allocations {
		key := t.hashDebt(event.Leg.Payer, allocation.ObligationId)
		debt, isTracked := t.debts[key]
		if !isTracked {
			continue
		}
		debt.amount = event.Obligations[index].Amount
		if event.Status.GetState() == pb.LegClaimed && !isLater {
			debt.paid += allocation.Amount
		}
		t.debts[key] = debt
	}
}

// compareUnpaid requires the events up to the last one that the statements of index reflect. It modifies t.
func (t *unpaidTracker) compareUnpaid(ctx context.Context, source archive.Source, index *archive.Index) error {
	checkDebt := func(debt trackedDebt, listedAmount int64) error {
		expected := debt.amount - debt.paid
		if debt.dueAtMS > index.CutOffAtMs || swap.FormatDate(debt.valueDate) > index.Date {
			expected = 0
		}
		if listedAmount == expected {
			return nil
		}
		return fmt.Errorf("ledger=%d: a debt that was posted at cursor=%d has unpaid=%d in the statements, "+
			"and %d by the events", index.Ledger, debt.postedCursor, listedAmount, expected)
	}
	// All ledgers are compared at once.
	reader := archive.Reader{Source: source, ReadCount: archive.RemoteReadCount / 4}
	err := reader.VisitBlocks(ctx, index, "", func(_ archive.Block, parts []*pb.AccountStatement) error {
		for _, part := range parts {
			for _, listed := range part.Unpaid {
				key := t.hashDebt(listed.Debtor, listed.ObligationId)
				if debt, isTracked := t.debts[key]; isTracked && listed.Debtor == part.Participant {
					if err := checkDebt(debt, listed.Amount); err != nil {
						return err
					}
					delete(t.debts, key)
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, debt := range t.debts {
		if err := checkDebt(debt, 0); err != nil {
			return err
		}
	}
	return nil
}
