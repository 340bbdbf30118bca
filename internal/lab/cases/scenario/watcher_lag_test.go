package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// revealAtLastMoment commits the first claim in the last step before the first
// timeout, with the shard already dead, so that only watchers can claim the rest.
func revealAtLastMoment(t *testing.T, cluster *sim.Cluster) *pb.SwapTerms {
	record, release := startRevealedTriangle(cluster)
	cluster.Shard.Kill()
	runUntilLedgerTime(cluster, 1, record.Terms.FirstTimeoutMs-sim.StepMS-1)
	release()
	cluster.Step()
	requireLegCount(t, cluster, legClaimed, 1)
	return record.Terms
}

func setWatcherLag(cluster *sim.Cluster, lag time.Duration) {
	for _, ledger := range cluster.GetLedgers() {
		ledger.WatcherLag = lag
	}
	cluster.Auditor.ObserveOutage(audit.Outage{
		Kind: audit.OutageLag, StartMS: cluster.GetNowMS(), LagMS: lag.Milliseconds(),
	})
}

func TestLateRevealUnderWatcherLagLosesNothing(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for _, testCase := range []struct {
		hasGuard bool
		lag      time.Duration
		// isMeasured is true if the lag begins before the cycle is admitted.
		isMeasured           bool
		expectedOverdueCount int
	}{
		{lag: 20 * time.Second},
		{lag: 50 * time.Second, isMeasured: true},
		{hasGuard: true, lag: 20 * time.Second},
		{hasGuard: true, lag: 60 * time.Second},
		{hasGuard: true, lag: 10 * time.Minute, expectedOverdueCount: 2},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			cluster := sim.NewCluster(t, fmt.Sprint("refund_guard=", testCase.hasGuard))
			if testCase.isMeasured {
				setWatcherLag(cluster, testCase.lag)
				cluster.RunFor(testCase.lag)
			}
			revealAtLastMoment(t, cluster)
			setWatcherLag(cluster, testCase.lag)
			cluster.RunFor(testCase.lag - time.Second)
			requireLegCount(t, cluster, legClaimed, 1)
			status := cluster.DeriveCycle(triangleID).Status
			if (status == inDoubt) != (testCase.expectedOverdueCount > 0) {
				t.Errorf("status=%s during the lag, expected IN_DOUBT only with an overdue escrow", status)
			}
			cluster.RunFor(2 * time.Second)
			report := requireTriangleResult(t, cluster, settled)
			if len(report.Overdue) != testCase.expectedOverdueCount {
				t.Errorf("overdue=%+v, expected %d escrows", report.Overdue, testCase.expectedOverdueCount)
			}
		})
	}
}

// The negative control: the schedule of the preceding test does cause a loss
// once both protections are gone, and the audit reports it.
func TestAuditCatchesTheLossWhenUnguardedLagExceedsTheStagger(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t, "refund_guard=false")
	terms := revealAtLastMoment(t, cluster)
	setWatcherLag(cluster, 40*time.Second)
	runUntilReleaseBound(cluster, terms)
	cluster.Shard.Restart()
	cluster.RequireOutcome(triangleID, 3*time.Second, partial)
	report := cluster.FinishAudit()
	if !slices.ContainsFunc(report.Promises, func(verdict audit.Verdict) bool {
		return verdict.Promise == audit.PromiseAtomicity && !verdict.Passed
	}) {
		t.Errorf("promises=%+v, expected atomicity to fail", report.Promises)
	}
}

