package bench

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/workload"
)

const (
	openObligationCount = 3_000_000
	fullDuration        = 5 * time.Minute
)

var (
	killLedgerLeader       = fault.Fault{Action: fault.ActionKill, Target: "ledger/1/leader"}
	pauseLedgerLeader      = fault.Fault{Action: fault.ActionPause, Target: killLedgerLeader.Target}
	killCoordinatorLeader  = fault.Fault{Action: fault.ActionKill, Target: "coordinator/leader"}
	pauseCoordinatorLeader = fault.Fault{Action: fault.ActionPause, Target: killCoordinatorLeader.Target}
	killFinder             = fault.Fault{Action: fault.ActionKill, Target: "finder"}
)

// List returns every benchmark, with the given seed.
func List(seed uint64) []Benchmark {
	createLoad := func(shape workload.Shape) Load {
		load := Load{Parameters: workload.NewShapeParameters(shape), PoolSize: 100_000}
		load.Seed = seed
		return load
	}
	peak := createLoad(workload.ShapeChains)
	tiered, sparse := createLoad(workload.ShapeTiered), createLoad(workload.ShapeSparse)
	tiered.Rate, tiered.Duration, sparse.Duration = 120_000, fullDuration, fullDuration
	return slices.Concat(listUnequalCases(tiered, sparse), listStressCases(tiered, sparse), listRecoveryCases(tiered),
		listChainCases(peak), listSubmissionCases(peak), listPeakFaultCases(peak), listInvoiceCases(peak), listMemberCases(peak),
		[]Benchmark{newTradesCase(peak)})
}

func listUnequalCases(tiered, sparse Load) []Benchmark {
	withReads, peak := tiered, tiered
	withReads.ReadsPerSecond = 10
	// The finder makes about 0.7 cycles of each posting.
	peak.ParticipantCount, peak.Rate, peak.Duration = 40_000, 2850, time.Hour
	history := tiered
	history.Rate, history.Duration = 20_000, 2*time.Minute
	idle := peak
	idle.Rate, idle.Duration = 0, 10*time.Minute
	return []Benchmark{
		{
			Name: "tiered", Summary: "A market of 400,000 dealers, brokers and clients, 120,000 postings/s",
			Target: "80,000 obligations/s, p99 <= 1.5 s, under 32 GiB", Load: tiered,
		},
		{
			Name: "sparse", Summary: "Chains of unequal amounts among 400,000 participants, 100,000 postings/s",
			Target: "80,000 obligations/s, p99 <= 1.5 s", Load: sparse,
		},
		{
			Name: "reads", Summary: "Look-ups, statements and lists during the tiered case",
			Target: "each under 200 ms, without delaying settlement", Load: withReads,
		},
		{
			Name: "history", Summary: "Members replay their events from genesis, after tiered traffic on one ledger",
			Target: "20 us of the ledger's CPU for each event", Load: history, Overrides: []string{"ledger_count=1"},
			execute: executeMemberHistory, NeedsOwnClusters: true,
		},
		{
			Name: "tiered-peak", Summary: "The required peak on tiered traffic: 40,000 participants, 2,000 cycles/s",
			Target: "p50 <= 380 ms and p99 <= 570 ms on at most 2 cores, with flat memory", Load: peak,
		},
		{Name: "idle", Summary: "A cluster without traffic", Target: "at most 0.2 cores, with flat memory", Load: idle},
	}
}

func listStressCases(tiered, sparse Load) []Benchmark {
	bursts, scarce, dense := tiered, tiered, sparse
	bursts.Rate, bursts.Variations = 30_000, []workload.Variation{workload.NewBursts(4, 5*time.Second, 20*time.Second)}
	scarce.Rate, scarce.Liquidity, scarce.LiquidityRange = 30_000, 0.10, 0.15
	scarce.ChangesPerSecond, scarce.WithdrawalShare = 30, 0.5
	dense.ParticipantCount, dense.Rate, dense.Duration = 1000, 0, time.Minute
	return []Benchmark{
		{
			Name: "bursts", Summary: "Tiered traffic at 30,000 postings/s, and four times that for 5 s in every 20",
			Target: "p99 <= 1.5 s", Load: bursts,
		},
		{
			Name:    "scarce",
			Summary: "Tiered traffic at 30,000 postings/s, funded at 10-25%, with withdrawals and amendments",
			Target:  "p99 <= 2 s from the event that made a cycle fundable", Load: scarce,
		},
		{
			Name: "posting-overload", Summary: "Tiered traffic at the sustainable --rate, then at twice that",
			Target: "90% of capacity settles at p99 <= 3 s, and memory stays bounded", Load: tiered, execute: executePostingOverload,
		},
		{
			Name: "dense-import", Summary: "Unrelated pairs of debts while a complete graph of 1,000 firms is imported",
			Target: "each pair settles within 2 s", Load: dense, execute: executeDenseImport,
		},
	}
}

