package cluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// UpgradeState is a cluster's progress towards machine.NewestVersion. It covers the nodes that have answered.
type UpgradeState struct {
	// OldNodes run a build that does not support the version.
	OldNodes []config.NodeID
	// PendingReplicas support the version, and have applied only entries of earlier ones.
	PendingReplicas []config.NodeID
	// OldMachines run a daemon of an earlier release. It is empty without PendingReplicas.
	OldMachines []string
}

// NewUpgradeState evaluates the statuses of ids.
func NewUpgradeState(ids []config.NodeID, statuses map[config.NodeID]*pb.NodeStatus) UpgradeState {
	var state UpgradeState
	for _, id := range ids {
		switch status := statuses[id]; {
		case status == nil:
		case status.SupportedVersion < machine.NewestVersion:
			state.OldNodes = append(state.OldNodes, id)
		case status.NotReadyReason == "" && status.AppliedVersion != 0 && status.AppliedVersion < machine.NewestVersion:
			state.PendingReplicas = append(state.PendingReplicas, id)
		}
	}
	return state
}

// GetUpgradeState asks every node, and during an upgrade every machine.
func (a *Access) GetUpgradeState(ctx context.Context) UpgradeState {
	ids := a.Config.Settings.ListNodeIDs()
	state := NewUpgradeState(ids, a.GetNodeStatuses(ctx, ids))
	if a.IsLocal() || len(state.PendingReplicas) == 0 {
		return state
	}
	// A machine that does not answer loads the installed binary when its daemon starts again.
	if view, err := a.machines.PollJoinedMachines(ctx); err == nil {
		for _, host := range view.State.ListHosts() {
			if status := view.Statuses[host]; status != nil && status.SupportedVersion < machine.NewestVersion {
				state.OldMachines = append(state.OldMachines, host)
			}
		}
	}
	return state
}

// CheckFinished returns nil if no step of an upgrade remains, and otherwise an error that names the next step.
func (s UpgradeState) CheckFinished() error {
	if len(s.OldNodes) > 0 {
		return fmt.Errorf(`the upgrade is not finished: nodes %v run an earlier release; install this one on their `+
			`machines, and run "cervane cluster restart"`, s.OldNodes)
	}
	if len(s.OldMachines) > 0 {
		return fmt.Errorf(`the upgrade is not finished: the daemons of machines %v run an earlier release; on one at a time, `+
			`install this one, run "systemctl restart cervane", and wait for "cervane cluster status --wait 5m"`, s.OldMachines)
	}
	if len(s.PendingReplicas) > 0 {
		return errors.New(`the upgrade is not finished: the groups follow the rules of the previous release ` +
			`until "cervane cluster finish-upgrade"`)
	}
	return nil
}

// FinishUpgrade raises every group to machine.NewestVersion, after which no earlier build can open its data. It raises
// none unless every node is ready, and it and every daemon support that version. A repetition completes an interrupted call.
func (a *Access) FinishUpgrade(ctx context.Context) error {
	if err := a.WaitUntilReady(ctx); err != nil {
		return err
	}
	if state := a.GetUpgradeState(ctx); len(state.OldMachines) > 0 {
		return state.CheckFinished()
	}
	ids := a.Config.Settings.ListNodeIDs()
	for lastErr := error(nil); ; {
		statuses := a.GetNodeStatuses(ctx, ids)
		if state := NewUpgradeState(ids, statuses); len(state.OldNodes) > 0 {
			return state.CheckFinished()
		}
		isFinished, err := a.raiseVersions(ctx, ids, statuses)
		if isFinished {
			return nil
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("raise the groups to version=%d: %w", machine.NewestVersion, errors.Join(lastErr, ctx.Err()))
		}
	}
}

// raiseVersions sends RaiseVersion to each leader below machine.NewestVersion, provided that statuses has all of ids.
func (a *Access) raiseVersions(
	ctx context.Context, ids []config.NodeID, statuses map[config.NodeID]*pb.NodeStatus,
) (isFinished bool, err error) {
	for _, id := range ids {
		if statuses[id] == nil {
			return false, fmt.Errorf("%s is unreachable", id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	isFinished = true
	for _, id := range ids {
		if !id.Role.IsReplicated() || statuses[id].AppliedVersion >= machine.NewestVersion {
			continue
		}
		isFinished = false
		if !statuses[id].Leader {
			continue
		}
		admin := pb.NewAdminServiceClient(a.network.GetConnection(id))
		if _, raiseErr := admin.RaiseVersion(ctx, &pb.RaiseVersionRequest{}); raiseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", id, raiseErr))
		}
	}
	return isFinished, err
}

// checkRollingUpgrade refuses a cluster that runs a release before the previous one, whose groups would refuse every
// command of a restarted node.
func (a *Access) checkRollingUpgrade(ctx context.Context) error {
	group := a.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	return checkRunningVersion(group.GetStatus(ctx))
}

func checkRunningVersion(statuses []*pb.MemberStatus) error {
	for _, status := range statuses {
		if status.Role == pb.MemberRole_MEMBER_ROLE_LEADER && status.Version < machine.PreviousVersion {
			return fmt.Errorf("ledger-1 runs state-machine version=%d, expected at least %d: finish the upgrade to release "+
				"0.5.0 first, or stop every node and start it on the new binary", status.Version, machine.PreviousVersion)
		}
	}
	return nil
}
