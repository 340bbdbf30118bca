package outcome

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/wire"
)

// blockedWaiters counts the waiters that await an unreachable ledger. They count against the waiter limit only for
// submissions on such a ledger, so other ledgers keep their capacity. Twice the limit bounds the total (S10).
type blockedWaiters struct {
	count int
	// countsByLedger is indexed by the awaited ledger.
	countsByLedger [wire.MaxLedgers + 1]int
}

func (b *blockedWaiters) setAwaitedLedgers(pending *waiter, ledgers wire.LedgerSet) {
	b.addCounts(pending.awaitedLedgers, -1)
	pending.awaitedLedgers = ledgers
	b.addCounts(ledgers, 1)
}

func (b *blockedWaiters) addCounts(ledgers wire.LedgerSet, delta int) {
	if ledgers == 0 {
		return
	}
	b.count += delta
	for _, ledger := range ledgers.ListLedgers() {
		b.countsByLedger[ledger] += delta
	}
}

// hasAwaitedLedger reports whether pending has a leg on a ledger that a waiter awaits.
func (b *blockedWaiters) hasAwaitedLedger(pending *waiter) bool {
	return slices.ContainsFunc(pending.decodeSubmission().GetLegs(),
		func(leg wire.Leg) bool { return b.countsByLedger[leg.Ledger] > 0 })
}

func (t *Tracker) recordAwaitedLedgers(pending *waiter, ledgers []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !pending.isAnswered {
		t.blocked.setAwaitedLedgers(pending, wire.NewLedgerSet(ledgers...))
	}
}
