package live

import (
	"context"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

func TestAnswerAfterTheBoundCountsIfItPrecedesTheShardsTime(t *testing.T) {
	cycle := &pb.Cycle{FirstTimeoutMs: 60_000, HopCount: 2, StaggerMs: 10_000}
	boundMS := getOutcomeBoundMS(cycle)
	cycle.FinishedAtMs = boundMS + 45_000
	for answeredAtMS, expected := range map[int64]int64{
		0: 0, boundMS: boundMS, boundMS + 3_600: boundMS + 3_600, cycle.FinishedAtMs + 1: 0,
	} {
		if actual := selectAnswerTime(cycle, answeredAtMS); actual != expected {
			t.Errorf("answered_at_ms=%d gave %d, expected %d", answeredAtMS, actual, expected)
		}
	}
}

func TestFindCursorAtTimeCrossesRestore(t *testing.T) {
	const backupCursor, firstCursor, tipCursor = 35, 1 << 40, 1<<40 + 30
	records := []record{
		{cursor: 10, timeMS: 100}, {cursor: 20, timeMS: 200}, {cursor: 30, timeMS: 300},
		{cursor: firstCursor + 10, timeMS: 400}, {cursor: firstCursor + 20, timeMS: 500},
	}
	testCases := []struct {
		name              string
		horizonMS, timeMS int64
		expectedCursor    uint64
	}{
		{name: "inside the backup", timeMS: 250, expectedCursor: 20},
		{name: "at the backup's expired records", horizonMS: 150, timeMS: 0, expectedCursor: 10},
		{name: "at the restore", timeMS: 350, expectedCursor: 30},
		{name: "after the restore", timeMS: 450, expectedCursor: firstCursor + 10},
		{name: "whole backup expired", horizonMS: 450, timeMS: 0, expectedCursor: firstCursor + 10},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			follow := func(_ context.Context, afterCursor uint64, fromTip bool, handle func(record) error) error {
				if backupCursor < afterCursor && afterCursor < firstCursor {
					return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, BackupCursor: backupCursor}
				}
				for _, next := range records {
					if fromTip || next.cursor <= afterCursor {
						continue
					} else if next.timeMS < testCase.horizonMS {
						return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED}
					}
					return handle(next)
				}
				return handle(record{cursor: tipCursor, isHeartbeat: true})
			}
			if cursor, err := findCursorAtTime(t.Context(), follow, testCase.timeMS); err != nil ||
				cursor != testCase.expectedCursor {
				t.Errorf("findCursorAtTime(%d) = %d, %v; expected %d", testCase.timeMS, cursor, err,
					testCase.expectedCursor)
			}
		})
	}
}

// pausedShardService omits the status of shard 1 from its next omittedCount responses.
type pausedShardService struct {
	cervanev1connect.ClearingServiceClient
	omittedCount int
}

func (s *pausedShardService) GetClusterStatus(context.Context, *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	shard := &pb.ShardInfo{Shard: 1, Replicas: []*pb.ReplicaInfo{{Reachable: true}}}
	if s.omittedCount--; s.omittedCount < 0 {
		shard.Status = &pb.CoordinatorStatus{Shard: 1, HistoryStartMs: 100}
	}
	return &pb.ClusterStatus{Shards: []*pb.ShardInfo{shard}}, nil
}

// See journal/bugs/audit/audit-omits-open-day.md.
func TestHorizonReadWaitsForTheShardStatus(t *testing.T) {
	service := &pausedShardService{omittedCount: 2}
	follower := &Follower{api: &client.Client{ClearingServiceClient: service}, network: &pb.Network{RetentionMs: 500}}
	stream := groupStream{groupID: groupID{shard: 1}, follow: func(_ context.Context, _ uint64, _ bool, handle func(record) error) error {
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
