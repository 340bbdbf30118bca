package advice

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Work is counted in scanned arcs.
const (
	// runScanLimit bounds one dry run.
	runScanLimit = 5_000_000
	// otherScanLimit bounds one search from the account of another participant, which its receipts have funded.
	otherScanLimit = 8_000
	// hopScanCount is the cost of paying one hop.
	hopScanCount = 60
	// A participant with at least minHubEdgeCount debts gets a hubSearch.
	minHubEdgeCount = 256
)

type receipt struct {
	payee  graph.Account
	amount int64
}

// paidEdge is the first hop of a cycle of hopCount hops.
type paidEdge struct {
	edge     int32
	hopCount int
}

// dryRun settles cycles in rounds, as the finder does. Each round searches from the accounts that have
// become funded, and its receipts arrive when it ends.
type dryRun struct {
	book    *Book
	request *Request
	// queue holds the accounts of the next round.
	queue     []graph.Account
	receipts  []receipt
	scanCount int

	// cleared sums the payments of the request's participant.
	cleared int64
	// minFunds is the least that the account funded has held, and paidEdges holds what searches from it have paid.
	paidEdges []paidEdge
	funded    graph.Account
	minFunds  int64
	// lockCounts holds, for each participant without a mandate, the number of those cycles that it has to lock.
	lockCounts map[int32]int
}

func (b *Book) newDryRun(request *Request) *dryRun {
	if b.hubSearch != nil {
		b.hubSearch.resetDeadEnds()
	}
	return &dryRun{book: b, request: request, lockCounts: map[int32]int{}}
}

// creditAccount adds amount to the funds of account, and queues it if it had no cash.
func (r *dryRun) creditAccount(account graph.Account, amount int64) {
	state, hadCash := r.book.getAccount(account), r.book.network.GetCash(account) > 0
	state.funds = addCapped(state.funds, amount)
	r.book.setAccount(account, state)
	if !hadCash && r.book.network.GetCash(account) > 0 {
		r.queue = append(r.queue, account)
	}
}

func (r *dryRun) settleCycles() {
	for len(r.queue) > 0 && !r.isTruncated() {
		// The participant's own accounts go first, because the scan limit may end the round.
		for _, isOwn := range []bool{true, false} {
			for _, account := range r.queue {
				if (account.Participant == r.request.Participant) == isOwn {
					r.settleAccount(account)
				}
			}
		}
		r.queue = r.queue[:0]
		for _, received := range r.receipts {
			r.creditAccount(received.payee, received.amount)
		}
		r.receipts = r.receipts[:0]
	}
}

// settleAccount pays the cycles that account pays into, short ones first, while it has cash.
func (r *dryRun) settleAccount(account graph.Account) {
	if account.Participant != r.request.Participant {
		r.payCycles(account, compact.None, otherScanLimit)
		return
	}
	if r.book.hubSearch != nil {
		r.payHubCycles(account)
	}
	r.payCycles(account, compact.None, runScanLimit)
}

// payHubCycles is payCycles for a hub. It may miss a few cycles.
func (r *dryRun) payHubCycles(account graph.Account) {
	start, end := r.book.getEdgeRange(account.Participant)
	for hopCount := swap.MinHops; hopCount <= swap.MaxHops; hopCount++ {
		for edge := start; edge < end; edge++ {
			r.scanCount++
			for r.book.problem.Edges[edge].Ledger == account.Ledger && r.canPay(account) {
				cycle, isFound := r.book.hubSearch.findCycle(edge, hopCount, r.request.CycleLedgers[account.Ledger])
				if !isFound {
					break
				}
				r.payCycle(&cycle)
			}
		}
	}
}

// canPay reports whether account has cash, and the run is below its scan limit.
func (r *dryRun) canPay(account graph.Account) bool {
	return r.book.network.GetCash(account) > 0 && !r.isTruncated()
}

func (r *dryRun) isTruncated() bool {
	return r.scanCount >= runScanLimit
}

// mayFillLockWindow reports whether some cycles of the account funded may have to wait for others to be locked.
func (r *dryRun) mayFillLockWindow() bool {
	for _, count := range r.lockCounts {
		if count > MinLockWindow {
			return true
		}
	}
	return false
}

// payCycles pays the cycles that start with edge or, if that is compact.None, with any debt of account.
func (r *dryRun) payCycles(account graph.Account, edge int32, scanLimit int) {
	query := graph.Query{
		Payer: account, Edge: edge, Ledgers: r.request.CycleLedgers[account.Ledger], MinAmount: 1, ScanLimit: scanLimit,
	}
	for r.canPay(account) && (edge == compact.None || r.book.network.GetEdge(edge).Capacity > 0) {
		found := r.book.searcher.FindCycle(query)
		r.scanCount += min(found.ScanCount, query.ScanLimit)
		if found.Outcome != graph.OutcomeFound {
			return
		}
		r.payCycle(&found.Cycle)
	}
}

func (r *dryRun) payCycle(cycle *graph.Cycle) {
	network, edges := r.book.network, cycle.GetEdges()
	debtLimit, cashLimit := network.GetLimits(cycle)
	amount := min(debtLimit, cashLimit)
	r.scanCount += hopScanCount * len(edges)
	if network.GetEdge(edges[0]).GetPayerAccount() == r.funded {
		r.paidEdges = append(r.paidEdges, paidEdge{edges[0], len(edges)})
		for _, index := range edges {
			if payer := network.GetEdge(index).GetPayerAccount(); r.book.selfLocking[payer] {
				r.lockCounts[payer.Participant]++
			}
		}
	}
	for hopIndex, index := range edges {
		edge := network.GetEdge(index)
		r.book.reduceDebt(index, amount)
		if edge.Debtor == r.request.Participant {
			r.cleared = addCapped(r.cleared, amount)
		}
		if network.NeedsCash(cycle, hopIndex) {
			r.debitAccount(edge.GetPayerAccount(), amount, debtLimit)
		}
		if network.NeedsCash(cycle, (hopIndex+1)%len(edges)) {
			r.receipts = append(r.receipts, receipt{edge.GetPayeeAccount(), amount})
		}
	}
}

// debitAccount takes amount for a cycle whose smallest debt is debtLimit.
func (r *dryRun) debitAccount(account graph.Account, amount, debtLimit int64) {
	state := r.book.getAccount(account)
	if state.dust.LimitCash(state.funds) == 0 {
		state.restrictedFunds -= amount
		r.book.setAccount(account, state)
		return
	}
	state.funds -= amount
	if state.funds == 0 && graph.IsDust(amount, debtLimit) {
		state.dust = state.dust.AddCycle(debtLimit)
	}
	r.book.setAccount(account, state)
	if account == r.funded {
		r.minFunds = min(r.minFunds, state.funds)
	}
}
