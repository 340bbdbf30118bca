package graph

import (
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	// thresholdStepBits makes each threshold a quarter of the one before.
	thresholdStepBits = 2
	// Edges that found no cycle at one threshold are searched again at the next
	// only if it adds at least 1/retryRatio as many edges.
	retryRatio = 2
	// cutScanLimit leaves the rare costlier searches to the finder.
	cutScanLimit = 50_000
	// A large network is cut in batches of one query for every edgesPerCutQuery
	// edges. They exceed the finder's, because no new debt waits for their end.
	edgesPerCutQuery = 200
	maxCutBatchSize  = 2048
	partCycleCount   = 2048
	maxRoundCount    = 16
)

// cutter decomposes a circulation into fundable cycles, and subtracts them from its problem.
//
// What it cannot cut is a set of cycles that are too long. The largest edges
// are therefore cut first, while many small ones remain to close their cycles.
type cutter struct {
	problem     *Problem
	workerCount int
	// receipts, indexed like Problem.Cash, become cash at the end of a round.
	receipts []int64
	// value is the total of all cycles so far, and cycles holds those not yet emitted.
	value        float64
	cycles       []PlannedCycle
	emit         func([]PlannedCycle)
	isRoundStart bool

	// network has the amounts to cut as its capacities. Edges below threshold are hidden.
	network   *Network
	threshold int64
	// originals maps an edge of network to its index in Problem.Edges.
	originals  []int32
	pool       *Pool
	prefetcher compact.Prefetcher
}

// loadEdges replaces the network by one with the positive amounts, which are indexed like Problem.Edges.
func (c *cutter) loadEdges(amounts []int64) {
	c.network, c.originals = c.problem.NewNetwork(), nil
	c.pool = NewPool(c.network, c.workerCount)
	for index, amount := range amounts {
		if amount > 0 {
			c.originals = append(c.originals, int32(index))
		}
	}
	for batch := range slices.Chunk(c.originals, maxBatchSize) {
		for _, index := range batch {
			c.network.prefetchMatch(&c.prefetcher, c.problem.Edges[index].Debtor, amounts[index])
		}
		c.prefetcher.Flush()
		for _, index := range batch {
			edge := c.problem.Edges[index]
			edge.Capacity = amounts[index]
			c.network.addRecord(edgeRecord{Edge: edge, isHidden: true})
		}
	}
}

// listEdges returns the edges with at least minCapacity, by whether they are hidden.
func (c *cutter) listEdges(minCapacity int64) (hidden, linked []int32) {
	for index := range c.network.getEdgeCount() {
		switch edge := c.network.edges.Get(index); {
		case edge.Capacity < minCapacity:
		case edge.isHidden:
			hidden = append(hidden, index)
		default:
			linked = append(linked, index)
		}
	}
	return hidden, linked
}

func (c *cutter) cutMatchingCycles() {
	hidden, _ := c.listEdges(1)
	for batch := range slices.Chunk(hidden, maxBatchSize) {
		c.matchEdges(slices.DeleteFunc(batch, func(index int32) bool { return c.network.GetEdge(index).Capacity == 0 }))
	}
}

func (c *cutter) matchEdges(edges []int32) {
	c.prefetchPayments(c.network.prefetchMatchingCycles(&c.prefetcher, edges))
	for _, index := range edges {
		if cycle, amount := c.network.FindMatchingCycle(index); amount > 0 {
			c.addCycle(cycle, amount)
		}
	}
}

// cutRounds cuts for as long as each round adds more than minGainShare of the value.
func (c *cutter) cutRounds(minGainShare float64) {
	for range maxRoundCount {
		valueBefore := c.value
		c.cutRound()
		if c.value-valueBefore <= minGainShare*c.value || !c.creditReceipts() {
			return
		}
		c.isRoundStart = true
	}
}

// creditReceipts ends a round. It reports whether the receipts reached an account that has a debt and no cash.
func (c *cutter) creditReceipts() (isUseful bool) {
	_, linked := c.listEdges(1)
	for _, index := range linked {
		payer := c.network.GetEdge(index).GetPayerAccount()
		isUseful = isUseful || c.network.GetCash(payer) == 0 && c.receipts[c.problem.GetAccountIndex(payer)] > 0
		c.network.setHidden(index, true)
	}
	for account, amount := range c.receipts {
		c.network.cash[account] += amount
	}
	clear(c.receipts)
	return isUseful
}

