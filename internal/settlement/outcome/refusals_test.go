package outcome_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestOnlyTheShardPublishesTheReasonOfARefusal(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		submission := prepareLatePair(cluster)
		newGateway(t, cluster).requireAnswer(submission, answerDeadline)
		g := newIsolatedGateway(t, cluster)
		g.requireAnswer(submission, answerDerivedRefusal)
		if cycle := g.lookUpCycle("cycle"); cycle.GetStatus() != refused || !cycle.IsDerived {
			t.Errorf("cycle={%v}, expected a derived refusal", cycle)
		}
		newGateway(t, cluster).requireAnswer(submission, answerDeadline)
	})
}

func TestShardLogsTheCauseOfADerivedRefusal(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		submission := prepareLatePair(cluster)
		newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
		newGateway(t, cluster).requireAnswer(submission, answerAbandoned)
	})
}

// The shard reaches only ledger 2, and the gateway only ledger 1.
func TestRefusalHasOneReasonWithoutASharedLedger(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission := prepareLatePair(cluster)
	cluster.GetLedger(1).IsDown = true
	cluster.RunFor(5 * time.Second)
	newGateway(t, cluster).requireAnswer(submission, answerLedgerUnavailable)
	newIsolatedGateway(t, cluster, 2).requireAnswer(submission, answerDerivedRefusal)
	newGateway(t, cluster).requireAnswer(submission, answerLedgerUnavailable)
}

// The shard refuses the cycle on ledger 2 between the gateway's read and its markers.
func TestConcurrentRefusalsHaveOneReason(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	submission, g := prepareLatePair(cluster), newIsolatedGateway(t, cluster)
	g.runBeforeMarkers(func() {
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(5 * time.Second)
		newGateway(t, cluster).requireAnswer(submission, answerLedgerUnavailable)
		cluster.GetLedger(1).IsDown = false
	})
	g.requireAnswer(submission, answerDerivedRefusal)
	newGateway(t, cluster).requireAnswer(submission, answerLedgerUnavailable)
}

// supersedeAndStopShard leaves a cycle whose second attempt is logged, and is queued on ledger 1 unless isAttemptLost.
func supersedeAndStopShard(t *testing.T, isAttemptLost bool) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = slices.ContainsFunc(message.GetCommands(), func(command wire.Command) bool {
			return command.Kind == wire.CommandClaim || isAttemptLost && command.Terms.Attempt > 0
		})
	}
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 2}}
	cluster.StartCycle("holder", 100, hops[0], sim.Hop{Payer: "carol", Ledger: 3})
	cluster.RunUntilLegs("holder", 2, pb.LegLocked, time.Second)
	cluster.Deposit(100, hops[1])
	submission := cluster.PostCycle("cycle", 100, hops...)
	cluster.Submit(submission)
	cluster.RunFor(500 * time.Millisecond)
	if cycle := cluster.Shard.GetCycle("cycle"); len(cycle.SupersededCycleIds) != 1 || cycle.Status.IsFinal() {
		t.Fatalf("the shard has cycle={%v}, expected a second attempt in flight", cycle)
	}
	cluster.Shard.Kill()
	cluster.Intercept = nil
	return cluster, submission
}

// Each gateway without the shard sees another last attempt. After 40 s, a cancellation writes no marker.
func TestRefusalWithSeveralAttemptsHasOneCycleID(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		for _, isAttemptLost := range []bool{false, true} {
			cluster, submission := supersedeAndStopShard(t, isAttemptLost)
			cluster.RunFor(outage)
			newIsolatedGateway(t, cluster, 1).requireAnswer(submission, answerDerivedRefusal)
			cluster.Shard.Restart()
			logged := cluster.RequireOutcome("cycle", 5*time.Second, refused)
			newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
			g := newGateway(t, cluster)
			for _, cycle := range []*pb.Cycle{g.waitForAnswer(g.startSubmissions(submission)).Cycle, g.lookUpCycle("cycle")} {
				if cycle.CycleId != logged.CycleId || len(cycle.SupersededCycleIds) != 1 || cycle.Reason != logged.Reason {
					t.Errorf("outage=%s and is_attempt_lost=%t gave cycle={%v}, expected {%v}", outage, isAttemptLost, cycle, logged)
				}
			}
			cluster.RunFor(5 * time.Second)
			cluster.RequireCleanAudit()
		}
	}
}

