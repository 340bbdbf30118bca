package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// fileReloadTimeout is several times the interval at which a node reloads its cluster file.
	fileReloadTimeout = 5 * time.Second
	// settingsReadTimeout covers several elections.
	settingsReadTimeout = 30 * time.Second
)

// StoreSettings logs the settings of the operator's cluster file in every group
// that has other ones. They take effect at once. It changes nothing if a key is
// fixed, or if a running node's cluster file lacks the new values, which would
// leave that node unready. Repeating the call completes an interrupted one.
func (a *Access) StoreSettings(ctx context.Context) error {
	return a.storeSettings(ctx, a.Config.Settings)
}

// storeSettings takes the settings of the operator's cluster file, with or without the nodes that it adds.
func (a *Access) storeSettings(ctx context.Context, settings config.Settings) error {
	groups := settings.ListGroups()
	storedByGroup, err := a.getGroupSettings(ctx, groups)
	if err != nil {
		return err
	}
	var revision uint64
	isChanged := false
	for _, group := range storedByGroup {
		stored, err := a.decodeSettings(group)
		if err != nil {
			return err
		}
		revision = max(revision, group.Revision)
		isChanged = isChanged || settings.CompareWithStored(stored) != nil
	}
	if !isChanged {
		return nil
	}
	if err := settings.Validate(); err != nil {
		return fmt.Errorf("%s: %w", a.ClusterFile, err)
	}
	if err := a.waitForClusterFiles(ctx); err != nil {
		return err
	}
	request := &pb.ProposeSettingsRequest{Revision: revision + 1, Values: settings.ListStoredValues()}
	var changes errgroup.Group
	for _, id := range groups {
		changes.Go(func() error { return a.storeGroupSettings(ctx, id, request) })
	}
	return changes.Wait()
}

// GetStoredSettings returns the settings in force, with the local keys of the
// operator's file. It fails if that file differs from them in a fixed key.
func (a *Access) GetStoredSettings(ctx context.Context) (config.Settings, error) {
	stored, err := a.readStoredSettings(ctx)
	if addedIDs := listAddedIDs(stored, a.Config.Settings); err == nil && len(addedIDs) > 0 {
		err = fmt.Errorf(`the addition of %s is incomplete; complete it with "cervane cluster restart"`, addedIDs[0])
	}
	return stored, err
}

func (a *Access) storeSettingsWithin(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.StoreSettings(ctx)
}

// readStoredSettings accepts a file that adds nodes.
func (a *Access) readStoredSettings(ctx context.Context) (config.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, settingsReadTimeout)
	defer cancel()
	group, err := a.waitForGroupSettings(ctx, config.NodeID{Role: config.RoleLedger, Group: 1})
	if err != nil {
		return config.Settings{}, err
	}
	return a.decodeSettings(group)
}

// readLargestSettings returns the settings with the most nodes, among stored and those of its groups. It asks an added
// group only once another has stored it, because a new group starts with the settings of the cluster file.
func (a *Access) readLargestSettings(ctx context.Context, stored config.Settings) (config.Settings, error) {
	storedByGroup, err := a.getGroupSettings(ctx, stored.ListGroups())
	if err != nil {
		return stored, err
	}
	for _, group := range storedByGroup {
		other, err := a.decodeSettings(group)
		if err != nil {
			return stored, err
		}
		if len(listAddedIDs(stored, other)) > 0 {
			return a.readLargestSettings(ctx, other)
		}
	}
	return stored, nil
}

// restoreStoredSettings gives the latest revision to each serving group that has lost it.
func (a *Access) restoreStoredSettings(ctx context.Context) error {
	groups := a.Config.Settings.ListGroups()
	storedByGroup := concurrent.MapItems(groups, func(id config.NodeID) *pb.GroupSettings {
		group := a.NewGroupClient(id.Role, id.Group)
		defer group.Close()
		return findLeaderSettings(group.GetStatus(ctx))
	})
	latest := slices.MaxFunc(storedByGroup, func(left, right *pb.GroupSettings) int { return cmp.Compare(left.GetRevision(), right.GetRevision()) })
	for index, id := range groups {
		if own := storedByGroup[index]; own != nil && own.Revision < latest.Revision {
			if err := a.restoreGroupSettings(ctx, id, own, latest); err != nil {
				return fmt.Errorf(`%w; restore the settings of %s with "cervane cluster restart"`, err, id.GetGroupName())
			}
		}
	}
	return nil
}

func (a *Access) restoreGroupSettings(ctx context.Context, id config.NodeID, own, latest *pb.GroupSettings) error {
	before, beforeErr := a.decodeSettings(own)
	after, afterErr := a.decodeSettings(latest)
	// A group that continues empty starts with the cluster file, which may add nodes that no other group has stored.
	if err := cmp.Or(beforeErr, afterErr); err != nil || after.CompareWithStored(before) == nil || len(listAddedIDs(after, before)) > 0 {
		return err
	}
	storeContext, cancel := context.WithTimeout(ctx, settingsReadTimeout)
	defer cancel()
	err := a.storeGroupSettings(storeContext, id, &pb.ProposeSettingsRequest{Revision: latest.Revision, Values: latest.Values})
	if err != nil || id.Role != config.RoleCoordinator || after.LedgerCount == before.LedgerCount {
		return err
	}
	// A shard follows the ledgers that it knew at its start.
	memberIDs := slices.DeleteFunc(a.orderRestarts(ctx), func(member config.NodeID) bool { return getGroupID(member) != getGroupID(id) })
	return a.restartInOrder(ctx, memberIDs, settingsReadTimeout, func(config.NodeID) {})
}

