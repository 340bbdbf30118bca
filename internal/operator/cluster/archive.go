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
	return WaitUntilAttached(ctx, ids, a.GetNodeStatuses)
}

// WaitUntilAttached returns when the groups of the replicas ids report, in one poll, that they are attached.
func WaitUntilAttached(
	ctx context.Context, ids []config.NodeID, getStatuses func(context.Context, []config.NodeID) map[config.NodeID]*pb.NodeStatus,
) error {
	for {
		err := checkAttached(ids, getStatuses(ctx, ids))
		if err == nil {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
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
