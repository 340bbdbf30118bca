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
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, node := range cluster.Nodes {
			if node.ID.Role.IsReplicated() {
				group.Go(func() error {
					return b.restoreMember(ctx, node.ID, layout.getRestoredData(node),
						firstIndex)
				})
			}
		}
		return group.Wait()
	})
}

// getRestoredData returns a node's data directory, or for a separate machine the
// directory that the operator moves there.
func (l layout) getRestoredData(node config.Node) string {
	if l.hasHosts() {
		return filepath.Join(l.getDirectory(), dataDirectoryName, node.GetHost(), node.ID.String())
	}
	return l.getNodePath(node.ID, dataDirectoryName)
}

func (b *Backup) restoreMember(
	ctx context.Context, id config.NodeID, dataDirectory string, firstIndex uint64) (err error,
) {
	if err := ctx.Err(); err != nil {
		return err
	}
	// OpenBackup has checked that every group is listed.
	entry := b.Groups[slices.IndexFunc(b.Groups,
		func(entry GroupSnapshot) bool { return entry.Group == id.GetGroupName() })]
	file, err := os.Open(entry.getPath(b.directory))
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
	if err := staged.Rebase(firstIndex); err != nil {
		staged.Discard()
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return store.InstallSnapshot(staged)
}
