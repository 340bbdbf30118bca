package advice

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// Snapshot is a copy of the debt graph of all currencies.
type Snapshot struct {
	// Problem has its edges in ascending order of debtors. Its Cash must reveal no more than any participant may learn.
	Problem graph.Problem
	// Dust holds the records that are not zero.
	Dust map[graph.Account]graph.DustRecord
	// RestrictedFunds holds the funds that Problem.Cash lacks because of Dust, rounded down to VisibleBitCount digits.
	RestrictedFunds map[graph.Account]int64
	// UsedLengths holds, by edge with a Capacity of 0, the bit lengths of such funds that have paid it in a dust cycle.
	UsedLengths map[graph.Edge]uint64
	// IsRounded tells, for each element of Problem.Cash, that it is the middle of a range of VisibleBitCount digits.
	IsRounded []bool
	// EscrowCaps holds those that are not zero.
	EscrowCaps map[graph.Account]int64
	// SelfLocking holds the accounts without a mandate.
	SelfLocking map[graph.Account]bool
	// Probed holds the participants whose next cycle may be a probe.
	Probed map[int32]bool
	// HasExposure is true if the finder may round any payer's funds to VisibleBitCount digits.
	HasExposure bool
}

// accountState is the free funds of an account, and what limits their use.
type accountState struct {
	funds int64
	dust  graph.DustRecord
	// restrictedFunds is what is left of Snapshot.RestrictedFunds. It is not part of funds.
	restrictedFunds int64
}

// change holds the previous capacity of edge or, if that is compact.None, the previous state of account.
type change struct {
	edge     int32
	capacity int64
	account  graph.Account
	state    accountState
}

// Book answers requests about one snapshot. It is not safe for concurrent use.
type Book struct {
	// An edge has the same index in problem and in network.
	problem  *graph.Problem
	network  *graph.Network
	searcher *graph.Searcher
	// dustyAccounts holds the accounts that have a dust record. The funds of any other equal its cash in network.
	dustyAccounts map[graph.Account]accountState
	// isRounded, escrowCaps, selfLocking, probed and hasExposure are those of the snapshot.
	isRounded   []bool
	escrowCaps  map[graph.Account]int64
	selfLocking map[graph.Account]bool
	probed      map[int32]bool
	hasExposure bool
	// While showsRestrictedFunds is true, network has the restrictedFunds of those restrictedAccounts that lack cash.
	showsRestrictedFunds bool
	restrictedAccounts   []graph.Account
	usedLengths          map[graph.Edge]uint64
	// hubSearch is set during the request of a hub.
	hubSearch *hubSearch
	// changes is the undo log.
	changes []change
}

// NewBook takes over snapshot.
func NewBook(snapshot *Snapshot) *Book {
	problem := &snapshot.Problem
	b := &Book{problem: problem, network: problem.NewNetwork(), dustyAccounts: map[graph.Account]accountState{}}
	b.searcher = graph.NewSearcher(b.network)
	b.isRounded, b.escrowCaps, b.selfLocking = snapshot.IsRounded, snapshot.EscrowCaps, snapshot.SelfLocking
	b.probed, b.hasExposure = snapshot.Probed, snapshot.HasExposure
	for _, edge := range problem.Edges {
		b.network.AddEdge(edge)
	}
	for account, dust := range snapshot.Dust {
		b.storeAccount(account, accountState{b.network.GetCash(account), dust, snapshot.RestrictedFunds[account]})
	}
	b.restrictedAccounts, b.usedLengths = slices.Collect(maps.Keys(snapshot.RestrictedFunds)), snapshot.UsedLengths
	return b
}

func (b *Book) getAccount(account graph.Account) accountState {
	if state, isDusty := b.dustyAccounts[account]; isDusty {
		return state
	}
	return accountState{funds: b.network.GetCash(account)}
}

func (b *Book) storeAccount(account graph.Account, state accountState) {
	cash := state.dust.LimitCash(state.funds)
	if cash == 0 && b.showsRestrictedFunds {
		cash = state.restrictedFunds
	}
	b.network.SetCash(account, cash)
	if state.dust == (graph.DustRecord{}) {
		delete(b.dustyAccounts, account)
	} else {
		b.dustyAccounts[account] = state
	}
}

// setAccount is storeAccount with an entry in the undo log.
func (b *Book) setAccount(account graph.Account, state accountState) {
	b.changes = append(b.changes, change{edge: compact.None, account: account, state: b.getAccount(account)})
	b.storeAccount(account, state)
}

func (b *Book) reduceDebt(edge int32, amount int64) {
	capacity := b.network.GetEdge(edge).Capacity
	b.changes = append(b.changes, change{edge: edge, capacity: capacity})
	b.network.SetCapacity(edge, capacity-amount)
}

// removeDebts takes debtor out of every cycle, and returns the number of its edges.
func (b *Book) removeDebts(debtor int32) (edgeCount int) {
	start, end := b.getEdgeRange(debtor)
	for index := start; index < end; index++ {
		b.reduceDebt(index, b.network.GetEdge(index).Capacity)
	}
	return int(end - start)
}

// hasLockWindow reports whether participant has a debt on a ledger on which it has no mandate.
func (b *Book) hasLockWindow(participant int32) bool {
	for ledger := range graph.Ledger(b.problem.LedgerCount) {
		if b.selfLocking[graph.Account{Participant: participant, Ledger: ledger}] {
			return true
		}
	}
	return false
}

// undoChanges undoes all but the first keptCount changes.
func (b *Book) undoChanges(keptCount int) {
	for _, undone := range slices.Backward(b.changes[keptCount:]) {
		if undone.edge == compact.None {
			b.storeAccount(undone.account, undone.state)
		} else {
			b.network.SetCapacity(undone.edge, undone.capacity)
		}
	}
	b.changes = b.changes[:keptCount]
}

// getEdgeRange returns the indexes of the edges that debtor owes.
func (b *Book) getEdgeRange(debtor int32) (start, end int32) {
	findFirst := func(participant int32) int32 {
		index, _ := slices.BinarySearchFunc(b.problem.Edges, participant,
			func(edge graph.Edge, target int32) int { return cmp.Compare(edge.Debtor, target) })
		return int32(index)
	}
	return findFirst(debtor), findFirst(debtor + 1)
}

func (b *Book) sumDebts(account graph.Account) (sum int64) {
	for index, end := b.getEdgeRange(account.Participant); index < end; index++ {
		if edge := b.network.GetEdge(index); edge.Ledger == account.Ledger {
			sum = addCapped(sum, edge.Capacity)
		}
	}
	return sum
}
