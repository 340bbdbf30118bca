package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// versionRestorationTimeout covers an election.
const versionRestorationTimeout = 10 * time.Second

// LossDecision is the result of AcceptLoss for one group.
type LossDecision struct {
	Group string `json:"group"`
	// Evidence describes the writes that the group has lost or may have lost.
	Evidence string `json:"evidence"`
}

// AcceptLoss lets groups that are fenced continue from the most complete log that is left, and logs that decision in
// each. absentNames holds replicas and hosts that do not answer, and that the groups shall not await. Without
// groupNames, it concerns each group that awaits one of those. The decisions are valid even after an error.
func (a *Access) AcceptLoss(ctx context.Context, groupNames, absentNames []string) ([]LossDecision, error) {
	absentIDs, err := a.resolveReplicas(absentNames)
	if err != nil {
		return nil, err
	}
	for id := range a.GetNodeStatuses(ctx, absentIDs) {
		return nil, fmt.Errorf("node %s still answers; repair its network, or stop it before continuing without it", id)
	}
	groups, err := a.resolveGroups(groupNames, absentIDs)
	if err != nil {
		return nil, err
	}
	if a.isAtPreviousVersion(ctx) {
		ctx = replica.WithUnfinishedUpgrade(ctx)
	}
	decisions, groupErrors := make([]LossDecision, len(groups)), make([]error, len(groups))
	var calls sync.WaitGroup
	for index, group := range groups {
		calls.Go(func() {
			evidence, err := a.acceptGroupLoss(ctx, group, absentIDs)
			if err == nil {
				decisions[index] = LossDecision{Group: group.GetGroupName(), Evidence: evidence}
				// The group works in its copy's version too, and the cluster's status reports an unfinished upgrade.
				_ = a.RestoreGroupVersion(ctx, group)
			} else if len(groupNames) > 0 || !errors.Is(err, replica.ErrNoLoss) {
				groupErrors[index] = err
			}
		})
	}
	calls.Wait()
	decisions = slices.DeleteFunc(decisions, func(decision LossDecision) bool { return decision.Group == "" })
	// An earlier call may have been interrupted after its decision.
	return decisions, errors.Join(append(groupErrors, a.restoreStoredSettings(ctx))...)
}

// isAtPreviousVersion reports whether the newest version that any running replica has applied is that of the previous release.
func (a *Access) isAtPreviousVersion(ctx context.Context) bool {
	var version uint32
	for _, status := range a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs()) {
		version = max(version, status.AppliedVersion)
	}
	return version == machine.PreviousVersion
}

// ListLossGroups returns the groups that AcceptLoss concerns with the same arguments.
func (a *Access) ListLossGroups(groupNames, absentNames []string) ([]config.NodeID, error) {
	absentIDs, err := a.resolveReplicas(absentNames)
	if err != nil {
		return nil, err
	}
	return a.resolveGroups(groupNames, absentIDs)
}

func (a *Access) acceptGroupLoss(ctx context.Context, group config.NodeID, absentIDs []config.NodeID) (evidence string, err error) {
	var memberIDs []uint64
	for _, id := range absentIDs {
		if getGroupID(id) == group {
			memberIDs = append(memberIDs, uint64(id.Member))
		}
	}
	if a.sharesMachineWithArchive(group, absentIDs) {
		ctx = replica.WithAbsentArchive(ctx)
	}
	client := a.NewGroupClient(group.Role, group.Group)
	defer client.Close()
	// The last acceptance may have taken its term from clocks that were ahead. Its file only prevents a false report of
	// a later loss, so a failure to read or write it must not keep the group from continuing.
	termPath := a.layout.getAcceptedTermPath(a.Config.ID, group)
	content, _ := os.ReadFile(termPath)
	if term, err := strconv.ParseUint(string(content), 10, 53); err == nil {
		ctx = replica.WithAcceptedTerm(ctx, term)
	}
	if evidence, err = client.AcceptDataLoss(ctx, memberIDs...); err == nil {
		latest := slices.MaxFunc(client.GetStatus(ctx), func(left, right *pb.MemberStatus) int { return cmp.Compare(left.Term, right.Term) })
		_ = atomicfile.Write(termPath, strconv.AppendUint(nil, latest.Term, 10))
	}
	return evidence, err
}

// sharesMachineWithArchive reports whether one of ids is on the separate machine of the log archive of group.
func (a *Access) sharesMachineWithArchive(group config.NodeID, ids []config.NodeID) bool {
	archiveID, _ := a.Config.Settings.GetArchiveID(group)
	archive, err := a.Config.GetNode(archiveID)
	return err == nil && !a.IsLocal() && slices.ContainsFunc(a.Config.Nodes, func(node config.Node) bool {
		return node.GetHost() == archive.GetHost() && slices.Contains(ids, node.ID)
	})
}

func getGroupID(id config.NodeID) config.NodeID { return config.NodeID{Role: id.Role, Group: id.Group} }

// resolveReplicas returns, once each, the replicas that have one of names or run on a host with one.
func (a *Access) resolveReplicas(names []string) (ids []config.NodeID, err error) {
	for _, name := range names {
		// An invalid host matches no node.
		host, _ := config.NormalizeHost(name)
		isFound := false
		for _, node := range a.Config.Nodes {
			if !node.ID.Role.IsReplicated() || node.ID.String() != name && node.GetHost() != host {
				continue
			}
			if isFound = true; !slices.Contains(ids, node.ID) {
				ids = append(ids, node.ID)
			}
		}
		if !isFound {
			return nil, fmt.Errorf("--without %q: expected a replica of a ledger or shard of this cluster, or the host of one", name)
		}
	}
	return ids, nil
}

