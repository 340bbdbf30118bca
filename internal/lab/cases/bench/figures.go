package bench

import (
	"math"

	"github.com/cervane/cervane/internal/lab/replay"
)

// addTrendFigures shows whether a queue grew during a run, and what its history costs.
func (s *session) addTrendFigures(report *replay.Report) {
	from, until := replay.GetRampUpSeconds(s.load.Duration), int(s.load.Duration.Seconds())
	if quarter := (until - from) / 4; quarter > 0 && report.Outcomes["SETTLED"] > 0 {
		first, last := getSeconds(report, from, from+quarter), getSeconds(report, until-quarter, until)
		s.AddFigure("worst p99 of one second, first quarter of the steady state", float64(getWorstLatency(first).P99),
			"ms")
		s.AddFigure("worst p99 of one second, last quarter", float64(getWorstLatency(last).P99), "ms")
		s.AddFigure("last settlement after the end of the traffic", report.DurationSeconds-s.load.Duration.Seconds(),
			"s")
	}
	if report.ObligationsPosted > 0 {
		s.AddFigure("CPU time of the cluster for each posted obligation",
			1e6*report.CPUCores*math.Ceil(report.DurationSeconds)/float64(report.ObligationsPosted), "µs")
	}
	if report.HistoryBytes > 0 && report.ObligationsPosted > 0 {
		s.AddFigure("history of all replicas for each posted obligation",
			float64(report.HistoryBytes)/float64(report.ObligationsPosted), "bytes")
	}
}

// getSeconds returns the part of the report's series from second from to before second until.
func getSeconds(report *replay.Report, from, until int) []replay.Second {
	return report.Series[min(from, len(report.Series)):min(until, len(report.Series))]
}

func getWorstLatency(seconds []replay.Second) (worst replay.Latency) {
	for _, second := range seconds {
		worst.P99, worst.Max = max(worst.P99, second.Latency.P99), max(worst.Max, second.Latency.Max)
	}
	return worst
}

func getMeanSettled(seconds []replay.Second) (mean float64) {
	for _, second := range seconds {
		mean += float64(second.CyclesSettled) / float64(len(seconds))
	}
	return mean
}

func getMeanDischarged(seconds []replay.Second) (mean float64) {
	for _, second := range seconds {
		mean += float64(second.ObligationsDischarged) / float64(len(seconds))
	}
	return mean
}