// The ledgers have their markers, and the shard logs the outcome during the look-up or not at all.
func TestLookUpAndListTakeTheReasonOnlyFromTheShardsLog(t *testing.T) {
	t.Parallel()
	for _, isLogged := range []bool{true, false} {
		for _, isList := range []bool{true, false} {
			cluster := sim.NewCluster(t)
			submission := preparePair(cluster, "cycle", 1, 2)
			submission.Legs[0].Allocations[0].ObligationId = "unknown"
			release := cluster.HoldMessages(func(message *sim.Message) bool {
				var request pb.CoordinatorRequest
				return message.Ledger == 0 && request.UnmarshalVT(message.Payload) == nil &&
					len(request.GetDriverUpdate().GetOutcomes()) > 0
			})
			cluster.Submit(submission)
			cluster.RunFor(500 * time.Millisecond)
			g, listed, expected := newGateway(t, cluster), listCycles(cluster, &pb.InFlightCyclesQuery{}), answerDerivedRefusal
			if isLogged {
				release()
				expected = "CYCLE_STATUS_REFUSED REFUSAL_REASON_STALE_OBLIGATION"
			}
			var cycle *pb.Cycle
			if isList {
				cycle = g.resolver.CompleteList(t.Context(), 1, listed)[0]
			} else {
				cycle = g.lookUpCycle("cycle")
			}
			g.checkRefusal(cycle)
			if answer := describeResult(&pb.SubmitResult{Cycle: cycle}); answer != expected || (cycle.CycleId != "") != isLogged {
				t.Errorf("is_logged=%t and is_list=%t gave cycle={%v}, expected %s", isLogged, isList, cycle, expected)
			}
		}
	}
}

func TestRefusalForAFailedLedgerLeavesNoCycleInFlight(t *testing.T) {
	const expected = answerLedgerUnavailable
	for _, failsSecondLedger := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		submission := preparePair(cluster, "cycle", 1, 2)
		cluster.GetLedger(1).IsDown = true
		cluster.RunFor(5 * time.Second)
		cluster.GetLedger(2).IsDown = failsSecondLedger
		g := newGateway(t, cluster)
		g.unreachableLedgers = []uint32{1, 2}
		received := g.startSubmissions(submission)
		cluster.Shard.Restart()
		if actual := describeResult(g.waitForAnswer(received)); actual != expected {
			t.Errorf("answer=%s, expected %s", actual, expected)
		}
		if status := cluster.Shard.GetStatus(); status.InFlightCount+status.CancellingCount != 0 {
			t.Errorf("the shard has status={%v}, expected no cycle", status)
		}
	}
}

// The burst exceeds the 1,000 refusals for an overload that a shard has under way.
func TestEveryRefusalOfABurstHasAMarker(t *testing.T) {
	for _, isOverload := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		template := preparePair(cluster, "template", 1, 2)
		submissions := make([]*pb.CycleSubmission, 1_010)
		for index := range submissions {
			submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 100, Legs: template.Legs}
			if !isOverload {
				submissions[index].DeadlineMs = 1
			}
		}
		g := newGateway(t, cluster)
		if isOverload {
			congestion := &pb.DriverUpdate{Admission: &pb.AdmissionConditions{CongestionLimit: 1}}
			cluster.Shard.Execute(machine.RoleSelf, &pb.CoordinatorRequest{DriverUpdate: congestion})
		}
		g.followOutcomes()
		received := g.startSubmissions(submissions...)
		g.runFor(2 * time.Second)
		overloadedCount := 0
		for _, result := range received.results {
			id := submissions[result.Index].SubmissionId
			logged, derived := cluster.Shard.GetCycle(id), cluster.DeriveCycle(id)
			if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
				overloadedCount++
			}
			if logged.Status.IsFinal() == (result.Error != nil) || logged.Reason != derived.GetReason() {
				t.Fatalf("result={%v} is logged as {%v}, and the ledgers have {%v}", result, logged, derived)
			}
		}
		if len(received.results) != len(submissions) || isOverload != (overloadedCount > 0) {
			t.Errorf("is_overload=%t gave result_count=%d and overloaded_count=%d",
				isOverload, len(received.results), overloadedCount)
		}
	}
}

