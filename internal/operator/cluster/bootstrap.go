package cluster

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// writeLocalPermits lets the new or restored groups of a local cluster start without Bootstrap.
func (l layout) writeLocalPermits(nodes []config.Node, permit *pb.StoredPermit) error {
	var writes errgroup.Group
	for _, node := range nodes {
		if node.ID.Role.IsReplicated() && !l.hasHosts() {
			directory := config.GetReplicaDirectory(l.getNodePath(node.ID, dataDirectoryName))
			writes.Go(func() error { return replica.WritePermit(directory, permit) })
		}
	}
	return writes.Wait()
}

// Bootstrap admits the machines, starts the groups of a new or restored cluster, and returns when every node is ready. It changes nothing in
// a group that has started.
func (a *Access) Bootstrap(ctx context.Context) error {
	if a.IsLocal() {
		return a.bootstrapNodes(ctx, a.Config.Settings.ListNodeIDs())
	}
	if err := a.SynchronizeMachines(ctx); err != nil {
		return err
	}
	if a.store.GetState().IsBootstrapped {
		for id, status := range a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs()) {
			if status.AwaitsBootstrap {
				return fmt.Errorf(`the cluster has started before, so %s has lost its data; restore a backup, or run "cervane cluster accept-loss %[1]s". `+
					`"cervane cluster restart" completes an interrupted addition`, id.GetGroupName())
			}
		}
		return a.WaitUntilReady(ctx)
	}
	if err := a.bootstrapNodes(ctx, a.Config.Settings.ListNodeIDs()); err != nil {
		return err
	}
	return a.changeState(ctx, "bootstrapped the cluster", func(next *machines.State) error {
		next.IsBootstrapped = true
		return nil
	})
}

// bootstrapNodes takes whole groups. A replica that misses a call still awaits it at the next poll.
func (a *Access) bootstrapNodes(ctx context.Context, ids []config.NodeID) error {
	firstIndex, err := a.layout.chooseAddedFirstIndex()
	if err != nil {
		return err
	}
	for {
		statuses := a.GetNodeStatuses(ctx, ids)
		isUnready := func(id config.NodeID) bool { return statuses[id] == nil || statuses[id].NotReadyReason != "" }
		if !slices.ContainsFunc(ids, isUnready) {
			return nil
		}
		var calls errgroup.Group
		for id, status := range statuses {
			if request := a.buildBootstrapRequest(id, statuses, firstIndex); status.AwaitsBootstrap && request != nil {
				calls.Go(func() error { return a.bootstrapReplica(ctx, id, request) })
			}
		}
		// The replica's status explains a lasting failure.
		_ = calls.Wait()
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return a.explainUnreadiness(ctx, ids)
		}
	}
}

// buildBootstrapRequest returns nil unless every replica of the group of id has answered. A peer that an interrupted
// command has permitted already starts at the first index of that command.
func (a *Access) buildBootstrapRequest(id config.NodeID, statuses map[config.NodeID]*pb.NodeStatus, firstIndex uint64) *pb.BootstrapRequest {
	for _, peer := range a.Config.ListNodes(id.Role, id.Group) {
		status := statuses[peer.ID]
		if status == nil {
			return nil
		}
		if status.AppliedIndex != 0 {
			firstIndex = status.AppliedIndex
		}
	}
	return &pb.BootstrapRequest{FirstIndex: firstIndex}
}

func (a *Access) bootstrapReplica(ctx context.Context, id config.NodeID, request *pb.BootstrapRequest) error {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	_, err := pb.NewAdminServiceClient(a.network.GetConnection(id)).Bootstrap(ctx, request)
	return err
}

// explainUnreadiness polls once more after the end of ctx, and returns nil if the nodes have become ready.
func (a *Access) explainUnreadiness(ctx context.Context, ids []config.NodeID) error {
	lastCtx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), 2*adminTimeout, context.Cause(ctx))
	defer cancel()
	return a.WaitUntilReady(lastCtx, ids...)
}
