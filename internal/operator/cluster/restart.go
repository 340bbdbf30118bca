package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RestartNodes calls StoreSettings or completes an interrupted AddNodes, restarts every node, one at a time, and stops
// at the first that is not ready again within nodeTimeout.
//
// It asks each node to exit, and relies
// on its machine's daemon or the local supervisor to start it. observe follows each restart.
func (a *Access) RestartNodes(ctx context.Context, nodeTimeout time.Duration, observe func(config.NodeID)) error {
	if err := a.checkRollingUpgrade(ctx); err != nil {
		return err
	}
	if !a.IsLocal() {
		if err := a.storeEdit(ctx); err != nil {
			return err
		}
	}
	stored, err := a.readStoredSettings(ctx)
	if err != nil {
		return err
	}
	if len(listAddedIDs(stored, a.Config.Settings)) > 0 {
		err = a.completeGrowth(ctx, stored,
			Addition{StartTimeout: nodeTimeout, NodeTimeout: nodeTimeout, OnRestarted: func(config.NodeID) {}})
	} else {
		err = a.storeSettingsWithin(ctx, nodeTimeout)
	}
	if err != nil {
		return err
	}
	return a.restartInOrder(ctx, a.orderRestarts(ctx), nodeTimeout, observe)
}

func (a *Access) restartInOrder(
	ctx context.Context, ids []config.NodeID, nodeTimeout time.Duration, observe func(config.NodeID),
) error {
	for _, id := range ids {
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

// orderRestarts goes role by role, from the ledgers to the gateways, so that a node's queries reach only builds that
// are at least as new. Within a role the leaders are last, so that a group usually hands over its leadership only once.
func (a *Access) orderRestarts(ctx context.Context) []config.NodeID {
	roles := []config.Role{config.RoleLedger, config.RoleCoordinator, config.RoleFinder, config.RoleGateway, config.RoleArchive}
	ids := a.Config.Settings.ListNodeIDs()
	statuses := a.GetNodeStatuses(ctx, ids)
	getRank := func(id config.NodeID) int {
		rank := 2 * slices.Index(roles, id.Role)
		if statuses[id].GetLeader() {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(ids, func(left, right config.NodeID) int { return getRank(left) - getRank(right) })
	return ids
}

func (a *Access) restartNode(ctx context.Context, id config.NodeID) error {
	var groupIDs []config.NodeID
	for _, member := range a.Config.ListNodes(id.Role, id.Group) {
		groupIDs = append(groupIDs, member.ID)
	}
	// With another member down or stalled, this restart would cost the group its quorum.
	if err := a.WaitUntilReady(ctx, groupIDs...); err != nil {
		return err
	}
	if id.Role.IsReplicated() {
		if err := a.waitForNewEntry(ctx, groupIDs); err != nil {
			return err
		}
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

// waitForNewEntry returns once each of memberIDs has written and applied an
// entry that was committed after the call began. Readiness reports a hung disk
// only after a timeout.
func (a *Access) waitForNewEntry(ctx context.Context, memberIDs []config.NodeID) error {
	var commitIndex uint64
	for _, status := range a.GetNodeStatuses(ctx, memberIDs) {
		commitIndex = max(commitIndex, status.CommitIndex)
	}
	// The next entry may be on a disk already.
	expectedIndex := commitIndex + 2
	for pendingIDs := slices.Clone(memberIDs); ; {
		statuses := a.GetNodeStatuses(ctx, pendingIDs)
		pendingIDs = slices.DeleteFunc(pendingIDs, func(id config.NodeID) bool {
			return statuses[id].GetAppliedIndex() >= expectedIndex && statuses[id].GetNotReadyReason() == ""
		})
		if len(pendingIDs) == 0 {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("members %v have not applied index=%d: %w", pendingIDs, expectedIndex, context.Cause(ctx))
		}
	}
}
