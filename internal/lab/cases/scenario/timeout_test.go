package scenario_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLedgerRefusesReversedAndEqualTimeouts(t *testing.T) {
	cluster := sim.NewCluster(t)
	hops := sim.NewTriangle()
	cluster.Deposit(triangleAmount, hops...)
	legs := cluster.PostCycle(triangleID, triangleAmount, hops...).Legs
	for _, staggerMS := range []int64{-30_000, 0} {
		timeoutMS := cluster.GetNowMS() + 100_000
		terms := wire.ConvertTerms(&pb.SwapTerms{
			Hashlock: bytes.Repeat([]byte{1}, swap.SecretSize), SubmissionId: triangleID, Amount: triangleAmount,
			Ledgers: []uint32{3, 2, 1}, FirstTimeoutMs: timeoutMS, LeaseUntilMs: timeoutMS, StaggerMs: staggerMS,
		})
		result, _ := cluster.GetLedger(2).ExecuteSwapCommand(&wire.Command{
			Kind: wire.CommandReserve, Terms: terms, LegIndex: 1, Payer: legs[1].Payer,
			Payee: legs[1].Payee, Lock: true,
			Allocations: wire.AppendAllocationMessages(nil, legs[1].Allocations),
		})
		if result.ErrorCode != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT || cluster.CountOpenLegs() != 0 {
			t.Errorf("stagger_ms=%d gave result=%+v, expected INVALID_ARGUMENT and no open leg", staggerMS, result)
		}
	}
}

func TestShardNeverIssuesTooCloseUnguardedTimeouts(t *testing.T) {
	cluster := sim.NewCluster(t, "refund_guard=false", "stagger=1ms")
	startTriangle(cluster)
	if staggerMS := cluster.RequireOutcome(triangleID, 2*time.Second, settled).StaggerMs; staggerMS < 5_000 {
		t.Errorf("stagger_ms=%d, expected it to cover 4 s of skew and the watchers' lag", staggerMS)
	}

	cluster = sim.NewCluster(t, "refund_guard=false", "stagger=1ms", "max_stagger=4s")
	result := cluster.Submit(cluster.PostCycle(triangleID, triangleAmount, sim.NewTriangle()...))[0]
	if result.Cycle.GetReason() != pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG {
		t.Errorf("result=%v with max_stagger below the skew, expected a refusal", result)
	}
}

func TestFrozenLedgerWithQueuedFirstClaimSplitsNoCycle(t *testing.T) {
	for _, isShardAlive := range []bool{true, false} {
		runWithEachSetting(t, fmt.Sprint("shard_alive=", isShardAlive), func(t *testing.T, cluster *sim.Cluster) {
			record, release := startRevealedTriangle(cluster)
			cluster.GetLedger(1).IsDown = true
			release()
			if !isShardAlive {
				cluster.Shard.Kill()
			}
			runUntilLedgerTime(cluster, 3, swap.GetFinalTimeoutMS(record.Terms)+5_000)
			cluster.GetLedger(1).IsDown = false
			cluster.RunFor(3 * time.Second)
			// Only a shard with the guard may reveal on another ledger (S3). A serial reveal gets there after its death.
			expected := refunded
			if (isShardAlive || cluster.Settings.ParallelReveal) && cluster.Settings.RefundGuard {
				expected = settled
			}
			if isShardAlive {
				cluster.RequireOutcome(triangleID, 0, expected)
			}
			requireTriangleResult(t, cluster, expected)
		})
	}
}

func TestOneTimestampDecidesBetweenClaimAndRefund(t *testing.T) {
	for offsetMS, expected := range map[int64]pb.CycleStatus{-1: settled, 0: refunded, 1: refunded} {
		runWithEachSetting(t, fmt.Sprint("offset_ms=", offsetMS), func(t *testing.T, cluster *sim.Cluster) {
			record, release := startRevealedTriangle(cluster)
			timeoutMS, ledger := record.Terms.FirstTimeoutMs, cluster.GetLedger(1)
			// The ledger applies nothing for a second, so the claim's own entry also fires the timeout.
			runUntilLedgerTime(cluster, 1, timeoutMS-1_000)
			ledger.IsDown = true
			runUntilLedgerTime(cluster, 1, timeoutMS+sim.StepMS)
			claim := buildClaim(record.Secret, timeoutMS)
			result := ledger.ExecuteAt(timeoutMS+offsetMS, machine.RoleCoordinator, claim)[0]
			if (result.Error == nil) != (expected == settled) || bytes.Contains(pb.Encode(result), record.Secret) {
				t.Fatalf("result=%v, expected success only before the timeout, and never the secret (S4)", result)
			}
			ledger.IsDown = false
			release()
			cluster.RequireOutcome(triangleID, 70*time.Second, expected)
			requireTriangleResult(t, cluster, expected)
		})
	}
}

func TestClaimSentBeforeButCommittedAfterTheTimeoutIsRejected(t *testing.T) {
	runWithEachSetting(t, "commit delay", func(t *testing.T, cluster *sim.Cluster) {
		record, release := startRevealedTriangle(cluster)
		runUntilLedgerTime(cluster, 1, record.Terms.FirstTimeoutMs+sim.StepMS)
		if release() == 0 {
			t.Fatal("no claim was held")
		}
		cluster.RequireOutcome(triangleID, 70*time.Second, refunded)
		requireTriangleResult(t, cluster, refunded)
	})
}

func TestLedgersRefundWithoutAnyTraffic(t *testing.T) {
	runWithEachSetting(t, "three escrows", func(t *testing.T, cluster *sim.Cluster) {
		startTriangle(cluster)
		cluster.RunUntilLegs(triangleID, 3, legLocked, 2*time.Second)
		cluster.Shard.Kill()
		runUntilReleaseBound(cluster, cluster.Shard.GetRecord(triangleID).Terms)
		requireLegCount(t, cluster, legRefunded, 3)
		requireTriangleResult(t, cluster, refunded)
	})
}

func TestRestartAfterOneExpiryRefundsTheOtherLegs(t *testing.T) {
	runWithEachSetting(t, "expiry", func(t *testing.T, cluster *sim.Cluster) {
		_, release := startRevealedTriangle(cluster)
		cluster.RunUntilLegs(triangleID, 1, legRefunded, 45*time.Second)
		outcomeCount := 0
		cluster.Shard.OnOutcome = func(*pb.Cycle) { outcomeCount++ }
		cluster.Shard.Restart()
		for _, ledger := range cluster.GetLedgers() {
			ledger.Restart()
		}
		release()
		cluster.RequireOutcome(triangleID, 70*time.Second, refunded)
		cluster.Shard.Restart()
		cluster.RunFor(5 * time.Second)
		if outcomeCount != 1 {
			t.Errorf("the shard published %d outcomes, expected 1", outcomeCount)
		}
		requireTriangleResult(t, cluster, refunded)
	})
}
