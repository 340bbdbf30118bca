package packing

import (
	"cmp"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	// penalty is the rise of an edge's price for a load of its whole capacity.
	penalty = 3.0
	// A cycle's gain is its hop count minus its prices. It becomes a column at
	// minGain, and an unused column is removed below minKeptGain.
	minGain     = 0.05
	minKeptGain = -0.3
	// roundingExcess lets cycles exhaust the edges that they nearly fill. It costs
	// 0.1% of the value, and discharges 5% to 19% more obligations.
	roundingExcess = 1.01
)

// row is the capacity constraint of one edge. Its price is max(rawPrice, 0).
type row struct {
	// rawPrice is multiplier + penalty*(load/capacity - 1).
	rawPrice float64
	// slope is penalty/capacity, the rise of rawPrice for each unit of load.
	slope float64
}

type column struct {
	graph.Cycle
	amount float64
}

// program is the linear program, restricted to the known cycles. Loads may exceed capacities until it converges.
type program struct {
	edges []graph.Edge
	// rows, multipliers and costs are indexed like edges.
	rows        []row
	multipliers []float64
	costs       []int32
	columns     []column
	// columnHashes holds hashCycle of each column. A collision only omits a column.
	columnHashes map[uint64]struct{}
}

func newProgram(edges []graph.Edge) *program {
	p := &program{
		edges: edges, rows: make([]row, len(edges)), multipliers: make([]float64, len(edges)),
		costs: make([]int32, len(edges)), columnHashes: map[uint64]struct{}{},
	}
	for index, edge := range edges {
		p.rows[index] = row{rawPrice: -penalty, slope: penalty / float64(edge.Capacity)}
	}
	return p
}

// hashCycle is the same for all rotations of cycle.
func hashCycle(cycle *graph.Cycle) (hash uint64) {
	for _, index := range cycle.GetEdges() {
		hash += compact.HashPair(uint64(index), uint64(index))
	}
	return hash
}

// addColumn reports false if cycle is a column already.
func (p *program) addColumn(cycle graph.Cycle, amount float64) bool {
	hash := hashCycle(&cycle)
	if _, isKnown := p.columnHashes[hash]; isKnown {
		return false
	}
	p.columnHashes[hash] = struct{}{}
	p.columns = append(p.columns, column{Cycle: cycle})
	p.addAmount(&p.columns[len(p.columns)-1], amount)
	return true
}

// offerColumn adds cycle if it gains at least minGain, and raises the costs of its edges for the next searches.
func (p *program) offerColumn(cycle graph.Cycle) {
	if gain, slope := p.computeGain(&cycle); gain >= minGain && p.addColumn(cycle, gain/slope) {
		for _, index := range cycle.GetEdges() {
			p.costs[index] = convertToCost(p.rows[index].rawPrice)
		}
	}
}

// computeGain returns the hop count of cycle minus its prices, and the most that this falls for each unit of amount.
func (p *program) computeGain(cycle *graph.Cycle) (gain, slope float64) {
	for _, index := range cycle.GetEdges() {
		constraint := &p.rows[index]
		gain += 1 - (constraint.rawPrice+math.Abs(constraint.rawPrice))/2
		slope += constraint.slope
	}
	return gain, slope
}

func (p *program) addAmount(changed *column, amount float64) {
	changed.amount += amount
	for _, index := range changed.GetEdges() {
		p.rows[index].rawPrice += amount * p.rows[index].slope
	}
}

// optimizeAmounts alternates coordinate ascent over the columns with an update of the multipliers.
func (p *program) optimizeAmounts(sweepCount int) {
	for range sweepCount {
		for index := range p.columns {
			current := &p.columns[index]
			if gain, slope := p.computeGain(&current.Cycle); gain > 0 || current.amount > 0 {
				p.addAmount(current, max(gain/slope, -current.amount))
			}
		}
		for index := range p.rows {
			price := max(p.rows[index].rawPrice, 0)
			p.rows[index].rawPrice += price - p.multipliers[index]
			p.multipliers[index] = price
		}
	}
}

// removeColumns drops the unused columns that are far from gaining.
func (p *program) removeColumns() {
	p.columns = slices.DeleteFunc(p.columns, func(current column) bool {
		if gain, _ := p.computeGain(&current.Cycle); current.amount > 0 || gain > minKeptGain {
			return false
		}
		delete(p.columnHashes, hashCycle(&current.Cycle))
		return true
	})
}

// convertToCost limits price to the range that matters: a price of swap.MaxHops covers any cycle by itself.
func convertToCost(price float64) int32 {
	return int32(math.Ceil(min(max(price, 0), swap.MaxHops)*priceUnit)) - priceUnit
}

func (p *program) updateCosts() {
	for index := range p.rows {
		p.costs[index] = convertToCost(p.rows[index].rawPrice)
	}
}

// roundAmounts returns integer amounts that fit the capacities. Largest first, it
// gives each column as much of its amount as fits, and in a second pass all that is left.
func (p *program) roundAmounts() []graph.PlannedCycle {
	residuals := make([]int64, len(p.edges))
	for index, edge := range p.edges {
		residuals[index] = edge.Capacity
	}
	columns := p.columns
	slices.SortFunc(columns, func(left, right column) int { return cmp.Compare(right.amount, left.amount) })
	cycles := make([]graph.PlannedCycle, len(columns))
	raiseAmount := func(planned *graph.PlannedCycle, amount int64) {
		for _, index := range planned.GetEdges() {
			amount = min(amount, residuals[index])
		}
		for _, index := range planned.GetEdges() {
			residuals[index] -= amount
		}
		planned.Amount += amount
	}
	for index, current := range columns {
		cycles[index].Cycle = current.Cycle
		raiseAmount(&cycles[index], int64(min(current.amount*roundingExcess, float64(swap.MaxAmount))))
	}
	for index := range cycles {
		raiseAmount(&cycles[index], math.MaxInt64)
	}
	return slices.DeleteFunc(cycles, func(planned graph.PlannedCycle) bool { return planned.Amount == 0 })
}