// The first copy of the request may still reach the shard.
func TestOverloadOfAResentSubmissionIsNotTheAnswer(t *testing.T) {
	cluster := sim.NewCluster(t)
	g := newIsolatedGateway(t, cluster)
	received := g.startSubmissions(preparePair(cluster, "cycle", 1, 2))
	overload := &pb.SubmissionResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "injected failure")}
	g.unanswered[0](&pb.CoordinatorResponse{Results: []*pb.SubmissionResult{overload}}, true)
	g.isShardUnreachable = false
	if actual := describeResult(g.waitForAnswer(received)); actual != answerSettled {
		t.Errorf("answer=%s, expected %s", actual, answerSettled)
	}
}

// The cycle's only ledger is down past the first timeout. The shard or the client's gateway reaches it first.
func TestLateCancellationKeepsTheShardsReason(t *testing.T) {
	t.Parallel()
	for expected, isGatewayFirst := range map[string]bool{answerLedgerUnavailable: false, answerDerivedRefusal: true} {
		cluster := sim.NewCluster(t)
		submission, g := postCycleOnLedger2(cluster), newGateway(t, cluster)
		cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
		received := g.startSubmissions(submission)
		g.runFor(40 * time.Second)
		cluster.GetLedger(2).IsDown, g.unreachableLedgers = false, nil
		if isGatewayFirst {
			g.tracker.CheckWaiters(t.Context())
		}
		cluster.RequireOutcome("cycle", 10*time.Second, refused)
		if answer := describeResult(g.waitForAnswer(received)); answer != expected {
			t.Errorf("is_gateway_first=%t gave answer=%s, expected %s", isGatewayFirst, answer, expected)
		}
		g.requireAnswer(submission, answerLedgerUnavailable)
	}
}

func TestRefusalWithoutItsLedgerLeavesNothingInTheShard(t *testing.T) {
	t.Parallel()
	runInVersions(t, func(t *testing.T, cluster *sim.Cluster) {
		refuseWithoutLedger2(t, cluster)
		cluster.RunFor(time.Second)
		if phase := cluster.Shard.GetRecord("cycle").GetPhase(); phase != pb.CyclePhase_CYCLE_PHASE_RETIRED {
			t.Errorf("phase=%s, expected RETIRED", phase)
		}
		if cycle := newGateway(t, cluster).lookUpCycle("cycle"); len(cycle.UnconfirmedLedgers) > 0 {
			t.Errorf("cycle={%v}, expected no unconfirmed_ledgers", cycle)
		}
	})
}

// refuseWithoutLedger2 has the shard refuse a submission whose only ledger is down, and leaves that ledger down.
func refuseWithoutLedger2(t *testing.T, cluster *sim.Cluster) *pb.CycleSubmission {
	cluster.Deposit(100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
	submission, g := postCycleOnLedger2(cluster), newGateway(t, cluster)
	cluster.GetLedger(2).IsDown, g.unreachableLedgers = true, []uint32{2}
	cluster.RunFor(5 * time.Second)
	g.requireAnswer(submission, answerLedgerUnavailable)
	return submission
}

func setLedgerOneDayAhead(cluster *sim.Cluster) {
	cluster.GetLedger(2).SkewMS += (24 * time.Hour).Milliseconds()
	cluster.RunFor(5 * time.Second)
}

func TestRefusalForDistantClocksExtendsNoRetention(t *testing.T) {
	const expected = answerLedgerUnavailable
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	setLedgerOneDayAhead(cluster)
	measureCompleteMS := func() int64 {
		result := cluster.GetLedger(1).Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{
			Submissions: &pb.SubmissionsQuery{},
		}})
		return result.TimeMs - result.CompleteFromMs
	}
	completeMS := measureCompleteMS()
	g := newGateway(t, cluster)
	received := g.startSubmissions(submission)
	cluster.Shard.Restart()
	if actual := describeResult(g.waitForAnswer(received)); actual != expected {
		t.Fatalf("answer=%s, expected %s", actual, expected)
	}
	newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
	if actualMS := measureCompleteMS(); actualMS < completeMS-time.Minute.Milliseconds() {
		t.Errorf("the history is complete for %d ms, expected about %d ms as before the refusal", actualMS, completeMS)
	}
}

