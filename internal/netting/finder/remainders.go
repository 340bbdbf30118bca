package finder

import (
	"iter"
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// Rounding alone empties an account in about five cycles, each a round trip after the one before. Two rules make
// that two cycles, a lock apart. Both start once every leg of a cycle is locked by mandate, when none of its
// participants can retract it any more.
//
//   - Its legs no longer count as in flight for the rounding of their payers' funds.
//   - If it has taken all but a remainder of an account's funds, one more cycle on the same route takes that
//     exactly. So only participants that have paid for nearly all of a balance see the rest.
const minRemainderRatio = 16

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

// followLockedCycles applies both rules to the cycles whose last leg has been granted since the previous step.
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
		// A payer that has withdrawn its mandate since the cycle was planned may have left its leg unlocked.
		if exposedHops, _ := f.assessRisk(&record.Route); exposedHops != 0 {
			continue
		}
		record.isLocked = true
		// Starting a cycle moves the record.
		locked := *record
		for hopIndex := range (locked.roundedHops & locked.openHops).listHops() {
			f.getAccount(locked.getDebt(hopIndex).getPayer()).committed -= locked.amount
		}
		for hopIndex := range locked.roundedHops.listHops() {
			f.startRemainder(&locked, hopIndex)
			f.publishAccount(locked.getDebt(hopIndex).getPayer())
		}
	}
	f.cycles.lockedNumbers = f.cycles.lockedNumbers[:0]
}

// startRemainder starts a cycle for the remainder that locked has left to the payer at hopIndex, if it fits whole.
func (f *Finder) startRemainder(locked *cycleRecord, hopIndex int) {
	payer := locked.getDebt(hopIndex).getPayer()
	account := f.getAccount(payer)
	amount := account.free
	if amount <= 0 || amount > locked.amount/minRemainderRatio || account.committed != 0 {
		return
	}
	if f.hasCapacity(shareAll) && f.getLimits(payer).escrowCap == 0 &&
		min(f.getLimitsExcept(&locked.Route, getHop(hopIndex))) >= amount {
		f.startCycle(&locked.Route, amount, amount)
	}
}

// endRounding makes hop count as in flight again, by adding to change, because the ledger has ended its leg.
func (c *cycleRecord) endRounding(hop hopSet, change *figureChange) {
	if hop != 0 && c.isLocked && c.roundedHops&hop != 0 {
		change.committed += c.amount
		c.roundedHops &^= hop
	}
}
