package packing

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// priceUnit is a price of 1, the value of one hop. Searches use integers, so that the bound is exact.
	priceUnit = 1 << 12
	unreached = math.MaxInt32 / 2
	// labelWork is the cost of expanding a label, in units of one scanned arc.
	labelWork = 4
	// A batch of searches sees one set of costs. Its size adapts to hold about batchWork.
	batchWork    = 2_000_000
	minBatchSize = 8
	maxBatchSize = 4096
)

// label is the cheapest walk of some hop count between the root and node.
type label struct {
	node, cost int32
	// edge leads to the label at index parent, which is compact.None for the root.
	edge, parent int32
}

// nodeState holds a node's cheapest label in one tree. cost is unreached if it has none.
type nodeState struct {
	cost, label int32
}

// tree is the state of the Bellman-Ford algorithm in one direction.
type tree struct {
	labels []label
	nodes  []nodeState
	// The frontier is labels[frontierStart:]. Its labels have depth hops.
	frontierStart, depth int32
}

// candidate is a closed walk of negative cost: one label of each tree, joined by edge unless that is compact.None.
type candidate struct {
	cost, edge int32
	labels     [2]int32
}

// searchResult describes the closed walks of at most swap.MaxHops hops whose lowest node is the root.
type searchResult struct {
	// minCost is the least cost of those walks, or 0 if none is negative.
	minCost int32
	// walks holds some of the negative ones, cheapest first.
	walks []graph.Cycle
	work  int
}

// searcher holds the scratch memory of one search at a time.
type searcher struct {
	*searchPass
	root       int32
	trees      [2]tree
	candidates []candidate
	work       int
	// The padding keeps the searchers of a pass from writing to a common cache line.
	_ [128]byte
}

// searchPass finds negative closed walks from many roots.
type searchPass struct {
	subgraph *subgraph
	// costs holds each edge's price minus priceUnit. It is indexed like Problem.Edges.
	costs []int32
	// walksPerArc limits the walks of a result in proportion to its root's degree.
	walksPerArc int
}

// searchRoots passes each root's result to visit, in order and between batches,
// so that visit may change the costs. It reports false if it ran out of budget.
func (s *solver) searchRoots(pass *searchPass, roots []int32, visit func(root int32, result *searchResult)) bool {
	for batchSize := minBatchSize; len(roots) > 0; {
		if s.isStopped() {
			return false
		}
		results := make([]searchResult, min(batchSize, len(roots)))
		var takenCount atomic.Int64
		var workers sync.WaitGroup
		for _, worker := range s.searchers {
			workers.Go(func() {
				worker.searchPass = pass
				for index := takenCount.Add(1) - 1; index < int64(len(results)); index = takenCount.Add(1) - 1 {
					results[index] = worker.findNegativeWalks(roots[index])
				}
			})
		}
		workers.Wait()
		work := 1
		for index := range results {
			visit(roots[index], &results[index])
			work += results[index].work
		}
		s.remainingWork -= work
		roots = roots[len(results):]
		batchSize = max(minBatchSize, min(batchWork*batchSize/work, 2*batchSize, maxBatchSize))
	}
	return true
}

func newSearcher(nodeCount int) *searcher {
	s := &searcher{}
	for side := range s.trees {
		s.trees[side].nodes = slices.Repeat([]nodeState{{cost: unreached}}, nodeCount)
	}
	return s
}

// findNegativeWalks grows the two trees to swap.MaxHops levels in all, and joins them.
func (s *searcher) findNegativeWalks(root int32) searchResult {
	s.root, s.work, s.candidates = root, 0, s.candidates[:0]
	for side := range s.trees {
		s.trees[side].resetLabels(root)
		s.addLevel(side)
	}
	for hopCount := swap.MinHops + 1; hopCount <= swap.MaxHops; hopCount++ {
		side := forward
		if s.countFrontierArcs(backward) < s.countFrontierArcs(forward) {
			side = backward
		}
		if hopCount < swap.MaxHops {
			s.addLevel(side)
		} else {
			s.joinLastLevel(side)
		}
	}
	for index, reached := range s.trees[forward].labels {
		other := s.trees[backward].nodes[reached.node]
		if cost := reached.cost + other.cost; cost < 0 && s.trees[forward].nodes[reached.node].label == int32(index) {
			s.candidates = append(s.candidates, candidate{cost, compact.None, [2]int32{int32(index), other.label}})
		}
	}
	return s.buildResult()
}

