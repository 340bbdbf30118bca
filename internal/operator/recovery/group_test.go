package recovery

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/replication/archivestore"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWaitUntilLoadedAwaitsARestartingReplicaButNoAbsentOne(t *testing.T) {
	last := archivestore.Position{Index: 9, Term: 2}
	buildStatuses := func(reachableCount int, position archivestore.Position) []*pb.MemberStatus {
		statuses := []*pb.MemberStatus{{MemberId: 1}, {MemberId: 2}, {MemberId: 3}}
		for _, status := range statuses[:reachableCount] {
			status.Role, status.LastIndex, status.LastTerm = pb.MemberRole_MEMBER_ROLE_FOLLOWER, position.Index, position.Term
		}
		return statuses
	}
	// Member 2 restarts during the first poll, and member 3 is absent throughout.
	pollCount := 0
	getStatuses := func(context.Context) []*pb.MemberStatus {
		pollCount++
		return buildStatuses(min(pollCount, 2), last)
	}
	err := waitUntilLoaded(t.Context(), getStatuses, buildStatuses(2, archivestore.Position{}), last)
	if err != nil || pollCount != 2 {
		t.Errorf("err=%v and poll_count=%d, expected nil and 2", err, pollCount)
	}
}
