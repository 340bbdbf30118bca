package commands

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

func newWorkloadCommand() *cobra.Command {
	return cli.NewGroupCommand("workload", "Generate days of traffic", newWorkloadGenerateCommand())
}

func newWorkloadGenerateCommand() *cobra.Command {
	parameters := workload.NewDefaultParameters()
	var outputDirectory string
	var isForced bool
	command := &cobra.Command{
		Use:   "generate --output DIRECTORY",
		Short: "Write a seeded day for \"cervane replay\" or \"cervane net\"",
		Long: `Write obligations.csv, accounts.csv and changes.csv. The defaults are one minute at the required
peak: 40,000 participants, 5% of them in 40% of 2,000 cycles a second, and 30 changes a second
around them. The same flags and seed give the same files.`,
		Example: "  cervane workload generate --output day --rate 500 --duration 20s --liquidity 0.25",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputDirectory == "" {
				return errors.New("--output is required: name the directory for the day's files")
			}
			for _, name := range []string{dayfile.ObligationsFile, dayfile.AccountsFile, dayfile.ChangesFile} {
				if _, err := os.Stat(filepath.Join(outputDirectory, name)); err == nil && !isForced {
					return fmt.Errorf("%s already holds %s: name another directory, or replace its day with --force", outputDirectory, name)
				}
			}
			generator, err := workload.New(parameters)
			if err != nil {
				return err
			}
			summary, err := generator.WriteFiles(command.Context(), outputDirectory)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, summary, func(writer io.Writer) {
				fmt.Fprintf(writer, "Wrote %d obligations, %d changes and %d accounts to %s\n",
					summary.ObligationCount, summary.ChangeCount, summary.AccountCount, outputDirectory)
			})
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "`directory` for the day's files (required)")
	command.Flags().BoolVar(&isForced, "force", false, "replace a day that the directory already holds")
	command.Flags().IntVar(&parameters.LedgerCount, "ledgers", parameters.LedgerCount, "number of ledgers")
	addWorkloadFlags(command.Flags(), &parameters)
	return command
}

// addWorkloadFlags defines a flag for each parameter but the ledger count, with its present value as the default.
func addWorkloadFlags(flags *pflag.FlagSet, p *workload.Parameters) {
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "random seed")
	flags.IntVar(&p.ParticipantCount, "participants", p.ParticipantCount, "number of participants")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "period in which chains start")
	flags.Float64Var(&p.CyclesPerSecond, "rate", p.CyclesPerSecond, "chains planted per second")
	flags.Float64SliceVar(&p.HopWeights, "hop-weights", p.HopWeights, "relative `frequencies` of chains of 2 to 8 hops")
	flags.Lookup("hop-weights").DefValue = fmt.Sprint(p.HopWeights)
	flags.Float64Var(&p.BusyShare, "busy-share", p.BusyShare, "share of the participants that are busy; 0 gives even traffic")
	flags.Float64Var(&p.BusyCycleShare, "busy-cycle-share", p.BusyCycleShare, "share of the chains with a busy participant")
	flags.Float64Var(&p.HubCycleShare, "hub-cycle-share", p.HubCycleShare, "share of the chains through one single participant")
	flags.Int64Var(&p.MedianAmount, "median-amount", p.MedianAmount, "median of the log-normal amounts, in minor units")
	flags.Float64Var(&p.AmountSigma, "amount-sigma", p.AmountSigma, "standard deviation of the amounts' natural logarithm")
	flags.DurationVar(&p.Spread, "spread", p.Spread, "period over which one chain's debts are posted")
	flags.Float64Var(&p.UnequalShare, "unequal-share", p.UnequalShare, "share of the chains with a different amount on each hop")
	flags.Float64Var(&p.UnmatchedShare, "unmatched-share", p.UnmatchedShare, "share of the obligations that belong to no chain")
	flags.Float64Var(&p.Liquidity, "liquidity", p.Liquidity, "each account's opening balance, as a multiple of its gross debts")
	flags.Float64Var(&p.ChangesPerSecond, "changes", p.ChangesPerSecond, "amendments, cancellations and transfers per second")
	flags.IntVar(&p.BacklogCount, "backlog", p.BacklogCount, "obligations that are open from the start and hold no cycle")
	flags.BoolVar(&p.MixBacklog, "mix-backlog", p.MixBacklog, "let the day's debts close cycles through the backlog")
}
