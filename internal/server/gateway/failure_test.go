package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOutcomesWithoutCoordinators(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx := apitest.NewTestContext(t)
	settled, late := f.PrepareCycle(t, "settled", 5, 1, 2, 3), f.PrepareCycle(t, "late", 5, 1, 2)
	reported := f.SubmitAndExpect(t, settled, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	restartCoordinators := f.KillNodes("coordinator")

	response, err := f.Operator.SubmitCycles(ctx,
		&pb.SubmitCyclesRequest{Submissions: []*pb.CycleSubmission{settled, late, apitest.NewSubmission("settled", 4, 1, 2)}})
	require.NoError(t, err)
	if cycle := response.Results[0].Cycle; cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED ||
		cycle.CycleId != reported.CycleId {
		t.Errorf("the repeated submission has result {%v}, expected {%v}", response.Results[0], reported)
	}
	if cycle := response.Results[1].Cycle; cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED || !cycle.IsDerived {
		t.Errorf("the new submission has result {%v}, expected a derived refusal",
			response.Results[1])
	}
	apitest.ExpectError(t, response.Results[2].Error, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	apitest.ExpectError(t, apitest.GetError(f.NewClientWithoutRetries(t).GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "unknown"})),
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE)

	expectStatuses := func() {
		t.Helper()
		for id, expected := range map[string]pb.CycleStatus{
			"settled": reported.Status, "late": pb.CycleStatus_CYCLE_STATUS_REFUSED,
		} {
			request := &pb.GetCycleRequest{SubmissionId: id}
			if cycle, err := f.Operator.GetCycle(ctx, request); cycle.GetStatus() != expected {
				t.Errorf("GetCycle(%q) returned {%v}, %v, expected status=%s", id, cycle, err, expected)
			}
		}
	}
	expectStatuses()
	restartCoordinators()
	f.RequireReady()
	expectStatuses()
	f.SubmitAndExpect(t, late, pb.CycleStatus_CYCLE_STATUS_REFUSED)
}

