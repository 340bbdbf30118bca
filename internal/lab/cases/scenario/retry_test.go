package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func carriesSecret(message *sim.Message) bool {
	var request pb.LedgerRequest
	if message.Ledger == 0 || wire.IsCommandBatch(message.Payload) || request.UnmarshalVT(message.Payload) != nil {
		return message.HasCommand(wire.CommandClaim)
	}
	return slices.ContainsFunc(request.Commands, func(command *pb.LedgerCommand) bool {
		return command.GetClaim() != nil || len(command.GetRelay().GetReveals()) > 0
	})
}

func TestFailedClaimsAreRetriedWhileNewWorkIsRefused(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, claimant := range map[string]machine.Role{
		"watcher": machine.RoleSelf, "driver": machine.RoleCoordinator,
	} {
		runWithEachSetting(t, name, func(t *testing.T, cluster *sim.Cluster) {
			startTriangle(cluster)
			cluster.RunUntilLegs(triangleID, 3, pb.LegLocked, 3*time.Second)
			claimCount, refusedReservationCount := 0, 0
			cluster.Intercept = func(message *sim.Message) {
				switch {
				case message.Ledger != 2:
				case message.IsNewWork:
					message.IsRefused = true
					refusedReservationCount++
				case carriesSecret(message) && message.Caller != claimant:
					message.IsRefused = cluster.CountLegs(triangleID, legClaimed) < 3
				case carriesSecret(message):
					claimCount++
					message.IsRefused, message.IsResponseLost = claimCount <= 3, claimCount == 4
				}
			}
			// 20 cycles in each step of 10 ms are the peak rate.
			for index := 0; cluster.CountLegs(triangleID, legClaimed) < 3 && index < 10_000; index++ {
				cluster.StartCycle(fmt.Sprint("new-", index), 1, sim.Hop{Payer: "dave", Ledger: 2},
					sim.Hop{Payer: "erin", Ledger: 4})
				if index%20 == 0 {
					cluster.Step()
				}
			}
			if claimCount < 4 || refusedReservationCount == 0 {
				t.Fatalf("claim_count=%d and refused_reservation_count=%d, expected at least 4 and 1",
					claimCount, refusedReservationCount)
			}
			cluster.RequireOutcome(triangleID, 7*time.Second, settled)
			cluster.Intercept = nil
			cluster.RunUntil("every outcome", 10*time.Second, func() bool {
				return cluster.Shard.GetStatus().InFlightCount == 0
			})
			requireTriangleResult(t, cluster, settled)
		})
	}
}

func TestCycleIsNotSettledWhileAnyClaimIsUncommitted(t *testing.T) {
	for _, hop := range sim.NewTriangle() {
		runWithEachSetting(t, fmt.Sprint("ledger=", hop.Ledger), func(t *testing.T, cluster *sim.Cluster) {
			release := cluster.HoldMessages(func(message *sim.Message) bool {
				return message.Ledger == hop.Ledger && carriesSecret(message)
			})
			startTriangle(cluster)
			for range 10_000 / sim.StepMS {
				cluster.Step()
				if sim.IsFinal(cluster.Shard.GetCycle(triangleID)) ||
					sim.IsFinal(cluster.DeriveCycle(triangleID)) {
					t.Fatalf("the cycle has an outcome while the claim on ledger=%d is uncommitted", hop.Ledger)
				}
			}
			release()
			cluster.RequireOutcome(triangleID, time.Second, settled)
			cluster.Shard.Restart()
			for _, ledger := range cluster.GetLedgers() {
				ledger.Restart()
			}
			cluster.RequireOutcome(triangleID, 0, settled)
			requireTriangleResult(t, cluster, settled)
		})
	}
}

func TestReservationThatArrivesAfterItsAbortIsRefused(t *testing.T) {
	cluster := sim.NewCluster(t, "reservation=optimistic")
	var lateCommand wire.Command
	cluster.Intercept = func(message *sim.Message) {
		if message.Ledger == 2 && message.IsNewWork {
			reader := wire.NewCommandReader(slices.Clone(message.Payload))
			message.IsLost = reader.ReadCommand(&lateCommand)
		}
	}
	hops, ledger := sim.NewTriangle(), cluster.GetLedger(2)
	cluster.Deposit(triangleAmount, hops[:2]...)
	cluster.Submit(cluster.PostCycle(triangleID, triangleAmount, hops...))
	cluster.RequireOutcome(triangleID, time.Second, refused)
	cluster.RunFor(time.Second)
	requireRefusedLeg := func(expected pb.RefusalReason) {
		t.Helper()
		_, legs := ledger.ExecuteSwapCommand(&lateCommand)
		leg := legs[0]
		if leg.State != pb.LegState_LEG_STATE_REFUSED || leg.Reason != expected || cluster.CountOpenLegs() != 0 {
			t.Fatalf("the late reservation has status=%v, expected it to be refused with reason=%s", leg, expected)
		}
	}
	ledger.Restart()
	requireRefusedLeg(pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE)

	runUntilLedgerTime(cluster, 2, cluster.Shard.GetRecord(triangleID).Terms.LeaseUntilMs+time.Second.Milliseconds())
	ledger.ExpireHistory()
	ledger.Restart()
	requireRefusedLeg(pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED)
	cluster.RequireCleanAudit()
}

