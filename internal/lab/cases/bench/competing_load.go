package bench

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
)

const (
	competingSeconds = 8
	targetP99MS      = 1500
	drainSeconds     = 2
	// busyLoop also ends if this process is killed. Goroutines would delay the load generator more than the nodes.
	busyLoop = "while kill -0 $PPID; do :; done"
)

// executeCompetingLoad starts a busy process for each available core after a third of the run.
func executeCompetingLoad(ctx context.Context, s *session) error {
	runSeconds := int(s.load.Duration.Seconds())
	startSecond, endSecond := runSeconds/3, runSeconds/3+competingSeconds
	if startSecond < competingSeconds {
		return fmt.Errorf("duration=%s, expected at least %d s", s.load.Duration, 3*competingSeconds)
	}
	day, err := s.load.createDay(s.Settings)
	if err != nil {
		return err
	}
	report, err := s.Replay(ctx, s.name, day, replay.Options{
		During: func(ctx context.Context, traffic replay.Traffic) error {
			startTime := traffic.StartTime.Add(time.Duration(startSecond) * time.Second)
			if err := wait.SleepFor(ctx, time.Until(startTime)); err != nil {
				return err
			}
			return occupyCores(ctx, startTime.Add(competingSeconds*time.Second))
		},
	})
	if err != nil {
		return err
	}
	before, after := getSeconds(report, replay.RampUpSeconds, startSecond), getSeconds(report, endSecond, runSeconds)
	s.AddFigure("before: worst p99 of one second", float64(getWorstLatency(before).P99), "ms")
	s.AddFigure("from then on: worst p99 of one second",
		float64(getWorstLatency(getSeconds(report, startSecond, runSeconds)).P99), "ms")
	recoverySeconds := countSecondsUntilTimely(after)
	// The first seconds after the traffic hold only its slowest cycles. Any later cycle has waited for its end.
	if getWorstLatency(getSeconds(report, runSeconds+drainSeconds, len(report.Series))).Max > 0 {
		recoverySeconds = countSecondsUntilTimely(getSeconds(report, endSecond, len(report.Series)))
	}
	s.AddFigure("p99 back within 1.5 s after", float64(recoverySeconds), "s")
	return nil
}

func occupyCores(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var processes errgroup.Group
	for range runtime.NumCPU() {
		processes.Go(func() error {
			err := exec.CommandContext(ctx, "sh", "-c", busyLoop).Run()
			if ctx.Err() == nil {
				return fmt.Errorf("a competing process ended early: %w", err)
			}
			return nil
		})
	}
	return processes.Wait()
}

// countSecondsUntilTimely returns the number of seconds up to the last one whose p99 exceeds targetP99MS.
func countSecondsUntilTimely(seconds []replay.Second) int {
	for index, second := range slices.Backward(seconds) {
		if second.Latency.P99 > targetP99MS {
			return index + 1
		}
	}
	return 0
}
