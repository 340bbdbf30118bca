package gateway

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SubmitCycle implements ClearingService.
func (g *Gateway) SubmitCycle(ctx context.Context, submission *pb.CycleSubmission) (*pb.Cycle, error) {
	plan := g.newSubmissionPlan(newResultQueue[*pb.SubmitResult]())
	if err := plan.addSubmission(0, submission); err != nil {
		return nil, err
	}
	result, err := getOnlyResult(plan.executeCycles(ctx, 1))
	return result.GetCycle(), err
}

// SubmitCycles implements ClearingService.
func (g *Gateway) SubmitCycles(ctx context.Context, request *pb.SubmitCyclesRequest) (*pb.SubmitCyclesResponse, error) {
	if err := validateBatchSize("submissions", len(request.Submissions)); err != nil {
		return nil, err
	}
	plan := g.newSubmissionPlan(newResultQueue[*pb.SubmitResult]())
	for index, submission := range request.Submissions {
		if err := plan.addSubmission(uint64(index), submission); err != nil {
			return nil, addItemContext(err, "submissions", index)
		}
		submission.ReturnToVTPool()
	}
	results, err := plan.executeCycles(ctx, len(request.Submissions))
	if err != nil {
		return nil, err
	}
	return &pb.SubmitCyclesResponse{Results: results}, nil
}

// SubmitCycleStream implements ClearingService.
func (g *Gateway) SubmitCycleStream(ctx context.Context, stream *connect.BidiStream[pb.SubmitCyclesRequest, pb.SubmitCyclesResponse]) error {
	start := func(request *pb.SubmitCyclesRequest, firstIndex uint64, queue *resultQueue[*pb.SubmitResult]) (int, *pb.Error) {
		if err := validateBatchSize("submissions", len(request.Submissions)); err != nil {
			return 0, err
		}
		plan := g.newSubmissionPlan(queue)
		for offset, submission := range request.Submissions {
			index := firstIndex + uint64(offset)
			if err := plan.addSubmission(index, submission); err != nil {
				queue.addResults(&pb.SubmitResult{Index: index, Error: err})
			}
			submission.ReturnToVTPool()
		}
		plan.submitCycles()
		return len(request.Submissions), nil
	}
	return serveItemStream(ctx, stream, start, func(results []*pb.SubmitResult) *pb.SubmitCyclesResponse {
		return &pb.SubmitCyclesResponse{Results: results}
	})
}

// resultReceiver implements outcome.Receiver.
type resultReceiver struct {
	queue *resultQueue[*pb.SubmitResult]
}

func (r resultReceiver) AddResult(result *pb.SubmitResult) { r.queue.addResults(result) }

// submissionPlan splits the submissions of one message by shard.
type submissionPlan struct {
	gateway *Gateway
	queue   *resultQueue[*pb.SubmitResult]
	shards  swap.Shards
	// batches is indexed by shard - 1.
	batches []outcome.Batch
}

func (g *Gateway) newSubmissionPlan(queue *resultQueue[*pb.SubmitResult]) submissionPlan {
	return submissionPlan{
		gateway: g, queue: queue, shards: g.config.Cluster.Settings.GetShards(),
		batches: make([]outcome.Batch, len(g.shards)),
	}
}

func (p submissionPlan) addSubmission(index uint64, submission *pb.CycleSubmission) *pb.Error {
	if err := swap.ValidateSubmission(submission, p.gateway.currencies); err != nil {
		return err
	}
	currencyError := p.gateway.checkCurrency(submission.Legs[0].Ledger, submission.Currency)
	if err := getFirstError(currencyError, swap.ValidateNewID("submission_id", submission.SubmissionId)); err != nil {
		return err
	}
	if strings.HasPrefix(submission.SubmissionId, swap.FinderPrefix) {
		return pb.NewError(codeInvalidArgument, "submission_id=%q has the reserved prefix %q", submission.SubmissionId, swap.FinderPrefix)
	}
	batch := &p.batches[p.shards.GetFirst(submission.SubmissionId)-1]
	batch.Receiver = resultReceiver{p.queue}
	batch.AddSubmission(submission, index)
	return nil
}

func (p submissionPlan) submitCycles() {
	for shardIndex := range p.batches {
		p.gateway.trackers[shardIndex].TrackBatch(&p.batches[shardIndex])
	}
}

func (p submissionPlan) executeCycles(ctx context.Context, submissionCount int) ([]*pb.SubmitResult, error) {
	p.submitCycles()
	return collectResults(ctx, p.queue, submissionCount)
}
