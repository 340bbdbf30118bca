package driver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestSlowLedgerLowersTheAdmissionLimit(t *testing.T) {
	// The drain time is 1 s, and no cycle has settled.
	const expectedLimit = 3_000
	cluster := sim.NewCluster(t, "first_timeout=4s")
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger == 2 && message.IsNewWork })
	var submissions []*pb.CycleSubmission
	for index := range expectedLimit - 1 {
		submissions = append(submissions, sim.NewExpiredCycle(fmt.Sprint(index), "alice"))
		submissions[index].DeadlineMs, submissions[index].Legs[1].Ledger = 0, 2
	}
	cluster.Submit(submissions...)
	cluster.RunFor(800 * time.Millisecond)
	if limit := cluster.Shard.GetStatus().Admission.CongestionLimit; limit != 0 {
		t.Fatalf("congestion_limit=%d before the drain time, expected 0", limit)
	}
	cluster.RunFor(600 * time.Millisecond)
	requireAdmission(t, cluster, "last", 1, 3, admitted)
	requireAdmission(t, cluster, "beyond", 1, 3, pb.RefusalReason_REFUSAL_REASON_OVERLOAD)
	release()
	cluster.RunFor(500 * time.Millisecond)
	if limit := cluster.Shard.GetStatus().Admission.CongestionLimit; limit != 0 {
		t.Errorf("congestion_limit=%d after the ledger has answered, expected 0", limit)
	}
}

func TestWatcherLagLimitsGuardedCyclesOnlyBeyondTheReleaseBound(t *testing.T) {
	for lag, expectedReason := range map[time.Duration]pb.RefusalReason{
		20 * time.Second: admitted, 150 * time.Second: pb.RefusalReason_REFUSAL_REASON_OVERLOAD,
	} {
		cluster := sim.NewCluster(t, "max_in_flight_cycles=100")
		cluster.GetLedger(2).WatcherLag = lag
		cluster.RunFor(lag + 2*time.Second)
		for index := range 3 {
			cluster.StartCycle(fmt.Sprint(index), 1,
				sim.Hop{Payer: "carol", Ledger: 2}, sim.Hop{Payer: "dave", Ledger: 1})
		}
		requireAdmission(t, cluster, "next", 1, 2, expectedReason)
	}
}

// startBacklog returns the leader of a shard that has admitted cycleCount found cycles of two legs on ledger 1.
func startBacklog(cycleCount int) *driver.Driver {
	config := driver.Config{
		Ledgers: make([]driver.LedgerConfig, 1), FirstTimeout: time.Minute, MaxInFlight: cycleCount,
		Reservation: pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC, RefundGuard: true,
	}
	requests := []machine.Request{{Caller: machine.RoleSelf, Payload: config.EncodePolicyUpdate()}}
	for index := range cycleCount {
		submission := wire.Submission{ID: fmt.Sprint("finder/", index), Amount: 1, HopCount: 2}
		submission.Legs[0], submission.Legs[1] = wire.Leg{Ledger: 1, Payer: "a"}, wire.Leg{Ledger: 1, Payer: "b"}
		request := &pb.CoordinatorRequest{SubmissionBatch: wire.AppendSubmission(nil, &submission)}
		requests = append(requests, machine.Request{Caller: machine.RoleFinder, Payload: pb.Encode(request)})
	}
	shard := coordinator.NewMachine(1)
	shard.Apply(&machine.Entry{Version: machine.NewestVersion, Index: 1, TimeMS: 1, Requests: requests}, discardedHistory{})
	return driver.New(config, shard.BeginChanges(nil), driver.Standby{}, 0)
}

