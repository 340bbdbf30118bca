package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
)

// RemoveNode takes a gateway or a finder out of the cluster file, and returns when that node no longer answers. After a
// finder it restarts the gateways, which list the finders at their start. Each step may take timeout, and a repetition
// completes an interrupted call.
func (a *Access) RemoveNode(ctx context.Context, id config.NodeID, timeout time.Duration, onRestarted func(config.NodeID)) error {
	change := func(cluster *config.Cluster) error { return cluster.RemoveNode(id) }
	if err := change(a.Config.Clone()); err != nil {
		return err
	}
	// A node of release 0.4.0 could not start with a cluster file that has removed_nodes.
	if err := a.GetUpgradeState(ctx).CheckFinished(); err != nil {
		return err
	}
	if err := a.ChangeCluster(ctx, fmt.Sprint("remove ", id), change); err != nil {
		return err
	}
	if err := a.waitUntilSilent(ctx, id, timeout); err != nil || id.Role != config.RoleFinder {
		return err
	}
	gateways := slices.DeleteFunc(a.orderRestarts(ctx), func(other config.NodeID) bool { return other.Role != config.RoleGateway })
	return a.restartInOrder(ctx, gateways, timeout, onRestarted)
}

func (a *Access) waitUntilSilent(ctx context.Context, id config.NodeID, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); len(a.GetNodeStatuses(ctx, []config.NodeID{id})) > 0; {
		if time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("node %s has left the cluster file, but still answers; stop it, and repeat the command", id)
		}
	}
	return ctx.Err()
}

// stopRemovedNodes ends the processes that cluster no longer lists.
func (l *Local) stopRemovedNodes(cluster *config.Cluster) {
	for _, id := range l.GetSupervisedSettings().ListNodeIDs() {
		if _, err := cluster.GetNode(id); err != nil && (id.Role == config.RoleGateway || id.Role == config.RoleFinder) {
			l.getProcess(id).EndSupervision(true)
		}
	}
}
