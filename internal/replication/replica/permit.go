package replica

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// permitSuffix names a file beside the data directory, which holds the replica's Permit until it has a marker. No file
// that an operator distributes includes it, so a machine that is set up again has none.
const permitSuffix = ".permit"

var permitFormat = disk.Format{Name: "cervane-permit", Version: 1}

var (
	// ErrBootstrapped stops a replica that has stored its Permit. The caller starts it again, with a new state machine.
	ErrBootstrapped = errors.New("the replica has been permitted to start its group")

	errNoBootstrapAwaited = errors.New("the replica has a permit, has not heard every peer, or belongs to a group that has started")
)

// WritePermit stores the permit of the replica whose Config.Directory is directory.
func WritePermit(directory string, permit *pb.StoredPermit) error {
	return writePermit(vfs.Default, directory, permit)
}

func writePermit(fileSystem vfs.FS, directory string, permit *pb.StoredPermit) error {
	path := filepath.Clean(directory) + permitSuffix
	parent, err := disk.CreateDirectory(fileSystem, filepath.Dir(path))
	if err != nil {
		return err
	}
	return parent.WriteMessage(filepath.Base(path), permitFormat, permit)
}

// loadPermit sets Config.Permit and Config.FirstIndex from the replica's files.
func (n *Node) loadPermit() error {
	if n.hasMarker() {
		n.config.Permit = PermitNone
		return nil
	}
	directory, _ := n.locateMarker()
	permit, name := &pb.StoredPermit{}, filepath.Base(n.config.Directory)+permitSuffix
	switch isFound, err := directory.ReadMessage(name, permitFormat, permit); {
	case err != nil || !isFound:
		return err
	case permit.IsRestore:
		n.config.Permit = PermitRestore
	default:
		n.config.Permit, n.config.FirstIndex = PermitGenesis, permit.FirstIndex
	}
	return nil
}

// isStartUnpermitted reports whether the replica has nothing but an empty or a restored log, and no permit. It is called
// once the storage is open.
func (n *Node) isStartUnpermitted() bool {
	hasServed := n.hasMarker() && !n.readMarker().IsUnservedSuccessor || n.records != nil && n.records.stored.LogTerm != 0
	isRestored := n.store.History.IsRestorePending() && n.core.GetLastCursor() == n.applier.GetPosition().Index
	return n.config.Permit == PermitNone && !hasServed && (!n.core.HasLog() || isRestored)
}

// awaitsBootstrap returns pb.MemberStatus.AwaitsBootstrap. The caller holds coreMutex.
func (n *Node) awaitsBootstrap() bool { return n.isUnpermitted && n.core.IsGroupUnused() }

// Bootstrap stores a Permit, and stops the replica with ErrBootstrapped. It fails unless the replica awaits that.
// firstIndex is the Config.FirstIndex of a new group.
func (n *Node) Bootstrap(firstIndex uint64) error {
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	n.coreMutex.Lock()
	isAwaited, isRestore := n.awaitsBootstrap() && n.ctx.Err() == nil, n.core.HasLog()
	n.coreMutex.Unlock()
	if !isAwaited {
		return errNoBootstrapAwaited
	}
	// The marker of a successor would override the permit.
	directory, name := n.locateMarker()
	if err := directory.FS.Remove(directory.GetPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writePermit(n.config.FS, n.config.Directory, &pb.StoredPermit{IsRestore: isRestore, FirstIndex: firstIndex}); err != nil {
		return err
	}
	n.cancel(ErrBootstrapped)
	return nil
}
