package replay

import (
	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/shopspring/decimal"
)

// measurements is the content of a recorder, for that of another runner.
type measurements struct {
	ActiveUntilMS, SupersededCount int64
	Series                         []Second
	ValuePosted, ValueCleared      decimal.Decimal
	// Counts and Distributions are in the order of listCounts and listDistributions.
	Counts        []map[string]int64
	Distributions []exportedDistribution
}

type exportedDistribution struct {
	Histogram *hdrhistogram.Snapshot
	MaxMS     int64
}

func (r *recorder) listCounts() []map[string]int64 {
	return []map[string]int64{r.outcomes, r.refusals, r.rejections}
}

func (r *recorder) listDistributions() []*distribution {
	return []*distribution{
		r.latency, r.steadyLatency, r.findingLatency, r.settlingLatency, r.refusalLatency, r.lateness, r.eventLag, r.postingLatency,
	}
}

// exportMeasurements follows createReport. The result shares memory with the recorder.
func (r *recorder) exportMeasurements() measurements {
	exported := measurements{
		ActiveUntilMS: r.activeUntilMS, SupersededCount: r.supersededCount, Series: r.series, Counts: r.listCounts(),
		ValuePosted: r.sumValues(r.valuePosted), ValueCleared: r.sumValues(r.valueCleared),
	}
	for _, source := range r.listDistributions() {
		exported.Distributions = append(exported.Distributions,
			exportedDistribution{source.histogram.Export(), source.maxMS})
	}
	return exported
}

// addMeasurements is exact, except that a second's quantiles become the highest of any runner.
func (r *recorder) addMeasurements(other measurements) {
	r.activeUntilMS, r.supersededCount = max(r.activeUntilMS,
		other.ActiveUntilMS), r.supersededCount+other.SupersededCount
	r.otherValuePosted, r.otherValueCleared =
		r.otherValuePosted.Add(other.ValuePosted), r.otherValueCleared.Add(other.ValueCleared)
	for index, counts := range r.listCounts() {
		for name, count := range other.Counts[index] {
			counts[name] += count
		}
	}
	for index, target := range r.listDistributions() {
		target.histogram.Merge(hdrhistogram.Import(other.Distributions[index].Histogram))
		target.maxMS = max(target.maxMS, other.Distributions[index].MaxMS)
	}
	for _, second := range other.Series {
		r.extendSeriesLocked(int64(second.Second) * 1000).addSecond(second)
	}
}

func (s *Second) addSecond(other Second) {
	s.ObligationsPosted += other.ObligationsPosted
	s.ObligationsDischarged += other.ObligationsDischarged
	s.CyclesSettled += other.CyclesSettled
	s.CyclesRefused += other.CyclesRefused
	s.CyclesRefunded += other.CyclesRefunded
	s.Latency.raiseTo(other.Latency)
	s.SendLatenessMS, s.EventLagMS = max(s.SendLatenessMS, other.SendLatenessMS), max(s.EventLagMS, other.EventLagMS)
	s.SettlementGapMS = max(s.SettlementGapMS, other.SettlementGapMS)
	if other.PostingLatencyMS > s.PostingLatencyMS {
		s.PostingLatencyMS, s.SlowestLedger = other.PostingLatencyMS, other.SlowestLedger
	}
}

func (l *Latency) raiseTo(other Latency) {
	*l = Latency{P50: max(l.P50, other.P50), P99: max(l.P99, other.P99), Max: max(l.Max, other.Max)}
}
