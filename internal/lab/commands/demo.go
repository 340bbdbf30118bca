package commands

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	demoLength = 15 * time.Second
	// cyclesPerCore leaves a small machine time for the cluster's 49 processes.
	cyclesPerCore = 150
	demoOutageMS  = 3000
)

func newDemoCommand() *cobra.Command {
	var (
		local    cluster.Options
		options  replay.Options
		isServed bool
	)
	command := &cobra.Command{
		Use:   "demo",
		Short: "Settle a sample day on a local 14-ledger cluster while leaders are killed",
		Long: `Start the standard profile, post a generated day, kill a ledger's leader and then the
coordinator's leader, audit the five promises and stop the cluster. The rate is the required peak
of 2,000 cycles a second, or less on a small machine. Then show a move between ledgers and a currency trade.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.NewSettings(local.Overrides...)
			if err != nil {
				return err
			}
			if isServed {
				return serveDemo(command, settings, local)
			}
			return runDemo(command, settings, local, options)
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "output", "",
		"also write the results of a replay to this `directory`")
	command.Flags().BoolVar(&isServed, "serve", false,
		"keep the cluster running under light traffic, and open the web console")
	command.Flags().Uint16Var(&local.APIPort, "port", 0,
		"`port` of the public API and the console (default: a free one)")
	command.MarkFlagsMutuallyExclusive("serve", "output")
	addLocalClusterFlags(command, &local)
	return command
}

// getAffordableRate returns the required peak in cycles a second, or less on a small machine.
func getAffordableRate() float64 {
	return min(workload.NewDefaultParameters().Rate, float64(cyclesPerCore*runtime.GOMAXPROCS(0)))
}

func runDemo(command *cobra.Command, settings config.Settings, local cluster.Options, options replay.Options) error {
	parameters := workload.NewDefaultParameters()
	parameters.LedgerCount, parameters.Duration = settings.LedgerCount, demoLength
	parameters.Rate = getAffordableRate()
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	day := replay.NewGeneratedDay(generator)
	ledgerLeader := fmt.Sprintf("ledger/%d/leader", (settings.LedgerCount+1)/2)
	day.Faults = []fault.Fault{
		{AtMS: 4000, DurationMS: new(int64(demoOutageMS)), Action: fault.ActionKill, Target: ledgerLeader},
		{AtMS: 9000, DurationMS: new(int64(demoOutageMS)), Action: fault.ActionKill, Target: "coordinator/leader"},
	}
	fmt.Fprintf(command.ErrOrStderr(),
		"Cervane demo: %d ledgers, %d processes, %d participants, %.0f debt cycles a second for %s\n\n",
		settings.LedgerCount, len(settings.ListNodeIDs()), parameters.ParticipantCount, parameters.Rate, demoLength)
	options.Observer = replay.NewProgressPrinter(command.ErrOrStderr())
	report, err := replay.RunLocal(command.Context(), local, day, options)
	if err = errors.Join(err, printRunReport(command, report)); err != nil {
		return err
	}
	return showMoveAndTrade(command.Context(), command.ErrOrStderr())
}