func TestSubmissionIDSettlesOnce(t *testing.T) {
	runWithEachSetting(t, "repeated", func(t *testing.T, cluster *sim.Cluster) {
		cluster.Deposit(triangleAmount, sim.NewTriangle()...)
		submission := cluster.PostCycle(triangleID, triangleAmount, sim.NewTriangle()...)
		otherAmount, otherObligation := proto.CloneOf(submission), proto.CloneOf(submission)
		otherAmount.Amount--
		for _, leg := range otherAmount.Legs {
			leg.Allocations[0].Amount--
		}
		otherObligation.Legs[2].Allocations[0].ObligationId = "other"
		requireRepetition := func(expected *pb.Cycle) {
			t.Helper()
			results := cluster.Submit(submission, otherAmount, otherObligation)
			if !results[0].Duplicate || !proto.Equal(results[0].Cycle, expected) {
				t.Fatalf("a repetition has result=%v, expected a duplicate with cycle=%v", results[0], expected)
			}
			for _, result := range results[1:] {
				if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
					t.Fatalf("changed content has result=%v, expected ID_CONFLICT", result)
				}
			}
		}
		if results := cluster.Submit(submission, submission); results[0].Duplicate || !results[1].Duplicate {
			t.Fatalf("results=%v, expected only the second to be a duplicate", results)
		}
		cluster.RunFor(200 * time.Millisecond)
		cluster.Shard.Restart()
		requireRepetition(nil)
		cycle := cluster.RequireOutcome(triangleID, 2*time.Second, settled)
		requireRepetition(cycle)
		cluster.Shard.Restart()
		requireRepetition(cycle)
		cluster.RunFor(2 * time.Second)
		requireTriangleResult(t, cluster, settled)
	})
}

func TestRefusedIDStaysRefusedAfterADeposit(t *testing.T) {
	runWithEachSetting(t, "deposit", func(t *testing.T, cluster *sim.Cluster) {
		submission := cluster.PostCycle(triangleID, triangleAmount, sim.NewTriangle()...)
		cluster.Submit(submission)
		cycle := cluster.RequireOutcome(triangleID, time.Second, refused)
		cluster.RunFor(time.Second)
		cluster.Deposit(triangleAmount, sim.NewTriangle()...)
		cluster.Shard.Restart()
		if result := cluster.Submit(submission)[0]; !proto.Equal(result.Cycle, cycle) {
			t.Fatalf("result=%v, expected the first refusal %v", result, cycle)
		}
		cluster.RunFor(2 * time.Second)
		requireTriangleResult(t, cluster, refused)
	})
}

func TestAbortOfADeposedLeaderChangesNothing(t *testing.T) {
	runWithEachSetting(t, "stale abort", func(t *testing.T, cluster *sim.Cluster) {
		record, release := startRevealedTriangle(cluster)
		abort := &pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{
			Aborts: []*pb.AbortDecision{
				{Sequence: record.Sequence, Reason: pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED},
			},
			Outcomes: []*pb.OutcomeDecision{{Sequence: record.Sequence, Status: refused}},
		}}
		cluster.Shard.Execute(machine.RoleSelf, abort)
		release()
		cluster.RequireOutcome(triangleID, time.Second, settled)
		runUntilReleaseBound(cluster, record.Terms)
		cluster.Shard.Execute(machine.RoleSelf, abort)
		cancel := &wire.Command{
			Kind: wire.CommandCancel, Terms: wire.ConvertTerms(record.Terms),
			Reason: pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED,
		}
		for _, ledger := range record.Terms.Ledgers {
			cluster.GetLedger(ledger).ExecuteSwapCommand(cancel)
		}
		cluster.RequireOutcome(triangleID, 0, settled)
		requireTriangleResult(t, cluster, settled)
	})
}
