package coordinator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases/scenario/testbed"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
func runWithEachStrategy(t *testing.T, overrides []string, test func(t *testing.T, bed *testbed.Bed)) {
	for _, strategy := range []string{"ordered", "optimistic"} {
		t.Run(strategy, func(t *testing.T) {
			test(t, testbed.New(t, append([]string{"reservation=" + strategy}, overrides...)...))
		})
	}
}

func requireRefusal(t *testing.T, bed *testbed.Bed, submissionID string, timeout time.Duration, expected pb.RefusalReason) *pb.Cycle {
	t.Helper()
	cycle := bed.RequireOutcome(submissionID, timeout, refused)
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

func requireIdle(t *testing.T, bed *testbed.Bed) {
	t.Helper()
	bed.RunUntil("the shard holds no cycle", 10*time.Second, func() bool {
		status := bed.Shard.GetStatus()
		return status.InFlightCount+status.CancellingCount == 0
	})
	bed.RequireCleanAudit()
}

func TestCyclesOfEveryLengthSettle(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
		for hopCount := 2; hopCount <= 8; hopCount++ {
			var hops []testbed.Hop
			for index := range hopCount {
				hops = append(hops, testbed.Hop{Payer: fmt.Sprint("payer-", index*5%8), Ledger: uint32(index*2/3%4 + 1)})
			}
			submissionID := fmt.Sprint("hops-", hopCount)
			bed.StartCycle(submissionID, 100, hops...)
			if cycle := bed.RequireOutcome(submissionID, 3*time.Second, settled); int(cycle.HopCount) != hopCount {
				t.Errorf("hop_count=%d, expected %d", cycle.HopCount, hopCount)
			}
		}
		requireIdle(t, bed)
	})
}

func TestStaleCyclesAreRefusedWithTheirLeg(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
		hops := testbed.NewTriangle()
		bed.Deposit(100, hops[0], hops[2])
		bed.Submit(bed.PostCycle("unfunded", 100, hops...))
		requireBlockingPayer(t, requireRefusal(t, bed, "unfunded", time.Second, pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE), "bob")
		bed.RunFor(time.Second)

		bed.Deposit(100, hops[1])
		unknown := bed.PostCycle("unknown", 100, hops...)
		unknown.Legs[2].Allocations[0].ObligationId = "never posted"
		bed.Submit(unknown)
		requireBlockingPayer(t, requireRefusal(t, bed, "unknown", time.Second, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION), "carol")
		requireIdle(t, bed)
	})
}

// startBlocker leaves bob's funds reserved, by a cycle that waits for the silent payer zed.
func startBlocker(bed *testbed.Bed) {
	silent := testbed.Hop{Payer: "zed", Ledger: 1}
	bed.WithdrawMandate(silent)
	bed.StartCycle("blocker", 100, testbed.Hop{Payer: "bob", Ledger: 2}, silent)
	bed.RunFor(time.Second)
	hops := testbed.NewTriangle()
	bed.Deposit(100, hops[0], hops[2])
}

func TestContendedCycleWaitsAndSettlesWithoutNotices(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
		bed.DropNotices = true
		startBlocker(bed)
		bed.Submit(bed.PostCycle("waiter", 100, testbed.NewTriangle()...))
		bed.RunFor(1500 * time.Millisecond)
		waiter := bed.Shard.GetCycle("waiter")
		requireBlockingPayer(t, waiter, "bob")
		if state := waiter.LegStatuses[*waiter.BlockingLegIndex].State; waiter.Status != pending || state != pb.LegState_LEG_STATE_QUEUED {
			t.Fatalf("status=%s with leg state=%s, expected PENDING and QUEUED", waiter.Status, state)
		}
		requireBlockingPayer(t, requireRefusal(t, bed, "blocker", 3*time.Second, pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT), "zed")
		bed.RequireOutcome("waiter", 3*time.Second, settled)
		requireIdle(t, bed)
	})
}

