package coordinator_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const (
	settled = pb.CycleStatus_CYCLE_STATUS_SETTLED
	refused = pb.CycleStatus_CYCLE_STATUS_REFUSED
	pending = pb.CycleStatus_CYCLE_STATUS_PENDING
)

func TestInvalidSubmissionsChangeNothing(t *testing.T) {
	cluster := sim.NewCluster(t)
	valid := cluster.PostCycle("cycle", 100, sim.NewTriangle()...)
	for expected, mutate := range map[pb.ErrorCode]func(*pb.CycleSubmission){
		pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT:    func(s *pb.CycleSubmission) { s.Amount = -1 },
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER:    func(s *pb.CycleSubmission) { s.Legs[1].Ledger = 5 },
		pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT: func(s *pb.CycleSubmission) { s.Legs = s.Legs[:1] },
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:  func(s *pb.CycleSubmission) { s.SubmissionId = "finder/1" },
	} {
		submission := proto.CloneOf(valid)
		mutate(submission)
		if code := cluster.Submit(submission)[0].Error.GetCode(); code != expected {
			t.Errorf("submission=%v has code=%s, expected %s", submission, code, expected)
		}
	}
	if count := cluster.Shard.GetStatus().SubmittedCount; count != 0 {
		t.Errorf("submitted_count=%d, expected 0", count)
	}
}

func TestRequestsAreAuthorizedByRole(t *testing.T) {
	cluster := sim.NewCluster(t)
	for caller, request := range map[machine.Role]*pb.CoordinatorRequest{
		machine.RoleFinder:  {DriverUpdate: &pb.DriverUpdate{}},
		machine.RoleGateway: {FinderLease: &pb.FinderLeaseRequest{}},
		machine.RoleLedger:  {SubmissionBatch: wire.EncodeSubmissions(&pb.CycleSubmission{})},
	} {
		code := cluster.Shard.Execute(caller, request).Error.GetCode()
		if code != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("request=%v of role=%d has code=%s, expected PERMISSION_DENIED", request, caller, code)
		}
	}
}

func TestFirstDecisionOfAnAttemptIsFinal(t *testing.T) {
	reveal := &pb.DriverUpdate{Reveals: []uint64{1 * 256}}
	abort := &pb.DriverUpdate{
		Aborts: []*pb.AbortDecision{{Sequence: 1, Reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION}},
	}
	supersede := &pb.DriverUpdate{Aborts: []*pb.AbortDecision{{Sequence: 1, Supersede: true}}}
	settle := &pb.DriverUpdate{Settled: []uint64{1}}
	for _, testCase := range []struct {
		updates         []*pb.DriverUpdate
		expectedPhase   pb.CyclePhase
		expectedAttempt uint32
	}{
		{updates: []*pb.DriverUpdate{reveal, abort, supersede}, expectedPhase: pb.CyclePhase_CYCLE_PHASE_REVEALED},
		{
			updates:       []*pb.DriverUpdate{abort, reveal, supersede, settle},
			expectedPhase: pb.CyclePhase_CYCLE_PHASE_ABORTED,
		},
		{
			updates:       []*pb.DriverUpdate{supersede, supersede, reveal, abort, settle},
			expectedPhase: pb.CyclePhase_CYCLE_PHASE_UNDECIDED, expectedAttempt: 1,
		},
	} {
		cluster := sim.NewCluster(t)
		cluster.StartCycle("cycle", 100, sim.NewTriangle()...)
		for _, update := range testCase.updates {
			cluster.Shard.Execute(machine.RoleSelf, &pb.CoordinatorRequest{DriverUpdate: update})
		}
		cluster.Shard.Restart()
		record := cluster.Shard.GetRecord("cycle")
		if record.Phase != testCase.expectedPhase || record.Terms.Attempt != testCase.expectedAttempt {
			t.Errorf("updates=%v gave phase=%s and attempt=%d, expected %s and %d",
				testCase.updates, record.Phase, record.Terms.Attempt, testCase.expectedPhase, testCase.expectedAttempt)
		}
	}
}

func TestFinderLeaseHasOneHolder(t *testing.T) {
	cluster := sim.NewCluster(t)
	requireHolder := func(requester string, durationMS int64, expectedHolder string, expectedEpoch uint64) {
		t.Helper()
		request := &pb.CoordinatorRequest{
			FinderLease: &pb.FinderLeaseRequest{Holder: requester, DurationMs: durationMS},
		}
		lease := cluster.Shard.Execute(machine.RoleFinder, request).FinderLease
		if lease.Holder != expectedHolder || lease.Epoch != expectedEpoch {
			t.Fatalf("requester=%q got lease=%v, expected holder=%q and epoch=%d",
				requester, lease, expectedHolder, expectedEpoch)
		}
	}
	requireHolder("first", 1000, "first", 1)
	cluster.RunFor(990 * time.Millisecond)
	cluster.Shard.Restart()
	requireHolder("second", 1000, "first", 1)
	cluster.Step()
	requireHolder("second", 1000, "second", 2)
	requireHolder("second", 0, "second", 2)
	requireHolder("first", 1000, "first", 3)
}

