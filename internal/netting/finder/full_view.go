package finder

import (
	"iter"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// fullView is the debts of one currency that are free on their ledgers. Beside the graph, those are the
// debts that wait for the netting window or in a release, and those of planned legs that no ledger has granted yet.
// It keeps its memory from one explanation to the next.
type fullView struct {
	finder  *Finder
	ledgers graph.LedgerSet
	// includesIneligible adds the obligations that are held, and the debts of notDue, which is indexed by direction.
	includesIneligible bool
	notDue             [2]map[int32][]debt
	// extraDebts holds the waiting debts, and from plannedStart on the planned ones.
	extraDebts   []extraDebt
	plannedStart int
	// firstExtras holds, for each participant and direction, one more than an index of extraDebts, or 0.
	firstExtras [][2]int32
	// parents holds one more than the next participant toward the root of each direction, or 0.
	// A root is its own parent.
	parents [][2]int32
	// reached holds the trees of the last search, in breadth-first order.
	reached [2][]int32
}

type extraDebt struct {
	debt
	// next is as fullView.firstExtras.
	next [2]int32
}

// loadFullView returns a view that is valid until the finder changes.
func (f *Finder) loadFullView(ledgers graph.LedgerSet) *fullView {
	view := &f.fullView
	for _, extra := range view.extraDebts {
		view.firstExtras[extra.Debtor], view.firstExtras[extra.Creditor] = [2]int32{}, [2]int32{}
	}
	missing := make([][2]int32, f.graph.GetParticipantCount()-len(view.parents))
	view.firstExtras, view.parents = append(view.firstExtras, missing...), append(view.parents, missing...)
	view.finder, view.ledgers, view.includesIneligible, view.extraDebts = f, ledgers, false, view.extraDebts[:0]
	for index := range f.window.postings.GetSlotCount() {
		if waiting := f.window.postings.Get(index); waiting.Debtor != waiting.Creditor {
			view.addExtraDebt(waiting.debt)
		}
	}
	for released := range f.releases.queue.ListElements() {
		view.addExtraDebt(released.debt)
	}
	view.plannedStart = len(view.extraDebts)
	for position := range f.cycles.records.GetLength() {
		record := f.cycles.records.Get(position)
		for hopIndex := 0; record.heldHops != 0 && !record.isRefused && hopIndex < int(record.HopCount); hopIndex++ {
			if record.heldHops&getHop(hopIndex) != 0 {
				view.addExtraDebt(record.getDebt(hopIndex))
			}
		}
	}
	return view
}

func (v *fullView) addExtraDebt(added debt) {
	if !v.ledgers.Contains(added.ledger) {
		return
	}
	extra := extraDebt{debt: added}
	for direction, party := range [2]int32{added.Debtor, added.Creditor} {
		first := &v.firstExtras[party][direction]
		extra.next[direction], *first = *first, int32(len(v.extraDebts))+1
	}
	v.extraDebts = append(v.extraDebts, extra)
}

func (d debt) getNeighbor(direction pairgraph.Direction) int32 {
	if direction == pairgraph.Forward {
		return d.Creditor
	}
	return d.Debtor
}

// listArcs is pairgraph.Graph.ListArcs, except that it may visit a neighbor several times.
func (v *fullView) listArcs(participant int32, direction pairgraph.Direction) iter.Seq2[int32, graph.LedgerSet] {
	return func(yield func(int32, graph.LedgerSet) bool) {
		for neighbor, ledgers := range v.finder.graph.ListArcs(participant, direction) {
			if ledgers&v.ledgers != 0 && !yield(neighbor, ledgers&v.ledgers) {
				return
			}
		}
		for next := v.firstExtras[participant][direction]; next != 0; next = v.extraDebts[next-1].next[direction] {
			extra := v.extraDebts[next-1].debt
			isFree := int(next) > v.plannedStart || v.finder.getDebtAmount(extra) > 0
			if isFree && !yield(extra.getNeighbor(direction), extra.ledger.AsSet()) {
				return
			}
		}
		if !v.includesIneligible {
			return
		}
		for ineligible := range v.listIneligible(participant, direction) {
			if !yield(ineligible.getNeighbor(direction), ineligible.ledger.AsSet()) {
				return
			}
		}
	}
}

// listIneligible yields the held debts of participant in direction, and then those of notDue, which have no holds.
func (v *fullView) listIneligible(participant int32, direction pairgraph.Direction) iter.Seq2[debt, obligationHolds] {
	return func(yield func(debt, obligationHolds) bool) {
		for record := range v.finder.held.listRecords(participant, direction) {
			if v.ledgers.Contains(record.ledger) && !yield(record.debt, record.obligationHolds) {
				return
			}
		}
		for _, owed := range v.notDue[direction][participant] {
			if !yield(owed, obligationHolds{}) {
				return
			}
		}
	}
}

// getLedgers returns the ledgers on which the view has a debt of pair.
func (v *fullView) getLedgers(pair pairgraph.Pair) (ledgers graph.LedgerSet) {
	for creditor, arcLedgers := range v.listArcs(pair.Debtor, pairgraph.Forward) {
		if creditor == pair.Creditor {
			ledgers |= arcLedgers
		}
	}
	return ledgers
}

// findShortestCycle returns the payers of a cycle with the fewest hops that starts
// with first, or nil. It ignores cash, blocked accounts and the hop limit.
func (v *fullView) findShortestCycle(first pairgraph.Pair) []int32 {
	v.clearTrees()
	v.addToTree(pairgraph.Forward, first.Creditor, first.Creditor)
	v.addToTree(pairgraph.Backward, first.Debtor, first.Debtor)
	var starts [2]int
	for {
		forward, backward := v.reached[pairgraph.Forward], v.reached[pairgraph.Backward]
		direction, frontier := pairgraph.Forward, forward[starts[pairgraph.Forward]:]
		if other := backward[starts[pairgraph.Backward]:]; len(other) < len(frontier) {
			direction, frontier = pairgraph.Backward, other
		}
		if len(frontier) == 0 {
			return nil
		}
		starts[direction] += len(frontier)
		if meeting := v.expandFrontier(direction, frontier); meeting != compact.None {
			payers := append(v.tracePath(pairgraph.Forward, meeting), first.Debtor)
			slices.Reverse(payers)
			payers = append(payers, v.tracePath(pairgraph.Backward, meeting)[1:]...)
			return payers[:len(payers)-1]
		}
	}
}

// expandFrontier returns the first participant at which the trees meet, or compact.None.
func (v *fullView) expandFrontier(direction pairgraph.Direction, frontier []int32) int32 {
	for _, participant := range frontier {
		for neighbor := range v.listArcs(participant, direction) {
			if v.parents[neighbor][direction] != 0 {
				continue
			}
			v.addToTree(direction, neighbor, participant)
			if v.parents[neighbor][1-direction] != 0 {
				return neighbor
			}
		}
	}
	return compact.None
}

func (v *fullView) addToTree(direction pairgraph.Direction, participant, parent int32) {
	v.parents[participant][direction] = parent + 1
	v.reached[direction] = append(v.reached[direction], participant)
}

func (v *fullView) tracePath(direction pairgraph.Direction, participant int32) []int32 {
	path := []int32{participant}
	for v.parents[participant][direction]-1 != participant {
		participant = v.parents[participant][direction] - 1
		path = append(path, participant)
	}
	return path
}

func (v *fullView) clearTrees() {
	for direction, participants := range v.reached {
		for _, participant := range participants {
			v.parents[participant][direction] = 0
		}
		v.reached[direction] = participants[:0]
	}
}
