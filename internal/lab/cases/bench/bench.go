// Package bench defines the benchmark cases. Each starts fresh local clusters,
// runs generated traffic through package replay and ends in its audit.
package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

// maxSubmissionRate sizes the pool of a run at fixed concurrency. No single machine reaches it.
const maxSubmissionRate = 1_000_000

// Load describes the traffic of a run.
type Load struct {
	workload.Parameters
	// Submit replaces the finder by a client that submits cycles: Concurrency of
	// them at a time or, if that is 0, CyclesPerSecond in an open loop.
	Submit      bool
	Concurrency int
	// PoolSize is the number of distinct chains that the submitted cycles pay in instalments.
	PoolSize int
	// DeferAudit is replay.Day.DeferAudit.
	DeferAudit bool
}

// Case is one named benchmark.
type Case struct {
	Name    string
	Summary string
	// Target is what the case is meant to show.
	Target string
	Load   Load
	// Overrides change the standard profile, before the user's own.
	Overrides []string
	// execute is nil for a single run of Load.
	execute func(ctx context.Context, session *session) error
}

// Result is the outcome of a case.
type Result struct {
	Case   string `json:"case"`
	Target string `json:"target"`
	Seed   uint64 `json:"seed"`
	Runs   []Run  `json:"runs"`
	// Figures holds what the case derives beyond the reports of its runs.
	Figures []Figure `json:"figures"`
}

// Run is one replay on its own cluster.
type Run struct {
	Name   string         `json:"name"`
	Report *replay.Report `json:"report"`
}

// Figure is a named measurement.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// session is the state of one execution of a case.
type session struct {
	load           Load
	clusterOptions cluster.Options
	observer       replay.Observer
	result         *Result
}

func (c Case) newSession(observer replay.Observer) *session {
	return &session{load: c.Load, observer: observer, result: &Result{Case: c.Name, Target: c.Target, Seed: c.Load.Seed}}
}

// Execute runs the case. The result holds the runs that reached their audit, also with an error.
func (c Case) Execute(ctx context.Context, clusterOptions cluster.Options, observer replay.Observer) (*Result, error) {
	s := c.newSession(observer)
	s.clusterOptions = clusterOptions
	s.clusterOptions.Overrides = slices.Concat(c.Overrides, clusterOptions.Overrides)
	if c.execute != nil {
		return s.result, c.execute(ctx, s)
	}
	_, err := s.replayLoad(ctx, c.Name, c.Load)
	return s.result, err
}

// IsSingleRun reports whether the case is one run without faults, which any fresh cluster can serve.
func (c Case) IsSingleRun() bool {
	return c.execute == nil
}

// ExecuteOnCluster runs a single-run case on a running cluster, with that cluster's settings.
func (c Case) ExecuteOnCluster(ctx context.Context, access *cluster.Access, observer replay.Observer) (*Result, error) {
	s := c.newSession(observer)
	day, err := c.Load.createDay(access.Config.Settings)
	if err != nil {
		return s.result, err
	}
	report, err := replay.Run(ctx, access, day, replay.Options{Observer: observer})
	s.addRun(c.Name, report)
	return s.result, err
}

// prepareRun returns the day of load and the options of a cluster for the run called name.
func (s *session) prepareRun(name string, load Load) (*replay.Day, cluster.Options, error) {
	options := s.clusterOptions
	if options.Directory != "" {
		options.Directory = filepath.Join(options.Directory, name)
	}
	if load.Submit {
		options.Overrides = append(slices.Clone(options.Overrides), "finder_count=0")
	}
	settings, err := config.NewSettings(options.Overrides...)
	if err != nil {
		return nil, options, err
	}
	day, err := load.createDay(settings)
	return day, options, err
}

func (l Load) createDay(settings config.Settings) (*replay.Day, error) {
	l.LedgerCount = settings.LedgerCount
	generator, err := workload.New(l.Parameters)
	if err != nil {
		return nil, err
	}
	if !l.Submit {
		if l.DeferAudit {
			return nil, errors.New("--defer-audit needs --submit: discharged obligations are counted from the audit's event streams")
		}
		return replay.NewGeneratedDay(generator), nil
	}
	if l.PoolSize < 1 || l.Concurrency < 0 {
		return nil, fmt.Errorf("pool-size=%d and concurrency=%d, expected at least 1 and 0", l.PoolSize, l.Concurrency)
	}
	// A Poisson schedule may exceed its mean by a little.
	rate := 1.1 * l.CyclesPerSecond
	if l.Concurrency > 0 {
		rate = maxSubmissionRate
	}
	pool := generator.NewCyclePool(l.PoolSize, int(rate*l.Duration.Seconds())+1)
	day := replay.NewSubmissionDay(pool, l.Concurrency, l.Duration)
	day.DeferAudit = l.DeferAudit
	return day, nil
}

// replayLoad replays load on a fresh cluster and adds its report to the result.
func (s *session) replayLoad(ctx context.Context, name string, load Load, faults ...fault.Fault) (*replay.Report, error) {
	day, options, err := s.prepareRun(name, load)
	if err != nil {
		return nil, err
	}
	day.Faults = faults
	report, err := replay.RunLocal(ctx, options, day, replay.Options{Observer: s.observer})
	s.addRun(name, report)
	return report, err
}

func (s *session) addRun(name string, report *replay.Report) {
	if report != nil {
		s.result.Runs = append(s.result.Runs, Run{Name: name, Report: report})
	}
}

func (s *session) addFigure(name string, value float64, unit string) {
	s.result.Figures = append(s.result.Figures, Figure{Name: name, Value: value, Unit: unit})
}
