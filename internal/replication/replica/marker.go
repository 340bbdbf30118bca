package replica

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerSuffix names an empty file beside the data directory, which records that
// the group has existed. Members that are all empty look like a new group, which
// would answer with zero balances. With one marker among them they stay fenced.
const markerSuffix = ".initialized"

func (n *Node) getMarkerPath() string { return filepath.Clean(n.config.Directory) + markerSuffix }

func (n *Node) hasMarker() bool {
	_, err := n.config.FS.Stat(n.getMarkerPath())
	return err == nil
}

// writeMarker only logs a failure: the next start tries again, and the peers'
// markers serve meanwhile.
func (n *Node) writeMarker() {
	if n.hasMarker() {
		return
	}
	file, err := n.config.FS.Create(n.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err == nil {
		file, err = n.config.FS.OpenDir(filepath.Dir(n.getMarkerPath()))
	}
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		n.config.Logger.Warn("cannot record that the group is initialized", "path", n.getMarkerPath(), "error", err)
	}
}
