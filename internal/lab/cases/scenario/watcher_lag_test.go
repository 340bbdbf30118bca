package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases/scenario/testbed"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// revealAtLastMoment commits the first claim in the last step before the first
// timeout, with the shard already dead, so that only watchers can claim the rest.
func revealAtLastMoment(t *testing.T, bed *testbed.Bed) *pb.SwapTerms {
	record, release := startRevealedTriangle(bed)
	bed.Shard.Kill()
	runUntilLedgerTime(bed, 1, record.Terms.FirstTimeoutMs-testbed.StepMS-1)
	release()
	bed.Step()
	requireLegCount(t, bed, legClaimed, 1)
	return record.Terms
}

func setWatcherLag(bed *testbed.Bed, lag time.Duration) {
	for _, ledger := range bed.GetLedgers() {
		ledger.WatcherLag = lag
	}
	bed.Auditor.ObserveOutage(audit.Outage{Kind: audit.OutageLag, StartMS: bed.GetNowMS(), LagMS: lag.Milliseconds()})
}

func TestLateRevealUnderWatcherLagLosesNothing(t *testing.T) {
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
			bed := testbed.New(t, fmt.Sprint("refund_guard=", testCase.hasGuard))
			if testCase.isMeasured {
				setWatcherLag(bed, testCase.lag)
				bed.RunFor(testCase.lag)
			}
			revealAtLastMoment(t, bed)
			setWatcherLag(bed, testCase.lag)
			bed.RunFor(testCase.lag - time.Second)
			requireLegCount(t, bed, legClaimed, 1)
			if status := bed.DeriveCycle(triangleID).Status; (status == inDoubt) != (testCase.expectedOverdueCount > 0) {
				t.Errorf("status=%s during the lag, expected IN_DOUBT only with an overdue escrow", status)
			}
			bed.RunFor(2 * time.Second)
			if report := requireTriangleResult(t, bed, settled); len(report.Overdue) != testCase.expectedOverdueCount {
				t.Errorf("overdue=%+v, expected %d escrows", report.Overdue, testCase.expectedOverdueCount)
			}
		})
	}
}

// The negative control: the schedule of the preceding test does cause a loss
// once both protections are gone, and the audit reports it.
func TestAuditCatchesTheLossWhenUnguardedLagExceedsTheStagger(t *testing.T) {
	bed := testbed.New(t, "refund_guard=false")
	terms := revealAtLastMoment(t, bed)
	setWatcherLag(bed, 40*time.Second)
	runUntilReleaseBound(bed, terms)
	bed.Shard.Restart()
	bed.RequireOutcome(triangleID, 3*time.Second, partial)
	report := bed.FinishAudit()
	if !slices.ContainsFunc(report.Promises, func(verdict audit.Verdict) bool {
		return verdict.Promise == audit.PromiseAtomicity && !verdict.Passed
	}) {
		t.Errorf("promises=%+v, expected atomicity to fail", report.Promises)
	}
}

func TestShardNamesTheLedgersThatAnOverdueCycleAwaits(t *testing.T) {
	bed := testbed.New(t)
	record, release := startRevealedTriangle(bed)
	setWatcherLag(bed, 5*time.Minute)
	runUntilReleaseBound(bed, record.Terms)
	release()
	bed.RunFor(10 * time.Second)
	if cycle := bed.Shard.GetCycle(triangleID); cycle.Status != inDoubt || !slices.Equal(cycle.AwaitedLedgers, []uint32{1, 2, 3}) ||
		bed.Shard.GetStatus().InDoubtCount != 1 {
		t.Fatalf("cycle=%v, expected IN_DOUBT on ledgers 1, 2 and 3", cycle)
	}
	bed.RequireOutcome(triangleID, 5*time.Minute, refunded)
	requireTriangleResult(t, bed, refunded)
}

func TestPausedWatcherCatchesUpWithABurstOfClaims(t *testing.T) {
	const cycleCount = 5_000
	bed := testbed.New(t, "refund_guard=false", "reservation=optimistic")
	hops, lagging := []testbed.Hop{{Payer: "alice", Ledger: 2}, {Payer: "bob", Ledger: 1}}, bed.GetLedger(2)
	lagging.IsWatcherPaused = true
	bed.Intercept = func(message *testbed.Message) { message.IsLost = message.Ledger == 2 && isCoordinatorClaim(message) }
	for index := range cycleCount {
		bed.StartCycle(fmt.Sprint("burst-", index), 1, hops...)
	}
	bed.RunFor(20 * time.Second)
	if revealed, relayed := bed.GetLedger(1).GetStatus().ClaimedLegCount, lagging.GetStatus().ClaimedLegCount; revealed != cycleCount || relayed != 0 {
		t.Fatalf("ledgers 1 and 2 have %d and %d claimed legs, expected %d and 0", revealed, relayed, cycleCount)
	}
	if result := bed.Submit(bed.PostCycle("slowed", 1, hops...))[0]; result.Cycle.GetReason() != pb.RefusalReason_REFUSAL_REASON_OVERLOAD {
		t.Errorf("a cycle on the lagging ledger has result=%v, expected OVERLOAD", result)
	}
	bed.StartCycle("unaffected", 1, testbed.Hop{Payer: "carol", Ledger: 3}, testbed.Hop{Payer: "dave", Ledger: 4})
	bed.RequireOutcome("unaffected", time.Second, settled)

	// The reveals must come from the source's snapshot, to a watcher that remembers nothing.
	bed.Shard.Kill()
	bed.GetLedger(1).ExpireHistory()
	bed.GetLedger(1).Restart()
	lagging.Restart()
	lagging.IsWatcherPaused = false
	bed.RunUntil("every relay", time.Second, func() bool { return lagging.GetStatus().ClaimedLegCount == cycleCount })
	bed.RequireCleanAudit()
}

// The worst case for the release bound is a cycle of two hops whose unheard
// ledger has the slowest clock and falls silent just before the first timeout.
func TestReleaseBoundHoldsThroughTheDocumentedOutage(t *testing.T) {
	for outage, expectsOverdue := range map[time.Duration]bool{54 * time.Second: false, 57 * time.Second: true} {
		bed := testbed.New(t, "reservation=optimistic", "ledger.2.commit_delay=250ms")
		bed.StartCycle("pair", 100, testbed.Hop{Payer: "alice", Ledger: 2}, testbed.Hop{Payer: "bob", Ledger: 1})
		bed.RunUntilLegs("pair", 2, legLocked, time.Second)
		bed.Shard.Kill()
		runUntilLedgerTime(bed, 1, bed.Shard.GetRecord("pair").Terms.FirstTimeoutMs-1)
		bed.Auditor.ObserveOutage(audit.Outage{Ledger: 1, StartMS: bed.GetNowMS(), EndMS: bed.GetNowMS() + outage.Milliseconds()})
		bed.GetLedger(1).IsDown = true
		bed.RunFor(outage)
		bed.GetLedger(1).IsDown = false
		bed.RunUntilLegs("pair", 2, legRefunded, 2*time.Second)
		bed.DeriveCycle("pair")
		if overdue := bed.RequireCleanAudit().Overdue; (len(overdue) > 0) != expectsOverdue {
			t.Errorf("outage=%s gave overdue=%+v, expected any: %t", outage, overdue, expectsOverdue)
		}
	}
}
