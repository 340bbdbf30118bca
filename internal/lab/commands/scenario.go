package commands

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/cases/scenario"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cli"
)

// scenarioOutput is what a scenario prints.
type scenarioOutput struct {
	Scenario string         `json:"scenario"`
	Seed     uint64         `json:"seed"`
	Passed   bool           `json:"passed"`
	Checks   []cases.Check  `json:"checks"`
	Report   *replay.Report `json:"report"`
}

func newScenarioCommand() *cobra.Command {
	var commands []*cobra.Command
	for _, listed := range scenario.List() {
		commands = append(commands, newScenarioRunCommand(listed))
	}
	return cli.NewGroupCommand("scenario",
		"Reproduce contention, watcher lag or a stale graph on a fresh local cluster", commands...)
}

func newScenarioRunCommand(selected scenario.Scenario) *cobra.Command {
	var (
		options    scenario.Options
		runOptions cases.Options
	)
	command := &cobra.Command{
		Use:   selected.Name,
		Short: selected.Summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			runOptions.Observer = replay.NewProgressPrinter(command.ErrOrStderr())
			result, err := selected.BuildCase(options).Run(command.Context(), runOptions)
			output := scenarioOutput{
				Scenario: selected.Name, Seed: options.Seed, Passed: err == nil,
				Checks: result.Checks, Report: result.GetLastReport(),
			}
			if output.Report == nil {
				return err
			}
			return errors.Join(err, cli.PrintResult(command, output, output.writeText))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", drawSeed(), "seed of the traffic")
	flags.Lookup("seed").DefValue = "a new one"
	flags.Float64Var(&options.Scale, "scale", 1, "factor on the load, such as 0.1 for a small machine")
	if selected.HasConcurrency {
		flags.IntVar(&options.Concurrency, "concurrency", 0, "cycles in flight, instead of 20,000 times --scale")
	}
	addLocalClusterFlags(command, &runOptions.Cluster)
	return command
}

var verdicts = map[bool]string{true: "passed", false: "FAILED"}

func (o scenarioOutput) writeText(writer io.Writer) {
	replay.WriteSummary(writer, o.Report)
	fmt.Fprintf(writer, "\nScenario %s, seed %d: %s\n", o.Scenario, o.Seed, verdicts[o.Passed])
	writeChecks(writer, o.Checks)
}

func writeChecks(writer io.Writer, checks []cases.Check) {
	for _, check := range checks {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", verdicts[check.Passed], check.Expected, check.Observed)
	}
}
