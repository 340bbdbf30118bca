package graph

import (
	"sync"
	"sync/atomic"
)

const (
	// A batch has one query for every edgesPerQuery edges, so that the cycles of
	// one batch rarely share an edge.
	edgesPerQuery = 1000
	maxBatchSize  = 256
	// minWorkerScanCount is the work that pays for waking one more goroutine.
	minWorkerScanCount = 5_000
	maxSampleCount     = 4
)

// Pool answers batches of queries on an unchanging network. The results do not
// depend on the number of workers.
type Pool struct {
	network   *Network
	searchers []*Searcher
	results   []Result
	filter    hopFilter
}

// NewPool returns a pool that searches network on up to workerCount goroutines.
func NewPool(network *Network, workerCount int) *Pool {
	pool := &Pool{network: network, filter: newHopFilter(network, max(workerCount, 1))}
	for range max(workerCount, 1) {
		pool.searchers = append(pool.searchers, NewSearcher(network))
	}
	return pool
}

// GetBatchSize returns the number of queries to put in a batch.
func (p *Pool) GetBatchSize() int {
	return min(1+int(p.network.getEdgeCount())/edgesPerQuery, maxBatchSize)
}

// FindCycles runs each query. The result is valid until the next call.
func (p *Pool) FindCycles(queries []Query) []Result {
	p.results = append(p.results[:0], make([]Result, len(queries))...)
	p.filter.discardStaleResults()
	var takenCount atomic.Int64
	// answerNext reports false if no query is left.
	answerNext := func(searcher *Searcher) bool {
		index := int(takenCount.Add(1)) - 1
		if index < len(queries) && !p.filter.excludesEdge(queries[index].Edge) {
			p.results[index] = searcher.FindCycle(queries[index])
		}
		return index < len(queries)
	}
	// The first few queries tell whether the rest pays for more goroutines.
	sampleCount, scanCount := 0, 0
	for sampleCount < maxSampleCount && scanCount < minWorkerScanCount && answerNext(p.searchers[0]) {
		// A query that the filter answers is no sample.
		count := p.results[takenCount.Load()-1].ScanCount
		sampleCount, scanCount = sampleCount+min(count, 1), scanCount+count
	}
	restCount := max(len(queries)-int(takenCount.Load()), 0)
	workerCount := min(len(p.searchers), restCount, restCount*scanCount/max(sampleCount, 1)/minWorkerScanCount)
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() {
			for answerNext(p.searchers[worker]) {
			}
		})
	}
	for answerNext(p.searchers[0]) {
	}
	workers.Wait()
	p.filter.addFailures(p.results)
	return p.results
}

// IsCurrent reports whether the cycle of result still carries at least half of
// its amount. An earlier cycle of the same batch may have used its edges or cash.
func (n *Network) IsCurrent(result *Result) bool {
	return min(n.GetLimits(&result.Cycle)) > result.Amount/2
}

// listFoundEdges appends the edges of the cycles of results to edges.
func listFoundEdges(edges []int32, results []Result) []int32 {
	for index := range results {
		edges = append(edges, results[index].Cycle.GetEdges()...)
	}
	return edges
}
