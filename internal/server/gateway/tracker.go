package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/outcome"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// outcomeTracker drives the outcome.Tracker of one shard.
type outcomeTracker struct {
	*outcome.Tracker
	gateway *Gateway
	shard   *groupclient.Shard
	demand  *outcomeDemand
}

func (g *Gateway) newResolver(ledgers []*groupclient.Ledger) *outcome.Resolver {
	return outcome.NewResolver(outcomeEnvironment{gateway: g}, len(ledgers), g.config.Cluster.Settings.GetShards())
}

func newOutcomeTracker(g *Gateway, shard *groupclient.Shard) *outcomeTracker {
	demand := newOutcomeDemand()
	tracker := g.newResolver(g.groups.Ledgers).NewTracker(outcome.TrackerConfig{
		Shard:       int(shard.Number),
		GetSettings: func() outcome.Settings { return g.config.GetSettings().BuildOutcomeSettings() },
		GetTracker:  func(shard int) *outcome.Tracker { return g.trackers[shard-1].Tracker },
		OnRegistered: func(waiterCount int) {
			demand.addWaiters(waiterCount)
			g.metrics.awaitedSubmissions.Add(float64(waiterCount))
		},
		OnAnswered: func(duration time.Duration) {
			demand.addWaiters(-1)
			g.metrics.awaitedSubmissions.Dec()
			g.metrics.outcomeDurations.Observe(duration.Seconds())
		},
		OnDerived: g.metrics.derivedOutcomes.Inc,
	})
	return &outcomeTracker{Tracker: tracker, gateway: g, shard: shard, demand: demand}
}

func (t *outcomeTracker) checkPeriodically(ctx context.Context) {
	var collector sync.WaitGroup
	defer collector.Wait()
	collector.Go(func() {
		for wait.SleepUnlessDone(ctx, outcome.CollectInterval) {
			t.CollectRefusals(ctx)
		}
	})
	for wait.SleepUnlessDone(ctx, outcome.CheckInterval) {
		t.CheckWaiters(ctx)
	}
}

// outcomeEnvironment implements outcome.Environment with the gateway's connections.
type outcomeEnvironment struct {
	outcome.RealTime
	gateway *Gateway
}

func (e outcomeEnvironment) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	target, err := e.gateway.groups.GetLedger(ledger)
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
	if result, err := e.gateway.groups.Shards[shard-1].ExecuteQuery(ctx, query); err == nil {
		return result
	}
	return nil
}

func (e outcomeEnvironment) ExecuteOnLedger(
	ctx context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration,
) {
	target, err := e.gateway.groups.GetLedger(ledger)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target.SubmitCommands(commands, replica.PriorityHigh, func(*pb.LedgerResponse) { cancel() })
	<-ctx.Done()
}

func (e outcomeEnvironment) SubmitToShard(
	shard int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool),
) {
	target := e.gateway.groups.Shards[shard-1]
	finish := func(reply []byte, isResent bool, replyError error) {
		response := &pb.CoordinatorResponse{}
		if err := target.DecodeReply(reply, replyError, response); err != nil {
			response.Error = err
		}
		done(response, isResent)
	}
	target.Client.SubmitReportingResend(pb.Encode(request), replica.PriorityNormal, finish)
}
