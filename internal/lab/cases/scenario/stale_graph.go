package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
)

const staleGraphLength = 20 * time.Second

func listStaleGraphScenarios() (scenarios []Scenario) {
	for _, changesPerSecond := range []float64{30, 3000} {
		scenarios = append(scenarios, Scenario{
			Name: fmt.Sprintf("stale-graph-%g", changesPerSecond),
			Summary: fmt.Sprintf("2,000 cycles/s while busy participants amend, cancel and transfer %g times a second",
				changesPerSecond),
			execute: func(ctx context.Context, s *session) error { return executeStaleGraph(ctx, s, changesPerSecond) },
		})
	}
	return scenarios
}

// executeStaleGraph leaves overdrafts, double payments and payments of
// cancelled debts to the audit, which checks every event for them.
func executeStaleGraph(ctx context.Context, s *session, changesPerSecond float64) error {
	parameters := s.getParameters()
	parameters.Duration = staleGraphLength
	parameters.Rate *= s.Scale
	parameters.ChangesPerSecond = changesPerSecond * s.Scale
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	report, err := s.Replay(ctx, "", replay.NewGeneratedDay(generator), replay.Options{})
	if err != nil {
		return err
	}
	settledCount := report.Outcomes["SETTLED"]
	staleCount := report.Refusals["STALE_BALANCE"] + report.Refusals["STALE_OBLIGATION"]
	s.AddCheck(settledCount > staleCount, "most found cycles settle", "%d settled, %d refused as stale (%.3f%%)",
		settledCount, staleCount, 100*float64(staleCount)/float64(max(settledCount+staleCount, 1)))
	s.AddCheck(report.Outcomes["REFUNDED"] == 0, "a stale cycle is refused without waiting for a timeout",
		"%d refunded", report.Outcomes["REFUNDED"])
	return nil
}
