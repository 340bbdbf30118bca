package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// A cycle whose postings all have one amount discharges an obligation with every
// leg. Finding it costs one hash look-up for each hop, whatever the participants' degrees.
//
// These limits apply where many postings have one amount. Those that matching
// then misses are left to the general search.
const (
	matchStepLimit = 64
	// maxEqualKeyCount bounds the indexed postings of one participant and amount.
	maxEqualKeyCount = 16
)

func hashPosting(participant int32, amount int64) uint64 {
	return compact.HashPair(uint64(participant), uint64(amount))
}

// getParty returns the debtor for direction 0, and the creditor for direction 1.
func (p *posting) getParty(direction int32) int32 {
	if direction == 0 {
		return p.Debtor
	}
	return p.Creditor
}

func (w *windowState) prefetchIndex(prefetcher *compact.Prefetcher, pair pairgraph.Pair, amount int64) {
	w.index.Prefetch(prefetcher, hashPosting(pair.Debtor, amount))
	w.index.Prefetch(prefetcher, hashPosting(pair.Creditor, amount))
}

// indexPosting makes a new posting a candidate if it has a neighbor on both sides.
func (w *windowState) indexPosting(index int32) {
	added := w.postings.Get(index)
	added.hasEqual = true
	var hasNeighbor [2]bool
	for direction := range int32(2) {
		party, equalCount := added.getParty(direction), 0
		hash := hashPosting(party, added.amount)
		for entry := range w.index.Find(hash) {
			other := w.postings.Get(entry / 2)
			if other.amount != added.amount || other.getParty(entry%2) != party {
				continue
			}
			equalCount++
			if entry%2 != direction {
				hasNeighbor[direction], added.hasNeighbor, other.hasNeighbor = true, true, true
			}
		}
		added.isIndexed[direction] = equalCount < maxEqualKeyCount
		if added.isIndexed[direction] {
			w.index.Insert(hash, 2*index+direction)
		}
	}
	if hasNeighbor[0] && hasNeighbor[1] {
		w.candidates.Push(index, added.amount)
	}
}

func (w *windowState) unindexPosting(index int32) {
	removed := w.postings.Get(index)
	for direction := range int32(2) {
		if removed.isIndexed[direction] {
			w.index.Remove(hashPosting(removed.getParty(direction), removed.amount), 2*index+direction)
		}
	}
	removed.amount, removed.isIndexed = 0, [2]bool{}
}

// netMatchingCycles plans the cycles of equal amounts that new postings have completed.
func (f *Finder) netMatchingCycles() {
	candidates := &f.window.candidates
	for candidates.GetLength() > 0 && (!f.isActive || f.hasCapacity(shareAll)) {
		index := candidates.popElement(false)
		match := matchSearch{finder: f, amount: f.window.postings.Get(index).amount}
		if match.amount == 0 || !f.isActive || !match.extendPath(index) {
			continue
		}
		f.startCycle(&match.route, match.amount, match.amount)
		for _, matched := range match.indexes[:match.route.HopCount] {
			f.window.unindexPosting(matched)
		}
	}
}

type matchSearch struct {
	finder    *Finder
	amount    int64
	route     Route
	indexes   [swap.MaxHops]int32
	stepCount int
}

// extendPath appends a posting to the route, and reports whether the route can then be closed.
func (m *matchSearch) extendPath(index int32) bool {
	window := &m.finder.window
	last := window.postings.Get(index)
	m.indexes[m.route.HopCount] = index
	m.route.addHop(last.getPayer())
	if last.Creditor == m.route.Payers[0] && min(m.finder.getRouteLimits(&m.route)) >= m.amount {
		return true
	}
	if m.route.HopCount < swap.MaxHops && !slices.Contains(m.route.GetPayers(), last.Creditor) {
		for entry := range window.index.Find(hashPosting(last.Creditor, m.amount)) {
			next := window.postings.Get(entry / 2)
			if entry%2 != 0 || next.Debtor != last.Creditor || next.amount != m.amount {
				continue
			}
			m.stepCount++
			if m.stepCount > matchStepLimit {
				break
			}
			if m.extendPath(entry / 2) {
				return true
			}
		}
	}
	m.route.HopCount--
	return false
}
