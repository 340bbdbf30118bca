package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// maxSearchedDegree is the most neighbors with which the parties of a debt get a search of their own
// while sweeps run. Such a debt then does not wait for a sweep, which an import can make long.
const maxSearchedDegree = 8

// dueDebt is the debt of a posting that has left the window.
type dueDebt struct {
	debt
	// isMatched tells that a cycle of equal amounts has taken the posting, so that the debt is probably 0.
	isMatched bool
	// isNetted tells that the debt has just been left without a fundable cycle of two hops.
	isNetted bool
}

// linkPostings ends the wait of postings, and adds their debts to the graph.
func (f *Finder) linkPostings(indexes []int32, isBacklog bool) {
	debts := f.window.removePostings(&f.prefetcher, indexes, isBacklog || f.releases.receivedCount > 0)
	workers := f.selectWorkers(linkTaskCount, len(debts)*postingScanCount)
	switch {
	case isBacklog:
		for batch := range slices.Chunk(debts, prefetchCount) {
			f.workers[0].prefetchDueDebts(batch)
			for _, due := range batch {
				if f.getDebtAmount(due.debt) > 0 {
					f.addToBacklog(due.debt)
				}
			}
		}
	case len(workers) > 1:
		f.linkConcurrently(debts)
	default:
		f.netAndLinkDebts(debts)
	}
}

// removePostings returns the debts of the postings at indexes, which are valid until the next call.
// It omits the repeated ones, unless includesRepeated.
func (w *windowState) removePostings(prefetcher *compact.Prefetcher, indexes []int32, includesRepeated bool) []dueDebt {
	w.dueDebts = w.dueDebts[:0]
	for batch := range slices.Chunk(indexes, prefetchCount) {
		for _, index := range batch {
			if due := w.postings.Get(index); due.hasEqual && due.amount != 0 {
				w.prefetchIndex(prefetcher, due.Pair, due.amount)
			}
		}
		prefetcher.Flush()
		for _, index := range batch {
			due := w.postings.Get(index)
			if !due.isRepeated || includesRepeated {
				w.dueDebts = append(w.dueDebts, dueDebt{debt: due.debt, isMatched: due.amount == 0})
			}
			w.unindexPosting(index)
			w.postings.Remove(index)
		}
	}
	return w.dueDebts
}

func (f *Finder) netAndLinkDebts(debts []dueDebt) {
	for batch := range slices.Chunk(debts, prefetchCount) {
		f.linkDebts(f.workers[0].netDebts(batch, f))
	}
}

// netDebts calls netMutualDebts for those of debts that are not in the graph, and returns what is left, in place.
func (w *worker) netDebts(debts []dueDebt, starter mutualStarter) []dueDebt {
	f, rest := w.finder, debts[:0]
	w.prefetchDueDebts(debts)
	for _, due := range debts {
		if f.getDebtAmount(due.debt) == 0 || f.graph.GetLedgers(due.Pair).Contains(due.ledger) {
			continue
		}
		var isUsedUp bool
		due.isNetted, isUsedUp = f.netMutualDebts(due.debt, starter)
		if !isUsedUp {
			rest = append(rest, due)
		}
	}
	return rest
}

// linkDebts calls linkDebt for those of debts that are still positive.
func (f *Finder) linkDebts(debts []dueDebt) {
	f.workers[0].prefetchArcs(debts)
	for _, due := range debts {
		if amount := f.getDebtAmount(due.debt); amount > 0 {
			f.linkDebt(due.debt, amount, due.isNetted)
		}
	}
}

// prefetchArcs loads what adding each of debts to the graph changes.
func (w *worker) prefetchArcs(debts []dueDebt) {
	w.pairs = w.pairs[:0]
	for _, due := range debts {
		w.finder.debts.prefetchAmount(&w.prefetcher, due.debt)
		compact.Prefetch(&w.prefetcher, &w.finder.participants.queued[due.Debtor])
		compact.Prefetch(&w.prefetcher, &w.finder.participants.queued[due.Creditor])
		w.pairs = append(w.pairs, due.Pair)
	}
	w.finder.graph.PrefetchPairs(&w.prefetcher, w.pairs)
}

// prefetchDueDebts loads the amounts of debts, and what netting them against their reverse changes.
func (w *worker) prefetchDueDebts(debts []dueDebt) {
	f, prefetcher := w.finder, &w.prefetcher
	for _, due := range debts {
		f.debts.prefetchAmount(prefetcher, due.debt)
		if !due.isMatched {
			f.graph.PrefetchPair(prefetcher, due.Pair)
			f.graph.PrefetchPair(prefetcher, due.Reverse())
		}
	}
	prefetcher.Flush()
	w.pairs = w.pairs[:0]
	for _, due := range debts {
		if due.isMatched || !f.isActive {
			continue
		}
		if ledgers := f.graph.GetLedgers(due.Reverse()); ledgers != 0 {
			w.pairs = append(w.pairs, due.Reverse())
			compact.Prefetch(prefetcher, f.getAccount(due.getPayer()))
			f.prefetchDebt(prefetcher, debt{due.Reverse(), f.chooseReverseLedger(due.ledger, ledgers)})
		}
	}
	f.graph.PrefetchPairs(prefetcher, w.pairs)
}