func (t *tree) resetLabels(root int32) {
	for _, reached := range t.labels {
		t.nodes[reached.node].cost = unreached
	}
	t.labels, t.frontierStart, t.depth = append(t.labels[:0], label{node: root, parent: compact.None}), 0, 0
}

func (s *searcher) countFrontierArcs(side int) (arcCount int) {
	own := &s.trees[side]
	for _, from := range own.labels[own.frontierStart:] {
		arcCount += labelWork + len(s.subgraph.getArcs(side, from.node))
	}
	return arcCount
}

// addLevel extends the frontier by one hop, and keeps the walks that are cheaper than all shorter ones.
func (s *searcher) addLevel(side int) {
	own := &s.trees[side]
	levelStart := int32(len(own.labels))
	own.depth++
	// Each further hop costs at least -priceUnit, so a walk of maxCost cannot become negative.
	maxCost := (swap.MaxHops - own.depth) * priceUnit
	for index := own.frontierStart; index < levelStart; index++ {
		from := own.labels[index]
		s.work += labelWork
		for _, next := range s.subgraph.getArcs(side, from.node) {
			if next.neighbor <= s.root {
				break
			}
			s.work++
			cost, state := from.cost+s.costs[next.edge], &own.nodes[next.neighbor]
			if cost >= min(state.cost, maxCost) {
				continue
			}
			if state.cost == unreached || state.label < levelStart {
				state.label = int32(len(own.labels))
				own.labels = append(own.labels, label{})
			}
			state.cost = cost
			own.labels[state.label] = label{node: next.neighbor, cost: cost, edge: next.edge, parent: index}
		}
	}
	own.frontierStart = levelStart
}

// joinLastLevel adds the cheapest walk that continues each label of the frontier into the other tree.
func (s *searcher) joinLastLevel(side int) {
	own, others := &s.trees[side], s.trees[1-side].nodes
	for index := own.frontierStart; int(index) < len(own.labels); index++ {
		from, best := own.labels[index], candidate{}
		s.work += labelWork
		for _, next := range s.subgraph.getArcs(side, from.node) {
			if next.neighbor <= s.root {
				break
			}
			s.work++
			if other := others[next.neighbor]; other.cost != unreached {
				if cost := from.cost + s.costs[next.edge] + other.cost; cost < best.cost {
					best.cost, best.edge, best.labels[side], best.labels[1-side] = cost, next.edge, index, other.label
				}
			}
		}
		if best.cost < 0 {
			s.candidates = append(s.candidates, best)
		}
	}
}

func (s *searcher) buildResult() searchResult {
	slices.SortFunc(s.candidates, func(left, right candidate) int { return cmp.Compare(left.cost, right.cost) })
	degree := len(s.subgraph.getArcs(forward, s.root)) + len(s.subgraph.getArcs(backward, s.root))
	result := searchResult{
		work:  s.work + labelWork*len(s.candidates),
		walks: make([]graph.Cycle, min(len(s.candidates), s.walksPerArc*degree)),
	}
	for index := range result.walks {
		found, walk := s.candidates[index], &result.walks[index]
		result.minCost = min(result.minCost, found.cost)
		s.trees[forward].appendEdges(walk, found.labels[forward])
		slices.Reverse(walk.GetEdges())
		if found.edge != compact.None {
			walk.Append(found.edge)
		}
		s.trees[backward].appendEdges(walk, found.labels[backward])
	}
	return result
}

// appendEdges appends the edges from the label at index to the root.
func (t *tree) appendEdges(walk *graph.Cycle, index int32) {
	for current := t.labels[index]; current.parent != compact.None; current = t.labels[current.parent] {
		walk.Append(current.edge)
	}
}

func listRoots(g *subgraph) []int32 {
	roots := make([]int32, g.nodeCount)
	for node := range roots {
		roots[node] = int32(node)
	}
	return roots
}
