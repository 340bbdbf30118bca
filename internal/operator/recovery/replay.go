package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// replayedGroup is a group whose store has a snapshot of its state in the backup.
type replayedGroup struct {
	id         config.NodeID
	store      *storage.Store
	position   core.Position
	entryCount int
	movedDays  []MovedDay
}

// replayedState holds each group of a backup.State, in the order of config.Settings.ListGroups.
type replayedState struct {
	// settings are those that the groups have stored, with the local keys of the backup's cluster file.
	settings  config.Settings
	groups    []replayedGroup
	directory string
}

// replayState applies the entries of every group to its snapshot. The caller closes the result.
func (b *Backup) replayState(ctx context.Context, state *backup.State) (_ *replayedState, err error) {
	ids := slices.DeleteFunc(state.Cluster.Settings.ListGroups(), func(id config.NodeID) bool {
		return !slices.ContainsFunc(state.Groups, func(groupCopy backup.GroupCopy) bool { return groupCopy.Group == id.GetGroupName() })
	})
	replayed := &replayedState{groups: make([]replayedGroup, len(ids))}
	if replayed.directory, err = os.MkdirTemp(b.workDirectory, "replay-"); err != nil {
		return nil, err
	}
	replays, ctx := errgroup.WithContext(ctx)
	replays.SetLimit(runtime.GOMAXPROCS(0))
	for _, groupCopy := range state.Groups {
		index := slices.IndexFunc(ids, func(id config.NodeID) bool { return id.GetGroupName() == groupCopy.Group })
		group := &replayed.groups[index]
		group.id = ids[index]
		replays.Go(func() error {
			if err := group.replayCopy(ctx, state.Cluster, groupCopy, replayed.directory); err != nil {
				return fmt.Errorf("replay %s: %w", groupCopy.Group, err)
			}
			return nil
		})
	}
	if err = replays.Wait(); err == nil {
		err = replayed.selectSettings(state.Cluster.Settings)
	}
	if err != nil {
		return nil, errors.Join(err, replayed.Close())
	}
	return replayed, nil
}

func (g *replayedGroup) replayCopy(ctx context.Context, cluster *config.Cluster, groupCopy backup.GroupCopy, parentDirectory string) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	g.store, err = storage.Open(storage.Options{
		Directory: filepath.Join(parentDirectory, groupCopy.Group), Group: groupCopy.Group, Member: 1, FastHistory: cluster.Settings.FastHistory,
	})
	if err != nil {
		return err
	}
	if err := g.installSnapshot(groupCopy); err != nil {
		return err
	}
	stateMachine, migration := node.NewStateMachine(cluster, g.id)
	applier, err := core.NewApplier(core.ApplierConfig{StateMachine: stateMachine, Migration: migration, MaxVersion: machine.NewestVersion}, g.store)
	if err != nil {
		return err
	}
	err = groupCopy.ReadEntries(func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			if err := applier.ReplayEntry(entry); err != nil {
				return err
			}
		}
		g.entryCount += len(entries)
		return ctx.Err()
	})
	if err == nil && g.id.Role == config.RoleLedger {
		err = g.readMovedDays(stateMachine)
	}
	if g.position = applier.GetPosition(); err != nil || g.entryCount == 0 {
		return err
	}
	return applier.BeginSnapshot()()
}

func (g *replayedGroup) readMovedDays(ledger machine.StateMachine) error {
	encoded, err := ledger.Query(machine.Request{Caller: machine.RoleAdmin, Payload: pb.Encode(dayStateQuery)})(g.store.GetQueryReader())
	if err != nil {
		return err
	}
	result := &pb.LedgerQueryResult{}
	if err := result.UnmarshalVT(encoded); err != nil {
		return err
	}
	if result.Error != nil {
		return result.Error
	}
	g.movedDays = selectMovedDays(g.id.Group, result)
	return nil
}

func (g *replayedGroup) installSnapshot(groupCopy backup.GroupCopy) error {
	if groupCopy.OpenSnapshot == nil {
		return nil
	}
	snapshot, err := groupCopy.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	staged, err := g.store.ImportSnapshot(bufio.NewReader(snapshot))
	if err != nil {
		return err
	}
	return g.store.InstallSnapshot(staged)
}

// selectSettings takes the latest revision that a group has stored. The file may hold a change that was not stored yet.
func (s *replayedState) selectSettings(fileSettings config.Settings) (err error) {
	var latest *pb.GroupSettings
	for _, group := range s.groups {
		if group.position.Settings.GetRevision() > latest.GetRevision() {
			latest = group.position.Settings
		}
	}
	// Format 1 stored no settings.
	if s.settings = fileSettings; latest == nil {
		return nil
	}
	if s.settings, err = fileSettings.WithStoredValues(latest.Values); err != nil {
		return err
	}
	for _, id := range s.settings.ListGroups() {
		if s.findGroup(id) == nil {
			return fmt.Errorf("the stored settings list %s, which the backup lacks", id.GetGroupName())
		}
	}
	return nil
}

// findGroup returns the group of a replica, or nil.
func (s *replayedState) findGroup(replica config.NodeID) *replayedGroup {
	for index, group := range s.groups {
		if group.id.GetGroupName() == replica.GetGroupName() {
			return &s.groups[index]
		}
	}
	return nil
}

// Close removes the stores.
func (s *replayedState) Close() (err error) {
	for _, group := range s.groups {
		if group.store != nil {
			err = errors.Join(err, group.store.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}