// cutRound lowers the threshold in steps, and at each step cuts the cycles that are at least that wide.
func (c *cutter) cutRound() {
	var largest int64
	for index := range c.network.getEdgeCount() {
		largest = max(largest, c.network.GetEdge(index).Capacity)
	}
	largestShift := bits.Len64(uint64(largest)) / thresholdStepBits * thresholdStepBits
	for shift := largestShift; shift >= 0; shift -= thresholdStepBits {
		c.threshold = 1 << shift
		c.network.setFundedAmount(c.threshold)
		roots, earlier := c.listEdges(c.threshold)
		for batch := range slices.Chunk(roots, maxBatchSize) {
			c.network.prefetchPayments(&c.prefetcher, batch)
			for _, index := range batch {
				c.network.setHidden(index, false)
			}
		}
		if len(roots)*retryRatio >= len(earlier) {
			roots = append(earlier, roots...)
		}
		var queue SizeQueue[int32]
		for _, index := range roots {
			queue.Push(index, c.network.GetEdge(index).Capacity)
		}
		for c.cutBatch(&queue) {
		}
	}
}

func (c *cutter) getBatchSize() int {
	if size := c.pool.GetBatchSize(); size < maxBatchSize {
		return size
	}
	return min(int(c.network.getEdgeCount())/edgesPerCutQuery, maxCutBatchSize)
}

// cutBatch cuts one cycle through each of the largest edges of queue. It reports false if queue is empty.
func (c *cutter) cutBatch(queue *SizeQueue[int32]) bool {
	edges := queue.PopBatch(c.getBatchSize())
	for batch := range slices.Chunk(edges, maxBatchSize) {
		c.matchEdges(batch)
	}
	queries := make([]Query, 0, len(edges))
	for _, index := range edges {
		if edge := c.network.GetEdge(index); edge.Capacity >= c.threshold {
			queries = append(queries, Query{
				Payer:     edge.GetPayerAccount(),
				Edge:      index,
				Ledgers:   AllLedgers,
				MinAmount: c.threshold,
				ScanLimit: cutScanLimit,
			})
		}
	}
	results := c.pool.FindCycles(queries)
	for position := range results {
		if position%maxBatchSize == 0 {
			c.prefetchPayments(listFoundEdges(nil, results[position:min(position+maxBatchSize, len(results))]))
		}
		result, index := &results[position], queries[position].Edge
		if result.Outcome != OutcomeFound {
			continue
		}
		if c.network.IsCurrent(result) {
			c.addCycle(result.Cycle, min(c.network.GetLimits(&result.Cycle)))
		}
		queue.Push(index, c.network.GetEdge(index).Capacity)
	}
	return len(edges) > 0
}

func (c *cutter) prefetchPayments(edges []int32) {
	for _, index := range edges {
		compact.Prefetch(&c.prefetcher, &c.originals[index])
	}
	c.network.prefetchPayments(&c.prefetcher, edges)
	for _, index := range edges {
		compact.Prefetch(&c.prefetcher, &c.problem.Edges[c.originals[index]])
		compact.Prefetch(
			&c.prefetcher,
			&c.receipts[c.problem.GetAccountIndex(c.network.GetEdge(index).GetPayeeAccount())],
		)
	}
	c.prefetcher.Flush()
}

func (c *cutter) addCycle(cycle Cycle, amount int64) {
	c.network.PayCycle(&cycle, amount, func(payee Account) { c.receipts[c.problem.GetAccountIndex(payee)] += amount })
	for hopIndex, index := range cycle.GetEdges() {
		if c.network.GetEdge(index).Capacity < c.threshold {
			c.network.setHidden(index, true)
		}
		cycle.edges[hopIndex] = c.originals[index]
		c.problem.Edges[c.originals[index]].Capacity -= amount
	}
	c.cycles = append(c.cycles, PlannedCycle{Amount: amount, Cycle: cycle, NeedsReceipts: c.isRoundStart})
	c.value, c.isRoundStart = c.value+float64(amount)*float64(cycle.hopCount), false
	if len(c.cycles) == partCycleCount {
		c.flushCycles()
	}
}

func (c *cutter) flushCycles() {
	if len(c.cycles) > 0 {
		c.emit(c.cycles)
		c.cycles = nil
	}
}
