package cycles

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/streams"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cyclePollInterval is how often WatchCycle reads a cycle. A cycle's states are
// spread over a shard and up to 8 ledgers, and most cycles end within a second.
const cyclePollInterval = 100 * time.Millisecond

// GetCycle implements ClearingService.
func (s *Service) GetCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.Cycle, error) {
	cycle, err := s.getVisibleCycle(ctx, request)
	if err != nil {
		return nil, err
	}
	cycle.CandidateDebts = s.listCandidateDebts(ctx, cycle)
	return cycle, nil
}

// WatchCycle implements ClearingService.
func (s *Service) WatchCycle(
	ctx context.Context, request *pb.GetCycleRequest, stream *connect.ServerStream[pb.Cycle],
) error {
	var lastSent *pb.Cycle
	for answeredAt, wasFound := time.Now(), false; ; {
		cycle, err := s.findVisibleCycle(ctx, request)
		if err = apierror.GetFirst(access.GetTokenEnd(ctx), err); err == nil {
			answeredAt, wasFound = time.Now(), true
		} else if !wasFound || !err.Retryable || time.Since(answeredAt) > streams.WatchIdleTimeout {
			return err
		}
		if err == nil && hasStatus(cycle) && !proto.Equal(cycle, lastSent) {
			if err := stream.Send(cycle); err != nil || cycle.GetStatus().IsFinal() {
				return err
			}
			lastSent = cycle
		}
		if !wait.SleepUnlessDone(ctx, cyclePollInterval) {
			return ctx.Err()
		}
	}
}

func hasStatus(cycle *pb.Cycle) bool { return cycle.Status != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED }

// getVisibleCycle is findVisibleCycle, but returns an error for a cycle without a status.
func (s *Service) getVisibleCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.Cycle, *pb.Error) {
	cycle, err := s.findVisibleCycle(ctx, request)
	if err == nil && !hasStatus(cycle) {
		return nil, pb.NewError(apierror.Unavailable,
			"submission_id=%q may have an outcome, but its shard has not given one, and ledgers=%v did not answer",
			cycle.SubmissionId, cycle.UnreadLedgers)
	}
	return cycle, err
}

// findVisibleCycle reports another party's cycle exactly as it does an unknown one.
func (s *Service) findVisibleCycle(ctx context.Context, request *pb.GetCycleRequest) (*pb.Cycle, *pb.Error) {
	if (request.SubmissionId == "") == (request.CycleId == "") {
		return nil, pb.NewError(apierror.InvalidArgument, "expected exactly one of submission_id and cycle_id")
	}
	findCycle, field, id := s.findBySubmissionID, "submission_id", request.SubmissionId
	if id == "" {
		findCycle, field, id = s.findByCycleID, "cycle_id", request.CycleId
	}
	cycle, isConclusive, err := findCycle(ctx, id)
	if cycle != nil {
		// This needs the ledgers of the legs that redaction empties.
		cycle.LegTimeoutsMs = swap.ListClaimTimeoutsMS(cycle, s.config.HasRefundGuard(), s.config.GetSettings().SetOff)
	}
	switch {
	case err != nil:
		return nil, err
	case cycle != nil && redactCycle(access.GetCaller(ctx), cycle):
		return cycle, nil
	case isConclusive:
		return nil, pb.NewError(apierror.NotFound, "no cycle has %s=%q", field, id)
	}
	return nil, pb.NewError(apierror.Unavailable,
		"a coordinator shard or a ledger did not answer, and no other has a cycle with %s=%q", field, id)
}

// findBySubmissionID returns nil for an unknown cycle; isConclusive tells whether every group
// that could have it said so.
func (s *Service) findBySubmissionID(
	ctx context.Context, submissionID string,
) (cycle *pb.Cycle, isConclusive bool, err *pb.Error) {
	err = swap.ValidateID("submission_id", submissionID)
	if err == nil {
		cycle, isConclusive = s.newResolver(s.groups.ListLedgers()).FindBySubmissionID(ctx, submissionID)
	}
	return cycle, isConclusive, err
}

func (s *Service) findByCycleID(
	ctx context.Context, cycleID string,
) (cycle *pb.Cycle, isConclusive bool, err *pb.Error) {
	hashlock, err := swap.ParseCycleID(cycleID)
	if err == nil {
		cycle, isConclusive = s.newResolver(s.groups.ListLedgers()).FindByHashlock(ctx, hashlock)
	}
	return cycle, isConclusive, err
}
