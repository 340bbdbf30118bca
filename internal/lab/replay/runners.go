package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/version"
	"github.com/cervane/cervane/internal/lab/replay/mesh"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
)

// Runners divides a generated day among several processes, which all call Run with the same arguments but
// Index. Each sends and audits some of the ledgers, and each returns the report of the whole run.
type Runners struct {
	// Addresses lists the runners as host:port. It is empty for a single one.
	Addresses []string
	// Index is this runner's position in Addresses.
	Index int
}

func (r *run) isDivided() bool { return len(r.options.Runners.Addresses) > 1 }

func (r *run) checkRunners() error {
	runners, day := r.options.Runners, r.day
	count := len(runners.Addresses)
	switch maxCount := min(audit.MaxPartCount, r.settings.LedgerCount); {
	case count > maxCount:
		return fmt.Errorf("%d runners are listed, expected at most %d", count, maxCount)
	case runners.Index < 0 || runners.Index >= max(count, 1):
		return fmt.Errorf("runner-index=%d, expected 0 to %d", runners.Index, max(count, 1)-1)
	case r.isDivided() && (day.generator == nil || len(day.Faults) > 0 || r.options.During != nil):
		return errors.New("several runners take only generated postings, without faults or reads")
	}
	return nil
}

// assignLedgers gives each ledger, from the busiest on, to the runner that has the smallest share of the traffic.
func assignLedgers(runnerCount int, ledgerSkew float64) (runnerIndexes [audit.MaxLedgerCount]int) {
	shares := make([]float64, runnerCount)
	for rank := range runnerIndexes {
		runnerIndexes[rank] = slices.Index(shares, slices.Min(shares))
		shares[runnerIndexes[rank]] += math.Pow(float64(rank+1), -ledgerSkew)
	}
	return runnerIndexes
}

// divideLedgers sets the run's partition.
func (r *run) divideLedgers() {
	if !r.isDivided() {
		return
	}
	runners := r.options.Runners
	runnerIndexes := assignLedgers(len(runners.Addresses), r.day.generator.GetParameters().LedgerSkew)
	r.partition = audit.Partition{
		Index: runners.Index, Count: len(runners.Addresses),
		IsLocalLedger: func(ledger uint32) bool { return runnerIndexes[ledger-1] == runners.Index },
		Forward:       func(part int, message []byte) { r.mesh.Send(part, message) },
	}
}

// connectRunners refuses runners that would play different days.
func (r *run) connectRunners(ctx context.Context) (err error) {
	if !r.isDivided() {
		return nil
	}
	runners := r.options.Runners
	meshConfig := mesh.Config{Addresses: runners.Addresses, Index: runners.Index, Handle: r.auditor.ObserveForwarded}
	meshConfig.ServerTLS, meshConfig.ClientTLS = r.access.NewOperatorTLS()
	r.mesh, err = mesh.Connect(ctx, r.fail, meshConfig)
	if err != nil {
		return err
	}
	r.exchange = r.mesh.Exchange
	own := fmt.Sprintf("version %s, runners %v and %+v",
		version.Get(), runners.Addresses, r.day.generator.GetParameters())
	descriptions, err := live.ExchangeValues(ctx, r.exchange, own)
	if index := slices.IndexFunc(descriptions, func(other string) bool { return other != own }); index >= 0 {
		r.mesh.Finish()
		return fmt.Errorf("every runner needs the same flags and --seed: this one has %s; that at %s has %s",
			own, runners.Addresses[index], descriptions[index])
	}
	return err
}

// runnerResult is what one runner has measured.
type runnerResult struct {
	Measurements measurements
	// Cores and SteadyCores are those of the runner itself.
	Cores, SteadyCores float64
	PeakMemoryBytes    int64
}

// createReport combines the runners' measurements. The audit is not a part of it.
func (r *run) createReport(ctx context.Context, samples []usageSample) (*Report, error) {
	report := r.recorder.createReport()
	addUsage(report, samples)
	if !r.isDivided() {
		return report, nil
	}
	results, err := live.ExchangeValues(ctx, r.exchange, runnerResult{
		Measurements: r.recorder.exportMeasurements(), PeakMemoryBytes: report.PeakMemoryBytesByRole[runnerRole],
		Cores: report.CPUCoresByRole[runnerRole], SteadyCores: report.GetMainRates().CPUCoresByRole[runnerRole],
	})
	if err != nil {
		return nil, err
	}
	r.mesh.Finish()
	var total runnerResult
	for index, result := range results {
		if index != r.partition.Index {
			r.recorder.addMeasurements(result.Measurements)
		}
		total.Cores, total.SteadyCores = total.Cores+result.Cores, total.SteadyCores+result.SteadyCores
		total.PeakMemoryBytes += result.PeakMemoryBytes
	}
	report = r.recorder.createReport()
	addUsage(report, samples)
	report.GetMainRates().CPUCoresByRole[runnerRole] = roundToHundredths(total.SteadyCores)
	report.CPUCoresByRole[runnerRole] = roundToHundredths(total.Cores)
	report.PeakMemoryBytesByRole[runnerRole] = total.PeakMemoryBytes
	return report, nil
}
