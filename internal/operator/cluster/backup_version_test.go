package cluster

import (
	"context"
	"errors"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// versionedShard has the version that each member reports, or 0 if it is unreachable. Its first member leads.
type versionedShard []uint32

func (s versionedShard) GetStatus(context.Context) (statuses []*pb.MemberStatus) {
	for _, version := range s {
		statuses = append(statuses, &pb.MemberStatus{Version: version})
	}
	return statuses
}

func (s versionedShard) Execute(context.Context, []byte, replica.Priority) ([]byte, error) {
	if s[0] < machine.NewestVersion {
		return nil, errors.New("no reply within the submit timeout")
	}
	return pb.Encode(&pb.CoordinatorResponse{IsAdmissionHeld: true}), nil
}

func TestBackupSendsNoHoldToAShardOfAnEarlierVersion(t *testing.T) {
	const newest = machine.NewestVersion
	for _, testCase := range []struct {
		shard            versionedShard
		isHeld, hasError bool
	}{
		{shard: versionedShard{3, 3, 3}},
		{shard: versionedShard{newest - 1, newest - 1, 0}},
		{shard: versionedShard{newest, newest - 1, 0}, isHeld: true},
		{shard: versionedShard{0, 0, 0}, hasError: true},
	} {
		isHeld, err := beginHold(t.Context(), testCase.shard)
		if isHeld != testCase.isHeld || (err != nil) != testCase.hasError {
			t.Errorf("is_held=%t with error=%v, expected %+v", isHeld, err, testCase)
		}
	}
}