func TestShardNamesTheLedgersThatAnOverdueCycleAwaits(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	record, release := startRevealedTriangle(cluster)
	setWatcherLag(cluster, 5*time.Minute)
	runUntilReleaseBound(cluster, record.Terms)
	cluster.RunFor(10 * time.Second)
	cycle := cluster.Shard.GetCycle(triangleID)
	if cycle.Status != inDoubt || !slices.Equal(cycle.AwaitedLedgers, []uint32{1, 2, 3}) ||
		cluster.Shard.GetStatus().InDoubtCount != 1 {
		t.Fatalf("cycle=%v, expected IN_DOUBT on ledgers 1, 2 and 3", cycle)
	}
	// The answers to the late reveal then end the cycle.
	release()
	cluster.RequireOutcome(triangleID, 10*time.Second, refunded)
	requireTriangleResult(t, cluster, refunded)
}

func TestPausedWatcherCatchesUpWithABurstOfClaims(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	const cycleCount = 5_000
	cluster := sim.NewCluster(t, "refund_guard=false", "reservation=optimistic")
	hops, lagging := []sim.Hop{{Payer: "alice", Ledger: 2}, {Payer: "bob", Ledger: 1}}, cluster.GetLedger(2)
	lagging.IsWatcherPaused = true
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger == 2 && isCoordinatorClaim(message)
	}
	for index := range cycleCount {
		cluster.StartCycle(fmt.Sprint("burst-", index), 1, hops...)
	}
	cluster.RunFor(20 * time.Second)
	revealed, relayed := cluster.GetLedger(1).GetStatus().ClaimedLegCount, lagging.GetStatus().ClaimedLegCount
	if revealed != cycleCount || relayed != 0 {
		t.Fatalf("ledgers 1 and 2 have %d and %d claimed legs, expected %d and 0", revealed, relayed, cycleCount)
	}
	result := cluster.Submit(cluster.PostCycle("slowed", 1, hops...))[0]
	if result.Cycle.GetReason() != pb.RefusalReason_REFUSAL_REASON_OVERLOAD {
		t.Errorf("a cycle on the lagging ledger has result=%v, expected OVERLOAD", result)
	}
	cluster.StartCycle("unaffected", 1, sim.Hop{Payer: "carol", Ledger: 3}, sim.Hop{Payer: "dave", Ledger: 4})
	cluster.RequireOutcome("unaffected", time.Second, settled)

	// The reveals must come from the source's snapshot, to a watcher that remembers nothing.
	cluster.Shard.Kill()
	cluster.GetLedger(1).ExpireHistory()
	cluster.GetLedger(1).Restart()
	lagging.Restart()
	lagging.IsWatcherPaused = false
	cluster.RunUntil("every relay", time.Second, func() bool {
		return lagging.GetStatus().ClaimedLegCount == cycleCount
	})
	cluster.RequireCleanAudit()
}

// The worst case for the release bound is a cycle of two hops whose unheard
// ledger has the slowest clock and falls silent just before the first timeout.
func TestReleaseBoundHoldsThroughTheDocumentedOutage(t *testing.T) {
	t.Parallel()
	for outage, expectsOverdue := range map[time.Duration]bool{54 * time.Second: false, 57 * time.Second: true} {
		cluster := sim.NewCluster(t, "reservation=optimistic", "ledger.2.commit_delay=250ms")
		cluster.StartCycle("pair", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 1})
		cluster.RunUntilLegs("pair", 2, legLocked, time.Second)
		cluster.Shard.Kill()
		runUntilLedgerTime(cluster, 1, cluster.Shard.GetRecord("pair").Terms.FirstTimeoutMs-1)
		cluster.Auditor.ObserveOutage(audit.Outage{
			Ledger: 1, StartMS: cluster.GetNowMS(), EndMS: cluster.GetNowMS() + outage.Milliseconds(),
		})
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(outage)
		cluster.GetLedger(1).IsDown = false
		cluster.RunUntilLegs("pair", 2, legRefunded, 2*time.Second)
		cluster.DeriveCycle("pair")
		if overdue := cluster.RequireCleanAudit().Overdue; (len(overdue) > 0) != expectsOverdue {
			t.Errorf("outage=%s gave overdue=%+v, expected any: %t", outage, overdue, expectsOverdue)
		}
	}
}
