package finder

import (
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

const (
	// chainSpanMS is the time within which the debts of one chain are expected
	// to be seen. A longer netting window is spent on collecting batches.
	chainSpanMS = 500
	// A debt that adjoins a recent debt of the same amount is probably part of a
	// chain whose rest is late, so it waits for a second window. While a ledger
	// has been silent for stallMS, and as long again, it waits on. maxExtensionMS
	// bounds both, and covers a ledger's failover.
	maxExtensionMS = 1_500
	stallMS        = 400
	// burstDensity is the number of recent edges for each participant from which
	// they form a backlog, in which a short cycle is no evidence of a chain.
	burstDensity = 2
	// maxBurstWaitMS bounds the wait for the end of a burst, beyond the window.
	maxBurstWaitMS = 1_000
	// burstGapMS without a new edge ends a burst.
	burstGapMS = 100
	// similarSizeRatio is how much smaller than an edge the other debts of its chain may be.
	similarSizeRatio = 4
	// recentScanLimit is small because a chain's participants have few recent debts.
	recentScanLimit = 2_000
)

// maturityTimer is the time from which an edge of LayerRecent has waited.
type maturityTimer struct {
	edge       int32
	generation uint32
	// originMS estimates when the debt reached its ledger. Counting from there,
	// the debts of a chain mature together although commit delays differ.
	originMS int64
}

// publishEdge copies an edge's free amount to the network. An edge that gains
// its first capacity waits in LayerRecent. Further capacity closes no new cycle.
func (f *Finder) publishEdge(index int32) {
	record, edge := f.debts.edges.Get(index), f.network.GetEdge(index)
	capacity := record.getCapacity()
	if edge.Capacity == 0 && capacity > 0 {
		f.network.SetLayer(index, graph.LayerRecent)
		record.generation++
		f.schedule.timers[edge.Ledger].Push(maturityTimer{
			edge: index, generation: record.generation,
			originMS: f.nowMS - f.config.Ledgers[edge.Ledger].CommitDelay.Milliseconds(),
		})
		f.schedule.lastArrivalMS = f.nowMS
	}
	if capacity > edge.Capacity {
		f.schedule.arrivals.push(index, capacity-edge.Capacity)
	}
	f.network.SetCapacity(index, capacity)
}

// publishBacklogEdge is publishEdge for a debt that is older than the finder.
func (f *Finder) publishBacklogEdge(index int32) {
	capacity := f.debts.edges.Get(index).getCapacity()
	f.network.SetCapacity(index, capacity)
	if capacity > 0 {
		f.schedule.pending.push(index, capacity)
	}
}

// closeWindow moves recent edges to LayerMature once the oldest has waited for the netting window.
func (f *Finder) closeWindow() {
	windowMS := f.config.NettingWindow.Milliseconds()
	f.matureEdges(f.takeDueEdges(nil, &f.schedule.extensions, f.nowMS-f.getExtensionMS()), true, false)
	oldestMS := int64(math.MaxInt64)
	for ledger := range f.schedule.timers {
		if timers := &f.schedule.timers[ledger]; timers.GetLength() > 0 {
			oldestMS = min(oldestMS, timers.Peek().originMS)
		}
	}
	if oldestMS > f.nowMS-windowMS {
		return
	}
	cutoffMS, timerCount := f.nowMS-min(windowMS, chainSpanMS), f.schedule.getTimerCount()
	isBurst := timerCount >= burstDensity*len(f.participants.names) && f.isBatchSized(timerCount)
	if isBurst {
		if f.nowMS < min(f.schedule.lastArrivalMS+burstGapMS, oldestMS+windowMS+min(2*windowMS, maxBurstWaitMS)) {
			return
		}
		cutoffMS = f.nowMS
	}
	var edges []int32
	for ledger := range f.schedule.timers {
		edges = f.takeDueEdges(edges, &f.schedule.timers[ledger], cutoffMS)
	}
	f.matureEdges(edges, !isBurst, !isBurst && windowMS > 0)
}

func (f *Finder) getExtensionMS() int64 {
	for index := range f.ledgers {
		if f.usableLedgers.Contains(graph.Ledger(index)) && f.nowMS-f.ledgers[index].heardAtMS > stallMS {
			f.schedule.stallEndMS = f.nowMS + stallMS
		}
	}
	if f.nowMS < f.schedule.stallEndMS {
		return maxExtensionMS
	}
	return min(f.config.NettingWindow.Milliseconds(), maxExtensionMS)
}

// takeDueEdges removes the timers up to cutoffMS, and appends their edges that still wait.
func (f *Finder) takeDueEdges(edges []int32, timers *compact.Queue[maturityTimer], cutoffMS int64) []int32 {
	dueCount := 0
	for ; dueCount < timers.GetLength() && timers.Get(dueCount).originMS <= cutoffMS; dueCount++ {
		compact.Prefetch(&f.prefetcher, f.debts.edges.Get(timers.Get(dueCount).edge))
	}
	f.prefetcher.Flush()
	for range dueCount {
		timer := timers.Pop()
		if record := f.debts.edges.Get(timer.edge); record.generation == timer.generation && record.getCapacity() > 0 {
			edges = append(edges, timer.edge)
		}
	}
	return edges
}

// matureEdges queues what is left of edges for the general search.
func (f *Finder) matureEdges(edges []int32, searchesChains, mayExtend bool) {
	for batch := range slices.Chunk(edges, prefetchBatchSize) {
		f.network.PrefetchPayments(&f.prefetcher, batch)
		if searchesChains && f.canStartFlight() {
			f.netRecentChains(batch[:f.limitBatchSize(len(batch))])
		}
		for _, index := range batch {
			switch capacity := f.network.GetEdge(index).Capacity; {
			case capacity == 0:
			case mayExtend && f.network.HasMatchingNeighbor(index):
				f.schedule.extensions.Push(maturityTimer{edge: index, generation: f.debts.edges.Get(index).generation, originMS: f.nowMS})
			default:
				f.network.SetLayer(index, graph.LayerMature)
				f.schedule.pending.push(index, capacity)
			}
		}
	}
}

// netRecentChains plans cycles through edges that consist of recent debts of a
// similar size. Such a cycle is a chain with unequal amounts, and is shorter
// than a path through older debts.
func (f *Finder) netRecentChains(edges []int32) {
	f.netMatchingCycles(edges)
	f.queries = f.queries[:0]
	for _, index := range edges {
		if edge := f.network.GetEdge(index); edge.Capacity > 0 {
			f.queries = append(f.queries, graph.Query{
				Payer: edge.GetPayerAccount(), Edge: index, Layer: graph.LayerRecent,
				MinAmount: max(edge.Capacity/similarSizeRatio, 1), ScanLimit: recentScanLimit,
			})
		}
	}
	f.netQueries()
}
