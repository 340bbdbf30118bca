package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// maxSearchedDegree is the most neighbors with which the parties of a debt get a search of their own
// while sweeps run. Such a debt then does not wait for a sweep, which an import can make long.
const maxSearchedDegree = 8

// linkPostings ends the wait of postings, and adds their debts to the graph.
func (f *Finder) linkPostings(indexes []int32, isBacklog bool) {
	window := &f.window
	f.prefetchPostings(indexes)
	window.linked = window.linked[:0]
	for _, index := range indexes {
		window.unindexPosting(index)
		due := window.postings.Get(index).debt
		window.postings.Remove(index)
		switch {
		case f.getDebtAmount(due) == 0:
		case isBacklog:
			f.addToBacklog(due)
		case !f.graph.GetLedgers(due.Pair).Contains(due.ledger):
			isNetted := f.netMutualDebts(due)
			if f.getDebtAmount(due) > 0 {
				window.linked = append(window.linked, linkedDebt{due, isNetted})
			}
		}
	}
	window.pairs = window.pairs[:0]
	for _, linked := range window.linked {
		window.pairs = append(window.pairs, linked.Pair)
	}
	f.graph.PrefetchPairs(&f.prefetcher, window.pairs)
	for _, linked := range window.linked {
		if amount := f.getDebtAmount(linked.debt); amount > 0 {
			f.linkDebt(linked.debt, amount, linked.isNetted)
		}
	}
}

// linkedDebt is what netMutualDebts has left of a debt.
type linkedDebt struct {
	debt
	isNetted bool
}

// prefetchPostings loads the debts of postings, and what netting them against their reverse changes.
func (f *Finder) prefetchPostings(indexes []int32) {
	window, prefetcher := &f.window, &f.prefetcher
	for _, index := range indexes {
		compact.Prefetch(prefetcher, window.postings.Get(index))
	}
	prefetcher.Flush()
	for _, index := range indexes {
		due := window.postings.Get(index)
		f.debts.Prefetch(prefetcher, due.getKey())
		if due.amount == 0 {
			continue
		}
		if due.hasEqual {
			window.prefetchIndex(prefetcher, due.Pair, due.amount)
		}
		f.graph.PrefetchPair(prefetcher, due.Pair)
		f.graph.PrefetchPair(prefetcher, due.Reverse())
	}
	prefetcher.Flush()
	window.pairs = window.pairs[:0]
	for _, index := range indexes {
		due := window.postings.Get(index)
		if due.amount == 0 || !f.isActive {
			continue
		}
		if ledgers := f.graph.GetLedgers(due.Reverse()); ledgers != 0 {
			window.pairs = append(window.pairs, due.Reverse())
			compact.Prefetch(prefetcher, f.getAccount(due.getPayer()))
			f.prefetchDebt(prefetcher, debt{due.Reverse(), f.chooseReverseLedger(due.ledger, ledgers)})
		}
	}
	f.graph.PrefetchPairs(prefetcher, window.pairs)
}

// prefetchDebt queues the amount of owed and the account of its debtor.
func (f *Finder) prefetchDebt(prefetcher *compact.Prefetcher, owed debt) {
	f.debts.Prefetch(prefetcher, owed.getKey())
	compact.Prefetch(prefetcher, f.getAccount(owed.getPayer()))
}

// chooseReverseLedger prefers the ledger of the other hop, on which the cycle needs no cash and only one commit.
func (f *Finder) chooseReverseLedger(ledger graph.Ledger, reverseLedgers graph.LedgerSet) graph.Ledger {
	if reverseLedgers.Contains(ledger) {
		return ledger
	}
	return f.chooseLedger(reverseLedgers)
}

// netMutualDebts starts the cycles of two hops through a debt that is not yet in the graph. Many debts are
// used up by those, and so never enter it. It reports false if such a cycle may remain.
func (f *Finder) netMutualDebts(owed debt) (isNetted bool) {
	// A queue gives the turns to the right debts while capacity is short.
	if f.schedule.isImporting || f.schedule.getLimitedCount() > f.getCapacity(shareBackground) {
		return false
	}
	for range maxTaskRoundCount {
		choices := ledgerChoices{
			owed.ledger.AsSet(), f.getUsableLedgers(owed.Reverse()) & f.getCycleLedgers(owed.ledger),
		}
		if choices[1] == 0 || !f.hasCapacity(shareSearch) {
			return choices[1] == 0 && f.usableLedgers == f.loadedLedgers
		}
		route := Route{Path: owed.GetMutualPath()}
		route.Ledgers[0], route.Ledgers[1] = owed.ledger, f.chooseReverseLedger(owed.ledger, choices[1])
		if !f.startWidestCycle(&route, &choices) || f.getDebtAmount(owed) == 0 {
			return f.usableLedgers == f.loadedLedgers
		}
	}
	return false
}

// linkDebt adds a debt to the graph, and queues a search if it can close a new cycle.
// isNetted tells that it has just been left without a fundable cycle of two hops.
func (f *Finder) linkDebt(linked debt, amount int64, isNetted bool) {
	previous := f.graph.AddLedger(linked.Pair, linked.ledger)
	switch {
	case previous.Contains(linked.ledger):
	case isNetted && f.sweeps.isEnabled && f.graph.GetDegree(linked.Pair) > maxSearchedDegree:
		f.sweeps.addChange(search{linked})
	case !f.isInterchangeable(linked, previous):
		f.queueSearch(search{linked}, amount)
	case f.sweeps.hasWork():
		// A sweep may know the pair only on its previous ledgers.
		f.sweeps.addChange(search{linked})
	}
}

// isInterchangeable reports whether a previous ledger of a pair serves in every cycle as well as that of linked.
func (f *Finder) isInterchangeable(linked debt, previous graph.LedgerSet) bool {
	return f.isActive && previous&f.getCycleLedgers(linked.ledger) != 0 && f.usableLedgers.Contains(linked.ledger) &&
		!f.graph.IsConstrained(linked.Debtor) && !f.graph.IsConstrained(linked.Creditor) &&
		f.participants.queued[linked.Debtor].accountCount == 0
}
