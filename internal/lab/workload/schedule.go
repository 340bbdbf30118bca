package workload

import (
	"iter"
	"math/rand/v2"
)

// arrivals is a Poisson process whose rate may change.
type arrivals struct {
	perSecond, nextMS float64
}

// setRate draws the next arrival again if the rate changes, which is exact because the process has no memory.
func (a *arrivals) setRate(perSecond float64, nowMS int64, random *rand.Rand) {
	if perSecond != a.perSecond || a.nextMS == 0 {
		a.perSecond, a.nextMS = perSecond, float64(nowMS)
		a.advance(random)
	}
}

func (a *arrivals) advance(random *rand.Rand) {
	a.nextMS += random.ExpFloat64() * 1000 / a.perSecond
}

// getPostingPeriod returns when the first chain may start, and the first at_ms without a posting.
func (p Parameters) getPostingPeriod(maxSpreadMS int64) (startMS, endMS int64) {
	switch p.Shape {
	case ShapeChains:
		return 0, p.Duration.Milliseconds() + maxSpreadMS
	case ShapeSparse:
		// The rate is even, and the chains at either end of the day are incomplete.
		return -maxSpreadMS, p.Duration.Milliseconds()
	}
	return 0, p.Duration.Milliseconds()
}

// drawSchedule yields each millisecond of the day with its debts. The slice is valid until the next one.
func (g *Generator) drawSchedule() iter.Seq2[int64, []debt] {
	return func(yield func(int64, []debt) bool) {
		draws := g.newSampler(streamChains)
		maxSpreadMS := g.parameters.getExtremeValues(selectLarger).Spread.Milliseconds()
		startMS, endMS := g.parameters.getPostingPeriod(maxSpreadMS)
		// buckets is a ring with one entry for each millisecond of the spread.
		buckets := make([][]debt, maxSpreadMS+1)
		getBucket := func(atMS int64) *[]debt { return &buckets[(atMS-startMS)%int64(len(buckets))] }
		var chains, unmatched arrivals
		var chain []debt
		for nowMS := startMS; nowMS < endMS; nowMS++ {
			if draws.advanceTime(nowMS) {
				chainRate, unmatchedRate := draws.getArrivalRates()
				chains.setRate(chainRate, nowMS, draws.random)
				unmatched.setRate(unmatchedRate, nowMS, draws.random)
			}
			startsBeforeMS := float64(min(nowMS+1, g.parameters.Duration.Milliseconds()))
			for ; chains.nextMS < startsBeforeMS; chains.advance(draws.random) {
				chain = draws.drawChain(chain)
				for _, hop := range chain {
					bucket := getBucket(nowMS + draws.random.Int64N(draws.Spread.Milliseconds()+1))
					*bucket = append(*bucket, hop)
				}
			}
			current := getBucket(nowMS)
			for ; unmatched.nextMS < startsBeforeMS; unmatched.advance(draws.random) {
				*current = draws.appendUnmatchedDebt(*current)
			}
			draws.resolveParties(*current)
			draws.makeAmountsDistinct(*current)
			if nowMS >= 0 && !yield(nowMS, *current) {
				return
			}
			*current = (*current)[:0]
		}
	}
}
