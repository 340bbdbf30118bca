package outcome_test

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
					requireSettledWithout(t, cycle, 1)
				} else if cycle.GetStatus() != settled || cycle.Legs[1].Payer != "alice" {
					t.Errorf("reader=%q has cycle={%v}, expected %s with every leg", laterName, cycle, settled)
				}
			}
		})
	}
}

func TestUnloggedSettlementIsReadWithoutItsLedgers(t *testing.T) {
	for name, isLookUp := range map[string]bool{"look-up": true, "submission": false} {
		t.Run(name, func(t *testing.T) {
			cluster := sim.NewCluster(t)
			submission, g := postCycleOnLedger2(cluster), newIsolatedGateway(t, cluster)
			cluster.Submit(submission)
			cluster.RunUntilLegs("cycle", 2, pb.LegClaimed, time.Second)
			cluster.Shard.Kill()
			if isLookUp {
				requireStatus(t, g.lookUpCycle("cycle"), settled)
			} else {
				requireStatus(t, g.waitForAnswer(g.startSubmissions(submission)).Cycle, settled)
			}
			g = restartShardWithoutLedger2(t, cluster)
			if logged := cluster.Shard.GetCycle("cycle"); logged.Status.IsFinal() {
				t.Fatalf("the shard has cycle={%v}, expected no outcome", logged)
			}
			requireStatus(t, g.lookUpCycle("cycle"), settled)
			requireStatus(t, g.resolver.CompleteList(t.Context(), 1, listCycles(cluster, &pb.InFlightCyclesQuery{}))[0], settled)
			requireStatus(t, g.waitForAnswer(g.startSubmissions(submission)).Cycle, settled)
			cluster.GetLedger(2).IsDown = false
			cluster.RequireOutcome("cycle", 20*time.Second, settled)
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
	if len(received.results) != len(submissions) || writeCount != cluster.Settings.LedgerCount {
		t.Errorf("result_count=%d and write_count=%d, expected %d and one for each ledger", len(received.results), writeCount, len(submissions))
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

// requireSettledWithout requires a SETTLED cycle with two claimed legs that names unreadLedger.
func requireSettledWithout(t *testing.T, cycle *pb.Cycle, unreadLedger uint32) {
	t.Helper()
	isUnclaimed := func(status *pb.LegStatus) bool { return status.State != pb.LegClaimed }
	if cycle.GetStatus() != settled || len(cycle.LegStatuses) != 2 || slices.ContainsFunc(cycle.LegStatuses, isUnclaimed) ||
		!slices.Equal(cycle.UnreadLedgers, []uint32{unreadLedger}) {
		t.Errorf("cycle={%v}, expected SETTLED with 2 claimed legs and unread_ledgers=[%d]", cycle, unreadLedger)
	}
}

func TestSettledCycleHasAClaimedLegOnAnUnreadLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newGateway(t, cluster)
	g.requireAnswer(preparePair(cluster, "cycle", 1, 2), answerSettled)
	g.unreachableLedgers = []uint32{2}
	requireSettledWithout(t, g.lookUpCycle("cycle"), 2)
}

// claimOnLedger1 runs a cycle whose leg on ledger 2 is claimed only if isSettled. Ledger 1 has the same record either way.
func claimOnLedger1(t *testing.T, cluster *sim.Cluster, isSettled bool) *pb.CycleSubmission {
	cluster.GetLedger(2).IsWatcherPaused = true
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = !isSettled && message.Ledger == 2 && message.HasCommand(wire.CommandClaim)
	}
	submission := preparePair(cluster, "cycle", 1, 2)
	cluster.Submit(submission)
	cluster.RunFor(time.Second)
	if status := cluster.Shard.GetCycle("cycle").Status; (status == settled) != isSettled || cluster.CountLegs("cycle", pb.LegClaimed) == 0 {
		t.Fatalf("is_settled=%t, and the shard has status=%s, expected a claim", isSettled, status)
	}
	return submission
}

// readBoundAndLoseLedger2 has g read the settlement bound, and then cuts it off from the shard and ledger 2.
func (g *gateway) readBoundAndLoseLedger2() {
	g.runFor(time.Second)
	g.isShardUnreachable, g.unreachableLedgers = true, []uint32{2}
}

func TestLoggedSettlementIsReadWithoutItsShardAndOneLedger(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission, g := claimOnLedger1(t, cluster, true), newGateway(t, cluster)
	g.readBoundAndLoseLedger2()
	requireSettledWithout(t, g.lookUpCycle("cycle"), 2)
	g.requireAnswer(invertNoWait(submission), answerConflict)
	g.requireAnswer(submission, answerSettled)
}

func TestSettlementBoundCoversNoUnfinishedCycle(t *testing.T) {
	t.Parallel()
	for _, isReadBeforeAdmission := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		g := newGateway(t, cluster)
		if isReadBeforeAdmission {
			g.readBoundAndLoseLedger2()
		}
		claimOnLedger1(t, cluster, false)
		g.readBoundAndLoseLedger2()
		requireNoStatus(t, g.lookUpCycle("cycle"))
		g.isShardUnreachable = false
		requireStatus(t, g.lookUpCycle("cycle"), pb.CycleStatus_CYCLE_STATUS_IN_DOUBT)
	}
}

func requireNoStatus(t *testing.T, cycle *pb.Cycle) {
	t.Helper()
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED || !slices.Equal(cycle.GetUnreadLedgers(), []uint32{2}) {
		t.Errorf("cycle={%v}, expected no status and unread_ledgers=[2]", cycle)
	}
}

func TestLoggedSettlementIsNotInDoubtWithoutABound(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission, g := claimOnLedger1(t, cluster, true), newIsolatedGateway(t, cluster, 2)
	requireNoStatus(t, g.lookUpCycle("cycle"))
	g.requireAnswer(submission, answerUnavailable)
}

// The gateway has not reached the shard since the settlement. Only a commit before each report could tell it.
func TestKnownIssueLatestSettlementIsReadWithoutItsShardAndOneLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	claimOnLedger1(t, cluster, true)
	status := newIsolatedGateway(t, cluster, 2).lookUpCycle("cycle").GetStatus()
	knownissue.ExpectFailure(t, "has answer=CYCLE_STATUS_UNSPECIFIED", compareAnswers(settled.String(), status.String()))
}

func TestSettlementBoundCoversNoCycleThatTheShardHasLost(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	rollBack := cluster.Shard.SaveState()
	claimOnLedger1(t, cluster, false)
	rollBack()
	cluster.Shard.Restart()
	g := newGateway(t, cluster)
	g.readBoundAndLoseLedger2()
	requireNoStatus(t, g.lookUpCycle("cycle"))
}
