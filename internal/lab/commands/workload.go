package commands

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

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
around them. --shape tiered and --shape sparse have no two equal amounts, and other defaults.
The same flags and seed give the same files.`,
		Example: "  cervane workload generate --output day --rate 500 --duration 20s --liquidity 0.25",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputDirectory == "" {
				return errors.New("--output is required: name the directory for the day's files")
			}
			for _, name := range []string{dayfile.ObligationsFile, dayfile.AccountsFile, dayfile.ChangesFile} {
				if _, err := os.Stat(filepath.Join(outputDirectory, name)); err == nil && !isForced {
					return fmt.Errorf("%s already holds %s: name another directory, or replace its day with --force",
						outputDirectory, name)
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
	addWorkloadFlags(command, &parameters)
	return command
}
