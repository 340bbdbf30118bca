package bench

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
)

const (
	openObligationCount = 3_000_000
	overloadFactor      = 3
)

// List returns every benchmark, with the given seed.
func List(seed uint64) []Benchmark {
	peak := Load{Parameters: workload.NewDefaultParameters(), PoolSize: 100_000}
	peak.Seed = seed

	tenfold := peak
	// About 88% of the postings are discharged, so this rate discharges 80,000 a second.
	tenfold.ParticipantCount, tenfold.Rate = 400_000, 22_000
	withBacklog := tenfold
	withBacklog.BacklogCount, withBacklog.Duration = openObligationCount, 3*time.Minute
	backlogOnly := withBacklog
	backlogOnly.ParticipantCount, backlogOnly.Rate, backlogOnly.Duration = peak.ParticipantCount, peak.Rate, 5*time.Second

	submitted := peak
	submitted.Submit, submitted.Concurrency, submitted.Duration = true, 30_000, 30*time.Second
	// Saturation through the ledgers' commit delays needs many cycles in flight.
	saturated := submitted
	saturated.Concurrency = 48_000

	return append([]Benchmark{
		{
			Name: "peak", Summary: "The required peak: 40,000 participants, 2,000 cycles/s",
			Target: "p99 <= 1.0 s on at most 6 cores", Load: peak,
		},
		{
			Name: "x10", Summary: "Ten times the peak, with 3 million obligations open",
			Target: "80,000 obligations/s, p99 <= 1.5 s, under 32 GiB", Load: withBacklog,
		},
		{
			Name: "settlement", Summary: "Submitted cycles without commit delay, at fixed concurrency",
			Target: "twice the PostgreSQL escrow design on the same cores", Load: submitted,
			Overrides: []string{"min_commit_delay=0s", "max_commit_delay=0s"},
		},
		{
			Name: "hub", Summary: "One participant in a third of all cycles, against even traffic",
			Target: "90% of the throughput on even traffic", Load: tenfold, execute: executeHubComparison,
		},
		{
			Name: "failover", Summary: "A ledger's leader and then the coordinator's leader killed at ten times the peak",
			Target: "no cycle delayed by more than 2 s", Load: keepEqualChainsOnly(tenfold),
			execute: measureFaults(killLedgerLeader, killCoordinatorLeader),
		},
		{
			Name: "overload", Summary: "Submitted cycles at three times the measured capacity",
			Target: "90% of capacity settles, the rest is refused quickly, memory stays bounded", Load: saturated, execute: executeOverload,
		},
		{
			Name: "restart", Summary: "A ledger replica and the finders restarted with 3 million obligations open",
			Target: "a replica serves, and a finder plans, within 10 s", Load: backlogOnly, execute: executeRestart,
		},
	}, listPeakFaultCases(peak)...)
}

var (
	killLedgerLeader      = fault.Fault{Action: fault.ActionKill, Target: "ledger/1/leader"}
	killCoordinatorLeader = fault.Fault{Action: fault.ActionKill, Target: "coordinator/leader"}
)

func listPeakFaultCases(peak Load) []Benchmark {
	// A paused process closes no connection, like a machine that loses power.
	losses := []fault.Fault{killLedgerLeader, killCoordinatorLeader, {Action: fault.ActionKill, Target: "finder"}, {Action: fault.ActionKill, Target: "gateway-1"}}
	for _, loss := range losses {
		losses = append(losses, fault.Fault{Action: fault.ActionPause, Target: loss.Target})
	}
	// The clients have moved to the second gateway by then.
	losses[len(losses)-1].Target = "gateway-2"
	recovery := keepEqualChainsOnly(peak)
	recovery.Duration = time.Duration(len(losses)+1) * 12 * time.Second
	outage := keepEqualChainsOnly(peak)
	outage.Submit = true
	return []Benchmark{
		{
			Name: "recovery", Summary: "One process of each role killed, then paused, at the required peak",
			Target: "no cycle delayed by more than 2 s, throughput back within 3 s", Load: recovery,
			Overrides: []string{"gateway_count=2"}, execute: measureFaults(losses...),
		},
		{
			Name: "outage", Summary: "A whole ledger down under 2,000 submitted cycles/s",
			Target: "the other ledgers' cycles keep their p99, and the rest are refused at once", Load: outage, execute: executeOutage,
		},
	}
}

func executeHubComparison(ctx context.Context, s *session) error {
	evenLoad, hubLoad := s.load, s.load
	evenLoad.BusyShare, evenLoad.HubCycleShare = 0, 0
	if hubLoad.HubCycleShare == 0 {
		hubLoad.HubCycleShare = 1.0 / 3
	}
	even, err := s.replayLoad(ctx, "even", evenLoad)
	if err != nil {
		return err
	}
	hub, err := s.replayLoad(ctx, "hub", hubLoad)
	if err != nil {
		return err
	}
	s.AddFigure("throughput relative to even traffic", 100*s.load.getThroughput(hub)/s.load.getThroughput(even), "%")
	return nil
}

// getThroughput counts discharged obligations, which slicing cannot inflate. A
// pool's obligations are paid in instalments, so submitted cycles count as they are.
func (l Load) getThroughput(report *replay.Report) float64 {
	if l.Submit {
		return report.GetMainRates().CyclesSettledPerSecond
	}
	return report.GetMainRates().ObligationsDischargedPerSecond
}

func executeOverload(ctx context.Context, s *session) error {
	capacity, err := s.replayLoad(ctx, "capacity", s.load)
	if err != nil {
		return err
	}
	offered := s.load
	offered.Concurrency, offered.Rate = 0, overloadFactor*capacity.GetMainRates().CyclesSettledPerSecond
	overload, err := s.replayLoad(ctx, "overload", offered)
	if err != nil {
		return err
	}
	s.AddFigure("offered load", offered.Rate, "cycles/s")
	s.AddFigure("settled, relative to capacity", 100*s.load.getThroughput(overload)/s.load.getThroughput(capacity), "%")
	s.AddFigure("p99 of a refusal", float64(overload.RefusalLatency.P99), "ms")
	return nil
}
