package cluster

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Restore writes a new cluster with the backup's data into a directory that is
// empty or absent: a local one, or one for the deployment's hosts if it has any.
//
// A restore loses whatever followed the backup. It covers every group, so no
// cycle is split. The cluster has a new ID, authority and token key, so no old
// disk, node, token or page token is accepted. Its logs skip every index that
// was used after the backup, so such cursors are refused. Its ledgers move no
// money until an operator resumes them.
func (b *Backup) Restore(ctx context.Context, directory string, deployment Deployment) (*config.Cluster, error) {
	cluster := newCluster(b.Settings)
	return cluster, atomicfile.CreateDirectory(directory, config.ClusterFileName, func(staging string) error {
		firstIndex, err := b.reserveFirstIndex(staging, time.Now())
		if err != nil {
			return err
		}
		layout := newLayout(staging)
		if len(deployment.Hosts) > 0 {
			err = deployment.writeFiles(layout, cluster)
		} else {
			err = writeStoppedLocalCluster(layout, cluster)
		}
		if err != nil {
			return err
		}
		if err := layout.writePermits(config.RestorePermitName, cluster.Nodes...); err != nil {
			return err
		}
		if err := saveJSON(filepath.Join(staging, originFileName), b.Manifest); err != nil {
			return err
		}
		job := &restoreJob{
			Backup: b, layout: layout, firstIndex: firstIndex, dayStates: make([]*pb.DayState, b.Settings.LedgerCount),
		}
		if err := job.restoreMembers(ctx, cluster.Nodes, config.RoleLedger); err != nil {
			return err
		}
		return job.restoreMembers(ctx, cluster.Nodes, config.RoleCoordinator)
	})
}

// restoreJob holds the state of one call of Restore.
type restoreJob struct {
	*Backup
	layout     layout
	firstIndex uint64
	// dayStates is indexed by ledger - 1. It is complete before the first shard is restored.
	dayStates []*pb.DayState
}

func (j *restoreJob) restoreMembers(ctx context.Context, nodes []config.Node, role config.Role) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range nodes {
		if node.ID.Role == role {
			group.Go(func() error { return j.restoreMember(ctx, node.ID, j.layout.getRestoredData(node)) })
		}
	}
	return group.Wait()
}

// getRestoredData returns a node's data directory, or for a separate machine the
// directory that the operator moves there.
func (l layout) getRestoredData(node config.Node) string {
	if l.hasHosts() {
		return filepath.Join(l.getDirectory(), dataDirectoryName, node.GetHost(), node.ID.String())
	}
	return l.getNodePath(node.ID, dataDirectoryName)
}

func (j *restoreJob) restoreMember(ctx context.Context, id config.NodeID, dataDirectory string) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	// OpenBackup has checked that every group is listed.
	entry := j.Groups[slices.IndexFunc(j.Groups,
		func(entry GroupSnapshot) bool { return entry.Group == id.GetGroupName() })]
	file, err := os.Open(entry.getPath(j.directory))
	if err != nil {
		return err
	}
	defer file.Close()
	store, err := storage.Open(storage.Options{
		Directory: config.GetReplicaDirectory(dataDirectory),
		Group:     entry.Group,
		Member:    uint64(id.Member),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	digest := sha256.New()
	staged, err := store.ImportSnapshot(io.TeeReader(bufio.NewReader(file), digest))
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != entry.SHA256 {
		staged.Discard()
		return fmt.Errorf("%s has sha256=%s, but %s expects %s", file.Name(), actual, manifestFileName, entry.SHA256)
	}
	if err := staged.Rebase(j.firstIndex); err != nil {
		staged.Discard()
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if err := store.InstallSnapshot(staged); err != nil {
		return err
	}
	switch {
	case j.Version == 1:
		// Format 1 had no business dates.
	case id.Role == config.RoleCoordinator:
		err = limitBusinessDate(store, findOpenBusinessDate(j.dayStates))
	case id.Member == 1:
		j.dayStates[id.Group-1], err = readDayState(store)
	}
	return err
}