func TestContendedCycleIsRefusedAtItsWaitDeadline(t *testing.T) {
	runWithEachStrategy(t, []string{"lock_timeout=10s", "reservation_timeout=2s"}, func(t *testing.T, bed *testbed.Bed) {
		startBlocker(bed)
		immediate := bed.PostCycle("no wait", 100, testbed.NewTriangle()...)
		immediate.NoWait = true
		bed.Submit(immediate)
		requireRefusal(t, bed, "no wait", 600*time.Millisecond, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		bed.RunFor(time.Second)

		bed.Submit(bed.PostCycle("waiter", 100, testbed.NewTriangle()...))
		bed.RunFor(2 * time.Second)
		if status := bed.Shard.GetCycle("waiter").Status; status != pending {
			t.Fatalf("status=%s before reservation_timeout, expected PENDING", status)
		}
		requireRefusal(t, bed, "waiter", 2*time.Second, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		requireIdle(t, bed)
	})
}

func TestSelfLockingPayerLocksFirst(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
		hops := testbed.NewTriangle()
		bed.WithdrawMandate(hops[1])
		bed.StartCycle("cycle", 100, hops...)
		bed.RunFor(2 * time.Second)
		if count := bed.CountLegs("cycle", locked); count != 0 {
			t.Fatalf("%d legs are locked before the self-locking payer's, expected 0", count)
		}
		lock := &pb.LockCommand{Hashlock: bed.Shard.GetRecord("cycle").Terms.Hashlock, LegIndex: 1, Payer: "bob"}
		bed.GetLedger(2).Execute(machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
		bed.RequireOutcome("cycle", time.Second, settled)
		requireIdle(t, bed)
	})
}

func TestShortTimeoutWorksWithSkewedClocks(t *testing.T) {
	runWithEachStrategy(t, []string{"first_timeout=2s", "stagger=1s"}, func(t *testing.T, bed *testbed.Bed) {
		bed.GetLedger(4).SkewMS += 20_000
		bed.RunFor(time.Second)
		bed.StartCycle("cycle", 100, testbed.Hop{Payer: "alice", Ledger: 4}, testbed.Hop{Payer: "bob", Ledger: 1})
		if cycle := bed.RequireOutcome("cycle", 2*time.Second, settled); cycle.StaggerMs < 24_000 {
			t.Errorf("stagger_ms=%d, expected at least the 24000 between the two clocks", cycle.StaggerMs)
		}
		requireIdle(t, bed)
	})
}

func TestTakeoverAtEveryStepSettlesOnce(t *testing.T) {
	for stepCount := 0; stepCount < 90; stepCount += 2 {
		runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
			bed.StartCycle("cycle", 100, testbed.NewTriangle()...)
			for range stepCount {
				bed.Step()
			}
			bed.Shard.Restart()
			bed.RequireOutcome("cycle", 1500*time.Millisecond, settled)
			requireIdle(t, bed)
		})
	}
}

func TestTakeoverCompletesCancellations(t *testing.T) {
	bed := testbed.New(t, "reservation=optimistic")
	hops := testbed.NewTriangle()
	bed.Deposit(100, hops[:2]...)
	bed.Intercept = func(message *testbed.Message) {
		message.IsLost = message.Ledger == 3 && testbed.HasCommand(message, (*pb.LedgerCommand).GetCancelSwap)
	}
	bed.Submit(bed.PostCycle("cycle", 100, hops...))
	bed.RequireOutcome("cycle", time.Second, refused)
	bed.RunFor(time.Second)
	if count := bed.CountLegs("cycle", locked); count != 1 {
		t.Fatalf("%d legs are locked while one cancellation is lost, expected 1", count)
	}
	bed.Intercept = nil
	bed.Shard.Restart()
	bed.RequireCleanAudit()
}

func TestAbortAfterFirstTimeoutKeepsTheDerivedOutcome(t *testing.T) {
	for lockedCount, expected := range map[int]pb.CycleStatus{2: refused, 3: refunded} {
		bed := testbed.New(t, "reservation=optimistic")
		bed.Intercept = func(message *testbed.Message) {
			message.IsLost = lockedCount == 2 && message.Ledger == 3 && message.Caller == machine.RoleCoordinator
		}
		bed.StartCycle("cycle", 100, testbed.NewTriangle()...)
		bed.RunUntilLegs("cycle", lockedCount, locked, time.Second)
		bed.Shard.Kill()
		bed.Intercept = nil
		bed.RunFor(100 * time.Second)
		if derived := bed.DeriveCycle("cycle"); derived.Status != expected {
			t.Fatalf("derived status=%s with %d locked legs, expected %s", derived.Status, lockedCount, expected)
		}
		bed.Shard.Restart()
		bed.RequireOutcome("cycle", 3*time.Second, expected)
		requireIdle(t, bed)
	}
}

func TestRevealUsesOtherLedgersOnlyWithTheGuard(t *testing.T) {
	for guard, expectedClaimCount := range map[bool]int{true: 2, false: 0} {
		bed := testbed.New(t, fmt.Sprint("refund_guard=", guard))
		bed.StartCycle("cycle", 100, testbed.NewTriangle()...)
		bed.RunUntilLegs("cycle", 3, locked, 2*time.Second)
		bed.GetLedger(1).IsDown = true
		bed.RunFor(5 * time.Second)
		cycle := bed.Shard.GetCycle("cycle")
		if count := bed.CountLegs("cycle", claimed); count != expectedClaimCount ||
			cycle.Status != inDoubt || !slices.Equal(cycle.AwaitedLedgers, []uint32{1}) {
			t.Fatalf("refund_guard=%t: %d claimed legs and cycle=%v, expected %d and IN_DOUBT on ledger 1",
				guard, count, cycle, expectedClaimCount)
		}
		bed.GetLedger(1).IsDown = false
		bed.RequireOutcome("cycle", 3*time.Second, settled)
		requireIdle(t, bed)
	}
}

