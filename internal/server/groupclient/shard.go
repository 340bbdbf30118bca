package groupclient

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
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

// ExecuteRequest sends a request that must not wait behind new work. It returns a rejection as its error.
func (s *Shard) ExecuteRequest(ctx context.Context, request *pb.CoordinatorRequest) (*pb.CoordinatorResponse, *pb.Error) {
	response := &pb.CoordinatorResponse{}
	reply, err := s.Client.Execute(ctx, pb.Encode(request), replica.PriorityHigh)
	return response, apierror.GetFirst(s.DecodeReply(reply, err, response), response.Error)
}

// FetchStatus is for the operator's tools; see Group.FetchResult.
func (s *Shard) FetchStatus(ctx context.Context) (*pb.CoordinatorStatus, error) {
	result := &pb.CoordinatorQueryResult{}
	err := s.FetchResult(ctx, newShardStatusQuery(), result)
	return result.Status, err
}

// QueryHistoryStartMS returns the time from which no outcome has expired.
func (s *Shard) QueryHistoryStartMS(ctx context.Context) (int64, *pb.Error) {
	result, err := s.ExecuteQuery(ctx, newShardStatusQuery())
	return result.Status.GetHistoryStartMs(), err
}

func newShardStatusQuery() *pb.CoordinatorQuery {
	return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}}
}

// ProbeStatus returns nil if the shard does not answer within timeout.
func (s *Shard) ProbeStatus(ctx context.Context, timeout time.Duration) *pb.CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, _ := s.ExecuteQuery(ctx, newShardStatusQuery())
	return result.Status
}