func TestBacklogWaitsInTheDriverAndKeepsItsOrder(t *testing.T) {
	const expectedWindow = 2_048
	leader := startBacklog(9_000)
	takeReserves := func(nowMS int64) (calls []*driver.Call, submissionIDs []string) {
		for _, call := range leader.Advance(nowMS).Calls {
			if call.Kind != driver.CallNewWork {
				continue
			}
			calls = append(calls, call)
			var command wire.Command
			for reader := wire.NewCommandReader(call.Payload); reader.ReadCommand(&command); {
				submissionIDs = append(submissionIDs, command.Terms.SubmissionID)
			}
		}
		return calls, submissionIDs
	}
	calls, submissionIDs := takeReserves(0)
	if len(submissionIDs) != expectedWindow {
		t.Fatalf("the driver sent %d Reserves, expected %d", len(submissionIDs), expectedWindow)
	}
	if err := leader.HandleResponse(calls[0], nil, 0); err != nil {
		t.Fatal(err)
	}
	if _, retriedIDs := takeReserves(200); !slices.Equal(retriedIDs, submissionIDs[:2048]) {
		t.Errorf("the driver sent %d Reserves after a failed call, expected that call's 2048", len(retriedIDs))
	}
}

// backlogResult describes a run of answerReserves.
type backlogResult struct {
	answeredCount int
	// maxLatencyMS leaves out the calls of the first window.
	maxLatencyMS    int64
	congestionLimit uint64
}

// answerReserves plays a ledger that answers reservesPerSecond for durationMS, in order, and each after at least minLatencyMS.
func answerReserves(t *testing.T, leader *driver.Driver, reservesPerSecond int, minLatencyMS, durationMS int64) (result backlogResult) {
	type queuedCall struct {
		*driver.Call
		response             []byte
		commandCount         int
		sentAtMS, answerAtMS int64
	}
	var queue []queuedCall
	var busyUntilMS int64
	for nowMS := int64(0); nowMS < durationMS; nowMS += 10 {
		for ; len(queue) > 0 && queue[0].answerAtMS <= nowMS; queue = queue[1:] {
			require.NoError(t, leader.HandleResponse(queue[0].Call, queue[0].response, nowMS))
			if result.answeredCount += queue[0].commandCount; queue[0].sentAtMS > 0 {
				result.maxLatencyMS = max(result.maxLatencyMS, nowMS-queue[0].sentAtMS)
			}
		}
		output := leader.Advance(nowMS)
		for _, call := range output.Calls {
			if call.Kind != driver.CallNewWork {
				continue
			}
			added := queuedCall{Call: call, response: wire.StartResults(nil, 1+nowMS), sentAtMS: nowMS}
			var command wire.Command
			for reader := wire.NewCommandReader(call.Payload); reader.ReadCommand(&command); added.commandCount++ {
				added.response = wire.AppendLegStatus(wire.AppendResult(added.response, wire.Result{LegCount: 1}),
					&wire.LegStatus{LegIndex: command.LegIndex, State: pb.LegLocked})
			}
			busyUntilMS = max(busyUntilMS, nowMS) + int64(1000*added.commandCount/reservesPerSecond)
			added.answerAtMS = max(busyUntilMS, nowMS+minLatencyMS)
			queue = append(queue, added)
		}
		for _, proposal := range output.Proposals {
			var request pb.CoordinatorRequest
			require.NoError(t, request.UnmarshalVT(proposal))
			result.congestionLimit = max(result.congestionLimit, request.DriverUpdate.GetAdmission().GetCongestionLimit())
		}
	}
	return result
}

func TestSlowLedgerGetsOnlyWhatItAnswersInTime(t *testing.T) {
	const reservesPerSecond, seconds, expectedMaxLatencyMS = 1_000, 20, 1_500
	result := answerReserves(t, startBacklog(20_000), reservesPerSecond, 0, seconds*1000)
	if result.maxLatencyMS > expectedMaxLatencyMS || result.answeredCount < reservesPerSecond*seconds*9/10 {
		t.Errorf("result=%+v, expected a latency of at most %d ms at 90%% of %d Reserves/s", result, expectedMaxLatencyMS, reservesPerSecond)
	}
	if result.congestionLimit != swap.BaseInFlight {
		t.Errorf("congestion_limit=%d, expected %d", result.congestionLimit, swap.BaseInFlight)
	}
}

