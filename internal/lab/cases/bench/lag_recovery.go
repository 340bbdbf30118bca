package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
)

const (
	// injectedLag is also the time that the measured lag takes to reach that value.
	injectedLag = 20 * time.Second
	// minFaultPeriod lets a replica return before the next fault.
	minFaultPeriod = 4 * time.Second
)

// executeLagRecovery delays every watcher for the whole run. Once the lag is complete, it
// kills or pauses one leader after another, each for half of an equal period.
func executeLagRecovery(ctx context.Context, s *session) error {
	faults := []fault.Fault{
		killLedgerLeader, killCoordinatorLeader,
		{Action: fault.ActionKill, Target: fmt.Sprintf("ledger/%d/leader", s.Settings.LedgerCount)},
		pauseLedgerLeader, pauseCoordinatorLeader,
	}
	period := (s.load.Duration - injectedLag) / time.Duration(len(faults))
	if period < minFaultPeriod {
		return fmt.Errorf("duration=%s, expected at least %s",
			s.load.Duration, injectedLag+time.Duration(len(faults))*minFaultPeriod)
	}
	for index := range faults {
		faults[index].AtMS = (injectedLag + time.Duration(index)*period).Milliseconds()
		faults[index].DurationMS = new(period.Milliseconds() / 2)
	}
	faults = append(faults, fault.Fault{
		Action: fault.ActionWatcherLag, Target: "all", ValueMS: injectedLag.Milliseconds(),
		DurationMS: new(s.load.Duration.Milliseconds()),
	})
	report, err := s.replayLoad(ctx, s.name, s.load, faults...)
	if err != nil {
		return err
	}
	steady := getSeconds(report, replay.RampUpSeconds, int(s.load.Duration.Seconds()))
	s.AddFigure("refused for overload", float64(report.Refusals["OVERLOAD"]), "cycles")
	s.AddFigure("worst p99 of one second", float64(getWorstLatency(steady).P99), "ms")
	return nil
}
