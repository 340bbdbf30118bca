package cycles

import (
	"context"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/itemstream"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// SubmitCycle implements ClearingService.
func (s *Service) SubmitCycle(ctx context.Context, submission *pb.CycleSubmission) (*pb.Cycle, error) {
	plan := s.newSubmissionPlan(access.DescribeOperator(ctx), itemstream.NewQueue[*pb.SubmitResult]())
	if err := plan.addSubmission(0, submission); err != nil {
		return nil, err
	}
	result, err := itemstream.GetOnlyResult(plan.executeCycles(ctx, 1))
	return result.GetCycle(), err
}

// SubmitCycles implements ClearingService.
func (s *Service) SubmitCycles(ctx context.Context, request *pb.SubmitCyclesRequest) (*pb.SubmitCyclesResponse, error) {
	plan := s.newSubmissionPlan(access.DescribeOperator(ctx), itemstream.NewQueue[*pb.SubmitResult]())
	count, rejections, refusal := plan.addRequest(request, 0)
	if refusal != nil {
		return nil, refusal
	}
	if len(rejections) > 0 {
		return nil, apierror.AddItemContext(rejections[0].Error, "submissions", int(rejections[0].Index))
	}
	results, err := plan.executeCycles(ctx, count)
	if err != nil {
		return nil, err
	}
	return &pb.SubmitCyclesResponse{Results: results}, nil
}

// SubmitCycleStream implements ClearingService.
func (s *Service) SubmitCycleStream(
	ctx context.Context, stream *connect.BidiStream[pb.SubmitCyclesRequest, pb.SubmitCyclesResponse],
) error {
	actor := access.DescribeOperator(ctx)
	start := func(
		request *pb.SubmitCyclesRequest, firstIndex uint64, gateError *pb.Error, queue *itemstream.Queue[*pb.SubmitResult],
	) (int, *pb.Error) {
		plan := s.newSubmissionPlan(actor, queue)
		plan.gateError = gateError
		count, rejections, refusal := plan.addRequest(request, firstIndex)
		if refusal != nil {
			return 0, refusal
		}
		queue.AddResults(rejections...)
		plan.submitCycles()
		return count, nil
	}
	return itemstream.ServeStream(ctx, stream, start, func(results []*pb.SubmitResult) *pb.SubmitCyclesResponse {
		return &pb.SubmitCyclesResponse{Results: results}
	})
}

// resultReceiver implements outcome.Receiver.
type resultReceiver struct {
	queue *itemstream.Queue[*pb.SubmitResult]
}

func (r resultReceiver) AddResult(result *pb.SubmitResult) { r.queue.AddResults(result) }

// submissionPlan splits the submissions of one message by shard.
type submissionPlan struct {
	service *Service
	actor   *pb.Actor
	queue   *itemstream.Queue[*pb.SubmitResult]
	shards  swap.Shards
	// batches is indexed by shard - 1.
	batches []outcome.Batch
	// gateError, if not nil, is the result of each valid submission.
	gateError *pb.Error
}

func (s *Service) newSubmissionPlan(actor *pb.Actor, queue *itemstream.Queue[*pb.SubmitResult]) submissionPlan {
	return submissionPlan{
		service: s, actor: actor, queue: queue, shards: s.config.Shards,
		batches: make([]outcome.Batch, len(s.groups.Shards)),
	}
}

// addRequest returns the number of submissions in request, and a result for each invalid one. The
// JSON codec has decoded them, and the binary codec has left them in the unknown fields.
func (p submissionPlan) addRequest(
	request *pb.SubmitCyclesRequest, firstIndex uint64,
) (count int, rejections []*pb.SubmitResult, refusal *pb.Error) {
	add := func(submission *pb.CycleSubmission) {
		index := firstIndex + uint64(count)
		count++
		if count > contract.MaxBatchItems {
			return
		}
		if err := p.addSubmission(index, submission); err != nil {
			rejections = append(rejections, &pb.SubmitResult{Index: index, Error: err})
		}
	}
	for _, submission := range request.Submissions {
		add(submission)
	}
	reused := &pb.CycleSubmission{}
	err := pb.VisitFields(request.ProtoReflect().GetUnknown(), func(number protowire.Number, encoded []byte) error {
		if number != field.SubmitCyclesRequestSubmissions {
			return nil
		}
		reused.ResetVT()
		if err := reused.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
		add(reused)
		return nil
	})
	if err != nil {
		return 0, nil, pb.NewError(apierror.InvalidArgument, "decode submissions[%d]: %v", count, err)
	}
	return count, rejections, apierror.ValidateBatchSize("submissions", count)
}

func (p submissionPlan) addSubmission(index uint64, submission *pb.CycleSubmission) *pb.Error {
	if err := swap.ValidateSubmission(submission, p.service.currencies); err != nil {
		for _, leg := range submission.Legs {
			if additionError := p.service.groups.CheckWritable(leg.Ledger); additionError.GetRetryable() {
				return additionError
			}
		}
		return err
	}
	currencyError := p.service.groups.CheckCurrency(submission.Legs[0].Ledger, submission.Currency)
	if err := apierror.GetFirst(currencyError, lookalike.ValidateNewID("submission_id", submission.SubmissionId)); err != nil {
		return err
	}
	for _, prefix := range [...]string{swap.FinderPrefix, swap.MovePrefix, swap.TradePrefix} {
		if strings.HasPrefix(submission.SubmissionId, prefix) {
			return pb.NewError(apierror.InvalidArgument, "submission_id=%q has the reserved prefix %q", submission.SubmissionId, prefix)
		}
	}
	if p.gateError != nil {
		return p.gateError
	}
	batch := &p.batches[p.shards.GetFirst(submission.SubmissionId)-1]
	batch.Receiver, batch.Actor = resultReceiver{p.queue}, p.actor
	batch.AddSubmission(submission, index)
	return nil
}

func (p submissionPlan) submitCycles() {
	for shardIndex := range p.batches {
		p.service.trackers[shardIndex].TrackBatch(&p.batches[shardIndex])
	}
}

func (p submissionPlan) executeCycles(ctx context.Context, submissionCount int) ([]*pb.SubmitResult, error) {
	p.submitCycles()
	return itemstream.CollectResults(ctx, p.queue, submissionCount)
}