func TestFastLedgerGetsABacklogAtItsFullRate(t *testing.T) {
	const cycleCount, reservesPerSecond = 50_000, 100_000
	result := answerReserves(t, startBacklog(cycleCount), reservesPerSecond, 0, 1_100)
	if result.answeredCount != 2*cycleCount || result.congestionLimit != 0 {
		t.Errorf("result=%+v, expected %d answers and no congestion limit", result, 2*cycleCount)
	}
}

func TestLedgerWithSlowSyncsGetsTheReservesOfAFullLoad(t *testing.T) {
	const cycleCount, reservesPerSecond, latencyMS = 200_000, 1_000_000, 200
	// That is 100,000 a second, and 16,384 in each round trip would be 82,000.
	if result := answerReserves(t, startBacklog(cycleCount), reservesPerSecond, latencyMS, 4_000); result.answeredCount != 2*cycleCount {
		t.Errorf("result=%+v, expected %d answers", result, 2*cycleCount)
	}
}

// The agent needs three round trips for the burst, and lock_timeout covers one.
func TestBurstBeyondAnAgentsCapacitySettles(t *testing.T) {
	require.NoError(t, checkBurstSettles(t, 2_000, 5_000))
}

func TestBurstForASlowerAgentSettles(t *testing.T) {
	require.NoError(t, checkBurstSettles(t, 500, 1_500))
	require.NoError(t, checkBurstSettles(t, 20, 60))
}

// See journal/bugs/outcomes/agent-locks-ended-legs.md.
func TestKnownIssueBurstForAnAgentOfFewLocksSettles(t *testing.T) {
	knownissue.ExpectFailure(t, "PARTICIPANT_TIMEOUT", checkBurstSettles(t, 4, 12))
}

// prepareBurst returns cycleCount funded submissions, each of which bob must lock.
func prepareBurst(t *testing.T, cycleCount int, settings ...string) (*sim.Cluster, []*pb.CycleSubmission) {
	cluster := sim.NewCluster(t, settings...)
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 2}}
	cluster.Deposit(int64(cycleCount), hops...)
	cluster.WithdrawMandate(hops[1])
	legs := cluster.PostCycle("debt", int64(cycleCount), hops...).Legs
	legs[0].Allocations[0].Amount, legs[1].Allocations[0].Amount = 1, 1
	submissions := make([]*pb.CycleSubmission, cycleCount)
	for index := range submissions {
		submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 1, Legs: legs}
	}
	return cluster, submissions
}

// lockAsBob locks the first maxCount of submissions that have reserved their legs.
func lockAsBob(cluster *sim.Cluster, submissions []*pb.CycleSubmission, maxCount int) {
	var locks []*pb.LedgerCommand
	for _, submission := range submissions {
		if id := submission.SubmissionId; len(locks) < maxCount && cluster.CountLegs(id, pb.LegReserved) == len(submission.Legs) {
			locks = append(locks, buildLockOfBob(cluster, id))
		}
	}
	cluster.GetLedger(2).Execute(machine.RoleGateway, locks...)
}

func expectParticipantTimeout(t *testing.T, cluster *sim.Cluster, id string) {
	t.Helper()
	if cycle := cluster.Shard.GetCycle(id); cycle.Reason != pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT {
		t.Errorf("cycle={%v}, expected PARTICIPANT_TIMEOUT", cycle)
	}
}

func TestAgentWithoutABacklogThatDeclinesGetsNoFurtherAttempt(t *testing.T) {
	cluster, submissions := prepareBurst(t, 61)
	cluster.Submit(submissions[0])
	for batch := range slices.Chunk(submissions[1:], 10) {
		cluster.Submit(batch...)
		cluster.RunFor(700 * time.Millisecond)
		lockAsBob(cluster, batch, len(batch))
	}
	cluster.RunFor(300 * time.Millisecond)
	expectParticipantTimeout(t, cluster, "0")
}

