package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	manifestFileName = "backup.json"
	manifestVersion  = 2
	// originFileName is a copy of the manifest in the directory of a restored cluster.
	originFileName = "restored-from.json"
)

// Manifest describes a backup: one snapshot of each group, with no leg open in any.
type Manifest struct {
	Version    int       `json:"version"`
	ClusterID  string    `json:"cluster_id"`
	CapturedAt time.Time `json:"captured_at"`
	// PauseMS is how long the backup kept new cycles paused.
	PauseMS int64           `json:"pause_ms"`
	Groups  []GroupSnapshot `json:"groups"`
}

// GroupSnapshot describes one file of a backup.
type GroupSnapshot struct {
	Group string `json:"group"`
	Bytes int64  `json:"bytes"`
	// SHA256 ties the file to this backup; one from another backup would split cycles.
	SHA256 string `json:"sha256"`
	// Cursor divides a ledger's leg events exactly into those that the snapshot
	// holds and later ones. The snapshot also holds every other event up to it.
	Cursor uint64 `json:"cursor,omitempty"`
	// EventCursor is that of the ledger's last event up to Cursor. Releases up to 0.3.0 did not record it.
	EventCursor uint64 `json:"event_cursor,omitempty"`
}

func (s GroupSnapshot) getPath(directory string) string {
	return filepath.Join(directory, s.Group+".snapshot")
}

// listGroups returns the first member of each ledger, then of each shard.
func listGroups(settings config.Settings) []config.NodeID {
	return slices.DeleteFunc(settings.ListNodeIDs(), func(id config.NodeID) bool {
		return !id.Role.IsReplicated() || id.Member != 1
	})
}

func newManifest(cluster *config.Cluster) *Manifest {
	manifest := &Manifest{Version: manifestVersion, ClusterID: cluster.ID}
	for _, id := range listGroups(cluster.Settings) {
		manifest.Groups = append(manifest.Groups, GroupSnapshot{Group: id.GetGroupName()})
	}
	return manifest
}

func saveJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(content, '\n'))
}

func loadJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Backup is a directory that CreateBackup wrote.
type Backup struct {
	Manifest
	Settings  config.Settings
	directory string
	// usedIndex is the highest value of the usedIndexRecords that have been read.
	usedIndex uint64
}

// OpenBackup reads a backup's manifest and settings. Restore verifies the snapshots.
func OpenBackup(directory string) (*Backup, error) {
	path, backup := filepath.Join(directory, manifestFileName), &Backup{directory: directory}
	if err := loadJSON(path, &backup.Manifest); err != nil {
		return nil, err
	}
	if backup.Version < 1 || backup.Version > manifestVersion {
		return nil, fmt.Errorf("%s: version=%d: expected 1 to %d", path, backup.Version, manifestVersion)
	}
	cluster, err := config.LoadCluster(filepath.Join(directory, config.ClusterFileName))
	if err != nil {
		return nil, err
	}
	isSameGroup := func(a, b GroupSnapshot) bool { return a.Group == b.Group }
	if cluster.ID != backup.ClusterID || !slices.EqualFunc(backup.Groups, newManifest(cluster).Groups, isSameGroup) {
		return nil, fmt.Errorf("%s does not list exactly the groups of the %s beside it", path, config.ClusterFileName)
	}
	backup.Settings = cluster.Settings
	return backup, backup.ReadUsedIndex(directory)
}
