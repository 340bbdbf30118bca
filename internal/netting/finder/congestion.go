package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// settledSampleIntervalMS is the resolution of the period over which settled cycles are counted.
const settledSampleIntervalMS = 100

type settledSample struct {
	timeMS       int64
	settledCount uint64
}

// updateInFlightLimit allows MinInFlight cycles, and as many more as settled within the last
// DrainTime. What is in flight therefore finishes in about that time. After an outage the backlog
// would otherwise start at once, miss its deadlines and start again. See journal/decisions/overload.md.
func (f *Finder) updateInFlightLimit() {
	if f.config.DrainTime == 0 {
		return
	}
	samples, settledCount := &f.congestion.samples, f.cycles.settledCount+f.congestion.observedClaimCount/swap.MaxHops
	if length := samples.GetLength(); length == 0 || f.nowMS >= samples.Get(length-1).timeMS+settledSampleIntervalMS {
		samples.Push(settledSample{f.nowMS, settledCount})
	}
	for samples.GetLength() > 1 && samples.Peek().timeMS < f.nowMS-f.config.DrainTime.Milliseconds() {
		samples.Pop()
	}
	limit := f.config.MinInFlight + int(settledCount-samples.Peek().settledCount)
	f.congestion.withheldCount = max(f.config.MaxInFlight-limit, 0)
}

type congestionState struct {
	samples compact.Queue[settledSample]
	// withheldCount is the part of Config.MaxInFlight that is not available now.
	withheldCount int
	// observedClaimCount counts the legs that a standby has seen claimed, so that it takes over at full speed.
	observedClaimCount uint64
}

// countSettledSince returns the number of cycles that have settled from timeMS on, as far as the samples reach.
func (s *congestionState) countSettledSince(timeMS int64) int {
	last := s.samples.GetLength() - 1
	if last < 0 {
		return 0
	}
	first := last
	for first > 0 && s.samples.Get(first).timeMS > timeMS {
		first--
	}
	return int(s.samples.Get(last).settledCount - s.samples.Get(first).settledCount)
}

func (f *Finder) getInFlightLimit() int { return f.config.MaxInFlight - f.congestion.withheldCount }
