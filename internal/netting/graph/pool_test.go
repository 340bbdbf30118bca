package graph_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
)

// drawLayers returns a ring of layers in which each participant owes degree participants of the next layer.
func drawLayers(random *rand.Rand, layerCount, width, degree int32) *graph.Problem {
	problem := buildRing(int(layerCount*width), 1)
	problem.Edges = nil
	for debtor := range layerCount * width {
		for range degree {
			creditor := (debtor/width+1)%layerCount*width + random.Int32N(width)
			problem.Edges = append(problem.Edges, graph.Edge{Debtor: debtor, Creditor: creditor, Capacity: 1})
		}
	}
	return problem
}

// checkPool compares the pool with a plain search for each edge, and returns the number of searches that it saved.
func checkPool(t *testing.T, network *graph.Network, pool *graph.Pool, edgeCount int) (savedCount int) {
	t.Helper()
	searcher := graph.NewSearcher(network)
	for index := range int32(edgeCount) {
		query := buildQuery(network, index)
		actual, expected := pool.FindCycles([]graph.Query{query})[0], searcher.FindCycle(query)
		if actual.Outcome != expected.Outcome {
			t.Fatalf("edge=%d: outcome=%d, expected %d", index, actual.Outcome, expected.Outcome)
		}
		if actual.ScanCount < expected.ScanCount {
			savedCount++
		}
	}
	return savedCount
}

func TestPoolSkipsOnlyEdgesWithoutShortCycle(t *testing.T) {
	const layerCount, width, degree = 9, 300, 4
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 7))
		problem := drawLayers(random, layerCount, width, degree)
		network, edgeCount := buildNetwork(problem), len(problem.Edges)
		pool := graph.NewPool(network, 1+int(seed))
		if savedCount := checkPool(t, network, pool, edgeCount); savedCount < edgeCount*9/10 {
			t.Errorf("seed=%d: the pool saved %d of %d searches, expected at least 90%%", seed, savedCount, edgeCount)
		}
		// An edge that skips one layer closes cycles of exactly 8 hops through edges that were excluded.
		for range 3 {
			network.AddEdge(
				graph.Edge{Debtor: random.Int32N(width), Creditor: 2*width + random.Int32N(width), Capacity: 1},
			)
		}
		if savedCount := checkPool(t, network, pool, edgeCount); savedCount == 0 {
			t.Errorf("seed=%d: the pool saved no search once some cycles were short", seed)
		}
	}
}
