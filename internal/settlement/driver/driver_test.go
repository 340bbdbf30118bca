package driver_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const (
	settled  = pb.CycleStatus_CYCLE_STATUS_SETTLED
	refused  = pb.CycleStatus_CYCLE_STATUS_REFUSED
	refunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED
	pending  = pb.CycleStatus_CYCLE_STATUS_PENDING
	inDoubt  = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
	locked   = pb.LegState_LEG_STATE_LOCKED
	claimed  = pb.LegState_LEG_STATE_CLAIMED
)

// runWithEachStrategy runs test on a new cluster for each value of the key reservation.
func runWithEachStrategy(t *testing.T, overrides []string, test func(t *testing.T, cluster *sim.Cluster)) {
	for _, strategy := range []string{"ordered", "optimistic"} {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			test(t, sim.NewCluster(t, append([]string{"reservation=" + strategy}, overrides...)...))
		})
	}
}

func requireRefusal(
	t *testing.T, cluster *sim.Cluster, submissionID string, timeout time.Duration, expected pb.RefusalReason,
) *pb.Cycle {
	t.Helper()
	cycle := cluster.RequireOutcome(submissionID, timeout, refused)
	if cycle.Reason != expected {
		t.Fatalf("submission_id=%q has reason=%s, expected %s", submissionID, cycle.Reason, expected)
	}
	return cycle
}

func requireBlockingPayer(t *testing.T, cycle *pb.Cycle, expected string) {
	t.Helper()
	if cycle.BlockingLegIndex == nil || cycle.Legs[*cycle.BlockingLegIndex].Payer != expected {
		t.Fatalf("cycle=%v, expected the leg of payer=%q to be the blocking leg", cycle, expected)
	}
}

func requireIdle(t *testing.T, cluster *sim.Cluster) {
	t.Helper()
	cluster.RunUntil("the shard holds no cycle", 10*time.Second, func() bool {
		status := cluster.Shard.GetStatus()
		return status.InFlightCount+status.CancellingCount == 0
	})
	cluster.RequireCleanAudit()
}

func TestCyclesOfEveryLengthSettle(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		for hopCount := 2; hopCount <= 8; hopCount++ {
			var hops []sim.Hop
			for index := range hopCount {
				hops = append(hops, sim.Hop{Payer: fmt.Sprint("payer-", index*5%8), Ledger: uint32(index*2/3%4 + 1)})
			}
			submissionID := fmt.Sprint("hops-", hopCount)
			cluster.StartCycle(submissionID, 100, hops...)
			if cycle := cluster.RequireOutcome(submissionID, 3*time.Second, settled); int(cycle.HopCount) != hopCount {
				t.Errorf("hop_count=%d, expected %d", cycle.HopCount, hopCount)
			}
		}
		requireIdle(t, cluster)
	})
}

func TestStaleCyclesAreRefusedWithTheirLeg(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		hops := sim.NewTriangle()
		cluster.Deposit(100, hops[0], hops[2])
		cluster.Submit(cluster.PostCycle("unfunded", 100, hops...))
		requireBlockingPayer(t,
			requireRefusal(t, cluster, "unfunded", time.Second, pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE), "bob")
		cluster.RunFor(time.Second)

		cluster.Deposit(100, hops[1])
		unknown := cluster.PostCycle("unknown", 100, hops...)
		unknown.Legs[2].Allocations[0].ObligationId = "never posted"
		cluster.Submit(unknown)
		requireBlockingPayer(t,
			requireRefusal(t, cluster, "unknown", time.Second, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION),
			"carol")
		requireIdle(t, cluster)
	})
}

// startBlocker leaves bob's funds reserved, by a cycle that waits for the silent payer zed.
func startBlocker(cluster *sim.Cluster) {
	silent := sim.Hop{Payer: "zed", Ledger: 1}
	cluster.WithdrawMandate(silent)
	cluster.StartCycle("blocker", 100, sim.Hop{Payer: "bob", Ledger: 2}, silent)
	cluster.RunFor(time.Second)
	hops := sim.NewTriangle()
	cluster.Deposit(100, hops[0], hops[2])
}

