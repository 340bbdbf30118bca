package bench

import (
	"context"
	"fmt"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
)

// Throughput is back once it has been recoveredShare of normal for
// recoveredSeconds. Without a fault, one second differs from the mean by about 5%.
const (
	recoveredShare   = 0.85
	recoveredSeconds = 3
)

// keepEqualChainsOnly leaves only chains that settle whole as soon as they close.
// Otherwise some cycles wait for funds or for a change, and the longest latency
// measures those instead of the fault.
func keepEqualChainsOnly(load Load) Load {
	load.UnequalShare, load.UnmatchedShare, load.ChangesPerSecond = 0, 0, 0
	return load
}

// measureFaults returns a case that injects faults one after another. The run
// has an equal period for each, after one without a fault; a fault lasts half its period.
func measureFaults(faults ...fault.Fault) func(context.Context, *session) error {
	return func(ctx context.Context, s *session) error {
		periodSeconds := int(s.load.Duration.Seconds()) / (len(faults) + 1)
		if periodSeconds < 2*replay.RampUpSeconds {
			return fmt.Errorf("duration=%s, expected at least %d s for %d faults", s.load.Duration,
				2*replay.RampUpSeconds*(len(faults)+1), len(faults))
		}
		for index := range faults {
			faults[index].AtMS = int64(index+1) * int64(periodSeconds) * 1000
			faults[index].DurationMS = new(int64(periodSeconds) * 500)
		}
		report, err := s.replayLoad(ctx, s.name, s.load, faults...)
		if err != nil {
			return err
		}
		getPeriod := func(index int) []replay.Second {
			return getSeconds(report, index*periodSeconds, (index+1)*periodSeconds)
		}
		normal := getPeriod(0)[replay.RampUpSeconds:]
		s.AddFigure("no fault: longest latency", float64(getWorstLatency(normal).Max), "ms")
		for index, injected := range faults {
			period := getPeriod(index + 1)
			s.AddFigure(injected.String()+": longest latency", float64(getWorstLatency(period).Max), "ms")
			s.AddFigure(injected.String()+": throughput back after",
				float64(countRecoverySeconds(period, getMeanSettled(normal))), "s")
		}
		return nil
	}
}

// executeOutage stops ledger 1 for the middle third of the run.
func executeOutage(ctx context.Context, s *session) error {
	thirdSeconds := int(s.load.Duration.Seconds()) / 3
	if thirdSeconds < 2*replay.RampUpSeconds {
		return fmt.Errorf("duration=%s, expected at least %d s", s.load.Duration, 6*replay.RampUpSeconds)
	}
	thirdMS := int64(thirdSeconds) * 1000
	report, err := s.replayLoad(ctx, "outage", s.load,
		fault.Fault{AtMS: thirdMS, DurationMS: &thirdMS, Action: fault.ActionKill, Target: "ledger/1"})
	if err != nil {
		return err
	}
	s.AddFigure("before: worst p99 of one second",
		float64(getWorstLatency(report.Series[replay.RampUpSeconds:thirdSeconds]).P99), "ms")
	s.AddFigure("ledger 1 down: worst p99 of one second",
		float64(getWorstLatency(report.Series[thirdSeconds:2*thirdSeconds]).P99), "ms")
	s.AddFigure("p50 of a refusal", float64(report.RefusalLatency.P50), "ms")
	s.AddFigure("p99 of a refusal", float64(report.RefusalLatency.P99), "ms")
	return nil
}

// countRecoverySeconds returns when the first recoveredSeconds consecutive seconds of normal throughput begin.
func countRecoverySeconds(period []replay.Second, normalSettled float64) (count int) {
	for index, second := range period {
		if index < count+recoveredSeconds && float64(second.CyclesSettled) < recoveredShare*normalSettled {
			count = index + 1
		}
	}
	return count
}
