package groupclient

import (
	"context"

	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Shard is the client of one coordinator shard.
type Shard struct{ Group }

// NewShard returns the client of the shard with number index + 1.
func NewShard(index int, client *replica.Client) *Shard {
	return &Shard{Group: newGroup("shard", index, client)}
}

func (s *Shard) ExecuteQuery(
	ctx context.Context, query *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	result := &pb.CoordinatorQueryResult{}
	return result, s.runQuery(ctx, query, result)
}

// ProbeStatus returns nil if the shard does not answer within ProbeTimeout.
func (s *Shard) ProbeStatus(ctx context.Context) *pb.CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	result, _ := s.ExecuteQuery(ctx,
		&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}})
	return result.Status
}
