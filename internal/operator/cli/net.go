package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/operator/netplan"
	"github.com/cervane/cervane/internal/server/config"
)

func newNetCommand() *cobra.Command {
	var options netplan.Options
	var overrides []string
	var flags *FileFlags
	command := &cobra.Command{
		Use:   "net OBLIGATIONS_CSV --output OUTPUT_DIRECTORY",
		Short: "Plan the netting of a file of obligations, without a cluster",
		Long: "Plan all the obligations of a file at once. Write the planned cycles to legs.csv, and the value\n" +
			"cleared, its upper bounds, the cash used and each participant's residual position to report.json.\n" +
			"The file needs the columns debtor, creditor and amount; id and ledger are optional.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.ObligationsFile = arguments[0]
			options.Settings, err = config.NewSettings(overrides...)
			if err != nil {
				return err
			}
			heap.LimitGrowth()
			heap.RequestHugePages()
			var report *netplan.Report
			err = flags.LoadFiles(func(readOptions dayfile.ReadOptions) (err error) {
				readOptions.ChecksDamage = true
				options.ReadOptions = readOptions
				report, err = netplan.Run(command.Context(), options)
				return err
			})
			if err != nil {
				return err
			}
			return printResult(command, report, func(writer io.Writer) {
				writeNetSummary(writer, report, options.OutputDirectory)
			})
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "`directory` for legs.csv and report.json")
	command.Flags().StringVar(&options.AccountsFile, "accounts", "",
		"CSV `file` of balances (default: each debtor holds its gross debts)")
	flags = AddObligationFileFlags(command)
	addOverrideFlag(command, &overrides)
	// Marking fails only for an unknown flag.
	_ = command.MarkFlagRequired("output")
	return command
}

func writeNetSummary(writer io.Writer, report *netplan.Report, outputDirectory string) {
	fmt.Fprintf(writer, "Obligations\t%d, of which %d fully discharged\n",
		report.ObligationCount, report.DischargedObligationCount)
	fmt.Fprintf(writer, "Cycles\t%d, with %d legs, planned in %.3f s\n",
		report.CycleCount, report.LegCount, report.PlanningSeconds)
	for _, figures := range append([]netplan.CurrencyReport{report.CurrencyReport}, report.OtherCurrencies...) {
		fmt.Fprintf(writer, "Value posted\t%s %s\n", figures.ValuePosted, figures.Currency)
		fmt.Fprintf(writer, "Upper bound\t%s %s\n", figures.UpperBound, figures.Currency)
		if figures.FundedUpperBound != figures.UpperBound {
			fmt.Fprintf(writer, "Bound with these balances\t%s %s\n", figures.FundedUpperBound, figures.Currency)
		}
		fmt.Fprintf(writer, "Value cleared\t%s %s (%.2f%% of the bound)\n",
			figures.ValueCleared, figures.Currency, 100*figures.ClearedShare)
		if figures.HopLimitedUpperBound != figures.FundedUpperBound {
			fmt.Fprintf(writer, "Bound with the hop limit\t%s %s (%.2f%% of it cleared)\n",
				figures.HopLimitedUpperBound, figures.Currency, 100*figures.HopLimitedShare)
		}
		fmt.Fprintf(writer, "Cash used\t%s %s\n", figures.CashUsed, figures.Currency)
	}
	WriteExclusions(writer, report.SkippedRows, report.UnusedColumns)
	fmt.Fprintf(writer, "Output\t%s\n", outputDirectory)
}
