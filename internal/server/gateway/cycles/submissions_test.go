package cycles_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// waitForExpiry waits until the history of a submission has expired on its shard and on every ledger.
func waitForExpiry(f *apitest.Fixture, t *testing.T, submissionID string) {
	clustertest.WaitUntil(t, func() error {
		_, err := f.Operator.GetCycle(apitest.NewTestContext(t), &pb.GetCycleRequest{SubmissionId: submissionID})
		if code := client.GetError(err).GetCode(); code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return fmt.Errorf("GetCycle has code=%s, expected NOT_FOUND", code)
		}
		return nil
	})
}

func TestRepetitionsAfterHistoryAndRestartChangeNothing(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.ShortHistory...)
	ctx := apitest.NewTestContext(t)
	cancel := &pb.CancelObligationRequest{Ledger: 1, Debtor: "paid-0", Id: "void", RequestId: "cancel"}
	f.ApplyWrites(t, apitest.NewPost(1, "paid-0", "void", "paid-1", 70), &pb.Write{Kind: &pb.Write_Cancel{Cancel: cancel}})
	refused := f.SubmitAndExpect(t, apitest.NewSubmission("unposted", 100, 1, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	paid := f.PrepareCycle(t, "paid", 100, 1, 2)
	f.SubmitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	waitForExpiry(f, t, "paid")
	for _, group := range []string{"ledger/1", "coordinator"} {
		f.RestartNodes(t, group)
	}

	response, err := f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{
		apitest.NewPost(1, "paid-0", "paid", "paid-1", 100), apitest.NewPost(1, "paid-0", "void", "paid-1", 70),
		{Kind: &pb.Write_Cancel{Cancel: cancel}}, apitest.NewDeposit(1, "paid-0", "paid-0", 100),
	}})
	require.NoError(t, err)
	for index, expectedState := range []pb.ObligationState{
		pb.ObligationState_OBLIGATION_STATE_SETTLED, pb.ObligationState_OBLIGATION_STATE_CANCELLED,
		pb.ObligationState_OBLIGATION_STATE_CANCELLED, pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED,
	} {
		result := response.Results[index]
		if result.Error != nil || !result.Duplicate || result.ObligationState != expectedState {
			t.Errorf("result={%v}, expected a duplicate with obligation_state=%s", result, expectedState)
		}
	}
	if account := response.Results[3].Account; account == nil || account.Balance != 0 {
		t.Errorf("account={%v}, expected balance=0", account)
	}
	_, err = f.Operator.PostObligation(ctx, apitest.NewPost(1, "paid-0", "paid", "paid-1", 101).GetPost())
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)

	rotated := proto.CloneOf(paid)
	rotated.Legs[0], rotated.Legs[1] = rotated.Legs[1], rotated.Legs[0]
	f.SubmitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.SubmitAndExpect(t, rotated, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	fundable := f.PrepareCycle(t, "unposted", 100, 1, 2)
	if repeated := f.SubmitAndExpect(t, fundable, refused.Status); repeated.Reason != refused.Reason {
		t.Errorf("reason=%s, expected %s", repeated.Reason, refused.Reason)
	}
	for _, other := range []*pb.CycleSubmission{apitest.NewSubmission("paid", 99, 1, 2), apitest.NewSubmission("paid", 100, 2, 1)} {
		apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycle(ctx, other)), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

func TestExpiredSubmissionIsNotRefusedWithoutItsShard(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1"}, apitest.ShortHistory...)...)
	paid := f.PrepareCycle(t, "paid", 100, 1, 2)
	f.SubmitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	waitForExpiry(f, t, "paid")
	restart := f.KillNodes("coordinator")

	var repetition sync.WaitGroup
	repetition.Go(func() {
		cycle, err := f.Operator.SubmitCycle(apitest.NewTestContext(t), paid)
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Errorf("the repetition has cycle={%v} and error=%v, expected SETTLED", cycle, err)
		}
	})
	// Each of these is refused by the ledgers after the gateway has asked them about the repetition.
	for _, id := range []string{"first", "second"} {
		f.SubmitAndExpect(t, apitest.NewSubmission(id, 100, 1, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	}
	restart()
	repetition.Wait()
}

func TestIDExpiresAfterIDRetention(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1", "id_retention=7s"}, apitest.ShortHistory...)...)
	deposit := apitest.NewDeposit(1, "alice", "wire", 100).GetDeposit()
	first, err := f.Operator.Deposit(apitest.NewTestContext(t), deposit)
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		result, err := f.Operator.Deposit(apitest.NewTestContext(t), deposit)
		require.NoError(t, err)
		if result.Duplicate {
			return errors.New("the ID has not expired")
		}
		if ageMS := result.TimeMs - first.TimeMs; ageMS < 7000 {
			t.Errorf("the ID expired after %d ms, expected id_retention=7s or more", ageMS)
		}
		return nil
	})
}

func TestSubmissionsBeyondTheLimitNeverReachTheShard(t *testing.T) {
	t.Parallel()
	const admittedCount, submittedCount = 3, 5
	f := apitest.StartFixture(t, "finder_count=0", "max_in_flight_cycles=4")
	request := &pb.SubmitCyclesRequest{}
	for index := range submittedCount {
		request.Submissions = append(request.Submissions, apitest.NewSubmission(fmt.Sprint("never-posted-", index), 1, 1, 2))
	}
	response, err := f.Operator.SubmitCycles(t.Context(), request)
	if err != nil || len(response.Results) != submittedCount {
		t.Fatalf("response={%v} error=%v, expected %d results", response, err, submittedCount)
	}
	for _, result := range response.Results {
		if result.Index < admittedCount {
			if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED {
				t.Errorf("result={%v}, expected a REFUSED cycle", result)
			}
			continue
		}
		if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_OVERLOADED {
			t.Errorf("result={%v}, expected OVERLOADED", result)
		}
		_, err := f.Operator.GetCycle(t.Context(),
			&pb.GetCycleRequest{SubmissionId: request.Submissions[result.Index].SubmissionId})
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
}

func TestRefusalWithoutCoordinatorsSurvivesPausedLedgers(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx, operator := apitest.NewTestContext(t), f.NewClientWithoutRetries(t)
	submission := f.PrepareCycle(t, "refused", 5, 1, 2)
	restartCoordinators := f.KillNodes("coordinator")
	reported := f.SubmitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_REFUSED)
	if !reported.IsDerived || reported.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED || reported.CycleId != "" {
		t.Errorf("cycle={%v}, expected is_derived without a reason or a cycle ID", reported)
	}
	const expectedReason = pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE
	restartCoordinators()
	f.RequireReady()
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/1"})
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})

	unknown := &pb.GetCycleRequest{SubmissionId: "unknown"}
	apitest.ExpectError(t, apitest.GetError(operator.GetCycle(ctx, unknown)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	clustertest.WaitUntil(t, func() error {
		cycle, err := operator.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "refused"})
		if err != nil {
			apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			return fmt.Errorf("the shard has not logged the refusal: %w", err)
		}
		if cycle.Status != reported.Status || cycle.Reason != expectedReason || cycle.IsDerived {
			t.Errorf("GetCycle returned {%v}, expected a logged refusal with reason=%s", cycle, expectedReason)
		}
		return nil
	})
	if repeated := f.SubmitAndExpect(t, submission, reported.Status); repeated.Reason != expectedReason {
		t.Errorf("the repetition has reason=%s, expected %s", repeated.Reason, expectedReason)
	}
}
