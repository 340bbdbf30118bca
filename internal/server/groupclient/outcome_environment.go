package groupclient

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/outcome"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// outcomeEnvironment implements outcome.Environment for gateways and finders.
type outcomeEnvironment struct {
	outcome.RealTime
	groups *Cluster
}

// NewOutcomeEnvironment returns the environment in which package outcome reaches the groups.
func (c *Cluster) NewOutcomeEnvironment() outcome.Environment { return outcomeEnvironment{groups: c} }

func (e outcomeEnvironment) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	target, err := e.groups.GetLedger(ledger)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if result, err := target.ExecuteQuery(ctx, query); err == nil {
		return result
	}
	return nil
}

func (e outcomeEnvironment) QueryShard(
	ctx context.Context, shard int, query *pb.CoordinatorQuery, timeout time.Duration,
) *pb.CoordinatorQueryResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if result, err := e.groups.Shards[shard-1].ExecuteQuery(ctx, query); err == nil {
		return result
	}
	return nil
}

func (e outcomeEnvironment) ExecuteOnLedger(
	ctx context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration,
) {
	target, err := e.groups.GetLedger(ledger)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The caller reads the effect. A finder may not send a batch of writes.
	_, _ = target.Client.Execute(ctx, pb.Encode(&pb.LedgerRequest{Commands: commands}), replica.PriorityHigh)
}

func (e outcomeEnvironment) SubmitToShard(
	shard int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool),
) {
	target := e.groups.Shards[shard-1]
	finish := func(reply []byte, isResent bool, replyError error) {
		response := &pb.CoordinatorResponse{}
		if err := target.DecodeReply(reply, replyError, response); err != nil {
			response.Error = err
		}
		done(response, isResent)
	}
	target.Client.SubmitReportingResend(pb.Encode(request), replica.PriorityNormal, finish)
}