func listSubmissionIDs(cycles []*pb.Cycle) (submissionIDs []string) {
	for _, cycle := range cycles {
		submissionIDs = append(submissionIDs, cycle.SubmissionId)
	}
	return submissionIDs
}

// listPages follows the page tokens of the query that buildQuery returns.
func listPages(
	t *testing.T, cluster *sim.Cluster, buildQuery func(pageToken []byte) *pb.CoordinatorQuery,
) (submissionIDs []string) {
	t.Helper()
	result := cluster.Shard.Query(buildQuery(nil))
	for ; ; result = cluster.Shard.Query(buildQuery(result.NextPageToken)) {
		if result.Error != nil || len(result.Cycles) > 2 {
			t.Fatalf("result=%v, expected a page of at most 2 cycles", result)
		}
		submissionIDs = append(submissionIDs, listSubmissionIDs(result.Cycles)...)
		if len(result.NextPageToken) == 0 {
			return submissionIDs
		}
	}
}

func TestListsKeepTheirFiltersAcrossPages(t *testing.T) {
	cluster := sim.NewCluster(t)
	startCycles := func(first, last int) (withAlice []string) {
		for index := first; index <= last; index++ {
			payer := []string{"alice", "bob"}[index%2]
			cluster.StartCycle(fmt.Sprint(index), 100, sim.Hop{Payer: payer, Ledger: 1},
				sim.Hop{Payer: "carol", Ledger: 2})
			if payer == "alice" {
				withAlice = append(withAlice, fmt.Sprint(index))
			}
		}
		return withAlice
	}
	requireIDs := func(list string, actual, expected []string) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Errorf("%s lists %v, expected %v", list, actual, expected)
		}
	}
	listFinished := func(status pb.CycleStatus) []string {
		return listPages(t, cluster, func(pageToken []byte) *pb.CoordinatorQuery {
			query := &pb.FinishedCyclesQuery{Participant: "alice", Status: status, Limit: 2, PageToken: pageToken}
			return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Finished{Finished: query}}
		})
	}
	expected := startCycles(0, 9)
	requireIDs("in_flight", listPages(t, cluster, func(pageToken []byte) *pb.CoordinatorQuery {
		query := &pb.InFlightCyclesQuery{Participant: "alice", Limit: 2, PageToken: pageToken}
		return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_InFlight{InFlight: query}}
	}), expected)
	cluster.RunFor(2 * time.Second)
	requireIDs("finished", listFinished(settled), expected)
	requireIDs("finished and refused", listFinished(refused), nil)

	cluster.Shard.Restart()
	recent := &pb.CoordinatorQuery_Recent{Recent: &pb.RecentCyclesQuery{Participant: "bob", Limit: 2}}
	requireIDs("recent", listSubmissionIDs(cluster.Shard.Query(&pb.CoordinatorQuery{Kind: recent}).Cycles),
		[]string{"9", "7"})

	cluster.Shard.ExpireHistory()
	expected = startCycles(10, 15)
	cluster.RunFor(2 * time.Second)
	requireIDs("finished after expiry", listFinished(settled), expected)
}

func TestCycleIsFoundByTheIDOfAnyAttempt(t *testing.T) {
	cluster := sim.NewCluster(t, "reservation=optimistic")
	hops := sim.NewTriangle()
	cluster.WithdrawMandate(hops[0])
	cluster.StartCycle("cycle", 100, hops...)
	findCycle := func(cycleID string) *pb.Cycle {
		kind := &pb.CoordinatorQuery_Cycles{Cycles: &pb.CyclesQuery{CycleId: cycleID}}
		return cluster.Shard.Query(&pb.CoordinatorQuery{Kind: kind}).Cycles[0]
	}
	for _, expected := range []pb.CycleStatus{pending, refused} {
		cluster.RunFor(3 * time.Second)
		cycle := cluster.Shard.GetCycle("cycle")
		if cycle.Status != expected || len(cycle.SupersededCycleIds) != 1 {
			t.Fatalf("cycle=%v, expected status=%s and one superseded attempt", cycle, expected)
		}
		for _, cycleID := range []string{cycle.CycleId, cycle.SupersededCycleIds[0]} {
			if found := findCycle(cycleID); !proto.Equal(found, cycle) {
				t.Errorf("cycle_id=%s gave %v, expected %v", cycleID, found, cycle)
			}
		}
		if found := findCycle(cycle.CycleId[:48] + strings.Repeat("0", 16)); found.SubmissionId != "" {
			t.Errorf("an unknown cycle_id gave %v, expected an empty cycle", found)
		}
		if bytes.Contains(pb.Encode(cycle), cluster.Shard.GetRecord("cycle").Secret) {
			t.Error("the cycle's description contains its secret")
		}
	}
}