func TestContendedCycleWaitsAndSettlesWithoutNotices(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		cluster.DropNotices = true
		startBlocker(cluster)
		cluster.Submit(cluster.PostCycle("waiter", 100, sim.NewTriangle()...))
		cluster.RunFor(1500 * time.Millisecond)
		waiter := cluster.Shard.GetCycle("waiter")
		requireBlockingPayer(t, waiter, "bob")
		state := waiter.LegStatuses[*waiter.BlockingLegIndex].State
		if waiter.Status != pending || state != pb.LegState_LEG_STATE_QUEUED {
			t.Fatalf("status=%s with leg state=%s, expected PENDING and QUEUED", waiter.Status, state)
		}
		blocker := requireRefusal(t, cluster, "blocker", 3*time.Second,
			pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT)
		requireBlockingPayer(t, blocker, "zed")
		cluster.RequireOutcome("waiter", 3*time.Second, settled)
		requireIdle(t, cluster)
	})
}

func TestContendedCycleIsRefusedAtItsWaitDeadline(t *testing.T) {
	runWithEachStrategy(t, []string{"lock_timeout=10s", "reservation_timeout=2s"},
		func(t *testing.T, cluster *sim.Cluster) {
			startBlocker(cluster)
			immediate := cluster.PostCycle("no wait", 100, sim.NewTriangle()...)
			immediate.NoWait = true
			cluster.Submit(immediate)
			requireRefusal(t, cluster, "no wait", 600*time.Millisecond, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
			cluster.RunFor(time.Second)

			cluster.Submit(cluster.PostCycle("waiter", 100, sim.NewTriangle()...))
			cluster.RunFor(2 * time.Second)
			if status := cluster.Shard.GetCycle("waiter").Status; status != pending {
				t.Fatalf("status=%s before reservation_timeout, expected PENDING", status)
			}
			requireRefusal(t, cluster, "waiter", 2*time.Second, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
			requireIdle(t, cluster)
		})
}

func TestSelfLockingPayerLocksFirst(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		hops := sim.NewTriangle()
		cluster.WithdrawMandate(hops[1])
		cluster.StartCycle("cycle", 100, hops...)
		cluster.RunFor(2 * time.Second)
		if count := cluster.CountLegs("cycle", locked); count != 0 {
			t.Fatalf("%d legs are locked before the self-locking payer's, expected 0", count)
		}
		lock := &pb.LockCommand{Hashlock: cluster.Shard.GetRecord("cycle").Terms.Hashlock, LegIndex: 1, Payer: "bob"}
		cluster.GetLedger(2).Execute(machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
		cluster.RequireOutcome("cycle", time.Second, settled)
		requireIdle(t, cluster)
	})
}

func TestShortTimeoutWorksWithSkewedClocks(t *testing.T) {
	runWithEachStrategy(t, []string{"first_timeout=2s", "stagger=1s"}, func(t *testing.T, cluster *sim.Cluster) {
		cluster.GetLedger(4).SkewMS += 20_000
		cluster.RunFor(time.Second)
		cluster.StartCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 4}, sim.Hop{Payer: "bob", Ledger: 1})
		if cycle := cluster.RequireOutcome("cycle", 2*time.Second, settled); cycle.StaggerMs < 24_000 {
			t.Errorf("stagger_ms=%d, expected at least the 24000 between the two clocks", cycle.StaggerMs)
		}
		requireIdle(t, cluster)
	})
}

func TestTakeoverAtEveryStepSettlesOnce(t *testing.T) {
	t.Parallel()
	for stepCount := 0; stepCount < 90; stepCount += 2 {
		runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
			cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
			for range stepCount {
				cluster.Step()
			}
			cluster.Shard.Restart()
			cluster.RequireOutcome("cycle", 1500*time.Millisecond, settled)
			requireIdle(t, cluster)
		})
	}
}

func TestTakeoverCompletesCancellations(t *testing.T) {
	cluster := sim.NewCluster(t, "reservation=optimistic")
	hops := sim.NewTriangle()
	cluster.Deposit(100, hops[:2]...)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger == 3 && message.HasCommand(wire.CommandCancel)
	}
	cluster.Submit(cluster.PostCycle("cycle", 100, hops...))
	cluster.RequireOutcome("cycle", time.Second, refused)
	cluster.RunFor(time.Second)
	if count := cluster.CountLegs("cycle", locked); count != 1 {
		t.Fatalf("%d legs are locked while one cancellation is lost, expected 1", count)
	}
	cluster.Intercept = nil
	cluster.Shard.Restart()
	cluster.RequireCleanAudit()
}