// prefetchDebt queues the amount of owed and the account of its debtor.
func (f *Finder) prefetchDebt(prefetcher *compact.Prefetcher, owed debt) {
	f.debts.prefetchAmount(prefetcher, owed)
	compact.Prefetch(prefetcher, f.getAccount(owed.getPayer()))
}

// chooseReverseLedger prefers the ledger of the other hop, on which the cycle needs no cash and only one commit.
func (f *Finder) chooseReverseLedger(ledger graph.Ledger, reverseLedgers graph.LedgerSet) graph.Ledger {
	if reverseLedgers.Contains(ledger) {
		return ledger
	}
	return f.chooseLedger(reverseLedgers)
}

// mutualStarter starts cycles of two hops.
type mutualStarter interface {
	// startMutualCycle starts a cycle on route or on another of choices, and reports whether it has.
	// isDeclined tells that it has not, although one may be fundable.
	startMutualCycle(route Route, choices ledgerChoices) (isStarted, isDeclined bool)
}

func (f *Finder) startMutualCycle(route Route, choices ledgerChoices) (isStarted, isDeclined bool) {
	return f.startWidestCycle(&route, &choices), false
}

// netsAheadOfQueue is false while capacity is short, so that the queue gives the turns to the right debts.
// A long queue alone is no reason: its searches cost more than netting at once, and would keep it long.
func (f *Finder) netsAheadOfQueue() bool {
	return !f.schedule.isImporting && f.hasCapacity(shareBackground)
}

// netMutualDebts starts the cycles of two hops through a debt that is not yet in the graph. Many debts are
// used up by those, and so never enter it. isNetted is false if such a cycle may remain.
func (f *Finder) netMutualDebts(owed debt, starter mutualStarter) (isNetted, isUsedUp bool) {
	if !f.netsAheadOfQueue() {
		return false, false
	}
	for range maxTaskRoundCount {
		choices := ledgerChoices{
			owed.ledger.AsSet(), f.getUsableLedgers(owed.Reverse()) & f.getCycleLedgers(owed.ledger),
		}
		if choices[1] == 0 || !f.hasCapacity(shareSearch) {
			return choices[1] == 0 && f.usableLedgers == f.loadedLedgers, false
		}
		route := Route{Path: owed.GetMutualPath()}
		route.Ledgers[0], route.Ledgers[1] = owed.ledger, f.chooseReverseLedger(owed.ledger, choices[1])
		isStarted, isDeclined := starter.startMutualCycle(route, choices)
		if !isStarted || f.getDebtAmount(owed) == 0 {
			return !isDeclined && f.usableLedgers == f.loadedLedgers, isStarted
		}
	}
	return false, false
}

// linkAction is what a debt needs after it has entered the graph.
type linkAction uint8

const (
	actionNone linkAction = iota
	actionSweep
	actionSearch
)

// linkDebt adds a debt to the graph, and queues a search if it can close a new cycle. isNetted is as in dueDebt.
func (f *Finder) linkDebt(linked debt, amount int64, isNetted bool) {
	previous := f.graph.AddLedger(linked.Pair, linked.ledger)
	f.runLinkAction(f.chooseLinkAction(linked, previous, isNetted), linked, amount)
}

// chooseLinkAction follows the addition of linked to a pair that had the previous ledgers.
func (f *Finder) chooseLinkAction(linked debt, previous graph.LedgerSet, isNetted bool) linkAction {
	switch {
	case previous.Contains(linked.ledger):
	case isNetted && f.sweeps.isEnabled && f.graph.GetDegree(linked.Pair) > maxSearchedDegree:
		return actionSweep
	case !f.isInterchangeable(linked, previous):
		return actionSearch
	case f.sweeps.hasWork():
		// A sweep may know the pair only on its previous ledgers.
		return actionSweep
	}
	return actionNone
}

func (f *Finder) runLinkAction(action linkAction, linked debt, amount int64) {
	switch action {
	case actionSweep:
		f.sweeps.addChange(search{linked})
	case actionSearch:
		f.queueSearch(search{linked}, amount)
	case actionNone:
	}
}

// isInterchangeable reports whether a previous ledger of a pair serves in every cycle as well as that of linked.
func (f *Finder) isInterchangeable(linked debt, previous graph.LedgerSet) bool {
	return f.isActive && previous&f.getCycleLedgers(linked.ledger) != 0 && f.usableLedgers.Contains(linked.ledger) &&
		!f.graph.IsConstrained(linked.Debtor) && !f.graph.IsConstrained(linked.Creditor) &&
		f.participants.queued[linked.Debtor].accountCount == 0
}
