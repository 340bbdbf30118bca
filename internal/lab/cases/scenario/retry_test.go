package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/cases/scenario/testbed"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func carriesSecret(message *testbed.Message) bool {
	return slices.ContainsFunc(message.GetCommands(), func(command *pb.LedgerCommand) bool {
		return command.GetClaim() != nil || len(command.GetRelay().GetReveals()) > 0
	})
}

func TestFailedClaimsAreRetriedWhileNewWorkIsRefused(t *testing.T) {
	for name, claimant := range map[string]machine.Role{"watcher": machine.RoleSelf, "driver": machine.RoleCoordinator} {
		runWithEachSetting(t, name, func(t *testing.T, bed *testbed.Bed) {
			_, release := startRevealedTriangle(bed)
			release()
			claimCount, refusedReservationCount := 0, 0
			bed.Intercept = func(message *testbed.Message) {
				switch {
				case message.Ledger != 2:
				case message.IsNewWork:
					message.IsRefused = true
					refusedReservationCount++
				case carriesSecret(message) && message.Caller != claimant:
					message.IsRefused = bed.CountLegs(triangleID, legClaimed) < 3
				case carriesSecret(message):
					claimCount++
					message.IsRefused, message.IsResponseLost = claimCount <= 3, claimCount == 4
				}
			}
			// 20 cycles in each step of 10 ms are the peak rate.
			for index := 0; bed.CountLegs(triangleID, legClaimed) < 3 && index < 10_000; index++ {
				bed.StartCycle(fmt.Sprint("new-", index), 1, testbed.Hop{Payer: "dave", Ledger: 2}, testbed.Hop{Payer: "erin", Ledger: 4})
				if index%20 == 0 {
					bed.Step()
				}
			}
			if claimCount < 4 || refusedReservationCount == 0 {
				t.Fatalf("claim_count=%d and refused_reservation_count=%d, expected at least 4 and 1", claimCount, refusedReservationCount)
			}
			bed.RequireOutcome(triangleID, 7*time.Second, settled)
			bed.Intercept = nil
			bed.RunUntil("every outcome", 10*time.Second, func() bool { return bed.Shard.GetStatus().InFlightCount == 0 })
			requireTriangleResult(t, bed, settled)
		})
	}
}

func TestCycleIsNotSettledWhileAnyClaimIsUncommitted(t *testing.T) {
	for _, hop := range testbed.NewTriangle() {
		runWithEachSetting(t, fmt.Sprint("ledger=", hop.Ledger), func(t *testing.T, bed *testbed.Bed) {
			release := bed.HoldMessages(func(message *testbed.Message) bool { return message.Ledger == hop.Ledger && carriesSecret(message) })
			startTriangle(bed)
			for range 10_000 / testbed.StepMS {
				if bed.Step(); testbed.IsFinal(bed.Shard.GetCycle(triangleID)) || testbed.IsFinal(bed.DeriveCycle(triangleID)) {
					t.Fatalf("the cycle has an outcome while the claim on ledger=%d is uncommitted", hop.Ledger)
				}
			}
			release()
			bed.RequireOutcome(triangleID, time.Second, settled)
			bed.Shard.Restart()
			for _, ledger := range bed.GetLedgers() {
				ledger.Restart()
			}
			bed.RequireOutcome(triangleID, 0, settled)
			requireTriangleResult(t, bed, settled)
		})
	}
}

func TestReservationThatArrivesAfterItsAbortIsRefused(t *testing.T) {
	bed := testbed.New(t, "reservation=optimistic")
	var lateCommands []*pb.LedgerCommand
	bed.Intercept = func(message *testbed.Message) {
		if message.Ledger == 2 && message.IsNewWork {
			message.IsLost, lateCommands = true, message.GetCommands()
		}
	}
	hops, ledger := testbed.NewTriangle(), bed.GetLedger(2)
	bed.Deposit(triangleAmount, hops[:2]...)
	bed.Submit(bed.PostCycle(triangleID, triangleAmount, hops...))
	bed.RequireOutcome(triangleID, time.Second, refused)
	bed.RunFor(time.Second)
	requireRefusedLeg := func(expected pb.RefusalReason) {
		t.Helper()
		leg := ledger.Execute(machine.RoleCoordinator, lateCommands...)[0].Legs[0]
		if leg.State != pb.LegState_LEG_STATE_REFUSED || leg.Reason != expected || bed.CountOpenLegs() != 0 {
			t.Fatalf("the late reservation has status=%v, expected it to be refused with reason=%s", leg, expected)
		}
	}
	ledger.Restart()
	requireRefusedLeg(pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE)

	runUntilLedgerTime(bed, 2, bed.Shard.GetRecord(triangleID).Terms.LeaseUntilMs+time.Second.Milliseconds())
	ledger.ExpireHistory()
	ledger.Restart()
	requireRefusedLeg(pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED)
	bed.RequireCleanAudit()
}

