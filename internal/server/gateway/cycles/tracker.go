package cycles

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
	service *Service
	shard   *groupclient.Shard
	demand  *outcomeDemand
}

func (s *Service) newResolver(ledgers []*groupclient.Ledger) *outcome.Resolver {
	return outcome.NewResolver(outcomeEnvironment{service: s}, len(ledgers), s.config.Shards)
}

func newOutcomeTracker(s *Service, shard *groupclient.Shard) *outcomeTracker {
	demand := newOutcomeDemand()
	tracker := s.newResolver(s.groups.Ledgers).NewTracker(outcome.TrackerConfig{
		Shard:       int(shard.Number),
		GetSettings: func() outcome.Settings { return s.config.GetSettings().BuildOutcomeSettings() },
		GetTracker:  func(shard int) *outcome.Tracker { return s.trackers[shard-1].Tracker },
		OnRegistered: func(waiterCount int) {
			demand.addWaiters(waiterCount)
			s.metrics.awaitedSubmissions.Add(float64(waiterCount))
		},
		OnAnswered: func(duration time.Duration) {
			demand.addWaiters(-1)
			s.metrics.awaitedSubmissions.Dec()
			s.metrics.outcomeDurations.Observe(duration.Seconds())
		},
		OnDerived: s.metrics.derivedOutcomes.Inc,
	})
	return &outcomeTracker{Tracker: tracker, service: s, shard: shard, demand: demand}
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
	service *Service
}

func (e outcomeEnvironment) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	target, err := e.service.groups.GetLedger(ledger)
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
	if result, err := e.service.groups.Shards[shard-1].ExecuteQuery(ctx, query); err == nil {
		return result
	}
	return nil
}

func (e outcomeEnvironment) ExecuteOnLedger(
	ctx context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration,
) {
	target, err := e.service.groups.GetLedger(ledger)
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
	target := e.service.groups.Shards[shard-1]
	finish := func(reply []byte, isResent bool, replyError error) {
		response := &pb.CoordinatorResponse{}
		if err := target.DecodeReply(reply, replyError, response); err != nil {
			response.Error = err
		}
		done(response, isResent)
	}
	target.Client.SubmitReportingResend(pb.Encode(request), replica.PriorityNormal, finish)
}
