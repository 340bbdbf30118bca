// Package graph holds the graph algorithms of multilateral netting: the
// search for one fundable cycle, the maximum circulation, and its decomposition
// into cycles. It knows nothing of obligations, clocks or I/O, and it is
// deterministic.
//
// A cycle is fundable if it has at most swap.MaxHops hops and distinct
// participants, and each payer either has cash on the ledger of its outgoing hop
// or, with set-off, is paid on that same ledger.
package graph

import (
	"iter"
	"math"
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Ledger is a ledger's index, which is its ID minus one.
type Ledger uint8

// LedgerSet has bit i set if it contains the Ledger i.
type LedgerSet uint64

// AllLedgers contains every ledger.
const AllLedgers = ^LedgerSet(0)

// AsSet returns the set that contains only l.
func (l Ledger) AsSet() LedgerSet {
	return 1 << (l & 63)
}

// Contains reports whether ledger is in s.
func (s LedgerSet) Contains(ledger Ledger) bool {
	return s&ledger.AsSet() != 0
}

// GetFirst returns the lowest ledger of a set that is not empty.
func (s LedgerSet) GetFirst() Ledger {
	return Ledger(bits.TrailingZeros64(uint64(s)))
}

// GetCount returns the number of ledgers in s.
func (s LedgerSet) GetCount() int {
	return bits.OnesCount64(uint64(s))
}

// ListLedgers visits the ledgers of s in ascending order.
func (s LedgerSet) ListLedgers() iter.Seq[Ledger] {
	return func(yield func(Ledger) bool) {
		for rest := s; rest != 0 && yield(rest.GetFirst()); rest &= rest - 1 {
		}
	}
}

// Account identifies one participant's funds on one ledger.
type Account struct {
	Participant int32
	Ledger      Ledger
}

// Edge is everything that Debtor owes Creditor on one ledger.
type Edge struct {
	// Capacity is the amount that new cycles may use. Searches ignore an edge without capacity.
	Capacity         int64
	Debtor, Creditor int32
	Ledger           Ledger
}

// GetPayerAccount returns the account that pays the edge.
func (e Edge) GetPayerAccount() Account {
	return Account{e.Debtor, e.Ledger}
}

// GetPayeeAccount returns the account that the edge pays.
func (e Edge) GetPayeeAccount() Account {
	return Account{e.Creditor, e.Ledger}
}

// Cycle lists edges in payment order.
type Cycle struct {
	edges    [swap.MaxHops]int32
	hopCount uint8
}

// Append adds an edge to a cycle of fewer than swap.MaxHops hops.
func (c *Cycle) Append(edge int32) {
	c.edges[c.hopCount] = edge
	c.hopCount++
}

// GetEdges returns the edges. The result aliases c.
func (c *Cycle) GetEdges() []int32 {
	return c.edges[:c.hopCount]
}

type direction uint8

const (
	forward direction = iota
	backward
)

// arc is an edge as seen from one endpoint. It repeats what a search filters
// on, so that scanning a participant's edges reads one contiguous block.
type arc struct {
	neighbor, edge int32
	magnitude      magnitude
	ledger         Ledger
}

// magnitude is an amount rounded down to 8 significant bits. It preserves order.
type magnitude uint16

func getMagnitude(amount int64) magnitude {
	return magnitude(math.Float32bits(float32(amount)) >> 16)
}

type edgeRecord struct {
	Edge
	// positions holds the indexes of the edge's arcs in its endpoints' lists, by direction.
	positions [2]int32
	// A hidden edge has no arcs, so only FindMatchingCycle uses it.
	isHidden bool
}

func (e *edgeRecord) isLinked() bool {
	return e.Capacity > 0 && !e.isHidden
}

func (e *edgeRecord) getEndpoint(side direction) int32 {
	if side == forward {
		return e.Debtor
	}
	return e.Creditor
}

type participantRecord struct {
	arcs [2]compact.List
	// funded holds the ledgers with cash of at least Network.fundedAmount. It
	// spares most searches the cash itself.
	funded LedgerSet
}

// Network is a debt graph with the cash of its accounts. It holds no pointer
// for each edge or participant. Searches may read it concurrently.
type Network struct {
	ledgerCount  int
	setOff       bool
	edges        compact.Slab[edgeRecord]
	participants []participantRecord
	arcs         compact.Arena[arc]
	// linkCount counts the calls of linkEdge. While it is constant, no cycle appears.
	linkCount int
	// cash has ledgerCount elements for each participant.
	cash []int64
	// fundedAmount is at most the MinAmount of any query.
	fundedAmount int64
	// matches indexes the edges with capacity by debtor and capacity.
	matches compact.HashIndex
}

// GetCash returns the amount that new cycles may take from account.
func (n *Network) GetCash(account Account) int64 {
	return n.getCashRow(account.Participant)[account.Ledger]
}

// SetCash sets the amount that new cycles may take from account.
func (n *Network) SetCash(account Account, amount int64) {
	n.getCashRow(account.Participant)[account.Ledger] = amount
	record := &n.participants[account.Participant]
	record.funded &^= account.Ledger.AsSet()
	if amount >= n.fundedAmount {
		record.funded |= account.Ledger.AsSet()
	}
}

func (n *Network) setFundedAmount(amount int64) {
	n.fundedAmount = amount
	for participant := range int32(len(n.participants)) {
		for ledger, cash := range n.getCashRow(participant) {
			n.SetCash(Account{participant, Ledger(ledger)}, cash)
		}
	}
}

func (n *Network) getCashRow(participant int32) []int64 {
	return n.cash[int(participant)*n.ledgerCount:][:n.ledgerCount]
}

// AddEdge returns the index of a new edge.
func (n *Network) AddEdge(edge Edge) int32 {
	return n.addRecord(edgeRecord{Edge: edge})
}

func (n *Network) addRecord(edge edgeRecord) int32 {
	capacity := edge.Capacity
	edge.Capacity = 0
	index := n.edges.Add(edge)
	n.SetCapacity(index, capacity)
	return index
}

// GetEdge returns the edge at an index below getEdgeCount.
func (n *Network) GetEdge(index int32) Edge {
	return n.edges.Get(index).Edge
}

// getEdgeCount returns the number of edges, with or without capacity.
func (n *Network) getEdgeCount() int32 {
	return n.edges.GetSlotCount()
}

// SetCapacity changes the capacity of an edge.
func (n *Network) SetCapacity(index int32, capacity int64) {
	edge := n.edges.Get(index)
	previous := edge.Capacity
	if capacity == previous {
		return
	}
	edge.Capacity = capacity
	n.updateMatchIndex(index, previous)
	switch {
	case edge.isHidden:
	case previous == 0:
		n.linkEdge(index)
	case capacity == 0:
		n.unlinkEdge(index)
	case getMagnitude(previous) != getMagnitude(capacity):
		for side := range backward + 1 {
			n.getArcs(edge.getEndpoint(side), side)[edge.positions[side]].magnitude = getMagnitude(capacity)
		}
	}
}

func (n *Network) setHidden(index int32, isHidden bool) {
	edge := n.edges.Get(index)
	if edge.isHidden == isHidden {
		return
	}
	if edge.isLinked() {
		n.unlinkEdge(index)
	}
	edge.isHidden = isHidden
	if edge.isLinked() {
		n.linkEdge(index)
	}
}

// NeedsCash reports whether the payer of the hop at hopIndex pays with cash, and not by set-off.
func (n *Network) NeedsCash(cycle *Cycle, hopIndex int) bool {
	edges := cycle.GetEdges()
	previous := edges[(hopIndex+len(edges)-1)%len(edges)]
	return !n.setOff || n.edges.Get(previous).Ledger != n.edges.Get(edges[hopIndex]).Ledger
}

// GetLimits returns the least capacity on cycle and the least cash of the
// accounts that it draws on. The cycle's amount is at most the smaller one.
func (n *Network) GetLimits(cycle *Cycle) (debtLimit, cashLimit int64) {
	debtLimit, cashLimit = math.MaxInt64, math.MaxInt64
	for hopIndex, index := range cycle.GetEdges() {
		edge := n.edges.Get(index)
		debtLimit = min(debtLimit, edge.Capacity)
		if n.NeedsCash(cycle, hopIndex) {
			cashLimit = min(cashLimit, n.GetCash(edge.GetPayerAccount()))
		}
	}
	return debtLimit, cashLimit
}

// PayCycle subtracts amount from the edges of cycle and from the cash of its
// payers. It passes each account that is due to receive amount to credit.
func (n *Network) PayCycle(cycle *Cycle, amount int64, credit func(payee Account)) {
	for hopIndex, index := range cycle.GetEdges() {
		edge := n.GetEdge(index)
		n.SetCapacity(index, edge.Capacity-amount)
		if n.NeedsCash(cycle, hopIndex) {
			n.SetCash(edge.GetPayerAccount(), n.GetCash(edge.GetPayerAccount())-amount)
		}
		if n.NeedsCash(cycle, (hopIndex+1)%int(cycle.hopCount)) {
			credit(edge.GetPayeeAccount())
		}
	}
}

// isSimpleCycle reports whether the edges of cycle form a ring of distinct participants.
func (n *Network) isSimpleCycle(cycle *Cycle) bool {
	var debtors [swap.MaxHops]int32
	edges := cycle.GetEdges()
	payee := n.edges.Get(edges[len(edges)-1]).Creditor
	for hopIndex, index := range edges {
		edge := n.edges.Get(index)
		for _, earlier := range debtors[:hopIndex] {
			if earlier == edge.Debtor {
				return false
			}
		}
		if edge.Debtor != payee {
			return false
		}
		debtors[hopIndex], payee = edge.Debtor, edge.Creditor
	}
	return true
}

func (n *Network) getArcs(participant int32, side direction) []arc {
	return n.arcs.Get(n.participants[participant].arcs[side])
}

func (n *Network) linkEdge(index int32) {
	n.linkCount++
	edge := n.edges.Get(index)
	for side := range backward + 1 {
		list := &n.participants[edge.getEndpoint(side)].arcs[side]
		position := list.GetLength()
		n.arcs.Resize(list, position+1)[position] = arc{
			neighbor:  edge.getEndpoint(1 - side),
			edge:      index,
			magnitude: getMagnitude(edge.Capacity),
			ledger:    edge.Ledger,
		}
		edge.positions[side] = int32(position)
	}
}

func (n *Network) unlinkEdge(index int32) {
	edge := n.edges.Get(index)
	for side := range backward + 1 {
		list := &n.participants[edge.getEndpoint(side)].arcs[side]
		arcs := n.arcs.Get(*list)
		last := arcs[len(arcs)-1]
		arcs[edge.positions[side]] = last
		n.edges.Get(last.edge).positions[side] = edge.positions[side]
		n.arcs.Resize(list, len(arcs)-1)
	}
}
