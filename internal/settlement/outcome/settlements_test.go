package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// settleWithoutShard returns a cycle on ledgers 1 and 2 whose legs are claimed, and which its shard keeps in flight.
func settleWithoutShard(t *testing.T) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	cluster.Submit(submission)
	cluster.RunUntilLegs("cycle", 1, pb.LegClaimed, time.Second)
	cluster.Shard.IsDown = true
	cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, 2*time.Second)
	return cluster, submission
}

func TestReportedSettlementSurvivesALedgersOutage(t *testing.T) {
	readers := map[string]func(*gateway, *pb.CycleSubmission) *pb.Cycle{
		"look-up": func(g *gateway, _ *pb.CycleSubmission) *pb.Cycle { return g.lookUpCycle("cycle") },
		"look-up without the shard": func(g *gateway, _ *pb.CycleSubmission) *pb.Cycle {
			g.isShardUnreachable = true
			return g.lookUpCycle("cycle")
		},
		"list": func(g *gateway, _ *pb.CycleSubmission) *pb.Cycle {
			return g.resolver.CompleteList(g.t.Context(), 1, listCycles(g.cluster, &pb.InFlightCyclesQuery{}))[0]
		},
		"submission": func(g *gateway, submission *pb.CycleSubmission) *pb.Cycle {
			g.isShardUnreachable = true
			return g.waitForAnswer(g.startSubmissions(submission)).Cycle
		},
	}
	for firstName, readFirst := range readers {
		t.Run(firstName, func(t *testing.T) {
			cluster, submission := settleWithoutShard(t)
			if cycle := readFirst(newGateway(t, cluster), submission); cycle.GetStatus() != settled {
				t.Fatalf("cycle={%v}, expected %s", cycle, settled)
			}
			for laterName, readLater := range readers {
				g := newGateway(t, cluster)
				// Ledger 2 has leg 0, and so the submission's digest.
				g.unreachableLedgers = []uint32{1}
				cycle := readLater(g, submission)
				if laterName == "look-up without the shard" {
					// No reachable group has the leg on ledger 1.
					if cycle, isConclusive := g.resolver.FindBySubmissionID(t.Context(), "cycle"); cycle != nil || isConclusive {
						t.Errorf("cycle={%v} and is_conclusive=%t, expected neither", cycle, isConclusive)
					}
				} else if cycle.GetStatus() != settled || cycle.Legs[1].Payer != "alice" {
					t.Errorf("reader=%q has cycle={%v}, expected %s with every leg", laterName, cycle, settled)
				}
			}
		})
	}
}

func TestRecordedSettlementAnswersNoOtherContent(t *testing.T) {
	for unreachable := uint32(1); unreachable <= 2; unreachable++ {
		cluster, submission := settleWithoutShard(t)
		newGateway(t, cluster).lookUpCycle("cycle")
		reuse := proto.CloneOf(submission)
		reuse.Legs[unreachable-1].Allocations[0].ObligationId = "other"
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(reuse, answerConflict)
		reuse = proto.CloneOf(submission)
		reuse.NoWait = true
		newIsolatedGateway(t, cluster, unreachable).requireAnswer(reuse, answerConflict)
	}
}

func TestRepetitionOfAReportedSettlementNeedsOnlyOneLedger(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		submission := preparePair(cluster, "cycle", 1, 2)
		submission.NoWait = true
		cluster.Submit(submission)
		cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, time.Second)
		newIsolatedGateway(t, cluster).lookUpCycle("cycle")
		newIsolatedGateway(t, cluster, 2).requireAnswer(submission, answerSettled)
		submission.Legs[1].Allocations[0].ObligationId = "other"
		newIsolatedGateway(t, cluster, 2).requireAnswer(submission, answerConflict)
	})
}

func TestChunksOfACheckShareTheirSettlementRecords(t *testing.T) {
	cluster := sim.NewCluster(t)
	var submissions []*pb.CycleSubmission
	for index := range 200 {
		submissions = append(submissions, preparePair(cluster, fmt.Sprint("cycle-", index), 1, 2))
		cluster.Submit(submissions[index])
		cluster.RunUntilLegs(submissions[index].SubmissionId, 2, pb.LegClaimed, time.Second)
	}
	g, writeCount := newIsolatedGateway(t, cluster), 0
	g.beforeCall = func(message any) {
		commands, _ := message.([]*pb.LedgerCommand)
		if len(commands) > 0 && len(commands[0].GetRecordAnswers().GetSubmissionIds()) == 0 {
			writeCount++
		}
	}
	received := g.startSubmissions(submissions...)
	g.waitForAnswer(received)
	if len(received.results) != len(submissions) || writeCount != 2 {
		t.Errorf("result_count=%d and write_count=%d, expected %d and 2", len(received.results), writeCount, len(submissions))
	}
}

func TestFinderCannotRecordASettlement(t *testing.T) {
	cluster, _ := settleWithoutShard(t)
	command := &pb.RecordAnswersCommand{Settlements: []*pb.SettlementRecord{{SubmissionId: "cycle"}}}
	kind := &pb.LedgerCommand_RecordAnswers{RecordAnswers: command}
	result := cluster.GetLedger(1).Execute(machine.RoleFinder, &pb.LedgerCommand{Kind: kind})[0]
	if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		t.Errorf("result={%v}, expected PERMISSION_DENIED", result)
	}
}

// Ledger 1 has the same record whether or not ledger 2 has claimed.
func TestKnownIssueLoggedSettlementIsReadWithoutItsShardAndOneLedger(t *testing.T) {
	lookUpOnLedger1 := func(isSettled bool) *pb.Cycle {
		cluster := sim.NewCluster(t)
		cluster.GetLedger(2).IsWatcherPaused = true
		cluster.Intercept = func(message *sim.Message) {
			message.IsLost = !isSettled && message.Ledger == 2 && message.HasCommand(wire.CommandClaim)
		}
		cluster.Submit(preparePair(cluster, "cycle", 1, 2))
		cluster.RunFor(time.Second)
		if status := cluster.Shard.GetCycle("cycle").Status; (status == settled) != isSettled {
			t.Fatalf("is_settled=%t, and the shard has status=%s", isSettled, status)
		}
		return newIsolatedGateway(t, cluster, 2).lookUpCycle("cycle")
	}
	if cycle := lookUpOnLedger1(false); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_IN_DOUBT {
		t.Fatalf("cycle={%v}, expected IN_DOUBT", cycle)
	}
	var err error
	if status := lookUpOnLedger1(true).GetStatus(); status != settled {
		err = fmt.Errorf("status=%s, expected %s", status, settled)
	}
	knownissue.ExpectFailure(t, "status=CYCLE_STATUS_IN_DOUBT", err)
}
