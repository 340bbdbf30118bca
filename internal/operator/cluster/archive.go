package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// WaitUntilAttached returns when the log archive, if the cluster has one, holds every write that a group has confirmed.
func (a *Access) WaitUntilAttached(ctx context.Context) error {
	if a.Config.Settings.ArchiveCount == 0 {
		return nil
	}
	ids := slices.DeleteFunc(a.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool { return !id.Role.IsReplicated() })
	for err := checkAttached(ids, a.GetNodeStatuses(ctx, ids)); err != nil; err = checkAttached(ids, a.GetNodeStatuses(ctx, ids)) {
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
	return nil
}

func checkAttached(ids []config.NodeID, statuses map[config.NodeID]*pb.NodeStatus) error {
	// A deposed leader may still claim the role.
	leaders := map[string]*pb.NodeStatus{}
	for id, status := range statuses {
		if status.Leader && status.Term > leaders[id.GetGroupName()].GetTerm() {
			leaders[id.GetGroupName()] = status
		}
	}
	for _, id := range ids {
		switch archive := leaders[id.GetGroupName()].GetArchive(); {
		case archive == nil:
			return fmt.Errorf("%s has no leader that knows its log archive", id.GetGroupName())
		case archive.DetachmentReason != "":
			return fmt.Errorf("%s is detached from its log archive: %s", id.GetGroupName(), archive.DetachmentReason)
		}
	}
	return nil
}
