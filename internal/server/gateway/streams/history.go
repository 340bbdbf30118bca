package streams

import (
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkHistory refuses a cursor that the cluster with clusterID has issued for an entry that this cluster lacks.
// The ranges of two restored clusters' cursors can overlap, so the cursor alone does not show that.
func (s *Service) checkHistory(clusterID string, role config.Role, group uint32, cursor uint64) error {
	if clusterID == "" || clusterID == s.cluster.ID {
		return nil
	}
	name := config.NodeID{Role: role, Group: group}.GetGroupName()
	sharedCursor, position := s.cluster.GetLastSharedCursor(clusterID, name), pb.DecodeCursor(cursor)
	if position.AfterCursor < sharedCursor || cursor == sharedCursor {
		return nil
	}
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
		"cursor=%d of %s is from cluster_id=%.64q, but cluster_id=%q shares that history only up to cursor=%d",
		cursor, name, clusterID, s.cluster.ID, sharedCursor)
	rejection.BackupCursor = sharedCursor
	return rejection
}

// checkResumedBatch refuses a partial cursor unless the message after it, which has nextCursor, continues its batch. A
// group accepts the cursor before an entry that it has lost.
func checkResumedBatch(groupName string, cursor, nextCursor uint64) *pb.Error {
	batchCursor := pb.GetBatchCursor(cursor)
	if !pb.IsPartialCursor(cursor) || pb.GetBatchCursor(nextCursor) <= batchCursor {
		return nil
	}
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
		"%s: cursor=%d is in the batch at cursor=%d, which a restore or an accepted loss has undone", groupName, cursor, batchCursor)
	rejection.BackupCursor = batchCursor - 1
	return rejection
}
