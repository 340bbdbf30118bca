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

// readMarker returns an empty report for a marker that is absent, damaged, or empty like that of release 0.3.0.
func (n *Node) readMarker() *pb.WitnessReport {
	directory, name := n.locateMarker()
	report := &pb.WitnessReport{}
	if _, err := directory.ReadMessage(name, markerFormat, report); err != nil {
		return &pb.WitnessReport{}
	}
	return report
}

func (n *Node) writeMarker() {
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	if !n.hasMarker() {
		n.replaceMarker(&pb.WitnessReport{})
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
	}
}
