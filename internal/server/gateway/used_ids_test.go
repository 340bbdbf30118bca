package gateway_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// shortHistory has three replicas with frequent snapshots, and history that expires in seconds.
var shortHistory = []string{
	"ledger_count=2", "finder_count=0", "snapshot_bytes=4096",
	"first_timeout=2s", "stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s", "history_retention=5s",
}

// waitForExpiry waits until the history of a submission has expired on its shard and on every ledger.
func (f *fixture) waitForExpiry(t *testing.T, submissionID string) {
	clustertest.WaitUntil(t, func() error {
		_, err := f.operator.GetCycle(newTestContext(t), &pb.GetCycleRequest{SubmissionId: submissionID})
		if code := client.GetError(err).GetCode(); code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return fmt.Errorf("GetCycle has code=%s, expected NOT_FOUND", code)
		}
		return nil
	})
}

func TestRepetitionsAfterHistoryAndRestartChangeNothing(t *testing.T) {
	f := startFixture(t, shortHistory...)
	ctx := newTestContext(t)
	cancel := &pb.CancelObligationRequest{Ledger: 1, Debtor: "paid-0", Id: "void", RequestId: "cancel"}
	f.applyWrites(t, newPost(1, "paid-0", "void", "paid-1", 70), &pb.Write{Kind: &pb.Write_Cancel{Cancel: cancel}})
	refused := f.submitAndExpect(t, newSubmission("unposted", 100, 1, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	paid := f.prepareCycle(t, "paid", 100, 1, 2)
	f.submitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.waitForExpiry(t, "paid")
	for _, group := range []string{"ledger/1", "coordinator"} {
		f.restartNodes(t, group)
	}

	response, err := f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{
		newPost(1, "paid-0", "paid", "paid-1", 100), newPost(1, "paid-0", "void", "paid-1", 70),
		{Kind: &pb.Write_Cancel{Cancel: cancel}}, newDeposit(1, "paid-0", "paid-0", 100),
	}})
	requireNoError(t, err)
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
	_, err = f.operator.PostObligation(ctx, newPost(1, "paid-0", "paid", "paid-1", 101).GetPost())
	expectError(t, err, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)

	rotated := proto.CloneOf(paid)
	rotated.Legs[0], rotated.Legs[1] = rotated.Legs[1], rotated.Legs[0]
	f.submitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.submitAndExpect(t, rotated, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	fundable := f.prepareCycle(t, "unposted", 100, 1, 2)
	if repeated := f.submitAndExpect(t, fundable, refused.Status); repeated.Reason != refused.Reason {
		t.Errorf("reason=%s, expected %s", repeated.Reason, refused.Reason)
	}
	for _, other := range []*pb.CycleSubmission{newSubmission("paid", 99, 1, 2), newSubmission("paid", 100, 2, 1)} {
		expectError(t, getError(f.operator.SubmitCycle(ctx, other)), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

func TestExpiredSubmissionIsNotRefusedWithoutItsShard(t *testing.T) {
	f := startFixture(t, append([]string{"replica_count=1"}, shortHistory...)...)
	paid := f.prepareCycle(t, "paid", 100, 1, 2)
	f.submitAndExpect(t, paid, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.waitForExpiry(t, "paid")
	restart := f.killNodes("coordinator")

	var repetition sync.WaitGroup
	repetition.Go(func() {
		cycle, err := f.operator.SubmitCycle(newTestContext(t), paid)
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Errorf("the repetition has cycle={%v} and error=%v, expected SETTLED", cycle, err)
		}
	})
	// Each of these is refused by the ledgers after the gateway has asked them about the repetition.
	for _, id := range []string{"first", "second"} {
		f.submitAndExpect(t, newSubmission(id, 100, 1, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	}
	restart()
	repetition.Wait()
}

func TestIDExpiresAfterIDRetention(t *testing.T) {
	f := startFixture(t, append([]string{"replica_count=1", "id_retention=7s"}, shortHistory...)...)
	deposit := newDeposit(1, "alice", "wire", 100).GetDeposit()
	first, err := f.operator.Deposit(newTestContext(t), deposit)
	requireNoError(t, err)
	clustertest.WaitUntil(t, func() error {
		result, err := f.operator.Deposit(newTestContext(t), deposit)
		requireNoError(t, err)
		if result.Duplicate {
			return errors.New("the ID has not expired")
		}
		if ageMS := result.TimeMs - first.TimeMs; ageMS < 7000 {
			t.Errorf("the ID expired after %d ms, expected id_retention=7s or more", ageMS)
		}
		return nil
	})
}
