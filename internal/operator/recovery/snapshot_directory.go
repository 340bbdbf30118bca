package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

// snapshotDirectory reads the formats 1 and 2, which the releases up to 0.4.0 have written: the cluster file, and one
// snapshot of each group, with no leg open in any.
type snapshotDirectory struct {
	state backup.State
}

// snapshotManifest is the content of backup.DescriptorName in those formats.
type snapshotManifest struct {
	ClusterID  string         `json:"cluster_id"`
	CapturedAt time.Time      `json:"captured_at"`
	Groups     []snapshotFile `json:"groups"`
}

type snapshotFile struct {
	Group string `json:"group"`
	// SHA256 ties the file to this backup; one from another backup would split cycles.
	SHA256 string `json:"sha256"`
}

func openSnapshotDirectory(location objectstore.Location) (*snapshotDirectory, error) {
	if location.IsBucket() {
		return nil, fmt.Errorf("location=%s holds a backup of release 0.4.0 or earlier; download it into a directory", location.Address)
	}
	var manifest snapshotManifest
	path := filepath.Join(location.Address, backup.DescriptorName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cluster, err := config.LoadCluster(filepath.Join(location.Address, config.ClusterFileName))
	if err != nil {
		return nil, err
	}
	isSameGroup := func(file snapshotFile, id config.NodeID) bool { return file.Group == id.GetGroupName() }
	if cluster.ID != manifest.ClusterID || !slices.EqualFunc(manifest.Groups, cluster.Settings.ListGroups(), isSameGroup) {
		return nil, fmt.Errorf("%s does not list exactly the groups of the %s beside it", path, config.ClusterFileName)
	}
	directory := &snapshotDirectory{state: backup.State{Time: manifest.CapturedAt, Cluster: cluster}}
	for _, file := range manifest.Groups {
		groupCopy, err := file.openCopy(filepath.Join(location.Address, file.Group+".snapshot"), manifest.CapturedAt)
		if err != nil {
			return nil, err
		}
		directory.state.Groups = append(directory.state.Groups, groupCopy)
	}
	return directory, nil
}

// openCopy verifies the hash of the snapshot at path.
func (f snapshotFile) openCopy(path string, capturedAt time.Time) (groupCopy backup.GroupCopy, err error) {
	file, err := os.Open(path)
	if err != nil {
		return groupCopy, err
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return groupCopy, err
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != f.SHA256 {
		return groupCopy, fmt.Errorf("%s has sha256=%s, but %s expects %s", path, actual, backup.DescriptorName, f.SHA256)
	}
	groupCopy = backup.GroupCopy{
		Group: f.Group, Time: capturedAt,
		OpenSnapshot: func() (io.ReadCloser, error) { return os.Open(path) },
		ReadEntries:  func(func([]*raftpb.Entry) error) error { return nil },
	}
	groupCopy.Last, err = groupCopy.ReadSnapshotPosition()
	groupCopy.Committed = groupCopy.Last
	return groupCopy, err
}

func (d *snapshotDirectory) FindState(limit time.Time) (*backup.State, error) {
	if !limit.IsZero() && limit.Before(d.state.Time) {
		return nil, fmt.Errorf("the backup holds only the state at %s, which is after time=%s",
			d.state.Time.UTC().Format(time.RFC3339Nano), limit.UTC().Format(time.RFC3339Nano))
	}
	return &d.state, nil
}

func (d *snapshotDirectory) FindLatestCopy(group string) (backup.GroupCopy, bool) {
	for _, groupCopy := range d.state.Groups {
		if groupCopy.Group == group {
			return groupCopy, true
		}
	}
	return backup.GroupCopy{}, false
}

// VerifyChunks counts the snapshots, which openSnapshotDirectory has verified.
func (d *snapshotDirectory) VerifyChunks() (int, error) { return len(d.state.Groups), nil }
