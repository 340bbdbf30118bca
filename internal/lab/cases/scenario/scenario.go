// Package scenario reproduces, on a real local cluster, the three failures that
// the system is designed against: contention, watcher lag and a stale graph.
// It also disrupts sites and the links between them, and loses a machine.
// Each run is a replay with its audit, followed by the scenario's own checks.
//
// The package's tests cover the cases that need exact timing; see sim.Cluster.
package scenario

import (
	"context"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/workload"
)

// Scenario is one reproducible run.
type Scenario struct {
	Name    string
	Summary string
	// HasConcurrency is true if Options.Concurrency applies.
	HasConcurrency bool
	// overrides change the standard profile, before the user's own.
	overrides      []string
	simulatesSites bool
	// execute returns an error if the run did not reach its checks.
	execute func(ctx context.Context, s *session) error
}

// Options adapts a run to a machine.
type Options struct {
	Seed uint64
	// Scale multiplies the load. 1 is the load that the summary states.
	Scale float64
	// Concurrency, unless 0, replaces a contention scenario's number of cycles in flight.
	Concurrency int
}

// session is the state of one execution.
type session struct {
	*cases.Runner
	Options
}

// List returns every scenario.
func List() []Scenario {
	return slices.Concat(listContentionScenarios(), listWatcherLagScenarios(), listStaleGraphScenarios(),
		listSiteScenarios(), listMachineScenarios())
}

// BuildCase returns the case that runs the scenario with options.
func (c Scenario) BuildCase(options Options) cases.Case {
	return cases.Case{Overrides: c.overrides, SimulatesSites: c.simulatesSites, Execute: func(ctx context.Context, runner *cases.Runner) error {
		if !(options.Scale >= 0.001 && options.Scale <= 100) {
			return fmt.Errorf("scale=%g, expected 0.001 to 100", options.Scale)
		}
		if options.Concurrency < 0 {
			return fmt.Errorf("concurrency=%d is negative", options.Concurrency)
		}
		return c.execute(ctx, &session{Runner: runner, Options: options})
	}}
}

// getParameters returns the required peak, for the session's cluster and seed.
func (s *session) getParameters() workload.Parameters {
	parameters := workload.NewDefaultParameters()
	parameters.Seed, parameters.LedgerCount = s.Seed, s.Settings.LedgerCount
	return parameters
}

func (s *session) scaleCount(count int) int {
	return max(int(float64(count)*s.Scale), 1)
}
