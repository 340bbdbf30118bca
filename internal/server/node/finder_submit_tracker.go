package node

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getTracker returns the tracker for the cycles of next, which replaces the present view. A tracker outlives its views,
// and only an added group needs another one.
func (r *finderRole) getTracker(next *finderView) *outcome.FoundTracker {
	present := r.view.Load()
	if present != nil && len(present.ledgers) == len(next.ledgers) && len(present.shards) == len(next.shards) {
		return present.tracker
	}
	return startFoundTracker(r.environment, len(next.ledgers), len(next.shards))
}

func startFoundTracker(environment *Environment, ledgerCount, shardCount int) *outcome.FoundTracker {
	resolver := outcome.NewResolver(finderEnvironment{node: environment}, ledgerCount, swap.Shards{Count: shardCount})
	getSettings := func() outcome.Settings { return environment.GetSettings().BuildOutcomeSettings() }
	tracker := resolver.NewFoundTracker(getSettings)
	environment.Go("finder clocks", func(ctx context.Context) error {
		for tracker.ReadClocks(ctx); wait.SleepUnlessDone(ctx, outcome.ClockInterval); {
			tracker.ReadClocks(ctx)
		}
		return nil
	})
	for index := range shardCount {
		environment.Go("finder outcomes", func(ctx context.Context) error {
			for wait.SleepUnlessDone(ctx, outcome.CheckInterval) {
				tracker.CheckShard(ctx, index+1)
			}
			return nil
		})
	}
	return tracker
}

// finderEnvironment implements outcome.Environment with the finder's connections.
type finderEnvironment struct {
	outcome.RealTime
	node *Environment
}

type queryResult interface {
	UnmarshalVT(encoded []byte) error
	GetError() *pb.Error
}

// executeQuery reports whether group has answered query within timeout, and without an error.
func executeQuery(
	ctx context.Context, group *replica.Client, query pb.Marshaler, timeout time.Duration, result queryResult,
) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, err := group.Query(ctx, pb.Encode(query), replica.Linearizable)
	return err == nil && result.UnmarshalVT(encoded) == nil && result.GetError() == nil
}

func (e finderEnvironment) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	if result := new(pb.LedgerQueryResult); executeQuery(ctx, e.node.GetLedgerClient(ledger), query, timeout, result) {
		return result
	}
	return nil
}

func (e finderEnvironment) QueryShard(
	ctx context.Context, shard int, query *pb.CoordinatorQuery, timeout time.Duration,
) *pb.CoordinatorQueryResult {
	result := &pb.CoordinatorQueryResult{}
	if executeQuery(ctx, e.node.GetShardClient(uint32(shard)), query, timeout, result) {
		return result
	}
	return nil
}

func (e finderEnvironment) ExecuteOnLedger(
	ctx context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration,
) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The caller reads the effect.
	_, _ = e.node.GetLedgerClient(ledger).Execute(ctx, pb.Encode(&pb.LedgerRequest{Commands: commands}),
		replica.PriorityHigh)
}

func (e finderEnvironment) SubmitToShard(
	shard int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool),
) {
	e.node.GetShardClient(uint32(shard)).SubmitReportingResend(pb.Encode(request), replica.PriorityNormal,
		func(encoded []byte, isResent bool, err error) {
			response, err := decodeShardResponse(encoded, err)
			if err != nil {
				code := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
				if errors.Is(err, replica.ErrOverloaded) {
					code = pb.ErrorCode_ERROR_CODE_OVERLOADED
				}
				response = &pb.CoordinatorResponse{Error: pb.NewError(code, "shard=%d: %v", shard, err)}
			}
			done(response, isResent)
		})
}