func TestSubmissionBeforeThePolicyIsRetryable(t *testing.T) {
	request := &pb.CoordinatorRequest{
		SubmissionBatch: wire.EncodeSubmissions(&pb.CycleSubmission{SubmissionId: "cycle"}),
	}
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: 1, NeedsResponses: true,
		Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: pb.Encode(request)}},
	}
	response := &pb.CoordinatorResponse{}
	if err := response.UnmarshalVT(memory.NewHistory().Apply(coordinator.NewMachine(1), entry)[0]); err != nil {
		t.Fatal(err)
	}
	if !response.Results[0].Error.GetRetryable() {
		t.Errorf("result=%v, expected a retryable error", response.Results[0])
	}
}

func TestQueriesReportAnAcceptedLoss(t *testing.T) {
	const lossTimeMS = 500
	shard, history := coordinator.NewMachine(1), memory.NewHistory()
	history.Apply(shard, &machine.Entry{Version: machine.NewestVersion, Index: 1, TimeMS: 1000, LossAcceptedBeforeMS: lossTimeMS})
	for _, query := range []*pb.CoordinatorQuery{
		{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{WithSettlementBound: true}}},
		{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{}},
	} {
		encoded, err := shard.Query(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)})(history.GetReader())
		result := &pb.CoordinatorQueryResult{}
		if err != nil || result.UnmarshalVT(encoded) != nil ||
			max(result.SettlementBound.GetLossAcceptedBeforeMs(), result.Day.GetLossAcceptedBeforeMs()) != lossTimeMS {
			t.Errorf("query={%v} has result={%v} and error=%v, expected loss_accepted_before_ms=%d", query, result, err, lossTimeMS)
		}
	}
}

func TestRestoreRefusesUnknownFormatVersion(t *testing.T) {
	err := coordinator.NewMachine(1).Restore(bytes.NewReader(pb.Encode(&pb.CoordinatorSnapshot{FormatVersion: 99})))
	if err == nil || !strings.Contains(err.Error(), "format_version=99") {
		t.Errorf("Restore returned %v, expected an error that names format_version=99", err)
	}
}

func TestCycleIDIndexCoversTheHistoryAndTheSnapshot(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	// This many cycles fill some buckets of the index, and leave entries in the others.
	const cycleCount = 260_000
	cluster := sim.NewCluster(t)
	template := cluster.PostCycle("template", 100, sim.NewTriangle()...)
	var cycles []*pb.Cycle
	cluster.Shard.OnOutcome = func(cycle *pb.Cycle) { cycles = append(cycles, cycle) }
	for firstID := 0; len(cycles) < cycleCount; firstID += 100 {
		refusals := make([]*pb.DerivedRefusal, 100)
		for index := range refusals {
			submission := &pb.CycleSubmission{SubmissionId: fmt.Sprint(firstID + index), Amount: 100, Legs: template.Legs}
			refusals[index] = &pb.DerivedRefusal{Submission: submission, Reason: swap.ReasonAbandoned}
		}
		cluster.Shard.Execute(machine.RoleGateway, &pb.CoordinatorRequest{Refusals: refusals})
	}
	cluster.Shard.Restart()
	for index := 0; index < cycleCount; index += 2_539 {
		query := &pb.CyclesQuery{SubmissionIds: []string{cycles[index].SubmissionId}, CycleId: cycles[index].CycleId}
		kind := &pb.CoordinatorQuery_Cycles{Cycles: query}
		for _, found := range cluster.Shard.Query(&pb.CoordinatorQuery{Kind: kind}).Cycles {
			if !proto.Equal(found, cycles[index]) {
				t.Fatalf("query=%v gave %v, expected %v", query, found, cycles[index])
			}
		}
	}
}

func TestRepetitionMatchesRotatedAndSetOffLegs(t *testing.T) {
	cluster := sim.NewCluster(t)
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 3}, {Payer: "carol", Ledger: 3}}
	cluster.Deposit(100, hops...)
	submission := cluster.PostCycle("cycle", 100, hops...)
	cluster.Submit(submission)
	cycle := cluster.RequireOutcome("cycle", time.Second, settled)
	result := cluster.Submit(submission)[0]
	if cycle.Legs[0].Payer != "bob" || !cycle.Legs[1].SetOff || !proto.Equal(result.Cycle, cycle) {
		t.Errorf("the repetition has result=%v, expected cycle=%v, rotated and with a set-off leg", result, cycle)
	}
}
