package recovery

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

// maxClockError is how far the clock of a restore may be behind that of its backup.
const maxClockError = time.Minute

// Restore writes a new cluster with a state of the backup into a directory that is empty or absent: a local one, or one
// for the deployment's hosts if it has any. The deployment's empty options are those of the cluster that was backed up.
//
// The state is a consistent cut, so the cluster continues as after a power loss, and no cycle is split. It has a new
// ID, authority and token key, so no old disk, node, token or page token is accepted. Its logs skip every cursor that
// was used after the state. Its ledgers move no money until an operator resumes them.
func (b *Backup) Restore(ctx context.Context, state *backup.State, directory string, deployment cluster.Deployment) (restored *config.Cluster, err error) {
	err = atomicfile.CreateDirectory(directory, config.ClusterFileName, func(staging string) error {
		replayed, err := b.replayState(ctx, state)
		if err != nil {
			return err
		}
		defer replayed.Close()
		if b.Version == 2 {
			if err := replayed.limitBusinessDates(); err != nil {
				return err
			}
		}
		ancestor := config.Ancestor{ClusterID: b.ClusterID, LastCursors: map[string]uint64{}}
		var lastCursor uint64
		for _, group := range replayed.groups {
			ancestor.LastCursors[group.id.GetGroupName()] = group.position.GetCursor()
			lastCursor = max(lastCursor, group.position.GetCursor())
		}
		restoration := cluster.Restoration{
			Settings: replayed.settings, Ancestors: append(slices.Clone(state.Cluster.Ancestors), ancestor),
			Deployment: deployment.InheritOptions(state.Cluster, state.DataDirectory, state.BindHost),
		}
		if restoration.FirstIndex, err = b.reserveFirstIndex(ctx, state.Time, lastCursor, time.Now()); err != nil {
			return err
		}
		var replicaDirectories map[config.NodeID]string
		if restored, replicaDirectories, err = restoration.WriteFiles(staging); err != nil {
			return err
		}
		writes, ctx := errgroup.WithContext(ctx)
		writes.SetLimit(runtime.GOMAXPROCS(0))
		for id, replicaDirectory := range replicaDirectories {
			writes.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				options := storage.Options{Directory: replicaDirectory, Group: id.GetGroupName(), Member: uint64(id.Member)}
				return writeReplica(replayed.findGroup(id).store, options, restoration.FirstIndex)
			})
		}
		return writes.Wait()
	})
	return restored, err
}

// checkStateTime fails for a state that a restore at now refuses.
func checkStateTime(stateTime, now time.Time) error {
	if now.Before(stateTime.Add(-maxClockError)) {
		return fmt.Errorf("this machine's time=%s precedes the backup's captured_at=%s; correct its clock",
			now.UTC().Format(time.RFC3339), stateTime.UTC().Format(time.RFC3339))
	}
	return nil
}

// chooseFirstIndex returns the first index of logs that are restored at now.
func (b *Backup) chooseFirstIndex(ctx context.Context, lastCursor uint64, now time.Time) (uint64, error) {
	content, err := b.objects.GetObject(ctx, cluster.UsedIndexFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read the backup's %s: %w", cluster.UsedIndexFileName, err)
	}
	// A damaged record says as little as a deleted one, and only a restore on a slow clock needs it.
	var record cluster.UsedIndexRecord
	_ = json.Unmarshal(content, &record)
	record.UsedIndex = max(record.UsedIndex, lastCursor)
	return record.ChooseFirstIndex(now)
}

// reserveFirstIndex is chooseFirstIndex, and records the result in the backup for later restores.
func (b *Backup) reserveFirstIndex(ctx context.Context, stateTime time.Time, lastCursor uint64, now time.Time) (uint64, error) {
	if err := checkStateTime(stateTime, now); err != nil {
		return 0, err
	}
	firstIndex, err := b.chooseFirstIndex(ctx, lastCursor, now)
	if err == nil {
		// A backup may be read-only.
		_ = b.objects.PutObject(ctx, cluster.UsedIndexFileName, cluster.UsedIndexRecord{UsedIndex: firstIndex}.Encode())
	}
	return firstIndex, err
}

// writeReplica creates a replica whose log starts at firstIndex, with the snapshot of source.
func writeReplica(source *storage.Store, options storage.Options, firstIndex uint64) (err error) {
	store, err := storage.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	reader, writer := io.Pipe()
	var export errgroup.Group
	export.Go(func() error { return writer.CloseWithError(source.ExportSnapshot(writer)) })
	staged, err := store.ImportSnapshot(bufio.NewReader(reader))
	if err := errors.Join(err, reader.Close(), export.Wait()); err != nil {
		return fmt.Errorf("write the data of %s: %w", options.Group, err)
	}
	if err := staged.Rebase(firstIndex); err != nil {
		staged.Discard()
		return fmt.Errorf("write the data of %s: %w", options.Group, err)
	}
	return store.InstallSnapshot(staged)
}
