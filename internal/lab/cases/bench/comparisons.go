package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
)

const (
	overloadFactor        = 3
	postingOverloadFactor = 2
)

// executePostingOverload compares the second half of a run, at a higher rate, with the steady part of the first.
func executePostingOverload(ctx context.Context, s *session) error {
	load, halfSeconds := s.load, int(s.load.Duration.Seconds())/2
	rampUpSeconds := replay.GetRampUpSeconds(load.Duration / 2)
	if halfSeconds < 2*rampUpSeconds {
		return fmt.Errorf("duration=%s, expected at least %d s", load.Duration, 4*rampUpSeconds)
	}
	overloadLength := load.Duration - time.Duration(halfSeconds)*time.Second
	overload := workload.NewBursts(postingOverloadFactor, overloadLength, load.Duration)
	load.Variations, load.dropsRefusedWrites = append(slices.Clip(load.Variations), overload), true
	report, err := s.replayLoad(ctx, s.name, load)
	if err != nil {
		return err
	}
	normal, overloaded := getSeconds(report, rampUpSeconds, halfSeconds), getSeconds(report, halfSeconds, 2*halfSeconds)
	s.AddFigure("at --rate: worst p99 of one second", float64(getWorstLatency(normal).P99), "ms")
	s.AddFigure("at --rate: discharged", getMeanDischarged(normal), "obligations/s")
	s.AddFigure("at twice that: discharged", getMeanDischarged(overloaded), "obligations/s")
	s.AddFigure("at twice that: worst p99 of one second", float64(getWorstLatency(overloaded).P99), "ms")
	s.AddFigure("refused for overload", float64(report.Rejections["OVERLOADED"]), "rows")
	s.AddFigure("discharged, relative to --rate", 100*getMeanDischarged(overloaded)/getMeanDischarged(normal), "%")
	return nil
}

func executeHubComparison(ctx context.Context, s *session) error {
	evenLoad, hubLoad := s.load, s.load
	evenLoad.BusyShare, evenLoad.HubCycleShare = 0, 0
	if hubLoad.HubCycleShare == 0 {
		hubLoad.HubCycleShare = 1.0 / 3
	}
	even, err := s.replayLoad(ctx, "even", evenLoad)
	if err != nil {
		return err
	}
	hub, err := s.replayLoad(ctx, "hub", hubLoad)
	if err != nil {
		return err
	}
	s.AddFigure("throughput relative to even traffic", 100*s.load.getThroughput(hub)/s.load.getThroughput(even), "%")
	return nil
}

// getThroughput counts discharged obligations, which slicing cannot inflate. A
// pool's obligations are paid in instalments, so submitted cycles count as they are.
func (l Load) getThroughput(report *replay.Report) float64 {
	if l.Submit {
		return report.GetMainRates().CyclesSettledPerSecond
	}
	return report.GetMainRates().ObligationsDischargedPerSecond
}

func executeOverload(ctx context.Context, s *session) error {
	capacity, err := s.replayLoad(ctx, "capacity", s.load)
	if err != nil {
		return err
	}
	offered := s.load
	offered.Concurrency, offered.Rate = 0, overloadFactor*capacity.GetMainRates().CyclesSettledPerSecond
	overload, err := s.replayLoad(ctx, "overload", offered)
	if err != nil {
		return err
	}
	s.AddFigure("offered load", offered.Rate, "cycles/s")
	s.AddFigure("settled, relative to capacity", 100*s.load.getThroughput(overload)/s.load.getThroughput(capacity), "%")
	s.AddFigure("p99 of a refusal", float64(overload.RefusalLatency.P99), "ms")
	return nil
}
