package replay_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/operator/supervisor"
)

const runnerCount = 3

func createGenerator(t *testing.T, running *clustertest.Cluster, seed uint64) *workload.Generator {
	t.Helper()
	parameters := workload.NewShapeParameters(workload.ShapeTiered)
	parameters.Seed, parameters.LedgerCount = seed, running.Config.Settings.LedgerCount
	parameters.ParticipantCount, parameters.Rate, parameters.Duration = 2000, 1000, 2*time.Second
	parameters.ChangesPerSecond = 30
	generator, err := workload.New(parameters)
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func reserveAddresses(t *testing.T) (addresses []string) {
	t.Helper()
	var reservations supervisor.PortReservations
	t.Cleanup(reservations.ReleaseAll)
	for range runnerCount {
		address, err := reservations.ReserveAddress("", false)
		if err != nil {
			t.Fatal(err)
		}
		addresses = append(addresses, address)
	}
	return addresses
}

// runTogether starts a runner for each seed. The last one has lastContext and lastObserver.
func runTogether(
	t *testing.T, running *clustertest.Cluster, seeds [runnerCount]uint64, defersAudit bool,
	lastContext context.Context, lastObserver replay.Observer,
) (reports [runnerCount]*replay.Report, errs [runnerCount]error) {
	addresses := reserveAddresses(t)
	var runners sync.WaitGroup
	for index, seed := range seeds {
		ctx, options := t.Context(), replay.Options{Runners: replay.Runners{Addresses: addresses, Index: index}}
		if index == runnerCount-1 {
			ctx, options.Observer = lastContext, lastObserver
		}
		day := replay.NewGeneratedDay(createGenerator(t, running, seed))
		day.DeferAudit = defersAudit
		runners.Go(func() { reports[index], errs[index] = replay.Run(ctx, running.Access, day, options) })
	}
	runners.Wait()
	return reports, errs
}

func TestRunnersReportTheWholeRun(t *testing.T) {
	t.Run("live audit", func(t *testing.T) { checkRunnersReports(t, false) })
	t.Run("deferred audit", func(t *testing.T) { checkRunnersReports(t, true) })
}

func checkRunnersReports(t *testing.T, defersAudit bool) {
	running := clustertest.Start(t, "shard_count=2")
	_, errs := runTogether(t, running, [...]uint64{1, 1, 2}, defersAudit, t.Context(), nil)
	for index, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "--seed") {
			t.Errorf("runner %d: error is %v with different seeds, expected one that names --seed", index, err)
		}
	}
	var postingCount int64
	for event := range createGenerator(t, running, 1).GenerateEvents() {
		if event.Action == dayfile.ActionPost {
			postingCount++
		}
	}
	reports, errs := runTogether(t, running, [...]uint64{1, 1, 1}, defersAudit, t.Context(), nil)
	for index, report := range reports {
		if errs[index] != nil {
			t.Fatalf("runner %d: %v", index, errs[index])
		}
		requireCompleteFigures(t, report)
		if report.IsAuditDeferred != defersAudit {
			t.Errorf("runner %d: audit_deferred=%t, expected %t", index, report.IsAuditDeferred, defersAudit)
		}
		if first := reports[0]; report.ObligationsPosted != postingCount || report.Latency != first.Latency ||
			report.ValueCleared != first.ValueCleared {
			t.Errorf("runner %d: %d postings, latency=%v and value_cleared=%s; expected %d, %v and %s",
				index, report.ObligationsPosted, report.Latency, report.ValueCleared,
				postingCount, first.Latency, first.ValueCleared)
		}
	}
}

// trafficObserver calls onTraffic when the traffic starts.
type trafficObserver struct {
	replay.Observer
	onTraffic func()
}

func (o trafficObserver) ObservePhase(phase replay.Phase) {
	if phase == replay.PhaseTraffic {
		o.onTraffic()
	}
}

func TestRunFailsWhenARunnerIsLost(t *testing.T) {
	t.Run("live audit", func(t *testing.T) { checkLossOfARunner(t, false) })
	t.Run("deferred audit", func(t *testing.T) { checkLossOfARunner(t, true) })
}

func checkLossOfARunner(t *testing.T, defersAudit bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	observer := trafficObserver{Observer: replay.NewProgressPrinter(t.Output()), onTraffic: cancel}
	reports, errs := runTogether(t, clustertest.Start(t), [...]uint64{1, 1, 1}, defersAudit, ctx, observer)
	for index, err := range errs[:runnerCount-1] {
		if reports[index] != nil || err == nil || !strings.Contains(err.Error(), "the runner at") {
			t.Errorf("runner %d: report=%v and error %v, expected only an error that names a runner",
				index, reports[index], err)
		}
	}
}