func TestRefusalAfterTheLastAttemptHasAReason(t *testing.T) {
	const batchSize, backlogSize = 10, 40
	cluster, submissions := prepareBurst(t, 10_000, "first_timeout=243s", "lock_timeout=600ms")
	// bob declines the first cycle, and keeps a backlog of the others.
	cluster.Submit(submissions[:1+backlogSize]...)
	for index := 1; !cluster.Shard.GetCycle("0").Status.IsFinal(); index += batchSize {
		cluster.RunFor(250 * time.Millisecond)
		lockAsBob(cluster, submissions[max(index-backlogSize, 1):index+backlogSize], batchSize)
		cluster.Submit(submissions[index+backlogSize:][:batchSize]...)
	}
	if count := len(cluster.Shard.GetCycle("0").SupersededCycleIds); count != coordinator.AttemptsPerCycle-1 {
		t.Fatalf("superseded_count=%d, expected %d", count, coordinator.AttemptsPerCycle-1)
	}
	expectParticipantTimeout(t, cluster, "0")
}

func TestBurstIsRefusedOnceItsAgentStops(t *testing.T) {
	cluster, submissions := prepareBurst(t, 100)
	cluster.Submit(submissions...)
	cluster.RunFor(2 * time.Second)
	lockAsBob(cluster, submissions, 50)
	cluster.RunFor(6 * time.Second)
	expectParticipantTimeout(t, cluster, "99")
}

// checkBurstSettles submits cycleCount cycles, and lets their self-locking payer lock for four round trips of 2.5 s.
func checkBurstSettles(t *testing.T, locksPerRoundTrip, cycleCount int) error {
	cluster, submissions := prepareBurst(t, cycleCount)
	cluster.Submit(submissions...)
	for range 4 {
		cluster.RunFor(2500 * time.Millisecond)
		lockAsBob(cluster, submissions, locksPerRoundTrip)
	}
	for _, submission := range submissions {
		if cycle := cluster.Shard.GetCycle(submission.SubmissionId); cycle.Status != settled {
			return fmt.Errorf("cycle={%v}, expected SETTLED", cycle)
		}
	}
	return nil
}

func TestAbsentAgentDoesNotFillTheLockWindowOfItsCounterparty(t *testing.T) {
	const cycleCount = 2_000
	cluster := sim.NewCluster(t)
	absent, present, other := sim.Hop{Payer: "alice", Ledger: 4}, sim.Hop{Payer: "bob", Ledger: 2}, sim.Hop{Payer: "carol", Ledger: 3}
	cluster.Deposit(cycleCount+1, absent, present, other)
	cluster.WithdrawMandate(absent)
	cluster.WithdrawMandate(present)
	legs := cluster.PostCycle("debt", cycleCount, absent, present).Legs
	legs[0].Allocations[0].Amount, legs[1].Allocations[0].Amount = 1, 1
	submissions := make([]*pb.CycleSubmission, cycleCount)
	for index := range submissions {
		submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 1, Legs: legs}
	}
	cluster.Submit(submissions...)
	cluster.RunFor(time.Second)
	var locks []*pb.LedgerCommand
	for _, submission := range submissions {
		locks = append(locks, buildLockOfBob(cluster, submission.SubmissionId))
	}
	cluster.GetLedger(2).Execute(machine.RoleGateway, locks...)
	cluster.Submit(cluster.PostCycle("other", 1, other, present))
	cluster.RunFor(time.Second)
	cluster.GetLedger(2).Execute(machine.RoleGateway, buildLockOfBob(cluster, "other"))
	cluster.RunFor(500 * time.Millisecond)
	if cycle := cluster.Shard.GetCycle("other"); cycle.Status != settled {
		t.Fatalf("cycle={%v}, expected SETTLED before the lock timeout of the absent agent", cycle)
	}
}

// buildLockOfBob returns the command that locks the leg of submissionID on ledger 2.
func buildLockOfBob(cluster *sim.Cluster, submissionID string) *pb.LedgerCommand {
	terms := cluster.Shard.GetRecord(submissionID).Terms
	lock := &pb.LockCommand{Hashlock: terms.Hashlock, LegIndex: uint32(slices.Index(terms.Ledgers, 2)), Payer: "bob"}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}}
}