func listRecoveryCases(tiered Load) []Benchmark {
	failover, competing := tiered, tiered
	failover.Duration, competing.Duration = 2*time.Minute, time.Minute
	return []Benchmark{
		{
			Name:    "failover",
			Summary: "A ledger's leader, a coordinator's and the finder killed during the tiered case",
			Target:  "no cycle delayed by more than 1.5 s", Load: failover,
			execute: measureFaults(killLedgerLeader, killCoordinatorLeader, killFinder),
		},
		{
			Name: "takeover", Summary: "A coordinator's leader killed, then paused, during the tiered case",
			Target: "no cycle delayed by more than 2 s", Load: failover,
			execute: measureFaults(killCoordinatorLeader, pauseCoordinatorLeader),
		},
		{
			Name: "ledger-takeover", Summary: "The busiest ledger's leader killed, then paused, during the tiered case",
			Target: "no cycle delayed by more than 2 s", Load: failover,
			execute: measureFaults(killLedgerLeader, pauseLedgerLeader),
		},
		{
			Name: "competing-load", Summary: "A busy process for each core, for 8 s of the tiered case",
			Target: "p99 <= 1.5 s in each second from 3 s after the load",
			Load:   competing, execute: executeCompetingLoad,
		},
	}
}

func listChainCases(peak Load) []Benchmark {
	tenfold := peak
	// About 88% of the postings are discharged, so this rate discharges 80,000 a second.
	tenfold.ParticipantCount, tenfold.Rate = 400_000, 22_000
	withBacklog := tenfold
	withBacklog.BacklogCount, withBacklog.Duration = openObligationCount, fullDuration
	mixed := withBacklog
	mixed.MixBacklog = true
	backlogOnly := peak
	backlogOnly.BacklogCount, backlogOnly.Duration = openObligationCount, 5*time.Second
	return []Benchmark{
		{
			Name: "peak", Summary: "The required peak on equal chains: 40,000 participants, 2,000 cycles/s",
			Target: "p99 <= 1.0 s on at most 6 cores", Load: peak,
		},
		{
			Name: "x10", Summary: "Ten times the peak, with 3 million obligations open",
			Target: "80,000 obligations/s, p99 <= 1.5 s, under 32 GiB", Load: withBacklog,
		},
		{
			Name: "x10-mixed", Summary: "Ten times the peak, closing cycles through 3 million old debts",
			Target: "no growing queue", Load: mixed,
		},
		{
			Name: "hub", Summary: "One participant in a third of all cycles, against even traffic",
			Target: "90% of the throughput on even traffic", Load: tenfold,
			execute: executeHubComparison, NeedsOwnClusters: true,
		},
		{
			Name: "restart", Summary: "A ledger replica and the finders restarted, and a ledger rebuilt, with 3 million obligations open",
			Target: "a replica serves, and a finder plans, within 10 s; a destroyed ledger serves within 60 s", Load: backlogOnly,
			execute: executeRestart, NeedsOwnClusters: true,
		},
	}
}

func listSubmissionCases(peak Load) []Benchmark {
	submitted := peak
	submitted.Submit, submitted.Concurrency, submitted.Duration = true, 30_000, 30*time.Second
	// Saturation through the ledgers' commit delays needs many cycles in flight.
	saturated := submitted
	saturated.Concurrency = 48_000
	return []Benchmark{
		{
			Name: "settlement", Summary: "Submitted cycles without commit delay, at fixed concurrency",
			Target: "three times the PostgreSQL escrow design on the same cores", Load: submitted,
			Overrides: []string{"min_commit_delay=0s", "max_commit_delay=0s"},
		},
		{
			Name: "overload", Summary: "Submitted cycles at three times the measured capacity",
			Target: "90% of capacity settles, the rest is refused quickly, memory stays bounded", Load: saturated,
			execute: executeOverload, NeedsOwnClusters: true,
		},
	}
}

func listPeakFaultCases(peak Load) []Benchmark {
	// A paused process closes no connection, like a machine that loses power.
	losses := []fault.Fault{
		killLedgerLeader, killCoordinatorLeader, killFinder, {Action: fault.ActionKill, Target: "gateway-1"},
	}
	for _, loss := range losses {
		losses = append(losses, fault.Fault{Action: fault.ActionPause, Target: loss.Target})
	}
	// The clients have moved to the second gateway by then.
	losses[len(losses)-1].Target = "gateway-2"
	recovery := keepEqualChainsOnly(peak)
	recovery.Duration = time.Duration(len(losses)+1) * 12 * time.Second
	outage := keepEqualChainsOnly(peak)
	outage.Submit = true
	lagging := peak
	lagging.Duration, lagging.LedgerSkew = 80*time.Second, 1
	return []Benchmark{
		{
			Name: "recovery", Summary: "One process of each role killed, then paused, at the required peak",
			Target: "no cycle delayed by more than 2 s, throughput back within 3 s", Load: recovery,
			Overrides: []string{"gateway_count=2"}, execute: measureFaults(losses...),
		},
		{
			Name:    "lag-recovery",
			Summary: "Leaders killed and paused at the required peak, while every watcher lags by 20 s",
			Target:  "no refusal for overload, p99 <= 1.5 s", Load: lagging, execute: executeLagRecovery,
		},
		{
			Name: "outage", Summary: "A whole ledger down under 2,000 submitted cycles/s",
			Target: "the other ledgers' cycles keep their p99, and the rest are refused at once",
			Load:   outage, execute: executeOutage,
		},
	}
}
