// Command netting measures the finder alone, in virtual time: its CPU time, its delays, and the value that
// it clears against the upper bound and against netting the shortest cycle after each posting.
// docs/concepts/netting.md lists the command line of each published figure.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/server/config"
)

type options struct {
	file, profileFile                            string
	parameters                                   workload.Parameters
	settings                                     config.Settings
	timeFactor                                   float64
	workerCount, quoteCount                      int
	isBacklog, isReleased, hasBaseline, hasBound bool
}

func main() {
	// The shape selects the defaults of the other flags.
	if err := run(parseFlags(parseFlags(workload.ShapeChains).parameters.Shape)); err != nil {
		fmt.Fprintln(os.Stderr, "netting:", err)
		os.Exit(1)
	}
}

func parseFlags(shape workload.Shape) *options {
	parsed := &options{settings: config.NewStandardSettings(), parameters: workload.NewShapeParameters(shape)}
	flags, p, s := flag.NewFlagSet("netting", flag.ExitOnError), &parsed.parameters, &parsed.settings
	flags.StringVar(&parsed.file, "file", "",
		"obligations CSV `file`, instead of a generated day; without at_ms it lasts -duration")
	flags.StringVar((*string)(&p.Shape), "shape", string(p.Shape), "chains, tiered or sparse")
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "seed of the generated day")
	flags.IntVar(&p.ParticipantCount, "participants", p.ParticipantCount, "participant count")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "length of the day")
	flags.Float64Var(&p.Rate, "rate", p.Rate, "postings a second; with -shape chains, chains a second")
	flags.Func("vary", "as --vary of cervane workload generate", func(text string) error {
		variation, err := workload.ParseVariation(text)
		p.Variations = append(p.Variations, variation)
		return err
	})
	flags.DurationVar(&p.Spread, "spread", p.Spread, "period over which a chain is posted")
	flags.Float64Var(&p.Skew, "skew", p.Skew, "Zipf exponent of the activity of dealers or busy participants")
	flags.Float64Var(&p.UnmatchedShare, "unmatched", p.UnmatchedShare, "share of the debts that belong to no chain")
	flags.Float64Var(&p.HubCycleShare, "hub", p.HubCycleShare, "share of the chains through one participant")
	flags.Float64Var(&p.Liquidity, "liquidity", p.Liquidity, "each account's balance as a multiple of its debts")
	flags.Float64Var(&p.LiquidityRange, "liquidity-range", p.LiquidityRange, "adds to that a uniform draw up to this")
	flags.IntVar(&p.BacklogCount, "backlog", p.BacklogCount, "acyclic debts that precede the day")
	flags.BoolVar(&p.MixBacklog, "mix-backlog", p.MixBacklog, "put the backlog between the day's participants")
	flags.BoolVar(&parsed.isBacklog, "as-backlog", false, "load all debts at the start, as a restarted finder does")
	flags.BoolVar(&parsed.isReleased, "as-release", false, "deliver the debts as those of a value date that has come")
	flags.BoolVar(&parsed.hasBaseline, "baseline", false, "also net the shortest cycle after each posting")
	flags.BoolVar(&parsed.hasBound, "bound", false, "also compute the upper bound that respects the balances")
	flags.DurationVar(&s.NettingWindow, "window", s.NettingWindow, "netting_window")
	flags.BoolVar(&s.SetOff, "set-off", s.SetOff, "set_off")
	flags.IntVar(&s.MaxInFlightCycles, "max-in-flight", s.MaxInFlightCycles, "max_in_flight_cycles")
	flags.IntVar(&parsed.workerCount, "workers", 1, "goroutines that search")
	flags.Float64Var(&parsed.timeFactor, "time-factor", 0,
		"virtual seconds that one second of the finder's steps and jobs takes; 1 shows whether it keeps up")
	flags.IntVar(&parsed.quoteCount, "advice", 0, "afterwards, follow the funding advice of this many random firms")
	flags.StringVar(&parsed.profileFile, "cpu-profile", "", "write a CPU profile of the run to `file`")
	_ = flags.Parse(os.Args[1:]) // An error exits.
	return parsed
}