// refuseWithLostCancellation leaves a logged refusal whose leg on ledger 1 is still open.
func refuseWithLostCancellation(t *testing.T) (*sim.Cluster, *pb.CycleSubmission) {
	cluster := sim.NewCluster(t)
	cluster.Intercept = func(message *sim.Message) {
		message.IsLost = message.Ledger == 1 && message.HasCommand(wire.CommandCancel)
	}
	submission := preparePair(cluster, "cycle", 1, 2)
	submission.Legs[1].Allocations[0].ObligationId = "unknown"
	cluster.Submit(submission)
	cluster.RunFor(2 * time.Second)
	requireStatus(t, cluster.Shard.GetCycle("cycle"), refused)
	return cluster, submission
}

func TestLoggedRefusalIsReadFromALedgerThatMissedItsCancellation(t *testing.T) {
	cluster, _ := refuseWithLostCancellation(t)
	requireStatus(t, newIsolatedGateway(t, cluster, 2).lookUpCycle("cycle"), refused)
	cluster, submission := refuseWithLostCancellation(t)
	newIsolatedGateway(t, cluster, 2).requireAnswer(submission, answerDerivedRefusal)
}

// Ledger 1 has the same record as in an outage without any outcome, which must read IN_DOUBT.
func TestKnownIssueLoggedRefusalIsReadWithoutAnyMarker(t *testing.T) {
	cluster, _ := refuseWithLostCancellation(t)
	status := newIsolatedGateway(t, cluster, 2, 3, 4).lookUpCycle("cycle").GetStatus()
	knownissue.ExpectFailure(t, "has answer=CYCLE_STATUS_IN_DOUBT", compareAnswers(refused.String(), status.String()))
}

// The shard has reserved on ledger 1, or on no ledger.
func TestUnloggedRefusalIsReadWithoutItsLedgers(t *testing.T) {
	t.Parallel()
	for _, hasAttempt := range []bool{false, true} {
		cluster := sim.NewCluster(t)
		cluster.Intercept = func(message *sim.Message) { message.IsLost = message.Ledger == 2 }
		submission := postCycleOnLedger2(cluster)
		if hasAttempt {
			submission = preparePair(cluster, "pair", 1, 2)
			submission.SubmissionId = "cycle"
		}
		cluster.Submit(submission)
		cluster.RunFor(100 * time.Millisecond)
		cluster.Shard.Kill()
		cluster.Intercept = nil
		newIsolatedGateway(t, cluster).requireAnswer(submission, answerDerivedRefusal)
		cluster.RunFor(65 * time.Second)
		cluster.GetLedger(1).IsDown = hasAttempt
		g := restartShardWithoutLedger2(t, cluster)
		if hasAttempt {
			g.unreachableLedgers = []uint32{1, 2}
		}
		if logged := cluster.Shard.GetCycle("cycle"); logged.Status.IsFinal() {
			t.Fatalf("the shard has cycle={%v}, expected no outcome", logged)
		}
		requireStatus(t, g.lookUpCycle("cycle"), refused)
		requireStatus(t, g.resolver.CompleteList(t.Context(), 1, listCycles(cluster, &pb.InFlightCyclesQuery{}))[0], refused)
		g.requireAnswer(submission, answerDerivedRefusal)
	}
}

func TestMarkerOfOtherContentRefusesNoCycleInDoubt(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	newIsolatedGateway(t, cluster, 1, 2).requireAnswer(preparePair(cluster, "cycle", 3, 4), answerDerivedRefusal)
	holdReservations(cluster)
	cluster.Submit(preparePair(cluster, "cycle", 1, 2))
	g := newGateway(t, cluster)
	g.unreachableLedgers = []uint32{1, 2}
	requireStatus(t, g.lookUpCycle("cycle"), pb.CycleStatus_CYCLE_STATUS_IN_DOUBT)
}

// Only the shard decides a reason, and it may later log another one than the ledgers show.
func TestKnownIssueRefusalWithoutTheShardHasAReason(t *testing.T) {
	cluster := sim.NewCluster(t)
	answer := newIsolatedGateway(t, cluster).submitCycle(preparePair(cluster, "cycle", 1, 2))
	knownissue.ExpectFailure(t, "has answer="+answerDerivedRefusal, compareAnswers(answerAbandoned, answer))
}
