package live

import (
	"context"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// pausedShardService omits the status of shard 1 from its next omittedCount responses.
type pausedShardService struct {
	cervanev1connect.ClearingServiceClient
	omittedCount int
}

func (s *pausedShardService) GetClusterStatus(context.Context, *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	shard := &pb.ShardInfo{}
	if s.omittedCount--; s.omittedCount < 0 {
		shard.Status = &pb.CoordinatorStatus{Shard: 1, HistoryStartMs: 100}
	}
	return &pb.ClusterStatus{Shards: []*pb.ShardInfo{shard}}, nil
}

// See journal/bugs/audit/audit-omits-open-day.md.
func TestHorizonReadWaitsForTheShardStatus(t *testing.T) {
	service := &pausedShardService{omittedCount: 1}
	follower := &Follower{api: &client.Client{ClearingServiceClient: service}, network: &pb.Network{RetentionMs: 500}}
	stream := groupStream{shard: 1, follow: func(_ context.Context, _ uint64, _ bool, handle func(record) error) error {
		return handle(record{timeMS: 1000})
	}}
	if horizonMS, err := follower.readRetainedHorizonMS(t.Context(), stream); horizonMS != 100 || err != nil {
		t.Errorf("horizon_ms=%d with error=%v, expected 100", horizonMS, err)
	}

	service.omittedCount = 1000
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if horizonMS, err := follower.readRetainedHorizonMS(ctx, stream); err == nil {
		t.Errorf("horizon_ms=%d without the shard's status, expected an error", horizonMS)
	}
}
