package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Every ledger gets a commit delay of 2 s, which widens the moment to hit. A
// burst of cycles is locked after 2 s, and its first claims commit after 4 s,
// just before the first timeout. The coordinators die in between, so that only
// the watchers can claim the other legs, whose ledgers get no parallel reveal.
var lateRevealOverrides = []string{
	"finder_count=0", "reservation=optimistic", "min_commit_delay=2s", "max_commit_delay=2s",
	"first_timeout=5s", "reveal_margin=2s", "parallel_reveal=false",
}

const (
	lateRevealCycleCount = 1_000
	// The offsets are from the burst.
	unmeasuredLagOffset = time.Second
	killOffset          = 3300 * time.Millisecond
	// lagMargin keeps the lag in force until the reveals have been relayed.
	lagMargin = 10 * time.Second
	// lateRevealMarginMS is how close to the first timeout some reveal must commit.
	lateRevealMarginMS = 1_500
)

// lagCase is one combination of protection and lag.
type lagCase struct {
	name     string
	summary  string
	hasGuard bool
	lag      time.Duration
	// isMeasured starts the lag long enough before the burst that the stagger reflects it.
	isMeasured bool
	// expectsLoss marks the negative control.
	expectsLoss bool
}

func listWatcherLagScenarios() (scenarios []Scenario) {
	for _, lagged := range []lagCase{
		{name: "20s", summary: "20 s of lag", hasGuard: true, lag: 20 * time.Second},
		{name: "60s", summary: "60 s of lag", hasGuard: true, lag: time.Minute},
		{name: "10m", summary: "10 minutes of lag", hasGuard: true, lag: 10 * time.Minute},
		{name: "unguarded", summary: "20 s of lag without the refund guard", lag: 20 * time.Second},
		{
			name: "measured", summary: "40 s of lag without the guard, which the stagger has adapted to",
			lag: 40 * time.Second, isMeasured: true,
		},
		{
			name: "control", summary: "40 s of sudden lag without the guard: the audit must catch a loss",
			lag: 40 * time.Second, expectsLoss: true,
		},
	} {
		scenarios = append(scenarios, Scenario{
			Name:      "watcher-lag-" + lagged.name,
			Summary:   "Late reveals, dead coordinators and " + lagged.summary,
			overrides: append([]string{fmt.Sprint("refund_guard=", lagged.hasGuard)}, lateRevealOverrides...),
			execute:   lagged.executeCase,
		})
	}
	return scenarios
}

// claimLog collects the claimed legs of each cycle, concurrently.
type claimLog struct {
	mutex   sync.Mutex
	byCycle map[string][]audit.LegRow
}

func (l *claimLog) addLeg(row audit.LegRow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if row.State == pb.LegState_LEG_STATE_CLAIMED {
		l.byCycle[row.GetCycleID()] = append(l.byCycle[row.GetCycleID()], row)
	}
}

// claimSummary describes the cycles that have claims on several ledgers.
type claimSummary struct {
	// minMarginMS is the least time by which a reveal preceded its first timeout.
	minMarginMS, minStaggerMS int64
	// maxDelayMS is the greatest time from a reveal to another claim of its cycle.
	maxDelayMS int64
}

func (l *claimLog) summarizeClaims() claimSummary {
	summary := claimSummary{minMarginMS: math.MaxInt64, minStaggerMS: math.MaxInt64}
	for _, rows := range l.byCycle {
		reveal := slices.MaxFunc(rows, func(left, right audit.LegRow) int {
			return cmp.Compare(left.LegIndex, right.LegIndex)
		})
		for _, row := range rows {
			if row.Ledger != reveal.Ledger {
				summary.minMarginMS = min(summary.minMarginMS, reveal.FirstTimeoutMS-reveal.ReleasedAtMS)
				summary.minStaggerMS = min(summary.minStaggerMS,
					(reveal.FinalTimeoutMS-reveal.FirstTimeoutMS)/int64(reveal.LegIndex))
				summary.maxDelayMS = max(summary.maxDelayMS, row.ReleasedAtMS-reveal.ReleasedAtMS)
			}
		}
	}
	return summary
}

func (c lagCase) buildDay(s *session) (*replay.Day, error) {
	generator, err := workload.New(s.getParameters())
	if err != nil {
		return nil, err
	}
	cycleCount, burstOffset, lagOffset := s.scaleCount(lateRevealCycleCount), time.Duration(0), unmeasuredLagOffset
	if c.isMeasured {
		burstOffset, lagOffset = c.lag, 0
	}
	day := replay.NewSubmissionDay(generator.NewCyclePool(cycleCount, cycleCount), cycleCount,
		burstOffset+unmeasuredLagOffset)
	day.SubmitFrom = burstOffset
	day.Faults = []fault.Fault{
		{
			AtMS: lagOffset.Milliseconds(), DurationMS: new((burstOffset + c.lag + lagMargin).Milliseconds()),
			Action: fault.ActionWatcherLag, Target: "all", ValueMS: c.lag.Milliseconds(),
		},
		{AtMS: (burstOffset + killOffset).Milliseconds(), Action: fault.ActionKill, Target: "coordinator"},
	}
	return day, nil
}

func (c lagCase) executeCase(ctx context.Context, s *session) error {
	day, err := c.buildDay(s)
	if err != nil {
		return err
	}
	claims := &claimLog{byCycle: map[string][]audit.LegRow{}}
	report, err := s.Replay(ctx, "", day, replay.Options{OnLegRow: claims.addLeg})
	if report == nil {
		return err
	}
	summary := claims.summarizeClaims()
	s.AddCheck(summary.minMarginMS < lateRevealMarginMS, "a secret is revealed just before its first timeout",
		"%d ms before", summary.minMarginMS)
	s.AddCheck(summary.maxDelayMS >= c.lag.Milliseconds(), "the other legs wait for the lagging watchers",
		"up to %d ms", summary.maxDelayMS)
	if c.isMeasured {
		s.AddCheck(summary.minStaggerMS >= 2*c.lag.Milliseconds(), "the stagger has grown to twice the lag",
			"at least %d ms", summary.minStaggerMS)
	}
	counts := report.Audit.Counts
	if !c.expectsLoss {
		s.AddCheck(counts.ClaimedLegs > 0 && report.Outcomes["PARTIAL"] == 0, "no cycle is split",
			"%d settled, %d partial, %d escrows overdue",
			report.Outcomes["SETTLED"], report.Outcomes["PARTIAL"], len(report.Audit.Overdue))
		return err
	}
	failed := listFailedPromises(report.Audit)
	s.AddCheck(slices.Equal(failed, []audit.Promise{audit.PromiseAtomicity}), "the audit fails on atomicity alone",
		"it fails on %v, with %d partial cycles", failed, report.Outcomes["PARTIAL"])
	return nil
}

func listFailedPromises(report *audit.Report) (failed []audit.Promise) {
	for _, verdict := range report.Promises {
		if !verdict.Passed {
			failed = append(failed, verdict.Promise)
		}
	}
	return failed
}
