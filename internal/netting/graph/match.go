package graph

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// These limits apply where many debts have one amount. The debts that matching
// then misses are left to the general search.
const (
	matchStepLimit = 64
	// maxEqualKeyCount bounds the indexed debts of one debtor and amount.
	maxEqualKeyCount = 16
)

func hashMatch(debtor int32, amount int64) uint64 {
	return compact.HashPair(uint64(debtor), uint64(amount))
}

// updateMatchIndex rekeys an edge whose capacity has changed from previous.
func (n *Network) updateMatchIndex(index int32, previous int64) {
	edge := n.edges.Get(index)
	if previous > 0 {
		n.matches.Remove(hashMatch(edge.Debtor, previous), index)
	}
	if edge.Capacity == 0 {
		return
	}
	hash, equalCount := hashMatch(edge.Debtor, edge.Capacity), 0
	for range n.matches.Find(hash) {
		equalCount++
	}
	if equalCount < maxEqualKeyCount {
		n.matches.Insert(hash, index)
	}
}

// FindMatchingCycle returns a fundable cycle through an edge, hidden or
// not, whose debts all have the returned amount, or 0 if it finds none.
// Such a cycle discharges a debt with every leg, and the search costs one hash
// look-up for each hop, whatever the participants' degrees.
func (n *Network) FindMatchingCycle(index int32) (Cycle, int64) {
	first := n.edges.Get(index)
	search := matchSearch{network: n, amount: first.Capacity}
	if first.Capacity == 0 || !search.extendPath(index) {
		return Cycle{}, 0
	}
	return search.cycle, search.amount
}

type matchSearch struct {
	network   *Network
	amount    int64
	cycle     Cycle
	debtors   [swap.MaxHops]int32
	stepCount int
}

// extendPath appends an edge to the path and reports whether the path can then be closed.
func (m *matchSearch) extendPath(index int32) bool {
	edge := m.network.GetEdge(index)
	hopIndex := m.cycle.hopCount
	m.debtors[hopIndex] = edge.Debtor
	m.cycle.Append(index)
	if edge.Creditor == m.debtors[0] && m.isFundable() {
		return true
	}
	if m.cycle.hopCount < swap.MaxHops && !slices.Contains(m.debtors[:hopIndex], edge.Creditor) {
		for next := range m.network.matches.Find(hashMatch(edge.Creditor, m.amount)) {
			if candidate := m.network.edges.Get(next); candidate.Debtor != edge.Creditor ||
				candidate.Capacity != m.amount {
				continue
			}
			m.stepCount++
			if m.stepCount > matchStepLimit {
				break
			}
			if m.extendPath(next) {
				return true
			}
		}
	}
	m.cycle.hopCount = hopIndex
	return false
}

func (m *matchSearch) isFundable() bool {
	_, cashLimit := m.network.GetLimits(&m.cycle)
	return cashLimit >= m.amount
}