func TestSubmissionIDSettlesOnce(t *testing.T) {
	runWithEachSetting(t, "repeated", func(t *testing.T, bed *testbed.Bed) {
		bed.Deposit(triangleAmount, testbed.NewTriangle()...)
		submission := bed.PostCycle(triangleID, triangleAmount, testbed.NewTriangle()...)
		otherAmount, otherObligation := proto.CloneOf(submission), proto.CloneOf(submission)
		otherAmount.Amount--
		for _, leg := range otherAmount.Legs {
			leg.Allocations[0].Amount--
		}
		otherObligation.Legs[2].Allocations[0].ObligationId = "other"
		requireRepetition := func(expected *pb.Cycle) {
			t.Helper()
			results := bed.Submit(submission, otherAmount, otherObligation)
			if !results[0].Duplicate || !proto.Equal(results[0].Cycle, expected) {
				t.Fatalf("a repetition has result=%v, expected a duplicate with cycle=%v", results[0], expected)
			}
			for _, result := range results[1:] {
				if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
					t.Fatalf("changed content has result=%v, expected ID_CONFLICT", result)
				}
			}
		}
		if results := bed.Submit(submission, submission); results[0].Duplicate || !results[1].Duplicate {
			t.Fatalf("results=%v, expected only the second to be a duplicate", results)
		}
		bed.RunFor(200 * time.Millisecond)
		bed.Shard.Restart()
		requireRepetition(nil)
		cycle := bed.RequireOutcome(triangleID, 2*time.Second, settled)
		requireRepetition(cycle)
		bed.Shard.Restart()
		requireRepetition(cycle)
		bed.RunFor(2 * time.Second)
		requireTriangleResult(t, bed, settled)
	})
}

func TestRefusedIDStaysRefusedAfterADeposit(t *testing.T) {
	runWithEachSetting(t, "deposit", func(t *testing.T, bed *testbed.Bed) {
		submission := bed.PostCycle(triangleID, triangleAmount, testbed.NewTriangle()...)
		bed.Submit(submission)
		cycle := bed.RequireOutcome(triangleID, time.Second, refused)
		bed.RunFor(time.Second)
		bed.Deposit(triangleAmount, testbed.NewTriangle()...)
		bed.Shard.Restart()
		if result := bed.Submit(submission)[0]; !proto.Equal(result.Cycle, cycle) {
			t.Fatalf("result=%v, expected the first refusal %v", result, cycle)
		}
		bed.RunFor(2 * time.Second)
		requireTriangleResult(t, bed, refused)
	})
}

func TestAbortOfADeposedLeaderChangesNothing(t *testing.T) {
	runWithEachSetting(t, "stale abort", func(t *testing.T, bed *testbed.Bed) {
		record, release := startRevealedTriangle(bed)
		abort := &pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{
			Aborts:   []*pb.AbortDecision{{Sequence: record.Sequence, Reason: pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED}},
			Outcomes: []*pb.OutcomeDecision{{Sequence: record.Sequence, Status: refused}},
		}}
		bed.Shard.Execute(machine.RoleSelf, abort)
		release()
		bed.RequireOutcome(triangleID, time.Second, settled)
		runUntilReleaseBound(bed, record.Terms)
		bed.Shard.Execute(machine.RoleSelf, abort)
		cancel := &pb.CancelSwapCommand{Terms: record.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED}
		for _, ledger := range record.Terms.Ledgers {
			bed.GetLedger(ledger).Execute(machine.RoleCoordinator, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelSwap{CancelSwap: cancel}})
		}
		bed.RequireOutcome(triangleID, 0, settled)
		requireTriangleResult(t, bed, settled)
	})
}
