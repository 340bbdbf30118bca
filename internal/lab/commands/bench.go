package commands

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/cases/bench"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster"
)

// benchOutput is what a benchmark prints.
type benchOutput struct {
	Case    string         `json:"case"`
	Target  string         `json:"target"`
	Seed    uint64         `json:"seed"`
	Runs    []cases.Run    `json:"runs"`
	Figures []cases.Figure `json:"figures"`
}

// drawSeed returns a seed that is new for each run and short enough to retype.
func drawSeed() uint64 {
	return rand.Uint64N(1_000_000)
}

func newBenchCommand() *cobra.Command {
	var commands []*cobra.Command
	for _, benchCase := range bench.List(drawSeed()) {
		commands = append(commands, newBenchCaseCommand(benchCase))
	}
	return cli.NewGroupCommand("bench", "Measure one case on fresh local clusters, with an audit", commands...)
}

func newBenchCaseCommand(benchCase bench.Benchmark) *cobra.Command {
	var (
		options     cases.Options
		clusterPath string
		isQuiet     bool
	)
	command := &cobra.Command{
		Use:   benchCase.Name,
		Short: benchCase.Summary,
		Long:  fmt.Sprintf("%s.\nTarget: %s.", benchCase.Summary, benchCase.Target),
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			heap.RequestHugePages()
			progress := command.ErrOrStderr()
			if isQuiet {
				progress = io.Discard
			}
			options.Observer = replay.NewProgressPrinter(progress)
			if clusterPath != "" {
				access, err := cluster.OpenRunning(command.Context(), clusterPath)
				if err != nil {
					return err
				}
				defer access.Close()
				options.Access = access
			} else if len(options.Runners.Addresses) > 0 {
				return errors.New("--runners needs --cluster")
			}
			result, err := benchCase.BuildCase().Run(command.Context(), options)
			if len(result.Runs)+len(result.Figures) == 0 {
				return err
			}
			output := benchOutput{
				Case: benchCase.Name, Target: benchCase.Target, Seed: benchCase.Load.Seed,
				Runs: result.Runs, Figures: result.Figures,
			}
			return errors.Join(err, cli.PrintResult(command, output, output.writeText))
		},
	}
	flags, load := command.Flags(), &benchCase.Load
	addWorkloadFlags(command, &load.Parameters)
	flags.Lookup("seed").DefValue = "a new one"
	flags.BoolVar(&load.Submit, "submit", load.Submit, "submit ready-made cycles instead of running a finder")
	flags.IntVar(&load.Concurrency, "concurrency", load.Concurrency,
		"submitted cycles in flight; 0 submits at --rate in an open loop")
	flags.IntVar(&load.PoolSize, "pool-size", load.PoolSize,
		"distinct chains that the submitted cycles pay in instalments")
	addDeferAuditFlag(command, &load.DeferAudit)
	flags.Float64Var(&load.ReadsPerSecond, "reads", load.ReadsPerSecond,
		"look-ups, statements and lists per second, of each kind")
	flags.Float64Var(&load.TreasuryReadsPerSecond, "treasury-reads", 0,
		"positions, searches by counterparty and funding advice per second, of each kind")
	flags.DurationVar(&load.CloseAt, "close-at", 0, "close a business day this long after the start of the traffic")
	if load.InvoiceCount > 0 {
		flags.IntVar(&load.InvoiceCount, "invoices", load.InvoiceCount, "number of forward-dated debts, for each day if the case has --days")
	}
	if load.DayCount > 0 {
		flags.IntVar(&load.DayCount, "days", load.DayCount, "number of business days")
	}
	flags.BoolVar(&isQuiet, "quiet", false, "print no progress")
	addLocalClusterFlags(command, &options.Cluster)
	if !benchCase.NeedsOwnClusters {
		addRunningClusterFlag(command, &clusterPath)
		addRunnerFlags(command, &options.Runners)
	}
	return command
}

func addRunnerFlags(command *cobra.Command, runners *replay.Runners) {
	flags := command.Flags()
	flags.StringSliceVar(&runners.Addresses, "runners", nil,
		"with --cluster, divide the load and the audit among the commands that listen on these `addresses`")
	flags.IntVar(&runners.Index, "runner-index", 0, "this command's position in --runners, from 0")
	command.MarkFlagsRequiredTogether("runners", "runner-index")
}

func (o benchOutput) writeText(writer io.Writer) {
	for _, run := range o.Runs {
		fmt.Fprintf(writer, "\nRun\t%s, seed %d, set-up %.1f s\n", run.Name, o.Seed, run.Report.SetUpSeconds)
		replay.WriteFigures(writer, run.Report)
		replay.WriteFootprints(writer, run.Report)
		replay.WriteStages(writer, run.Report)
		verdict := "passed"
		if !run.Report.Audit.Passed {
			verdict = "FAILED"
		}
		fmt.Fprintf(writer, "Audit\t%s\n", verdict)
	}
	fmt.Fprintf(writer, "\nTarget: %s\n", o.Target)
	for _, figure := range o.Figures {
		fmt.Fprintf(writer, "%s\t%s %s\n", figure.Name, strings.TrimSuffix(fmt.Sprintf("%.1f", figure.Value), ".0"),
			figure.Unit)
	}
}
