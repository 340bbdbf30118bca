package replay

import (
	"context"
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/operator/usage"
)

// runnerRole names this process among the roles of a report.
const runnerRole = "replay"

// usageSample is what the cluster and the runner had consumed at one moment.
type usageSample struct {
	cluster usage.Report
	runner  usage.Usage
}

func takeUsageSample(ctx context.Context, meter *usage.Meter) usageSample {
	return usageSample{runner: getRunnerUsage(), cluster: meter.GetUsage(ctx)}
}

func getRunnerUsage() usage.Usage {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // Fails only for an invalid argument.
	runner := usage.Usage{
		CPUSeconds: time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds(), PeakMemoryBytes: own.Maxrss,
	}
	if runtime.GOOS != "darwin" {
		runner.PeakMemoryBytes *= 1024
	}
	return runner
}

// computeCores returns the mean use of the cluster, and of each role, from first to last.
func computeCores(first, last usageSample) (total float64, byRole map[string]float64) {
	seconds := max(last.cluster.Elapsed-first.cluster.Elapsed, time.Millisecond).Seconds()
	getCores := func(before, after usage.Usage) float64 {
		return roundToHundredths((after.CPUSeconds - before.CPUSeconds) / seconds)
	}
	byRole = map[string]float64{runnerRole: getCores(first.runner, last.runner)}
	for role, usage := range last.cluster.ByRole {
		byRole[string(role)] = getCores(first.cluster.ByRole[role], usage)
	}
	return getCores(first.cluster.Usage, last.cluster.Usage), byRole
}

// addUsage completes report from samples, of which number n was taken at second n
// and the last one at the end of the run.
func addUsage(report *Report, samples []usageSample) {
	getSample := func(second int) usageSample { return samples[min(second, len(samples)-1)] }
	report.CPUCores, report.CPUCoresByRole = computeCores(samples[0], getSample(int(math.Ceil(report.DurationSeconds))))
	if steady := report.SteadyState; steady != nil {
		first, last := getSample(steady.StartSecond), getSample(steady.StartSecond+int(steady.DurationSeconds))
		steady.CPUCores, steady.CPUCoresByRole = computeCores(first, last)
	}
	for second := range report.Series {
		report.Series[second].CPUCores, _ = computeCores(getSample(second), getSample(second+1))
	}
	last := samples[len(samples)-1]
	report.PeakMemoryBytes = last.cluster.PeakMemoryBytes
	report.PeakMemoryBytesByRole = map[string]int64{runnerRole: getRunnerUsage().PeakMemoryBytes}
	for role, usage := range last.cluster.ByRole {
		report.PeakMemoryBytesByRole[string(role)] = usage.PeakMemoryBytes
	}
}

func roundToHundredths(value float64) float64 {
	return math.Round(value*100) / 100
}
