package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RestartNodes restarts every node, one at a time, and stops at the first that
// is not ready again within nodeTimeout. It asks each node to exit, and relies
// on systemd or the local supervisor to start it. observe follows each restart.
func (a *Access) RestartNodes(ctx context.Context, nodeTimeout time.Duration, observe func(config.NodeID)) error {
	for _, id := range a.orderLeadersLast(ctx) {
		nodeContext, cancel := context.WithTimeout(ctx, nodeTimeout)
		err := a.restartNode(nodeContext, id)
		cancel()
		if err != nil {
			return fmt.Errorf("restart %s: %w", id, err)
		}
		observe(id)
	}
	return nil
}

// orderLeadersLast lets a group usually hand over its leadership only once.
func (a *Access) orderLeadersLast(ctx context.Context) []config.NodeID {
	var followers, leaders []config.NodeID
	ids := a.Config.Settings.ListNodeIDs()
	statuses := a.GetNodeStatuses(ctx, ids)
	for _, id := range ids {
		if statuses[id].GetLeader() {
			leaders = append(leaders, id)
		} else {
			followers = append(followers, id)
		}
	}
	return append(followers, leaders...)
}

func (a *Access) restartNode(ctx context.Context, id config.NodeID) error {
	var groupIDs []config.NodeID
	for _, member := range a.Config.ListNodes(id.Role, id.Group) {
		groupIDs = append(groupIDs, member.ID)
	}
	// With another member down, this restart would cost the group its quorum.
	if err := a.WaitUntilReady(ctx, groupIDs...); err != nil {
		return err
	}
	admin := pb.NewAdminServiceClient(a.network.GetConnection(id))
	previous, err := admin.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	if err != nil {
		return err
	}
	// The node may exit before it replies, so only a new start time counts.
	_, stopErr := admin.StopNode(ctx, &pb.StopNodeRequest{})
	for {
		status, err := admin.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
		if err == nil && status.StartedAtMs != previous.StartedAtMs {
			return a.WaitUntilReady(ctx, groupIDs...)
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("the node has not started again: %w", errors.Join(stopErr, err, ctx.Err()))
		}
	}
}