func TestAbortAfterFirstTimeoutKeepsTheDerivedOutcome(t *testing.T) {
	for lockedCount, expected := range map[int]pb.CycleStatus{2: refused, 3: refunded} {
		cluster := sim.NewCluster(t, "reservation=optimistic")
		cluster.Intercept = func(message *sim.Message) {
			message.IsLost = lockedCount == 2 && message.Ledger == 3 && message.Caller == machine.RoleCoordinator
		}
		cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
		cluster.RunUntilLegs("cycle", lockedCount, locked, time.Second)
		cluster.Shard.Kill()
		cluster.Intercept = nil
		cluster.RunFor(100 * time.Second)
		if derived := cluster.DeriveCycle("cycle"); derived.Status != expected {
			t.Fatalf("derived status=%s with %d locked legs, expected %s", derived.Status, lockedCount, expected)
		}
		cluster.Shard.Restart()
		cluster.RequireOutcome("cycle", 3*time.Second, expected)
		requireIdle(t, cluster)
	}
}

func TestRefundKeepsTheCycleIDOfASupersededAttemptThatWasLocked(t *testing.T) {
	cluster, hops := sim.NewCluster(t, "reservation=optimistic"), sim.NewTriangle()
	cluster.WithdrawMandate(hops[1])
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Caller == machine.RoleCoordinator && cluster.Shard.GetRecord("cycle").GetTerms().GetAttempt() > 0
	}
	cluster.StartCycle("cycle", 100, hops...)
	cluster.RunUntil("the first attempt", time.Second, func() bool { return cluster.Shard.GetRecord("cycle") != nil })
	lock := &pb.LockCommand{Hashlock: cluster.Shard.GetRecord("cycle").Terms.Hashlock, LegIndex: 1, Payer: "bob"}
	cluster.RunUntil("the second attempt", 2*time.Second, func() bool { return cluster.Shard.GetRecord("cycle").Terms.Attempt > 0 })
	cluster.Shard.Kill()
	cluster.Intercept = nil
	cluster.GetLedger(2).Execute(machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
	cluster.RunFor(100 * time.Second)
	derived := cluster.DeriveCycle("cycle")
	cluster.Shard.Restart()
	if logged := cluster.RequireOutcome("cycle", 3*time.Second, refunded); derived.Status != refunded || logged.CycleId != derived.CycleId {
		t.Errorf("the shard reports {%v}, expected the cycle_id and status of the derived {%v}", logged, derived)
	}
	requireIdle(t, cluster)
}

func TestRevealUsesOtherLedgersOnlyWithTheGuard(t *testing.T) {
	for guard, expectedClaimCount := range map[bool]int{true: 2, false: 0} {
		cluster := sim.NewCluster(t, fmt.Sprint("refund_guard=", guard))
		cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
		cluster.RunUntilLegs("cycle", 3, locked, 2*time.Second)
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(5 * time.Second)
		cycle := cluster.Shard.GetCycle("cycle")
		if count := cluster.CountLegs("cycle", claimed); count != expectedClaimCount ||
			cycle.Status != inDoubt || !slices.Equal(cycle.AwaitedLedgers, []uint32{1}) {
			t.Fatalf("refund_guard=%t: %d claimed legs and cycle=%v, expected %d and IN_DOUBT on ledger 1",
				guard, count, cycle, expectedClaimCount)
		}
		cluster.GetLedger(1).IsDown = false
		cluster.RequireOutcome("cycle", 3*time.Second, settled)
		requireIdle(t, cluster)
	}
}

