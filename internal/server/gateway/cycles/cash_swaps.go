package cycles

import (
	"context"

	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// callbackReceiver implements outcome.Receiver.
type callbackReceiver func(*pb.SubmitResult)

func (r callbackReceiver) AddResult(result *pb.SubmitResult) { r(result) }

// SubmitCashSwaps submits moves or trades that this gateway has built. actor may be nil. handle is called once for each,
// with its index, and must not block. DecodeCycle reads its argument.
func (s *Service) SubmitCashSwaps(actor *pb.Actor, submissions []*pb.CycleSubmission, handle func(*pb.SubmitResult)) {
	plan := s.newSubmissionPlan(actor, nil)
	for index, submission := range submissions {
		batch := &plan.batches[plan.shards.GetFirst(submission.SubmissionId)-1]
		batch.Receiver, batch.Actor = callbackReceiver(handle), actor
		batch.AddSubmission(submission, uint64(index))
	}
	plan.submitCycles()
}

// DecodeCycle returns the cycle of result, which may still be encoded, or nil if result has an error.
func DecodeCycle(result *pb.SubmitResult) *pb.Cycle {
	cycle := &pb.Cycle{}
	if result.Cycle == nil || cycle.UnmarshalVT(pb.Encode(result.Cycle)) != nil {
		return nil
	}
	return cycle
}

// LacksShard reports whether the answer to a swap, which is cycle or err, shows that this gateway does not reach its shard.
func LacksShard(cycle *pb.Cycle, err *pb.Error) bool {
	return cycle.GetIsDerived() || err.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE
}

// RedactCycle removes what caller, a party of cycle, may not see.
func RedactCycle(caller *access.Caller, cycle *pb.Cycle) { redactCycle(caller, cycle) }

// FindCycle returns the cycle with submissionID as the caller may see it. The error is NOT_FOUND only if every group has answered.
func (s *Service) FindCycle(ctx context.Context, submissionID string) (*pb.Cycle, *pb.Error) {
	return s.getVisibleCycle(ctx, &pb.GetCycleRequest{SubmissionId: submissionID})
}
