package outcome

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// probeTimeout is for reads that can do without a group.
	probeTimeout = time.Second
	// queryTimeout covers a leader election.
	queryTimeout = 5 * time.Second
	// logPollInterval is the first pause between the queries for an outcome that a shard is about to log.
	logPollInterval = 10 * time.Millisecond

	statusSettled  = pb.CycleStatus_CYCLE_STATUS_SETTLED
	statusRefused  = pb.CycleStatus_CYCLE_STATUS_REFUSED
	statusRefunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED
)

// Environment supplies time, concurrency and the calls to the groups. Ledgers and
// shards are numbered from 1. No method that blocks is called with a lock held.
type Environment interface {
	GetTime() time.Time
	// Sleep returns after duration, or when ctx ends.
	Sleep(ctx context.Context, duration time.Duration)
	// RunConcurrently calls run for each index below taskCount, at most limit at a time, and waits for all.
	RunConcurrently(taskCount, limit int, run func(index int))
	// QueryLedger and QueryShard are linearizable reads. They return nil without an answer within timeout.
	QueryLedger(ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration) *pb.LedgerQueryResult
	QueryShard(
		ctx context.Context, shard int, query *pb.CoordinatorQuery, timeout time.Duration,
	) *pb.CoordinatorQueryResult
	// ExecuteOnLedger sends commands with high priority, and waits up to timeout for their commit.
	ExecuteOnLedger(ctx context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration)
	// SubmitToShard does not block. It calls done once, with a response whose Error is set if none arrived.
	// isResent is true if the response may be that of a later copy of request.
	SubmitToShard(shard int, request *pb.CoordinatorRequest, done func(response *pb.CoordinatorResponse, isResent bool))
}

// Resolver finds the state of cycles. It is safe for concurrent use.
type Resolver struct {
	environment Environment
	// ledgers and shards hold every group's number.
	ledgers []uint32
	shards  []int
	layout  swap.Shards
	bounds  *SettlementBounds
}

// NewResolver returns the Resolver of a cluster.
func NewResolver(environment Environment, ledgerCount int, shards swap.Shards) *Resolver {
	r := &Resolver{environment: environment, layout: shards, bounds: &SettlementBounds{}}
	for index := range ledgerCount {
		r.ledgers = append(r.ledgers, uint32(index+1))
	}
	for index := range shards.Count {
		r.shards = append(r.shards, index+1)
	}
	return r
}

// queryLedgers returns each ledger's result, or nil for one that does not answer within timeout.
func (r *Resolver) queryLedgers(
	ctx context.Context, ledgers []uint32, query *pb.LedgerQuery, timeout time.Duration,
) []*pb.LedgerQueryResult {
	results := make([]*pb.LedgerQueryResult, len(ledgers))
	r.environment.RunConcurrently(len(ledgers), len(ledgers), func(index int) {
		results[index] = r.environment.QueryLedger(ctx, ledgers[index], query, timeout)
	})
	return results
}

// probeLedgers returns a round of the ledgers that answer.
func (r *Resolver) probeLedgers(ctx context.Context) *ledgerRound {
	round := &ledgerRound{timeout: queryTimeout}
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}
	for index, result := range r.queryLedgers(ctx, r.ledgers, query, probeTimeout) {
		if result != nil {
			round.ledgers = append(round.ledgers, r.ledgers[index])
			round.lacksConflictRecords = round.lacksConflictRecords || result.Version < machine.VersionConflictRecords
		}
	}
	return round
}

// queryCycles returns nil if shard does not answer within timeout.
func (r *Resolver) queryCycles(
	ctx context.Context, shard int, query *pb.CyclesQuery, timeout time.Duration,
) []*pb.Cycle {
	wrapped := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}}
	return r.environment.QueryShard(ctx, shard, wrapped, timeout).GetCycles()
}

// isKnown is false for an unknown cycle, and for one whose facts have expired.
func isKnown(cycle *pb.Cycle) bool {
	return cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED
}
