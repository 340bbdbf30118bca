// Package offline plans the netting of a fixed set of obligations without a
// cluster. Every cycle settles before the next one starts. It performs no I/O,
// and its result does not depend on the number of workers.
package offline

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Config holds the parameters of a Book.
type Config struct {
	// Currencies holds the currency of ledger N at index N-1, and has at most 64 elements.
	Currencies []string
	SetOff     bool
	// WorkerCount is the number of goroutines that search.
	WorkerCount int
}

type obligation struct {
	remainder int64
	// idEnd is the end of the obligation's ID in Book.ids, which follows the previous obligation's.
	idEnd int
	// next is the next obligation of the same pair, or compact.None.
	next int32
}

// pair holds the obligations of one debtor to one creditor on one ledger.
type pair struct {
	total            money.Total
	debtor, creditor int32
	// oldest is the first obligation with a remainder.
	oldest, newest int32
	ledger         graph.Ledger
}

func (p *pair) getCapacity() int64 {
	return p.total.GetCapped(swap.MaxAmount)
}

// Book holds obligations and balances. Participants are numbered from 0 in order of first use.
type Book struct {
	config       Config
	participants compact.StringSet
	// balances has one element for each participant and ledger.
	balances       []int64
	obligations    compact.Slab[obligation]
	ids            []byte
	pairs          compact.Slab[pair]
	pairsByParties compact.HashIndex
	// hopLimitedBounds holds the results of GetHopLimitedBound, by currency.
	hopLimitedBounds map[string]money.Total
}

// NewBook returns an empty book.
func NewBook(config Config) *Book {
	return &Book{config: config, hopLimitedBounds: map[string]money.Total{}}
}

// ListParticipants returns the participants' names, by number.
func (b *Book) ListParticipants() []string {
	names := make([]string, b.participants.GetCount())
	for number := range names {
		names[number] = b.participants.GetString(int32(number))
	}
	return names
}

func (b *Book) internParticipant(name string) int32 {
	number, isAdded := b.participants.AddString(name)
	if isAdded {
		b.balances = append(b.balances, make([]int64, len(b.config.Currencies))...)
	}
	return number
}

func (b *Book) getBalance(account graph.Account) *int64 {
	return &b.balances[int(account.Participant)*len(b.config.Currencies)+int(account.Ledger)]
}

// SetBalance sets the opening balance of an account.
func (b *Book) SetBalance(ledgerID uint32, participant string, balance int64) {
	account := graph.Account{Participant: b.internParticipant(participant), Ledger: graph.Ledger(ledgerID - 1)}
	*b.getBalance(account) = balance
}

// AddObligation adds a debt, which is paid after the earlier ones of its pair.
// It returns the numbers of its parties.
func (b *Book) AddObligation(ledgerID uint32, id, debtor, creditor string, amount int64) (int32, int32) {
	b.ids = append(b.ids, id...)
	index := b.obligations.Add(obligation{remainder: amount, idEnd: len(b.ids), next: compact.None})
	owner := b.internPair(graph.Ledger(ledgerID-1), b.internParticipant(debtor), b.internParticipant(creditor))
	if owner.oldest == compact.None {
		owner.oldest = index
	} else {
		b.obligations.Get(owner.newest).next = index
	}
	owner.newest = index
	owner.total.Add(amount)
	return owner.debtor, owner.creditor
}

func (b *Book) internPair(ledger graph.Ledger, debtor, creditor int32) *pair {
	hash := compact.HashPair(uint64(debtor)<<8|uint64(ledger), uint64(creditor))
	for index := range b.pairsByParties.Find(hash) {
		if found := b.pairs.Get(index); found.debtor == debtor && found.creditor == creditor && found.ledger == ledger {
			return found
		}
	}
	index := b.pairs.Add(pair{debtor: debtor, creditor: creditor, ledger: ledger, oldest: compact.None})
	b.pairsByParties.Insert(hash, index)
	return b.pairs.Get(index)
}

func (b *Book) getID(index int32) []byte {
	start := 0
	if index > 0 {
		start = b.obligations.Get(index - 1).idEnd
	}
	return b.ids[start:b.obligations.Get(index).idEnd]
}

// BuildProblem returns the open debts in the currency of a ledger, with the current balances.
// A pair that owes more than swap.MaxAmount has several edges.
func (b *Book) BuildProblem(ledgerID uint32) *graph.Problem {
	problem, pairIndexes := b.buildProblem(b.config.Currencies[ledgerID-1])
	for edgeIndex, pairIndex := range pairIndexes {
		edge, rest := problem.Edges[edgeIndex], b.pairs.Get(pairIndex).total
		for rest.Add(-edge.Capacity); rest != (money.Total{}); rest.Add(-edge.Capacity) {
			edge.Capacity = rest.GetCapped(swap.MaxAmount)
			problem.Edges = append(problem.Edges, edge)
		}
	}
	return problem
}

// buildProblem has one edge of at most swap.MaxAmount for each pair, and also returns the index of each in b.pairs.
func (b *Book) buildProblem(currency string) (problem *graph.Problem, pairIndexes []int32) {
	problem = &graph.Problem{
		ParticipantCount: b.participants.GetCount(), LedgerCount: len(b.config.Currencies), SetOff: b.config.SetOff,
		Edges: make([]graph.Edge, 0, b.pairs.GetCount()), Cash: slices.Clone(b.balances),
	}
	for index := range b.pairs.GetSlotCount() {
		if open := b.pairs.Get(index); b.config.Currencies[open.ledger] == currency && open.getCapacity() > 0 {
			problem.Edges = append(problem.Edges, graph.Edge{
				Capacity: open.getCapacity(), Debtor: open.debtor, Creditor: open.creditor, Ledger: open.ledger,
			})
			pairIndexes = append(pairIndexes, index)
		}
	}
	return problem, pairIndexes
}
