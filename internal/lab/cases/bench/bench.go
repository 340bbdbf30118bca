// Package bench defines the benchmark cases.
package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/server/config"
)

// maxSubmissionRate sizes the pool of a run at fixed concurrency. No single machine reaches it.
const maxSubmissionRate = 1_000_000

// Load describes the traffic of a run.
type Load struct {
	workload.Parameters
	// Submit replaces the finder by a client that submits cycles: Concurrency of
	// them at a time or, if that is 0, Rate in an open loop.
	Submit      bool
	Concurrency int
	// PoolSize is the number of distinct chains that the submitted cycles pay in instalments.
	PoolSize int
	// DeferAudit is replay.Day.DeferAudit.
	DeferAudit bool
	// dropsRefusedWrites is replay.Day.DropsRefusedWrites.
	dropsRefusedWrites bool
	// ReadsPerSecond is the rate of each of readKinds during the traffic.
	ReadsPerSecond float64
	// TreasuryReadsPerSecond is the rate of each of treasuryReadKinds.
	TreasuryReadsPerSecond float64
	// CloseAt, unless 0, is the time in the traffic at which a business day is closed.
	CloseAt time.Duration
	// InvoiceCount and DayCount are 0 except in the cases that post forward-dated invoices, which ignore most Parameters.
	InvoiceCount, DayCount int
}

// Benchmark is one named case.
type Benchmark struct {
	Name    string
	Summary string
	// Target is what the case is meant to show.
	Target string
	Load   Load
	// Overrides change the standard profile, before the user's own.
	Overrides []string
	// NeedsOwnClusters is true if the benchmark cannot use a running cluster.
	NeedsOwnClusters bool
	// execute is nil for a single run of Load.
	execute func(ctx context.Context, session *session) error
}

// session is the state of one execution of a benchmark.
type session struct {
	*cases.Runner
	name string
	load Load
}

// BuildCase returns the case that runs the benchmark's present Load.
func (b Benchmark) BuildCase() cases.Case {
	built := cases.Case{Overrides: b.Overrides, Execute: func(ctx context.Context, runner *cases.Runner) error {
		s := &session{Runner: runner, name: b.Name, load: b.Load}
		if b.execute != nil {
			return b.execute(ctx, s)
		}
		report, err := s.replayLoad(ctx, b.Name, b.Load)
		if report != nil {
			s.addTrendFigures(report)
		}
		return err
	}}
	if b.Load.Submit {
		built.RequiredOverrides = []string{"finder_count=0"}
	}
	return built
}

func (l Load) createDay(settings config.Settings) (*replay.Day, error) {
	for _, rate := range []float64{l.ReadsPerSecond, l.TreasuryReadsPerSecond} {
		if !(rate >= 0 && rate <= maxReadsPerSecond) {
			return nil, fmt.Errorf("reads=%g, expected 0 to %d", rate, maxReadsPerSecond)
		}
	}
	if l.CloseAt < 0 || l.CloseAt > l.Duration {
		return nil, fmt.Errorf("close-at=%s, expected 0 to duration=%s", l.CloseAt, l.Duration)
	}
	l.LedgerCount = settings.LedgerCount
	generator, err := workload.New(l.Parameters)
	if err != nil {
		return nil, err
	}
	if !l.Submit {
		day := replay.NewGeneratedDay(generator)
		day.DeferAudit, day.HasAuditWindows, day.DropsRefusedWrites = l.DeferAudit, true, l.dropsRefusedWrites
		return day, nil
	}
	if l.PoolSize < 1 || l.Concurrency < 0 {
		return nil, fmt.Errorf("pool-size=%d and concurrency=%d, expected at least 1 and 0", l.PoolSize, l.Concurrency)
	}
	// A Poisson schedule may exceed its mean by a little.
	rate := 1.1 * l.Rate
	if l.Concurrency > 0 {
		rate = maxSubmissionRate
	}
	pool := generator.NewCyclePool(l.PoolSize, int(rate*l.Duration.Seconds())+1)
	day := replay.NewSubmissionDay(pool, l.Concurrency, l.Duration)
	day.DeferAudit, day.HasAuditWindows = l.DeferAudit, true
	return day, nil
}

// replayLoad replays load with faults, as the run called name.
func (s *session) replayLoad(
	ctx context.Context, name string, load Load, faults ...fault.Fault,
) (*replay.Report, error) {
	day, err := load.createDay(s.Settings)
	if err != nil {
		return nil, err
	}
	day.Faults = faults
	var tasks []func(context.Context, replay.Traffic) error
	var options replay.Options
	if load.ReadsPerSecond > 0 || load.TreasuryReadsPerSecond > 0 {
		reads := newReadLoad(load)
		defer reads.addFigures(s)
		tasks, options.OnOutcome = reads.listTasks(), reads.observeOutcome
	}
	if load.CloseAt > 0 {
		closer := &dayClose{startAt: load.CloseAt, trafficDuration: load.Duration}
		defer closer.addFigures(s)
		tasks = append(tasks, closer.closeDay)
	}
	if len(tasks) > 0 {
		options.During = func(ctx context.Context, traffic replay.Traffic) error {
			group, ctx := errgroup.WithContext(ctx)
			for _, task := range tasks {
				group.Go(func() error { return task(ctx, traffic) })
			}
			return group.Wait()
		}
	}
	return s.Replay(ctx, name, day, options)
}
