// Package cases runs the benchmarks, the failure scenarios and the chaos runs,
// which its subpackages define. A case replays one or more days, each with its
// audit, and derives figures and checks from the reports.
package cases

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

// Case is the definition of one experiment.
type Case struct {
	// Overrides change the standard profile, before the user's own, and RequiredOverrides after them.
	Overrides, RequiredOverrides []string
	// SimulatesSites is that of cluster.Options.
	SimulatesSites bool
	// Execute returns an error if the case did not reach its checks.
	Execute func(ctx context.Context, runner *Runner) error
}

// Options selects the clusters of a case.
type Options struct {
	// Cluster configures the fresh local cluster of each run.
	Cluster cluster.Options
	// Access, if set, is a running cluster that replaces the fresh ones, with its own settings.
	Access *cluster.Access
	// Runners divides each run on Access among several processes.
	Runners replay.Runners
	// Observer may be nil.
	Observer replay.Observer
}

// Result is the outcome of a case.
type Result struct {
	// Runs holds the runs that reached their audit.
	Runs    []Run
	Figures []Figure
	Checks  []Check
}

// Run is one replay on its own cluster.
type Run struct {
	Name   string         `json:"name"`
	Report *replay.Report `json:"report"`
}

// Figure is a measurement that a case derives from the reports of its runs.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// Check is one expectation of a case, with what was observed.
type Check struct {
	Expected string `json:"expected"`
	Observed string `json:"observed"`
	Passed   bool   `json:"passed"`
}

// GetLastReport returns the report of the last run, or nil if no run reached its audit.
func (r *Result) GetLastReport() *replay.Report {
	if len(r.Runs) == 0 {
		return nil
	}
	return r.Runs[len(r.Runs)-1].Report
}

// Runner is the state of one execution of a case.
type Runner struct {
	// Settings are those of the case's clusters.
	Settings config.Settings
	options  Options
	result   Result
}

// Run executes the case. The result is never nil, and the error is nil only if every check passed.
func (c Case) Run(ctx context.Context, options Options) (*Result, error) {
	options.Cluster.Overrides = slices.Concat(c.Overrides, options.Cluster.Overrides, c.RequiredOverrides)
	options.Cluster.SimulatesSites = c.SimulatesSites
	runner := &Runner{options: options}
	var err error
	if options.Access != nil {
		runner.Settings = options.Access.Config.Settings
	} else if runner.Settings, err = config.NewSettings(options.Cluster.Overrides...); err != nil {
		return &runner.result, err
	}
	err = c.Execute(ctx, runner)
	for _, check := range runner.result.Checks {
		if !check.Passed {
			err = errors.Join(err, fmt.Errorf("expected: %s; observed: %s", check.Expected, check.Observed))
		}
	}
	return &runner.result, err
}

// Replay runs day and adds its report to the result. A fresh cluster is kept in
// the subdirectory name of the case's data directory, if the case has one.
func (r *Runner) Replay(
	ctx context.Context, name string, day *replay.Day, options replay.Options,
) (report *replay.Report, err error) {
	options.Observer, options.Runners = r.options.Observer, r.options.Runners
	if r.options.Access != nil {
		report, err = replay.Run(ctx, r.options.Access, day, options)
	} else {
		clusterOptions := r.options.Cluster
		if clusterOptions.Directory != "" {
			clusterOptions.Directory = filepath.Join(clusterOptions.Directory, name)
		}
		report, err = replay.RunLocal(ctx, clusterOptions, day, options)
	}
	if report != nil {
		r.result.Runs = append(r.result.Runs, Run{Name: name, Report: report})
	}
	return report, err
}

// WithFaultyCluster calls use with a fresh cluster that accepts faults and serves profiles, for a case that is no replay.
func (r *Runner) WithFaultyCluster(ctx context.Context, use func(*cluster.Local) error) error {
	options := r.options.Cluster
	options.EnableFaults, options.EnablePprof = true, true
	return replay.WithLocalCluster(ctx, options, use)
}

// AddFigure adds a measurement to the result.
func (r *Runner) AddFigure(name string, value float64, unit string) {
	r.result.Figures = append(r.result.Figures, Figure{Name: name, Value: value, Unit: unit})
}

// AddCheck adds an expectation to the result. The case fails unless passed is true.
func (r *Runner) AddCheck(passed bool, expected, observedFormat string, arguments ...any) {
	observed := fmt.Sprintf(observedFormat, arguments...)
	r.result.Checks = append(r.result.Checks, Check{Expected: expected, Observed: observed, Passed: passed})
}
