package finder

import (
	"math"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// Work is counted in the unit of graph.Query.ScanLimit, a few nanoseconds.
const (
	// planWorkLimit keeps one call of Plan to a few milliseconds.
	planWorkLimit = 400_000
	// legWork is the cost of a hash look-up that misses the cache, or of planning one leg.
	legWork = 100
	// firstScanLimit keeps a search around hubs from delaying the other debts.
	firstScanLimit = 50_000
	// finalScanLimit exceeds the breadth-first search of any graph that fits in
	// memory. It only stops the enumeration of paths in a graph built to defeat it.
	finalScanLimit = 200_000_000
	// minSearchBatchSize keeps the workers busy even with the costliest searches.
	minSearchBatchSize = 8
	// A cycle of mature edges takes several times the legs for each debt that it
	// discharges, so such cycles start only below half the in-flight limit. When
	// the cluster slows down, they yield to matching cycles. So that they cannot
	// starve, they get one batch after being refused matureTurnInterval times.
	matureTurnInterval = 16
)

// schedule holds the searches that are due, in order of priority.
type schedule struct {
	// arrivals holds edges that grew, for a search by equal amount.
	arrivals workQueue
	// timers holds the edges of LayerRecent, by ledger, oldest first.
	timers        []compact.Queue[maturityTimer]
	lastArrivalMS int64
	// extensions holds the edges of LayerRecent that wait beyond the window.
	extensions compact.Queue[maturityTimer]
	stallEndMS int64
	// pending holds mature edges, and accounts holds accounts that got cash or
	// were unblocked, for a search up to firstScanLimit.
	pending, accounts workQueue
	// deferred holds mature edges for an exhaustive search.
	deferred workQueue

	// work is the cost of the current call of Plan.
	work             int
	refusedTurnCount int
}

func newSchedule(ledgerCount int) schedule {
	return schedule{timers: make([]compact.Queue[maturityTimer], ledgerCount)}
}

func (s *schedule) getLength() int {
	return s.arrivals.getLength() + s.getTimerCount() + s.extensions.GetLength() + s.getMatureLength()
}

func (s *schedule) getTimerCount() (count int) {
	for ledger := range s.timers {
		count += s.timers[ledger].GetLength()
	}
	return count
}

func (s *schedule) getMatureLength() int {
	return s.pending.getLength() + s.accounts.getLength() + s.deferred.getLength()
}

// HasWork reports whether Plan can make progress without new input or the passing of time.
func (f *Finder) HasWork() bool {
	switch {
	case !f.canStartFlight():
		return false
	case f.schedule.arrivals.getLength() > 0:
		return true
	case !f.canStartMatureFlight():
		return false
	case f.canSearchPending():
		return true
	case len(f.batch.cycles) > 0:
		return !f.isAwaitingReceipts()
	default:
		return !f.batch.hasPlan() && f.schedule.getMatureLength() > 0
	}
}

func (f *Finder) canStartFlight() bool {
	return f.isActive && f.flights.count < f.config.MaxInFlight
}

func (f *Finder) canStartMatureFlight() bool {
	return f.isActive && 2*f.flights.count < f.config.MaxInFlight
}

func (f *Finder) canContinue() bool {
	return f.schedule.work < planWorkLimit && f.canStartFlight()
}

// planFlights returns the flights that it starts. The result is valid until the next call.
func (f *Finder) planFlights(nowMS int64) []*flight {
	f.nowMS, f.schedule.work, f.flights.started = nowMS, 0, f.flights.started[:0]
	f.expireFlights()
	f.advanceBackOffs()
	if f.schedule.refusedTurnCount >= matureTurnInterval && f.canStartFlight() {
		f.netMatureBatch()
	}
	for f.schedule.arrivals.getLength() > 0 && f.canContinue() {
		f.netMatchingCycles(f.popEdges(&f.schedule.arrivals, prefetchBatchSize))
	}
	f.closeWindow()
	if f.schedule.refusedTurnCount++; f.canContinue() {
		f.startJobIfDue()
	}
	for f.canContinue() && f.canStartMatureFlight() && f.netMatureBatch() {
	}
	return f.flights.started
}

// limitBatchSize keeps a batch, in which each element may start a flight, within the in-flight limit.
func (f *Finder) limitBatchSize(size int) int {
	return min(size, f.config.MaxInFlight-f.flights.count)
}

// popEdges takes a batch from queue. The result is valid until the next call.
func (f *Finder) popEdges(queue *workQueue, size int) []int32 {
	f.edges = f.edges[:0]
	for range min(f.limitBatchSize(size), queue.getLength()) {
		f.edges = append(f.edges, queue.pop())
	}
	return f.edges
}

// netMatchingCycles plans a cycle of equal amounts through each of edges that has one.
func (f *Finder) netMatchingCycles(edges []int32) {
	f.prefetchFlights(f.network.PrefetchMatchingCycles(&f.prefetcher, edges))
	for _, index := range edges {
		cycle, amount := f.network.FindMatchingCycle(index, f.getCycleLedgers(f.network.GetEdge(index).Ledger))
		if f.schedule.work += legWork; amount > 0 {
			f.startFlight(&cycle, amount)
		}
	}
}

// netMatureBatch serves the queues and the batch plan in order of priority. It reports false if none is ready.
func (f *Finder) netMatureBatch() bool {
	schedule := &f.schedule
	schedule.refusedTurnCount = 0
	switch {
	case f.canSearchPending():
		f.netEdges(&schedule.pending, firstScanLimit)
		if !f.batch.hasPlan() {
			f.netAccounts()
		}
	case f.batch.hasPlan():
		return f.followPlan()
	case schedule.accounts.getLength() > 0:
		f.netAccounts()
	case schedule.deferred.getLength() > 0:
		before := schedule.work
		f.netEdges(&schedule.deferred, finalScanLimit)
		f.batch.deferredWork += schedule.work - before
	default:
		return false
	}
	return true
}

// getSearchBatchSize sizes a batch from queue to about planWorkLimit. The cost
// of a search differs by orders of magnitude between graphs and between queues.
func (f *Finder) getSearchBatchSize(queue *workQueue) int {
	return min(f.pool.GetBatchSize(), max(planWorkLimit/max(queue.meanWork, 1), minSearchBatchSize))
}

// netEdges plans one cycle through each edge of a batch from queue, and queues an edge again if it may have more.
func (f *Finder) netEdges(queue *workQueue, scanLimit int) {
	edges := f.popEdges(queue, f.getSearchBatchSize(queue))
	f.netMatchingCycles(edges)
	f.queries = f.queries[:0]
	for _, index := range edges {
		if edge := f.network.GetEdge(index); edge.Capacity > 0 && edge.Layer == graph.LayerMature {
			f.queries = append(f.queries, graph.Query{
				Payer: edge.GetPayerAccount(), Edge: index, MinAmount: 1, ScanLimit: scanLimit,
			})
		}
	}
	for position, result := range f.netQueuedQueries(queue) {
		index := f.queries[position].Edge
		if capacity := f.network.GetEdge(index).Capacity; result.Outcome == graph.OutcomeFound && capacity > 0 {
			queue.push(index, capacity)
		} else if result.Outcome == graph.OutcomeLimited && scanLimit < finalScanLimit {
			f.schedule.deferred.push(index, capacity)
		}
	}
}

// netAccounts plans one cycle that each of a batch of queued accounts pays into.
func (f *Finder) netAccounts() {
	f.queries = f.queries[:0]
	for range min(f.limitBatchSize(f.getSearchBatchSize(&f.schedule.accounts)), f.schedule.accounts.getLength()) {
		account := f.getAccountAt(f.schedule.accounts.pop())
		f.queries = append(f.queries, graph.Query{
			Payer: account, Edge: compact.None, MinAmount: 1, ScanLimit: firstScanLimit,
		})
	}
	for position, result := range f.netQueuedQueries(&f.schedule.accounts) {
		if account := f.queries[position].Payer; result.Outcome == graph.OutcomeFound {
			f.queueAccount(account)
		} else if result.Outcome == graph.OutcomeLimited {
			for index := range f.network.ListEdges(account) {
				f.schedule.deferred.push(index, f.network.GetEdge(index).Capacity)
			}
		}
	}
}

// netQueuedQueries is netQueries for elements of queue, whose mean cost it records.
func (f *Finder) netQueuedQueries(queue *workQueue) []graph.Result {
	before := f.schedule.work
	results := f.netQueries()
	if len(results) > 0 {
		queue.meanWork = (queue.meanWork + (f.schedule.work-before)/len(results)) / 2
	}
	return results
}

// netQueries runs f.queries together, then starts each cycle that the ones before it have left intact.
func (f *Finder) netQueries() []graph.Result {
	for index := range f.queries {
		f.queries[index].Ledgers = f.getCycleLedgers(f.queries[index].Payer.Ledger)
	}
	results := f.pool.FindCycles(f.queries)
	f.edges = graph.ListFoundEdges(f.edges[:0], results)
	f.prefetchFlights(f.edges)
	for index := range results {
		result := &results[index]
		if f.schedule.work += result.ScanCount; result.Outcome == graph.OutcomeFound && f.canStartFlight() && f.network.IsCurrent(result) {
			f.startFlight(&result.Cycle, math.MaxInt64)
		}
	}
	return results
}
