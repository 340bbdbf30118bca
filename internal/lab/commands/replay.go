package commands

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
)

func newReplayCommand() *cobra.Command {
	var (
		options     replay.Options
		local       cluster.Options
		clusterPath string
		deferAudit  bool
		fileFlags   *cli.FileFlags
	)
	command := &cobra.Command{
		Use:   "replay DIRECTORY --output OUTPUT_DIRECTORY",
		Short: "Run a recorded or generated day against a cluster, and audit it",
		Long: `Run the day in DIRECTORY (obligations.csv, and optionally accounts.csv, changes.csv and
faults.json) against a fresh local cluster, or against --cluster. Each row is sent at its at_ms,
whether or not the cluster keeps up. The command writes cycles.csv, legs.csv, balances.csv and
report.json, and exits with 0 only if the audit passes.
The flags that describe a file are those of "obligation import". --column, --due, --repeated-ids
and the control totals concern only obligations.csv.`,
		Example: "  cervane workload generate --output day --duration 10s\n  cervane replay day --output results",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.OutputDirectory == "" {
				return errors.New("--output is required: name the directory for the results")
			}
			heap.RequestHugePages()
			options.Observer = replay.NewProgressPrinter(command.ErrOrStderr())
			loadDay := func(settings config.Settings) (day *replay.Day, err error) {
				err = fileFlags.LoadFiles(func(readOptions dayfile.ReadOptions) (err error) {
					readOptions.ChecksDamage = true
					day, err = replay.LoadDay(arguments[0], settings, readOptions)
					return err
				})
				if err == nil {
					day.DeferAudit = deferAudit
				}
				return day, err
			}
			var report *replay.Report
			var err error
			if clusterPath == "" {
				report, err = replayLocally(command, loadDay, local, options)
			} else {
				report, err = replayOnCluster(command, loadDay, clusterPath, options)
			}
			return errors.Join(err, printRunReport(command, report))
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "`directory` for the results (required)")
	fileFlags = cli.AddObligationFileFlags(command)
	addLocalClusterFlags(command, &local)
	addRunningClusterFlag(command, &clusterPath)
	addDeferAuditFlag(command, &deferAudit)
	return command
}

func addDeferAuditFlag(command *cobra.Command, deferAudit *bool) {
	command.Flags().BoolVar(deferAudit, "defer-audit", false,
		"audit every event after the traffic instead of during it, to spare the CPU")
}

// addRunningClusterFlag defines --cluster as the alternative to the flags of addLocalClusterFlags.
// It has no default, so that test traffic never reaches a cluster that the user did not name.
func addRunningClusterFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "cluster", "",
		"use the running cluster of this cluster `file` instead of a fresh one")
	for _, name := range []string{"set", "data-directory", "enable-pprof"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

// addLocalClusterFlags defines the flags of a command that starts its own cluster.
func addLocalClusterFlags(command *cobra.Command, options *cluster.Options) {
	cli.AddOverrideFlag(command, &options.Overrides)
	command.Flags().StringVar(&options.Directory, "data-directory", "",
		"keep the cluster in this `directory` instead of a temporary one")
	command.Flags().BoolVar(&options.EnablePprof, "enable-pprof", false,
		"serve Go profiles on each node's metrics address")
}

type dayLoader func(config.Settings) (*replay.Day, error)

func replayLocally(
	command *cobra.Command, loadDay dayLoader, local cluster.Options, options replay.Options,
) (*replay.Report, error) {
	settings, err := config.NewSettings(local.Overrides...)
	if err != nil {
		return nil, err
	}
	day, err := loadDay(settings)
	if err != nil {
		return nil, err
	}
	return replay.RunLocal(command.Context(), local, day, options)
}

func replayOnCluster(
	command *cobra.Command, loadDay dayLoader, clusterPath string, options replay.Options,
) (*replay.Report, error) {
	access, err := cluster.OpenRunning(command.Context(), clusterPath)
	if err != nil {
		return nil, err
	}
	defer access.Close()
	day, err := loadDay(access.Config.Settings)
	if err != nil {
		return nil, err
	}
	return replay.Run(command.Context(), access, day, options)
}

// printRunReport prints nothing for a run that did not reach its audit.
func printRunReport(command *cobra.Command, report *replay.Report) error {
	if report == nil {
		return nil
	}
	return cli.PrintResult(command, report, func(writer io.Writer) {
		cli.WriteExclusions(writer, report.SkippedRows, report.UnusedColumns)
		replay.WriteSummary(writer, report)
	})
}