func run(parsed *options) error {
	heap.RequestHugePages()
	loaded, err := loadDay(parsed.file, parsed.parameters)
	if err != nil {
		return err
	}
	if parsed.isBacklog {
		loaded.backlogCount = len(loaded.postings)
	}
	loaded.isReleased = parsed.isReleased
	finderConfig := parsed.settings.BuildFinderConfig(incarnation)
	finderConfig.WorkerCount = parsed.workerCount
	stopProfile, err := startProfile(parsed.profileFile)
	if err != nil {
		return err
	}
	finished, err := measureFinder(finderConfig, loaded, parsed.timeFactor)
	stopProfile()
	if err != nil {
		return err
	}
	result := &finished.result
	fmt.Printf("postings=%d %s\n", len(loaded.postings), result)
	result.printDetails()
	if parsed.hasBound {
		bound, isExact := graph.ComputeBound(buildProblem(loaded, finderConfig))
		fmt.Printf("  of_bound=%.2f%% exact=%t\n", 100*result.value/bound.ToFloat(), isExact)
	}
	if parsed.hasBaseline {
		baseline := netShortestCycles(buildProblem(loaded, finderConfig))
		fmt.Printf("  of_baseline=%.2f%% baseline: %s\n", 100*result.value/baseline.value, baseline)
	}
	if parsed.quoteCount > 0 {
		return finished.measureAdvice(loaded, parsed.quoteCount)
	}
	return nil
}

// measurement counts what a strategy settled, and for the finder what that cost.
type measurement struct {
	cycleCount, legCount, dischargedCount, steadyDischargedCount int
	firstLedgerLegCount                                          int
	value                                                        float64
	// delaysMS holds, for each cycle, the time from the posting of its last obligation to its start.
	delaysMS               []int32
	trafficMS, idleAfterMS int64
	// These are CPU times. finishTime is that of planning after the last posting.
	decodeTime, applyTime, planTime, encodeTime, finishTime, jobTime time.Duration
	applyWallTime, planWallTime                                      time.Duration
}

func (m *measurement) String() string {
	return fmt.Sprintf("cycles=%d discharged=%d legs/discharge=%.2f value=%.5g",
		m.cycleCount, m.dischargedCount, float64(m.legCount)/float64(m.dischargedCount), m.value)
}

func (m *measurement) printDetails() {
	if m.trafficMS > steadyStateMS {
		fmt.Printf("  discharged/s=%d after the first minute\n",
			1000*int64(m.steadyDischargedCount)/(m.trafficMS-steadyStateMS))
	}
	fmt.Printf("  legs=%d legs_on_ledger_1=%d\n", m.legCount, m.firstLedgerLegCount)
	slices.Sort(m.delaysMS)
	if len(m.delaysMS) > 0 {
		getQuantile := func(share float64) int32 { return m.delaysMS[int(share*float64(len(m.delaysMS)))] }
		fmt.Printf("  planned_after_ms: p50=%d p99=%d p99.5=%d p99.9=%d max=%d idle_after_ms=%d\n",
			getQuantile(0.5), getQuantile(0.99), getQuantile(0.995), getQuantile(0.999), slices.Max(m.delaysMS), m.idleAfterMS)
	}
	fmt.Printf(
		"  cpu_seconds: decode=%.1f apply=%.1f plan=%.1f encode=%.1f finish=%.1f jobs=%.1f\n",
		m.decodeTime.Seconds(), m.applyTime.Seconds(), m.planTime.Seconds(), m.encodeTime.Seconds(),
		m.finishTime.Seconds(), m.jobTime.Seconds())
	fmt.Printf("  wall_seconds: apply=%.1f plan=%.1f\n", m.applyWallTime.Seconds(), m.planWallTime.Seconds())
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
