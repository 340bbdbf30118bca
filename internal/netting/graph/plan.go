package graph

import "math"

// MinLargeEdgeCount is the size from which a plan trades value for time; see journal/measurements/netting-value.md.
const MinLargeEdgeCount = 100_000

const (
	// A large problem's smallest debts, up to 1/matchFirstRatio of the value, are first matched
	// by equal amounts. That takes one leg for each debt where the circulation
	// takes five, and costs about one percent of the value.
	matchFirstRatio = 8
	// Its circulation may leave largeTolerance of the debts out of balance. The
	// solver's last phases move little and cost as much as the first, and the
	// cutter checks every cycle against the debts and the cash.
	largeTolerance = 1e-4
	// Rounds end when one adds less than this share of the value. Each round
	// repeats the failed searches, which are most of a large problem's cost.
	smallRoundGainShare = 0.005
	largeRoundGainShare = 0.02
)

// PlannedCycle is one cycle of a plan. Its edges are indexes into Problem.Edges.
type PlannedCycle struct {
	Amount int64
	Cycle
	// NeedsReceipts marks the first cycle of a round: it and the cycles after it
	// may rely on the receipts of every cycle before it.
	NeedsReceipts bool
}

// CutCirculation computes the maximum circulation and cuts it into fundable cycles,
// with up to workerCount goroutines. It passes the cycles to emit in order, in
// parts that emit may keep, so that settlement need not wait for the whole plan.
// It consumes problem, which must have Cash, and returns the value that it could not cut.
func CutCirculation(problem *Problem, workerCount int, emit func([]PlannedCycle)) (uncutValue float64) {
	c := &cutter{problem: problem, workerCount: workerCount, emit: emit, receipts: make([]int64, len(problem.Cash))}
	tolerance, minGainShare := 0.0, smallRoundGainShare
	if len(problem.Edges) >= MinLargeEdgeCount {
		tolerance, minGainShare = largeTolerance, largeRoundGainShare
		c.loadEdges(selectSmallDebts(problem))
		c.cutMatchingCycles()
		// The circulation can reuse the memory of this network.
		c.network, c.pool, c.originals = nil, nil, nil
	}
	amounts, _ := computeAmounts(problem, tolerance)
	c.loadEdges(amounts)
	c.cutRounds(minGainShare)
	c.flushCycles()
	for index := range c.network.getEdgeCount() {
		uncutValue += float64(c.network.GetEdge(index).Capacity)
	}
	return uncutValue
}

// ComputePlan runs CutCirculation. It returns indexes into problem.Edges such that
// every cycle that is left after the plan contains one, even if some planned cycles fail.
func ComputePlan(problem *Problem, workerCount int, emit func([]PlannedCycle)) (unchecked []int32) {
	CutCirculation(problem, workerCount, emit)
	unchecked = FindFeedbackEdges(problem)
	for index, edge := range problem.Edges {
		if edge.Capacity == 0 {
			unchecked = append(unchecked, int32(index))
		}
	}
	return unchecked
}

// selectSmallDebts returns the capacity of each edge that is matched first, and 0 for the others.
func selectSmallDebts(problem *Problem) []int64 {
	values := make([]float64, getMagnitude(math.MaxInt64)+1)
	var budget float64
	for _, edge := range problem.Edges {
		values[getMagnitude(edge.Capacity)] += float64(edge.Capacity)
		budget += float64(edge.Capacity) / matchFirstRatio
	}
	var limit magnitude
	for ; values[limit] <= budget; limit++ {
		budget -= values[limit]
	}
	amounts := make([]int64, len(problem.Edges))
	for index, edge := range problem.Edges {
		if getMagnitude(edge.Capacity) < limit {
			amounts[index] = edge.Capacity
		}
	}
	return amounts
}
