package finder

import (
	"iter"
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// getFirst returns the lowest index of a hop. s must not be empty.
func (s hopSet) getFirst() int { return bits.TrailingZeros8(uint8(s)) }

// listHops yields the indexes of the hops.
func (s hopSet) listHops() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(s.getFirst()); s &= s - 1 {
		}
	}
}

// getRoundedHops returns the hops of a cycle that is not yet held whose payers' funds are rounded, and not capped.
func (f *Finder) getRoundedHops(record *cycleRecord) (roundedHops hopSet) {
	for hopIndex := range record.cashHops.listHops() {
		payer := record.getDebt(hopIndex).getPayer()
		if account := f.getAccount(payer); !account.coversDebts(account.free) && f.getLimits(payer).escrowCap == 0 {
			roundedHops |= getHop(hopIndex)
		}
	}
	return roundedHops
}

// followLockedCycles takes the cycles whose last leg has been locked by mandate since the previous step. No participant
// can retract them any more, so their legs no longer count as in flight for the rounding of their payers' funds.
// The rest of those funds can then follow, rounded again, a lock instead of a round trip later.
func (f *Finder) followLockedCycles() {
	for _, number := range f.cycles.lockedNumbers {
		if record := f.cycles.findCycle(number); record != nil {
			for hopIndex := range record.roundedHops.listHops() {
				compact.Prefetch(&f.prefetcher, f.getAccount(record.getDebt(hopIndex).getPayer()))
			}
		}
	}
	f.prefetcher.Flush()
	for _, number := range f.cycles.lockedNumbers {
		record := f.cycles.findCycle(number)
		if record == nil || record.heldHops != 0 || record.isRefused || record.isLocked {
			continue
		}
		// A payer that has withdrawn its mandate since the cycle was planned may have left its leg unrecord.
		if exposedHops, _ := f.assessRisk(&record.Route); exposedHops != 0 {
			continue
		}
		record.isLocked = true
		for hopIndex := range (record.roundedHops & record.openHops).listHops() {
			f.getAccount(record.getDebt(hopIndex).getPayer()).committed -= record.amount
		}
		for hopIndex := range record.roundedHops.listHops() {
			f.publishAccount(record.getDebt(hopIndex).getPayer())
		}
	}
	f.cycles.lockedNumbers = f.cycles.lockedNumbers[:0]
}

// endRounding makes hop count as in flight again, by adding to change, because the ledger has ended its leg.
func (c *cycleRecord) endRounding(hop hopSet, change *figureChange) {
	if hop != 0 && c.isLocked && c.roundedHops&hop != 0 {
		change.committed += c.amount
		c.roundedHops &^= hop
	}
}