// TestRandomLossAndFailover relies on the testbed's checks of S1 to S3 and on the audit.
func TestRandomLossAndFailover(t *testing.T) {
	const cycleCount = 150
	for seed := range uint64(10) {
		runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
			random := rand.New(rand.NewPCG(seed, 0))
			bed.Intercept = func(message *testbed.Message) {
				draw := random.IntN(100)
				isFromDriver := message.Caller == machine.RoleCoordinator || message.Ledger == 0
				message.IsLost, message.IsResponseLost, message.IsRefused = isFromDriver && draw < 2, draw == 2, draw == 3
				if draw > 90 && isFromDriver {
					message.CommitAtMS = bed.GetNowMS() + random.Int64N(8000)
				}
			}
			for index := range cycleCount {
				var hops []testbed.Hop
				for _, payer := range random.Perm(12)[:2+random.IntN(5)] {
					hops = append(hops, testbed.Hop{Payer: fmt.Sprint("payer-", payer), Ledger: 1 + random.Uint32N(4)})
				}
				bed.Deposit(60, hops...)
				bed.Submit(bed.PostCycle(fmt.Sprint("cycle-", index), 100, hops...))
				bed.RunFor(time.Duration(random.IntN(300)) * time.Millisecond)
				if random.IntN(25) == 0 {
					bed.Shard.Restart()
				}
			}
			bed.RunUntil("every outcome", 2*time.Minute, func() bool { return bed.Shard.GetStatus().InFlightCount == 0 })
			bed.Intercept = nil
			settledCount := 0
			for index := range cycleCount {
				submissionID := fmt.Sprint("cycle-", index)
				if bed.RequireOutcome(submissionID, 0, bed.DeriveCycle(submissionID).Status).Status == settled {
					settledCount++
				}
			}
			if settledCount == 0 || settledCount == cycleCount {
				t.Errorf("seed=%d settled %d of %d cycles, expected a mix of outcomes", seed, settledCount, cycleCount)
			}
			requireIdle(t, bed)
		})
	}
}

func TestRolledBackShardAdoptsTheLedgersOutcome(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		for claimedCount := 1; claimedCount <= 3; claimedCount++ {
			runWithEachStrategy(t, nil, func(t *testing.T, bed *testbed.Bed) {
				bed.StartCycle("cycle", 100, testbed.NewTriangle()...)
				rollBack := bed.Shard.SaveState()
				bed.RunUntilLegs("cycle", claimedCount, claimed, 2*time.Second)
				rollBack()
				bed.RunFor(outage)
				bed.Shard.Restart()
				bed.RequireOutcome("cycle", 3*time.Second, settled)
				requireIdle(t, bed)
			})
		}
	}
}

func TestRepeatedContentionEndsInAnOrderedAttempt(t *testing.T) {
	bed := testbed.New(t, "reservation=optimistic", "lock_timeout=20s", "reservation_timeout=20s", "first_timeout=60s")
	hops, silent := testbed.NewTriangle(), testbed.Hop{Payer: "zed", Ledger: 4}
	bed.WithdrawMandate(silent)
	bed.Deposit(100, hops...)
	bed.Deposit(1000, silent)
	// holdFunds reserves the funds of hop for a cycle that waits for zed, until its deadline.
	holdFunds := func(submissionID string, hop testbed.Hop, duration time.Duration) {
		blocker := bed.PostCycle(submissionID, 100, hop, silent)
		blocker.DeadlineMs = bed.GetLedger(hop.Ledger).GetTimeMS() + duration.Milliseconds()
		bed.Submit(blocker)
		bed.RunFor(1500 * time.Millisecond)
	}
	holdFunds("blocker 0", hops[1], 9*time.Second)
	bed.Submit(bed.PostCycle("cycle", 100, hops...))
	for attempt, next := range []testbed.Hop{hops[0], hops[1]} {
		bed.RunUntil("the next attempt", 15*time.Second, func() bool { return int(bed.Shard.GetRecord("cycle").GetTerms().GetAttempt()) == attempt+1 })
		bed.RunFor(time.Second)
		if count := bed.CountLegs("cycle", locked); count != 0 {
			t.Fatalf("attempt=%d holds %d legs while it waits, expected 0", attempt+1, count)
		}
		holdFunds(fmt.Sprint("blocker ", attempt+1), next, 12*time.Second)
	}
	cycle := bed.RequireOutcome("cycle", 20*time.Second, settled)
	if len(cycle.SupersededCycleIds) != 3 || bed.Shard.GetRecord("cycle").ContendedLegIndex != nil {
		t.Errorf("cycle=%v, expected it to settle in an ordered attempt after three others", cycle)
	}
	requireIdle(t, bed)
}
