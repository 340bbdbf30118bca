package finder

import (
	"iter"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// fullView is the debts of one currency, including those that wait for the netting window.
type fullView struct {
	graph   *pairgraph.Graph
	ledgers graph.LedgerSet
	// waiting holds the waiting debts by debtor and by creditor.
	waiting [2]map[int32][]debt
}

func (f *Finder) newFullView(ledgers graph.LedgerSet) *fullView {
	view := &fullView{graph: f.graph, ledgers: ledgers, waiting: [2]map[int32][]debt{{}, {}}}
	for index := range f.window.postings.GetSlotCount() {
		if waiting := f.window.postings.Get(index); waiting.Debtor != waiting.Creditor && f.getDebtAmount(waiting.debt) > 0 {
			view.waiting[pairgraph.Forward][waiting.Debtor] =
				append(view.waiting[pairgraph.Forward][waiting.Debtor], waiting.debt)
			reversed := debt{waiting.Reverse(), waiting.ledger}
			view.waiting[pairgraph.Backward][waiting.Creditor] =
				append(view.waiting[pairgraph.Backward][waiting.Creditor], reversed)
		}
	}
	return view
}

// listArcs is pairgraph.Graph.ListArcs, except that it may visit a neighbor several times.
func (v *fullView) listArcs(participant int32, direction pairgraph.Direction) iter.Seq2[int32, graph.LedgerSet] {
	return func(yield func(int32, graph.LedgerSet) bool) {
		for neighbor, ledgers := range v.graph.ListArcs(participant, direction) {
			if ledgers&v.ledgers != 0 && !yield(neighbor, ledgers&v.ledgers) {
				return
			}
		}
		for _, waiting := range v.waiting[direction][participant] {
			if v.ledgers.Contains(waiting.ledger) && !yield(waiting.Creditor, waiting.ledger.AsSet()) {
				return
			}
		}
	}
}

// findShortestCycle returns the payers of a cycle with the fewest hops that starts
// with first, or nil. It ignores cash, blocked accounts and the hop limit.
func (v *fullView) findShortestCycle(first pairgraph.Pair) []int32 {
	// parents maps a participant to the next one toward the root of its direction.
	parents := [2]map[int32]int32{{first.Creditor: compact.None}, {first.Debtor: compact.None}}
	frontiers := [2][]int32{{first.Creditor}, {first.Debtor}}
	tracePath := func(direction pairgraph.Direction, participant int32) (path []int32) {
		for ; participant != compact.None; participant = parents[direction][participant] {
			path = append(path, participant)
		}
		return path
	}
	for len(frontiers[pairgraph.Forward]) > 0 && len(frontiers[pairgraph.Backward]) > 0 {
		direction := pairgraph.Forward
		if len(frontiers[pairgraph.Backward]) < len(frontiers[pairgraph.Forward]) {
			direction = pairgraph.Backward
		}
		var nextFrontier []int32
		for _, participant := range frontiers[direction] {
			for neighbor := range v.listArcs(participant, direction) {
				if _, isReached := parents[direction][neighbor]; isReached {
					continue
				}
				parents[direction][neighbor] = participant
				if _, hasMet := parents[1-direction][neighbor]; hasMet {
					payers := append(tracePath(pairgraph.Forward, neighbor), first.Debtor)
					slices.Reverse(payers)
					payers = append(payers, tracePath(pairgraph.Backward, neighbor)[1:]...)
					return payers[:len(payers)-1]
				}
				nextFrontier = append(nextFrontier, neighbor)
			}
		}
		frontiers[direction] = nextFrontier
	}
	return nil
}