// resolveGroups returns the groups called names or, if there is none, those of replicaIDs.
func (a *Access) resolveGroups(names []string, replicaIDs []config.NodeID) (groups []config.NodeID, err error) {
	if len(names) > 0 {
		replicaIDs = nil
	}
	allIDs := a.Config.Settings.ListNodeIDs()
	for _, name := range names {
		index := slices.IndexFunc(allIDs, func(id config.NodeID) bool { return id.Role.IsReplicated() && id.GetGroupName() == name })
		if index < 0 {
			return nil, fmt.Errorf("group %q: expected a ledger-N or coordinator-N of this cluster", name)
		}
		replicaIDs = append(replicaIDs, allIDs[index])
	}
	for _, id := range replicaIDs {
		if !slices.Contains(groups, getGroupID(id)) {
			groups = append(groups, getGroupID(id))
		}
	}
	return groups, nil
}

// checkNotAwaited refuses the replacement of a replica whose log a running majority of its group awaits. Without such a
// majority no decision is possible yet, and the replicas demand it once the successors run. The same holds if they all
// depend on the log archive's copy, which then needs no decision if it is proven.
func (a *Access) checkNotAwaited(ctx context.Context, ids []config.NodeID) error {
	statuses := a.GetNodeStatuses(ctx, a.Config.Settings.ListNodeIDs())
	for _, id := range ids {
		runningCount, reason, isRebuilt := 0, "", true
		for peerID, status := range statuses {
			if getGroupID(peerID) != getGroupID(id) {
				continue
			}
			isRebuilt = isRebuilt && status.UsesArchiveCopy
			// A replica without a term belongs to a new group, or reports a loss by itself, unless it is a successor.
			peer, _ := a.Config.GetNode(peerID)
			isSuccessor := peer.Generation > 0 && a.store.GetState().IsBootstrapped
			if runningCount++; (status.Term > 0 || isSuccessor) && slices.Contains(status.AwaitedMemberIds, uint64(id.Member)) {
				reason = max(reason, fmt.Sprintf("%s is %s", peerID, status.NotReadyReason))
			}
		}
		if node, err := a.Config.GetNode(id); err == nil && reason != "" && !isRebuilt && 2*runningCount > a.Config.Settings.ReplicaCount {
			return fmt.Errorf("%s awaits %s, so replacing it can lose confirmed writes (%s). If its disk is lost for good, "+
				`run "cervane cluster accept-loss --without %s", which covers its whole host, and then repeat this command`,
				id.GetGroupName(), id, reason, node.GetHost())
		}
	}
	return nil
}

// RestoreGroupVersion raises a group whose copy precedes the end of the upgrade, if another group shows that end.
func (a *Access) RestoreGroupVersion(ctx context.Context, group config.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, versionRestorationTimeout)
	defer cancel()
	allIDs := slices.DeleteFunc(a.Config.Settings.ListNodeIDs(), func(id config.NodeID) bool { return !id.Role.IsReplicated() })
	memberIDs := slices.DeleteFunc(slices.Clone(allIDs), func(id config.NodeID) bool { return getGroupID(id) != group })
	isUpgraded := func(status *pb.NodeStatus) bool { return status.AppliedVersion >= machine.NewestVersion }
	hasUpgradedNode := func(ids []config.NodeID) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(a.GetNodeStatuses(ctx, ids))), isUpgraded)
	}
	if hasUpgradedNode(memberIDs) || !hasUpgradedNode(allIDs) {
		return nil
	}
	for {
		isFinished, err := a.raiseVersions(ctx, memberIDs, a.GetNodeStatuses(ctx, memberIDs))
		if isFinished {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("raise %s to version=%d: %w", group.GetGroupName(), machine.NewestVersion, cmp.Or(err, ctx.Err()))
		}
	}
}

// CheckBackupFile fails if the operator's directory does not describe the cluster's continuous backup, as in a copy of
// that directory from before "backup enable".
func (a *Access) CheckBackupFile(ctx context.Context) error { return a.checkBackupFile(ctx, false) }

// CheckBackupRunning is CheckBackupFile, and also fails if the cluster has no continuous backup any more.
func (a *Access) CheckBackupRunning(ctx context.Context) error { return a.checkBackupFile(ctx, true) }

func (a *Access) checkBackupFile(ctx context.Context, needsBackup bool) error {
	if a.IsLocal() {
		return nil
	}
	view, err := a.machines.RefreshState(ctx)
	if err != nil {
		return fmt.Errorf("ask the machines for the continuous backup: %w", err)
	}
	if needsBackup && view.State.SecretDigests[config.BackupFileName] == nil {
		return errors.New("the cluster has no continuous backup")
	}
	directory := a.layout.getOperatorCredentials()
	if view.State.SecretDigests[config.BackupFileName] != nil && view.State.ReadCurrentSecret(directory, config.BackupFileName) == nil {
		return fmt.Errorf("the cluster has a continuous backup that %s does not describe; copy %s/ from the operator's directory "+
			"that enabled it, or from a controller", filepath.Join(directory, config.BackupFileName), filepath.Base(directory))
	}
	return nil
}