func TestDeadLedgerAffectsOnlyItsOwnRequests(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t,
		append(apitest.SingleProcessGroups, "first_timeout=5m", "lock_timeout=4m", "reservation_timeout=4m")...)
	ctx, operator := apitest.NewTestContext(t), f.NewClientWithoutRetries(t)
	submission := f.PrepareCycle(t, "stuck", 5, 1, 2)
	f.WithdrawMandate(t, "stuck-0")
	f.AddMembers(t, "a", "b")
	outcomes := make(chan *pb.SubmitResult, 1)
	submitter := f.Operator.NewSubmitter(client.PipelineOptions{})
	defer submitter.Close()
	require.NoError(t, submitter.Send(ctx, submission, func(result *pb.SubmitResult) { outcomes <- result }))
	// Only the attempt that waits for stuck-0 leaves the other leg reserved and not locked.
	f.WaitForLeg(t, "stuck-1", pb.LegState_LEG_STATE_RESERVED)
	leg := f.WaitForLeg(t, "stuck-0", pb.LegState_LEG_STATE_RESERVED)
	// A running coordinator would abort the cycle, which could then not be in doubt.
	_, resumeCoordinator := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator"})
	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})

	stream, err := operator.WriteStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WriteBatchRequest{
		Writes: []*pb.Write{apitest.NewPost(2, "a", "dead", "b", 1), apitest.NewPost(3, "a", "live", "b", 1)},
	}))
	if first, err := stream.Receive(); err != nil || first.Results[0].Index != 1 || first.Results[0].Error != nil {
		t.Errorf("the first response is {%v}, %v, expected the live ledger's success", first, err)
	}
	second, err := stream.Receive()
	require.NoError(t, err)
	apitest.ExpectError(t, second.Results[0].Error, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=2")

	cycle, err := operator.GetCycle(ctx, &pb.GetCycleRequest{CycleId: leg.CycleId})
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_IN_DOUBT || !slices.Contains(cycle.AwaitedLedgers, 2) {
		t.Errorf("GetCycle returned {%v}, %v, expected IN_DOUBT on ledger 2", cycle, err)
	}
	status, err := operator.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil || status.Ledgers[1].Status != nil || status.Ledgers[1].Replicas[0].Reachable ||
		!status.Ledgers[0].Replicas[0].Leader {
		t.Errorf("GetClusterStatus returned {%v}, %v, expected ledger 1 to be present and ledger 2 missing",
			status, err)
	}
	apitest.ExpectError(t, apitest.GetError(operator.ListAccounts(ctx, &pb.ListAccountsRequest{})),
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=2")
	accounts, err := operator.ListAccounts(ctx, &pb.ListAccountsRequest{AllowPartial: true})
	if err != nil || !slices.Equal(accounts.UnreachableLedgers, []uint32{2}) || len(accounts.Accounts) == 0 {
		t.Errorf("the partial ListAccounts returned {%v}, %v, expected the other ledgers' accounts", accounts, err)
	}

	resumeLedger()
	resumeCoordinator()
	// The coordinator may have aborted the cycle meanwhile, in which case the lock fails.
	_, lockError := f.Operator.LockLeg(ctx,
		&pb.LockLegRequest{Ledger: 1, CycleId: leg.CycleId, LegIndex: leg.Status.LegIndex, Payer: "stuck-0"})
	select {
	case result := <-outcomes:
		if !result.Cycle.GetStatus().IsFinal() {
			t.Errorf("the submission has result {%v} after lock error %v, expected an outcome", result, lockError)
		}
	case <-ctx.Done():
		t.Fatalf("the submission has no result after the ledger's return and lock error %v", lockError)
	}
}

// sequenceRecorder checks that a stream delivers each posted obligation once and in order.
type sequenceRecorder struct{ lastSequence atomic.Uint64 }

func (r *sequenceRecorder) recordBatch(batch *pb.LedgerEventBatch) error {
	for _, event := range batch.Events {
		actual, expected := event.GetObligation().GetObligation().GetSequence(), r.lastSequence.Add(1)
		if actual != expected {
			return fmt.Errorf("event has sequence=%d, expected %d", actual, expected)
		}
	}
	return nil
}

func TestWriterAndStreamsSurviveFailures(t *testing.T) {
	t.Parallel()
	const writesPerPhase = 6000
	f := apitest.StartFixture(t, "ledger_count=1", "finder_count=0", "gateway_count=2")
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	operator := f.NewClient(t, func(*client.Config) {})
	var ledgerStream, participantStream sequenceRecorder
	var followers sync.WaitGroup
	defer followers.Wait()
	defer cancel()
	startFollower := func(follow func() error) {
		followers.Go(func() {
			if err := follow(); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
	}
	startFollower(func() error {
		return operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1}, ledgerStream.recordBatch)
	})
	startFollower(func() error {
		return operator.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{Participant: "bob"},
			participantStream.recordBatch)
	})

	writer := operator.NewWriter(client.PipelineOptions{MaxInFlight: 5000})
	defer writer.Close()
	var sentCount, acceptedCount atomic.Uint64
	for _, target := range []string{"ledger/1/leader", "gateway", "ledger/1"} {
		for range writesPerPhase {
			require.NoError(t, writer.Send(ctx, apitest.NewPost(1, "alice", fmt.Sprint(sentCount.Add(1)), "bob", 1), func(
				result *pb.WriteResult,
			) {
				if result.Error == nil {
					acceptedCount.Add(1)
				}
			}))
		}
		f.RestartNodes(t, target)
	}
	require.NoError(t, writer.Flush(ctx))
	if acceptedCount.Load() != sentCount.Load() {
		t.Fatalf("%d writes were accepted, expected %d", acceptedCount.Load(), sentCount.Load())
	}
	clustertest.WaitUntil(t, func() error {
		actual := []uint64{ledgerStream.lastSequence.Load(), participantStream.lastSequence.Load()}
		if expected := sentCount.Load(); actual[0] != expected || actual[1] != expected {
			return fmt.Errorf("the streams delivered %v obligations, expected %d each", actual, expected)
		}
		return nil
	})
}

func TestClientLeavesFrozenGateway(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "gateway_count=2")...)
	ctx, writer := apitest.NewTestContext(t), f.Operator.NewWriter(client.PipelineOptions{})
	defer writer.Close()
	post := func(id string) {
		start := time.Now()
		require.NoError(t, writer.Send(ctx, apitest.NewPost(1, "alice", id, "bob", 1), func(result *pb.WriteResult) {
			if result.Error != nil {
				t.Errorf("post %q failed: %v", id, result.Error)
			}
		}))
		require.NoError(t, writer.Flush(ctx))
		t.Logf("post %q took %s", id, time.Since(start))
	}
	post("before")
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	post("after")
}

func TestReusedIDDoesNotChangeSettledOutcome(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2")...)
	ctx, original := apitest.NewTestContext(t), f.PrepareCycle(t, "reused", 5, 1, 1)
	f.SubmitAndExpect(t, original, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.KillNodes("coordinator")
	restartLedger := f.KillNodes("ledger/1")

	// Nothing that is reachable knows the ID, so ledger 2 records a refusal marker for it.
	f.SubmitAndExpect(t, apitest.NewSubmission("reused", 5, 2, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	lookup := &pb.GetCycleRequest{SubmissionId: "reused"}
	apitest.ExpectError(t, apitest.GetError(f.NewClientWithoutRetries(t).GetCycle(ctx, lookup)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	// 12 s cover the shard's timeout and a full round of derivation.
	shortCtx, cancel := context.WithTimeout(ctx, 12*time.Second)
	defer cancel()
	if cycle, err := f.Operator.SubmitCycle(shortCtx, original); err == nil {
		t.Errorf("SubmitCycle returned {%v} while the cycle's only ledger is down, expected no answer", cycle)
	}

	restartLedger()
	if cycle, err := f.Operator.GetCycle(ctx, lookup); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Errorf("GetCycle returned {%v}, %v, expected SETTLED", cycle, err)
	}
}
