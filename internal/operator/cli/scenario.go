package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/lab/cases/scenario"
	"github.com/cervane/cervane/internal/lab/replay"
)

func newScenarioCommand() *cobra.Command {
	var commands []*cobra.Command
	for _, listed := range scenario.List() {
		commands = append(commands, newScenarioRunCommand(listed))
	}
	return newGroupCommand("scenario", "Reproduce contention, watcher lag or a stale graph on a fresh local cluster", commands...)
}

func newScenarioRunCommand(selected scenario.Scenario) *cobra.Command {
	var options scenario.Options
	command := &cobra.Command{
		Use:   selected.Name,
		Short: selected.Summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Observer = replay.NewProgressPrinter(command.ErrOrStderr())
			result, err := selected.Execute(command.Context(), options)
			if result == nil {
				return err
			}
			return errors.Join(err, printResult(command, result, func(writer io.Writer) { writeScenarioResult(writer, result) }))
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", drawSeed(), "seed of the traffic")
	flags.Lookup("seed").DefValue = "a new one"
	flags.Float64Var(&options.Scale, "scale", 1, "factor on the load, such as 0.1 for a small machine")
	if selected.HasConcurrency {
		flags.IntVar(&options.Concurrency, "concurrency", 0, "cycles in flight, instead of 20,000 times --scale")
	}
	addLocalClusterFlags(command, &options.Cluster)
	return command
}

func writeScenarioResult(writer io.Writer, result *scenario.Result) {
	verdicts := map[bool]string{true: "passed", false: "FAILED"}
	replay.WriteSummary(writer, result.Report)
	fmt.Fprintf(writer, "\nScenario %s, seed %d: %s\n", result.Scenario, result.Seed, verdicts[result.Passed])
	for _, check := range result.Checks {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", verdicts[check.Passed], check.Expected, check.Observed)
	}
}