// findLeaderSettings returns nil unless the group has a leader that serves.
func findLeaderSettings(statuses []*pb.MemberStatus) *pb.GroupSettings {
	for _, member := range statuses {
		if member.Role == pb.MemberRole_MEMBER_ROLE_LEADER && !member.Fenced && member.Settings != nil {
			return member.Settings
		}
	}
	return nil
}

// OpenRunning is Open for a command that acts on the settings of a running
// cluster: the result's Config has the stored ones.
func OpenRunning(ctx context.Context, path string) (*Access, error) {
	access, err := Open(path)
	if err != nil {
		return nil, err
	}
	access.WaitForLookups(ctx)
	running := *access.Config
	running.Settings, err = access.GetStoredSettings(ctx)
	if err != nil {
		access.Close()
		return nil, err
	}
	access.Config = &running
	return access, nil
}

func (a *Access) decodeSettings(group *pb.GroupSettings) (config.Settings, error) {
	stored, err := a.Config.Settings.WithStoredValues(group.Values)
	if err != nil {
		return config.Settings{}, err
	}
	if err := stored.ValidateGrowth(a.Config.Settings); err != nil {
		return config.Settings{}, fmt.Errorf("%s contradicts the stored settings: %w", a.ClusterFile, err)
	}
	return stored, nil
}

func (a *Access) getGroupSettings(ctx context.Context, groups []config.NodeID) ([]*pb.GroupSettings, error) {
	storedByGroup := make([]*pb.GroupSettings, len(groups))
	var reads errgroup.Group
	for index, id := range groups {
		reads.Go(func() (err error) {
			storedByGroup[index], err = a.waitForGroupSettings(ctx, id)
			return err
		})
	}
	return storedByGroup, reads.Wait()
}

// waitForGroupSettings reads from the leader, because a member that replays its
// log reports an earlier revision.
func (a *Access) waitForGroupSettings(ctx context.Context, id config.NodeID) (*pb.GroupSettings, error) {
	group := a.NewGroupClient(id.Role, id.Group)
	defer group.Close()
	for {
		if stored := findLeaderSettings(group.GetStatus(ctx)); stored != nil {
			return stored, nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return nil, fmt.Errorf("read the stored settings: %s has no leader: %w",
				id.GetGroupName(), context.Cause(ctx))
		}
	}
}

// waitForClusterFiles returns when each node that answers has loaded the operator's settings.
func (a *Access) waitForClusterFiles(ctx context.Context) error {
	for deadline := time.Now().Add(fileReloadTimeout); ; {
		err := a.compareClusterFiles(ctx)
		if err == nil || time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, pollInterval) {
			return err
		}
	}
}

func (a *Access) compareClusterFiles(ctx context.Context) error {
	ids := a.Config.Settings.ListNodeIDs()
	statuses := a.GetNodeStatuses(ctx, ids)
	for _, id := range ids {
		if statuses[id] == nil {
			continue
		}
		file, err := a.Config.Settings.WithStoredValues(statuses[id].FileSettings)
		if err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
		if key, differs := file.FindDifferingKey(a.Config.Settings); differs {
			return fmt.Errorf("the cluster file of %s differs from %s in %s; see \"cervane machine list\"",
				id, a.ClusterFile, key)
		}
	}
	return nil
}

// storeGroupSettings offers request to each member, of which only the leader accepts it.
func (a *Access) storeGroupSettings(ctx context.Context, id config.NodeID, request *pb.ProposeSettingsRequest) error {
	for {
		var problems []error
		for _, member := range a.Config.ListNodes(id.Role, id.Group) {
			callContext, cancel := context.WithTimeout(ctx, adminTimeout)
			_, err := pb.NewAdminServiceClient(a.network.GetConnection(member.ID)).ProposeSettings(callContext, request)
			cancel()
			problems = append(problems, err)
		}
		stored, err := a.waitForGroupSettings(ctx, id)
		if err == nil && stored.Revision >= request.Revision {
			return a.checkStoredValues(id, stored, request)
		}
		if err != nil || !wait.SleepUnlessDone(ctx, 4*pollInterval) {
			return fmt.Errorf("store revision %d of the settings in %s: %w",
				request.Revision, id.GetGroupName(), errors.Join(append(problems, cmp.Or(err, context.Cause(ctx)))...))
		}
	}
}

// checkStoredValues detects a concurrent change that took the revision first.
func (a *Access) checkStoredValues(id config.NodeID, group *pb.GroupSettings, request *pb.ProposeSettingsRequest) error {
	stored, storedErr := a.Config.Settings.WithStoredValues(group.Values)
	requested, requestedErr := a.Config.Settings.WithStoredValues(request.Values)
	err := cmp.Or(storedErr, requestedErr)
	if err == nil {
		err = requested.CompareWithStored(stored)
	}
	if err != nil {
		return fmt.Errorf("%s received another change at the same time; repeat the command: %w", id.GetGroupName(), err)
	}
	return nil
}
