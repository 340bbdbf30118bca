package replica

import (
	"path/filepath"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// markerSuffix names a file beside the data directory, which records that the group has existed, and so ends the
// member's Permit. It also keeps the last report of the witnesses, which may restart and forget, and the
// starts that some have not checked.
const markerSuffix = ".initialized"

// genesisGapsSuffix extends the marker's name to that of a file with the open gaps that precede the marker.
const genesisGapsSuffix = ".pending"

var markerFormat = disk.Format{Name: "cervane-marker", Version: 1}

func (n *Node) locateMarker() (directory disk.Directory, name string) {
	path := filepath.Clean(n.config.Directory) + markerSuffix
	return disk.Directory{FS: n.config.FS, Path: filepath.Dir(path)}, filepath.Base(path)
}

func (n *Node) hasMarker() bool {
	directory, name := n.locateMarker()
	_, err := directory.FS.Stat(directory.GetPath(name))
	return err == nil
}

// readMarker returns an empty report for a marker that is damaged, or empty like that of release 0.3.0. Without a
// marker, the report has only the result of writeGenesisGaps.
func (n *Node) readMarker() *pb.WitnessReport {
	directory, name := n.locateMarker()
	if !n.hasMarker() && n.config.Permit != PermitRestore {
		name += genesisGapsSuffix
	}
	report := &pb.WitnessReport{}
	if _, err := directory.ReadMessage(name, markerFormat, report); err != nil {
		return &pb.WitnessReport{}
	}
	return report
}

// writeMarker records that the replica has caught up.
func (n *Node) writeMarker() {
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	if marker := n.readMarker(); !n.hasMarker() || marker.IsUnservedSuccessor {
		marker.IsUnservedSuccessor = false
		n.replaceMarker(marker)
	}
}

// replaceMarker only logs a failure: the next start tries again, and the peers' markers serve meanwhile. The caller
// holds markerMutex, unless every worker has ended.
func (n *Node) replaceMarker(report *pb.WitnessReport) {
	directory, name := n.locateMarker()
	err := directory.WriteMessage(name, markerFormat, report)
	if err != nil {
		n.config.Logger.Warn("cannot record that the group is initialized",
			"path", directory.GetPath(name), "error", err)
		return
	}
	// These files are usually absent, and are ignored beside a marker.
	_ = directory.FS.Remove(filepath.Clean(n.config.Directory) + permitSuffix)
	_ = directory.FS.Remove(directory.GetPath(name + genesisGapsSuffix))
}

// writeGenesisGaps stores gaps without ending the member's Permit. The caller holds markerMutex.
func (n *Node) writeGenesisGaps(gaps []*pb.RestartGap) {
	directory, name := n.locateMarker()
	name += genesisGapsSuffix
	if err := directory.WriteMessage(name, markerFormat, &pb.WitnessReport{UncheckedGaps: gaps}); err != nil {
		n.config.Logger.Warn("cannot record the start from genesis", "path", directory.GetPath(name), "error", err)
	}
}
