package gateway_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefusalWithoutCoordinatorsSurvivesPausedLedgers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleProcessGroups...)
	ctx, operator := newTestContext(t), f.newClientWithoutRetries(t)
	submission := f.prepareCycle(t, "refused", 5, 1, 2)
	restartCoordinators := f.killNodes("coordinator")
	reported := f.submitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_REFUSED)
	restartCoordinators()
	f.RequireReady()
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/1"})
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})

	unknown := &pb.GetCycleRequest{SubmissionId: "unknown"}
	expectError(t, getError(operator.GetCycle(ctx, unknown)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	clustertest.WaitUntil(t, func() error {
		cycle, err := operator.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "refused"})
		if err != nil {
			expectError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			return fmt.Errorf("the shard has not logged the refusal: %w", err)
		}
		if cycle.Status != reported.Status || cycle.Reason != reported.Reason {
			t.Errorf("GetCycle returned {%v}, expected {%v}", cycle, reported)
		}
		return nil
	})
	if repeated := f.submitAndExpect(t, submission, reported.Status); repeated.Reason != reported.Reason {
		t.Errorf("the repetition has reason=%s, expected %s", repeated.Reason, reported.Reason)
	}
}
