// Package scenario reproduces, on a real local cluster, the three failures that
// the system is designed against: contention, watcher lag and a stale graph.
// Each run is a replay with its audit, followed by the scenario's own checks.
//
// The package's tests cover the cases that need exact timing; see package testbed.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

// Scenario is one reproducible run.
type Scenario struct {
	Name    string
	Summary string
	// HasConcurrency is true if Options.Concurrency applies.
	HasConcurrency bool
	// overrides change the standard profile, before the user's own.
	overrides []string
	// execute returns an error if the run did not reach its checks.
	execute func(ctx context.Context, s *session) error
}

// Options adapts a run to a machine.
type Options struct {
	Cluster cluster.Options
	// Observer must not be nil.
	Observer replay.Observer
	Seed     uint64
	// Scale multiplies the load. 1 is the load that the summary states.
	Scale float64
	// Concurrency, unless 0, replaces a contention scenario's number of cycles in flight.
	Concurrency int
}

// Result is the outcome of a run.
type Result struct {
	Scenario string         `json:"scenario"`
	Seed     uint64         `json:"seed"`
	Passed   bool           `json:"passed"`
	Checks   []Check        `json:"checks"`
	Report   *replay.Report `json:"report"`
}

// Check is one expectation of a scenario, with what was observed.
type Check struct {
	Expected string `json:"expected"`
	Observed string `json:"observed"`
	Passed   bool   `json:"passed"`
}

// session is the state of one execution.
type session struct {
	Options
	settings config.Settings
	result   *Result
}

// List returns every scenario.
func List() []Scenario {
	return slices.Concat(listContentionScenarios(), listWatcherLagScenarios(), listStaleGraphScenarios())
}

// Execute runs the scenario on a fresh cluster. The result is nil if the audit
// was not reached, and the error is nil only if every check passed.
func (c Scenario) Execute(ctx context.Context, options Options) (*Result, error) {
	if !(options.Scale >= 0.001 && options.Scale <= 100) {
		return nil, fmt.Errorf("scale=%g, expected 0.001 to 100", options.Scale)
	}
	if options.Concurrency < 0 {
		return nil, fmt.Errorf("concurrency=%d is negative", options.Concurrency)
	}
	options.Cluster.Overrides = slices.Concat(c.overrides, options.Cluster.Overrides)
	settings, err := config.NewSettings(options.Cluster.Overrides...)
	if err != nil {
		return nil, err
	}
	s := &session{Options: options, settings: settings, result: &Result{Scenario: c.Name, Seed: options.Seed}}
	err = c.execute(ctx, s)
	if s.result.Report == nil {
		return nil, err
	}
	for _, check := range s.result.Checks {
		if !check.Passed {
			err = errors.Join(err, fmt.Errorf("expected: %s; observed: %s", check.Expected, check.Observed))
		}
	}
	s.result.Passed = err == nil
	return s.result, err
}

// getParameters returns the required peak, for the session's cluster and seed.
func (s *session) getParameters() workload.Parameters {
	parameters := workload.NewDefaultParameters()
	parameters.Seed, parameters.LedgerCount = s.Seed, s.settings.LedgerCount
	return parameters
}

func (s *session) scaleCount(count int) int {
	return max(int(float64(count)*s.Scale), 1)
}

// replayDay runs day on a fresh cluster and keeps the report.
func (s *session) replayDay(ctx context.Context, day *replay.Day, options replay.Options) (err error) {
	options.Observer = s.Observer
	s.result.Report, err = replay.RunLocal(ctx, s.Cluster, day, options)
	return err
}

func (s *session) addCheck(passed bool, expected, observedFormat string, arguments ...any) {
	s.result.Checks = append(s.result.Checks, Check{Expected: expected, Observed: fmt.Sprintf(observedFormat, arguments...), Passed: passed})
}
