package commands

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/cases/chaos"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster"
)

func newChaosCommand() *cobra.Command {
	var (
		local     cluster.Options
		options   replay.Options
		meanGap   time.Duration
		losesData bool
		tradeRate float64
	)
	parameters := workload.NewDefaultParameters()
	parameters.Seed, parameters.Duration, parameters.Rate = drawSeed(), 30*time.Second, getAffordableRate()
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run a seeded schedule of faults under load, and audit the promises",
		Long: `Start a local cluster, send generated traffic, and inject overlapping faults of every kind while
busy participants vanish and return. The timeouts are short, so that the faults make escrows
expire: ` + strings.Join(chaos.ShortTimeouts, ", ") + `.
A seed repeats the traffic and the schedule; the timing of the processes differs from run to run.`,
		Example: "  cervane chaos --seed 7\n  cervane chaos --duration 5m --fault-gap 1s --set ledger_count=4",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			progress := command.ErrOrStderr()
			selected := chaos.BuildCase(parameters, meanGap, tradeRate, options, progress)
			if losesData {
				selected = chaos.BuildLossCase(parameters)
			}
			result, err := selected.Run(command.Context(), cases.Options{Cluster: local, Observer: replay.NewProgressPrinter(progress)})
			err = errors.Join(err, printRunReport(command, result.GetLastReport()))
			if len(result.Checks) > 0 {
				err = errors.Join(err, cli.PrintResult(command, result.Checks, func(writer io.Writer) { writeChecks(writer, result.Checks) }))
			}
			fmt.Fprintf(progress, "\nRepeat with: %s\n", formatRepeatCommand(command, parameters))
			return err
		},
	}
	addWorkloadFlags(command, &parameters)
	command.Flags().Lookup("seed").DefValue = "a new one"
	command.Flags().DurationVar(&meanGap, "fault-gap", 2*time.Second, "mean time between the starts of two faults")
	command.Flags().StringVar(&options.OutputDirectory, "output", "",
		"also write the results of a replay to this `directory`")
	command.Flags().BoolVar(&losesData, "lose-data", false,
		"instead lose writes of a ledger, and with an odd seed of a shard, and check the completion of the lost legs")
	command.Flags().Float64Var(&tradeRate, "trades", 0,
		"also post this `number` of trades a second, with cancellations, moves and closes, and reconcile their balances")
	command.MarkFlagsMutuallyExclusive("lose-data", "trades")
	command.MarkFlagsMutuallyExclusive("lose-data", "fault-gap")
	command.MarkFlagsMutuallyExclusive("lose-data", "output")
	addLocalClusterFlags(command, &local)
	return command
}

// formatRepeatCommand spells out the seed and the rate, whose defaults vary, and every flag that shapes the run.
func formatRepeatCommand(command *cobra.Command, parameters workload.Parameters) string {
	text := fmt.Sprintf("%s --seed=%d --rate=%g", command.CommandPath(), parameters.Seed, parameters.Rate)
	command.Flags().Visit(func(flag *pflag.Flag) {
		if slices.Contains([]string{"seed", "rate", "output", "data-directory"}, flag.Name) {
			return
		}
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(interface{ GetSlice() []string }); isList {
			values = list.GetSlice()
		}
		for _, value := range values {
			text += fmt.Sprintf(" --%s=%s", flag.Name, value)
		}
	})
	return text
}
