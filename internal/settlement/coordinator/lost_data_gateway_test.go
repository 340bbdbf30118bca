package coordinator_test

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lossGateway is the outcome.Environment and outcome.Receiver of one submission to a lossCluster.
type lossGateway struct {
	*lossCluster
	result *pb.SubmitResult
}

func (g *lossGateway) AddResult(result *pb.SubmitResult) { g.result = result }

func (g *lossGateway) GetTime() time.Time { return time.UnixMilli(g.nowMS) }

func (g *lossGateway) Sleep(_ context.Context, duration time.Duration) { g.runFor(duration) }

func (g *lossGateway) RunConcurrently(taskCount, _ int, run func(index int)) {
	for index := range taskCount {
		run(index)
	}
}

func (g *lossGateway) QueryLedger(_ context.Context, id uint32, query *pb.LedgerQuery, _ time.Duration) *pb.LedgerQueryResult {
	result := &pb.LedgerQueryResult{}
	require.NoError(g.t, result.UnmarshalVT(g.runQuery(id, machine.RoleGateway, pb.Encode(query))))
	return result
}

func (g *lossGateway) QueryShard(
	_ context.Context, _ int, query *pb.CoordinatorQuery, _ time.Duration,
) *pb.CoordinatorQueryResult {
	result := &pb.CoordinatorQueryResult{}
	require.NoError(g.t, result.UnmarshalVT(g.runQuery(0, machine.RoleGateway, pb.Encode(query))))
	return result
}

func (g *lossGateway) ExecuteOnLedger(_ context.Context, id uint32, commands []*pb.LedgerCommand, _ time.Duration) {
	g.applyRequest(id, machine.RoleGateway, pb.Encode(&pb.LedgerRequest{Commands: commands}))
}

func (g *lossGateway) SubmitToShard(_ int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool)) {
	response := &pb.CoordinatorResponse{}
	require.NoError(g.t, response.UnmarshalVT(g.applyRequest(0, machine.RoleGateway, pb.Encode(request))))
	done(response, false)
}

// submitThroughGateway returns nil without an answer within timeout.
func (c *lossCluster) submitThroughGateway(submission *pb.CycleSubmission, timeout time.Duration) *pb.SubmitResult {
	g := &lossGateway{lossCluster: c}
	settings := outcome.Settings{FirstTimeout: 30 * time.Second, Stagger: 30 * time.Second, MaxInFlightCycles: 10}
	tracker := outcome.NewResolver(g, len(c.groups)-1, swap.Shards{Count: 1}).NewTracker(outcome.TrackerConfig{
		Shard: 1, GetSettings: func() outcome.Settings { return settings },
		OnRegistered: func(int) {}, OnAnswered: func(time.Duration) {}, OnDerived: func() {},
	})
	batch := &outcome.Batch{Receiver: g}
	batch.AddSubmission(submission, 0)
	tracker.TrackBatch(batch)
	for deadlineMS := c.nowMS + timeout.Milliseconds(); g.result == nil && c.nowMS <= deadlineMS; c.runFor(outcome.CheckInterval) {
		tracker.CheckWaiters(c.t.Context())
	}
	return g.result
}

func TestLostSubmissionIDIsFoundByTheHashlockOnItsLedgers(t *testing.T) {
	c := newLossCluster(t)
	secret := c.revealCycle()
	c.resetShard(c.nowMS)
	resolver, hashlock := outcome.NewResolver(&lossGateway{lossCluster: c}, 2, swap.Shards{Count: 1}), sha256.Sum256(secret[:])
	if id, _ := resolver.FindSubmissionID(t.Context(), hashlock[:]); id != "cycle" {
		t.Errorf("submission_id=%q, expected cycle", id)
	}
}
