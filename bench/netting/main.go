// Command netting measures the finder alone: the value that it clears against
// the upper bounds and against netting the shortest cycle after each posting.
// docs/netting.md lists the command line of each published figure.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"sort"
	"time"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
)

const tickMS = 10

type options struct {
	input       inputOptions
	isStream    bool
	hasBaseline bool
	hasBound    bool
	profileFile string
	workerCount int
	settings    config.Settings
}

func main() {
	if err := run(parseFlags()); err != nil {
		fmt.Fprintln(os.Stderr, "netting:", err)
		os.Exit(1)
	}
}

func parseFlags() options {
	parsed := options{settings: config.NewStandardSettings()}
	parsed.input.bindFlags()
	flag.BoolVar(&parsed.isStream, "stream", false, "post each debt at its time plus its ledger's commit delay, and not as one backlog")
	flag.BoolVar(&parsed.hasBaseline, "baseline", false, "also net the shortest cycle after each posting")
	flag.BoolVar(&parsed.hasBound, "bound", true, "compute the upper bound that respects the balances")
	flag.DurationVar(&parsed.settings.NettingWindow, "window", parsed.settings.NettingWindow, "netting_window")
	flag.BoolVar(&parsed.settings.SetOff, "set-off", parsed.settings.SetOff, "set_off")
	flag.IntVar(&parsed.workerCount, "workers", parsed.settings.BuildFinderConfig("").WorkerCount, "goroutines that search")
	flag.StringVar(&parsed.profileFile, "cpu-profile", "", "write a CPU profile of the finder to `file`")
	flag.Parse()
	return parsed
}

func run(parsed options) error {
	// A backlog is planned as in "cervane net", and a stream as in a finder node.
	if !parsed.isStream {
		heap.RequestHugePages()
	}
	loaded, err := parsed.input.loadDay()
	if err != nil {
		return err
	}
	finderConfig := parsed.settings.BuildFinderConfig("")
	finderConfig.WorkerCount = parsed.workerCount
	result, err := measureFinder(parsed, finderConfig, loaded)
	if err != nil {
		return err
	}
	fmt.Printf("obligations=%d finder: %s", len(loaded.debts), result)
	if parsed.isStream && parsed.input.file == "" && len(result.delaysMS) > 0 {
		slices.Sort(result.delaysMS)
		getQuantile := func(share float64) int64 { return result.delaysMS[int(share*float64(len(result.delaysMS)))] }
		fmt.Printf(" planned_after_ms=%d/%d/%d/%d(p50/p99/p99.5/p99.9)", getQuantile(0.5), getQuantile(0.99), getQuantile(0.995), getQuantile(0.999))
	}
	problem := buildProblem(loaded, finderConfig)
	if parsed.hasBound {
		startTime := time.Now()
		bound, isExact := graph.ComputeBound(problem)
		fmt.Printf(" of_bound=%.2f%% (bound=%s exact=%t in %.1fs)",
			100*result.value/bound.ToFloat(), bound.Format(2), isExact, time.Since(startTime).Seconds())
	}
	if parsed.hasBaseline {
		baseline := netShortestCycles(problem)
		fmt.Printf("\n  baseline: %s finder/baseline=%.1f%%", baseline, 100*result.value/baseline.value)
	}
	fmt.Println()
	return nil
}

// measurement counts what a strategy settled.
type measurement struct {
	cycleCount, legCount, dischargedCount int
	value                                 float64
	duration                              time.Duration
	// delaysMS holds, for each cycle, the time from the posting of its last debt to its start.
	delaysMS []int64
}

func (m *measurement) String() string {
	return fmt.Sprintf("cycles=%d discharged=%d legs/discharge=%.2f seconds=%.2f cycles/s=%.0f",
		m.cycleCount, m.dischargedCount, float64(m.legCount)/float64(m.dischargedCount),
		m.duration.Seconds(), float64(m.cycleCount)/m.duration.Seconds())
}

func (m *measurement) addCycle(cycle *finder.SettledCycle, nowMS int64) {
	legCount := cycle.Payments[len(cycle.Payments)-1].LegIndex + 1
	m.cycleCount++
	m.legCount += legCount
	m.value += float64(cycle.Amount) * float64(legCount)
	var lastMS int64
	for _, payment := range cycle.Payments {
		lastMS = max(lastMS, workload.ParseScheduledMS(string(payment.ObligationID)))
		if payment.IsDischarged {
			m.dischargedCount++
		}
	}
	m.delaysMS = append(m.delaysMS, nowMS-lastMS)
}

func measureFinder(parsed options, finderConfig finder.Config, loaded *day) (*measurement, error) {
	ctx, result := context.Background(), &measurement{}
	var nowMS int64
	offline := finder.NewOffline(finderConfig, func(cycle *finder.SettledCycle) { result.addCycle(cycle, nowMS) })
	offline.SetBalances(ConvertAccounts(loaded.accounts))
	backlogCount := len(loaded.debts)
	if parsed.isStream {
		backlogCount = loaded.backlogCount
	}
	getArrivalMS := func(debt dayfile.Obligation) int64 {
		return debt.AtMS + finderConfig.Ledgers[debt.Ledger-1].CommitDelay.Milliseconds()
	}
	stream := slices.Clone(loaded.debts[backlogCount:])
	slices.SortStableFunc(stream, func(left, right dayfile.Obligation) int { return int(getArrivalMS(left) - getArrivalMS(right)) })
	stopProfile, err := startProfile(parsed.profileFile)
	if err != nil {
		return nil, err
	}
	defer stopProfile()
	startTime := time.Now()
	offline.AddBacklog(ConvertObligations(loaded.debts[:backlogCount]))
	for ; len(stream) > 0; nowMS += tickMS {
		dueCount := sort.Search(len(stream), func(index int) bool { return getArrivalMS(stream[index]) > nowMS })
		offline.Post(ConvertObligations(stream[:dueCount]))
		stream = stream[dueCount:]
		if err := offline.Advance(ctx, nowMS); err != nil {
			return nil, err
		}
	}
	err = offline.Finish(ctx)
	result.duration = time.Since(startTime)
	return result, err
}

func startProfile(path string) (stop func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); file.Close() }, pprof.StartCPUProfile(file)
}