// TestRandomLossAndFailover relies on the simulation's checks of S1 to S3 and on the audit.
func TestRandomLossAndFailover(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	const cycleCount = 150
	for seed := range uint64(10) {
		runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			cluster.Intercept = func(message *sim.Message) {
				draw := random.IntN(100)
				isFromDriver := message.Caller == machine.RoleCoordinator || message.Ledger == 0
				message.IsLost = isFromDriver && draw < 2
				message.IsResponseLost = draw == 2
				message.IsRefused = draw == 3
				if draw > 90 && isFromDriver {
					message.CommitAtMS = cluster.GetNowMS() + random.Int64N(8000)
				}
			}
			for index := range cycleCount {
				var hops []sim.Hop
				for _, payer := range random.Perm(12)[:2+random.IntN(5)] {
					hops = append(hops, sim.Hop{Payer: fmt.Sprint("payer-", payer), Ledger: 1 + random.Uint32N(4)})
				}
				cluster.Deposit(60, hops...)
				cluster.Submit(cluster.PostCycle(fmt.Sprint("cycle-", index), 100, hops...))
				cluster.RunFor(time.Duration(random.IntN(300)) * time.Millisecond)
				if random.IntN(25) == 0 {
					cluster.Shard.Restart()
				}
			}
			cluster.RunUntil("every outcome", 2*time.Minute, func() bool {
				return cluster.Shard.GetStatus().InFlightCount == 0
			})
			cluster.Intercept = nil
			settledCount := 0
			for index := range cycleCount {
				submissionID := fmt.Sprint("cycle-", index)
				if cluster.RequireOutcome(submissionID, 0, cluster.DeriveCycle(submissionID).Status).Status == settled {
					settledCount++
				}
			}
			if settledCount == 0 || settledCount == cycleCount {
				t.Errorf("seed=%d settled %d of %d cycles, expected a mix of outcomes", seed, settledCount, cycleCount)
			}
			requireIdle(t, cluster)
		})
	}
}

func TestRolledBackShardAdoptsTheLedgersOutcome(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		for claimedCount := 1; claimedCount <= 3; claimedCount++ {
			runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
				cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
				rollBack := cluster.Shard.SaveState()
				cluster.RunUntilLegs("cycle", claimedCount, claimed, 2*time.Second)
				rollBack()
				cluster.RunFor(outage)
				cluster.Shard.Restart()
				cluster.RequireOutcome("cycle", 3*time.Second, settled)
				requireIdle(t, cluster)
			})
		}
	}
}

func TestRepeatedContentionEndsInAnOrderedAttempt(t *testing.T) {
	cluster := sim.NewCluster(t, "reservation=optimistic", "lock_timeout=20s", "reservation_timeout=20s",
		"first_timeout=60s")
	hops, silent := sim.NewTriangle(), sim.Hop{Payer: "zed", Ledger: 4}
	cluster.WithdrawMandate(silent)
	cluster.Deposit(100, hops...)
	cluster.Deposit(1000, silent)
	// holdFunds reserves the funds of hop for a cycle that waits for zed, until its deadline.
	holdFunds := func(submissionID string, hop sim.Hop, duration time.Duration) {
		blocker := cluster.PostCycle(submissionID, 100, hop, silent)
		blocker.DeadlineMs = cluster.GetLedger(hop.Ledger).GetTimeMS() + duration.Milliseconds()
		cluster.Submit(blocker)
		cluster.RunFor(1500 * time.Millisecond)
	}
	holdFunds("blocker 0", hops[1], 9*time.Second)
	cluster.Submit(cluster.PostCycle("cycle", 100, hops...))
	for attempt, next := range []sim.Hop{hops[0], hops[1]} {
		cluster.RunUntil("the next attempt", 15*time.Second, func() bool {
			return int(cluster.Shard.GetRecord("cycle").GetTerms().GetAttempt()) == attempt+1
		})
		cluster.RunFor(time.Second)
		if count := cluster.CountLegs("cycle", locked); count != 0 {
			t.Fatalf("attempt=%d holds %d legs while it waits, expected 0", attempt+1, count)
		}
		holdFunds(fmt.Sprint("blocker ", attempt+1), next, 12*time.Second)
	}
	cycle := cluster.RequireOutcome("cycle", 20*time.Second, settled)
	if len(cycle.SupersededCycleIds) != 3 || cluster.Shard.GetRecord("cycle").ContendedLegIndex != nil {
		t.Errorf("cycle=%v, expected it to settle in an ordered attempt after three others", cycle)
	}
	requireIdle(t, cluster)
}
