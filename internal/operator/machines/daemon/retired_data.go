package daemon

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
)

const (
	// retiredTimeLayout follows the node's name in that of a retired directory.
	retiredTimeLayout = "-20060102T150405.000Z"
	// deletedPrefix marks a retired directory whose deletion has begun, so that nobody takes it for a copy.
	deletedPrefix = "deleted-"
)

// diskState is the result of the last inspectDisks. The daemon's mutex guards it.
type diskState struct {
	isFull bool
	// expired has the node of each retired directory, by path, that the daemon deletes once its groups are intact.
	expired    map[string]config.NodeID
	isDeleting bool
}

// inspectDisksLocked updates d.disks, and continues unfinished deletions.
func (d *daemon) inspectDisksLocked() {
	parents := []string{d.file.DataDirectory}
	d.disks.isFull, d.disks.expired = shortage.ReadDiskSpace(d.file.DataDirectory).IsFull(), map[string]config.NodeID{}
	for _, node := range d.nodes {
		if node.dataDirectory != "" {
			d.disks.isFull = d.disks.isFull || shortage.ReadDiskSpace(node.dataDirectory).IsFull()
			parents = append(parents, filepath.Dir(node.dataDirectory))
		}
	}
	slices.Sort(parents)
	var deletedPaths []string
	for _, parent := range slices.Compact(parents) {
		// Most machines have no such directory.
		entries, _ := os.ReadDir(filepath.Join(parent, retiredDirectoryName))
		expiry := shortage.GetExpiry(shortage.ReadDiskSpace(parent).DescribeShortage(0, false) != "")
		for _, entry := range entries {
			path := filepath.Join(parent, retiredDirectoryName, entry.Name())
			if strings.HasPrefix(entry.Name(), deletedPrefix) {
				deletedPaths = append(deletedPaths, path)
			} else if id, isExpired := d.checkExpired(path, expiry); isExpired {
				d.disks.expired[path] = id
			}
		}
	}
	if len(deletedPaths) > 0 && !d.disks.isDeleting {
		d.disks.isDeleting = true
		d.tasks.Go(func() { d.deleteDirectories(deletedPaths) })
	}
}

// checkExpired reports whether the directory at path was retired from this cluster before expiry, and has no commits
// that its node had given up. A log archive never expires, because it may have the last copy of a moved day.
func (d *daemon) checkExpired(path string, expiry time.Time) (id config.NodeID, isExpired bool) {
	name := filepath.Base(path)
	timeIndex := max(len(name)-len(retiredTimeLayout), 0)
	id, idErr := config.ParseNodeID(name[:timeIndex])
	retiredAt, timeErr := time.Parse(retiredTimeLayout, name[timeIndex:])
	if idErr != nil || timeErr != nil || retiredAt.After(expiry) || id.Role == config.RoleArchive {
		return id, false
	}
	generation, _ := os.ReadFile(filepath.Join(path, machines.GenerationFileName))
	return id, bytes.HasPrefix(generation, []byte("cluster_id="+d.file.ClusterID+" ")) &&
		!storage.HasRetainedQuarantine(storage.Options{Directory: config.GetReplicaDirectory(path)})
}

// deleteExpiredDataLocked takes InstallFilesRequest.IntactGroups for state. A replica's data can hold only its own
// group's commits. That of any other node is evidence for the commits of any group.
func (d *daemon) deleteExpiredDataLocked(state *machines.State, intactGroups []string) {
	d.inspectDisksLocked()
	for path, id := range d.disks.expired {
		groups := state.Cluster.Settings.ListGroups()
		if id.Role.IsReplicated() {
			groups = []config.NodeID{id}
		}
		if slices.ContainsFunc(groups, func(group config.NodeID) bool { return !slices.Contains(intactGroups, group.GetGroupName()) }) {
			continue
		}
		err := atomicfile.Rename(path, filepath.Join(filepath.Dir(path), deletedPrefix+filepath.Base(path)))
		d.Logger.Info("deleting an obsolete retired directory", "directory", path, "error", err)
	}
	d.inspectDisksLocked()
}

func (d *daemon) deleteDirectories(paths []string) {
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			d.Logger.Warn("cannot delete a retired directory", "directory", path, "error", err)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.disks.isDeleting = false
}
