package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// incomingDirectoryName, in the data directory, holds the copy of each node that is moving here.
	incomingDirectoryName = "incoming"
	// copyInterval keeps the copy of a running node recent, and so its final part short.
	copyInterval = 500 * time.Millisecond
	// minCopyCount includes a copy of what has changed during the first one, which can take hours.
	minCopyCount = 2
)

// copier sends the data directory of one moving node.
type copier struct {
	moveID uint64
	cancel context.CancelFunc
	done   chan struct{}
	// stopRequests receives the function that stops the node and exports its voting record, once.
	stopRequests chan func() (votingRecord []byte)
	isFinal      bool

	copiedPhase atomic.Int32
	failure     atomic.Pointer[string]
}

func (c *copier) addProgress(status *pb.MachineStatus) {
	status.CopiedPhases[c.moveID] = pb.MovePhase(c.copiedPhase.Load())
	if failure := c.failure.Load(); failure != nil {
		status.MoveFailures[c.moveID] = *failure
	}
}

func (n *managedNode) stopCopier() {
	if n.copier != nil {
		n.copier.cancel()
		<-n.copier.done
		n.copier = nil
	}
}

// followMove reports whether the node must not run, because its final copy may have been taken.
func (d *daemon) followMove(state *machines.State, assigned config.Node, node *managedNode, dataDirectory string) (isStopped bool) {
	move := state.Moves[assigned.ID.String()]
	isLeaving := move.GetGeneration() == assigned.Generation+1
	if node.copier != nil && (!isLeaving || node.copier.moveID != move.MoveId) {
		node.stopCopier()
	}
	if !isLeaving {
		return false
	}
	if node.copier == nil {
		ctx, cancel := context.WithCancel(d.ctx)
		started := &copier{moveID: move.MoveId, cancel: cancel, done: make(chan struct{}), stopRequests: make(chan func() []byte, 1)}
		sender := &machines.DirectorySender{Directory: dataDirectory, NodeName: assigned.ID.String(), Move: move}
		node.copier = started
		d.tasks.Go(func() { started.copyUntilFinal(ctx, state.GetEndpoint(move.TargetHost), d.key, sender) })
	}
	if move.Phase == pb.MovePhase_MOVE_PHASE_STOPPED && !node.copier.isFinal {
		node.copier.isFinal = true
		stop := node.stop
		node.copier.stopRequests <- func() []byte {
			if stop != nil {
				stop(true)
			}
			record, err := exportRecord(getRecordPath(state, assigned), state.GetVersion())
			if err != nil {
				d.Logger.Warn("a replica moves without its voting record", "node", assigned.ID.String(), "error", err)
			}
			return record
		}
		node.stop = nil
	}
	return node.copier.isFinal
}

func (c *copier) copyUntilFinal(ctx context.Context, target machines.Endpoint, key tls.Certificate, sender *machines.DirectorySender) {
	defer close(c.done)
	isFinal := false
	stopIfRequested := func() {
		select {
		case stop := <-c.stopRequests:
			isFinal, sender.VotingRecord = true, stop()
		default:
		}
	}
	defer stopIfRequested()
	for copyCount := 0; ; {
		stopIfRequested()
		connection, err := target.Dial(func() ([]tls.Certificate, error) { return []tls.Certificate{key}, nil })
		if err == nil {
			err = sender.SendChanges(ctx, connection, isFinal)
			_ = connection.Close()
		}
		if err != nil {
			c.failure.Store(new(status.Convert(err).Message()))
			c.copiedPhase.Store(0)
			copyCount = 0
		} else if c.failure.Store(nil); isFinal {
			c.copiedPhase.Store(int32(pb.MovePhase_MOVE_PHASE_STOPPED))
			return
		} else if copyCount++; copyCount >= minCopyCount {
			c.copiedPhase.Store(int32(pb.MovePhase_MOVE_PHASE_COPYING))
		}
		if !wait.SleepUnlessDone(ctx, copyInterval) {
			return
		}
	}
}

func (d *daemon) getCopyDirectory(move *pb.NodeMove) string {
	return filepath.Join(d.file.DataDirectory, incomingDirectoryName, fmt.Sprintf("%s-%016x", d.file.Host, move.MoveId))
}

// isCopyComplete relies on the generation file, which ReceiveFiles writes last.
func isCopyComplete(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, machines.GenerationFileName))
	return err == nil
}

func (d *daemon) findCompleteCopy(state *machines.State, assigned config.Node) (directory string, isFound bool) {
	move := state.Moves[assigned.ID.String()]
	if move == nil || move.Generation != assigned.Generation || move.Phase < pb.MovePhase_MOVE_PHASE_ASSIGNED {
		return "", false
	}
	return d.getCopyDirectory(move), isCopyComplete(d.getCopyDirectory(move))
}

func (d *daemon) removeAbandonedCopies(state *machines.State) error {
	directories, err := filepath.Glob(filepath.Join(d.file.DataDirectory, incomingDirectoryName, d.file.Host+"-*"))
	for _, move := range state.Moves {
		directories = slices.DeleteFunc(directories, func(directory string) bool { return directory == d.getCopyDirectory(move) })
	}
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

// ReceiveFiles implements MachineService.
func (d *daemon) ReceiveFiles(stream pb.MachineService_ReceiveFilesServer) error {
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	if header.Move == nil || !d.isSourceOfMove(stream.Context(), header) && d.authorize(stream.Context()) != nil {
		return status.Errorf(codes.PermissionDenied, "machine %s expects no files of %s from the caller", d.file.Host, header.NodeName)
	}
	lock, _ := d.incomingMoves.LoadOrStore(header.Move.MoveId, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	// A complete copy may become a node's data directory at any moment.
	if directory := d.getCopyDirectory(header.Move); !isCopyComplete(directory) {
		manifest, err := receiveContent(stream, directory)
		if err == nil {
			err = applyManifest(directory, manifest)
		}
		if err == nil && manifest.IsFinal {
			if len(manifest.VotingRecord) > 0 {
				d.incomingRecords.Store(header.Move.MoveId, manifest.VotingRecord)
			}
			err = atomicfile.Write(filepath.Join(directory, machines.GenerationFileName), describeGeneration(d.file.ClusterID, header.Move.Generation))
		}
		if err != nil {
			return fmt.Errorf("machine %s: %w", d.file.Host, err)
		}
	}
	return stream.SendAndClose(&pb.ReceiveFilesResponse{})
}

func (d *daemon) isSourceOfMove(ctx context.Context, header *pb.ReceiveFilesRequest) bool {
	id, err := config.ParseNodeID(header.NodeName)
	state := d.GetState()
	if err != nil || state == nil || state.FindNode(id) == nil {
		return false
	}
	move, source := state.Moves[header.NodeName], state.FindNode(id).GetHost()
	return move.GetMoveId() == header.Move.MoveId && move.GetTargetHost() == d.file.Host && state.HasJoined(source) &&
		machines.HasPublicKey(getCallerCertificate(ctx), state.Machines[source].PublicKey)
}

func receiveContent(stream pb.MachineService_ReceiveFilesServer, directory string) (*pb.CopyManifest, error) {
	var file *os.File
	defer func() { _ = file.Close() }()
	for {
		part, err := stream.Recv()
		if err == nil && file != nil && (part.Path != "" || part.Manifest != nil) {
			err = errors.Join(file.Sync(), file.Close())
		}
		switch {
		case err != nil || part.Manifest != nil:
			return part.GetManifest(), err
		case part.Path == "":
			_, err = file.Write(part.Content)
		default:
			if err = createDirectory(directory, filepath.Dir(part.Path)); err == nil {
				file, err = os.OpenFile(filepath.Join(directory, part.Path), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

func createDirectory(root, path string) error {
	if !filepath.IsLocal(path) {
		return fmt.Errorf("path=%q: expected one inside the data directory", path)
	}
	return os.MkdirAll(filepath.Join(root, path), 0o700)
}

// applyManifest durably leaves exactly the entries of manifest in directory, or fails if a file is incomplete.
func applyManifest(directory string, manifest *pb.CopyManifest) error {
	for _, path := range manifest.Directories {
		if err := createDirectory(directory, path); err != nil {
			return err
		}
	}
	fileCount := 0
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		expectedBytes, isListed := manifest.FileSizes[path]
		switch {
		case err != nil || entry.IsDir() && slices.Contains(manifest.Directories, path):
			return err
		case entry.IsDir():
			if err := os.RemoveAll(filepath.Join(directory, path)); err != nil {
				return err
			}
			return fs.SkipDir
		case !isListed:
			return os.Remove(filepath.Join(directory, path))
		}
		info, err := entry.Info()
		if fileCount++; err == nil && info.Size() != expectedBytes {
			return fmt.Errorf("the copy of %s has %d bytes, expected %d", path, info.Size(), expectedBytes)
		}
		return err
	})
	if err == nil && fileCount != len(manifest.FileSizes) {
		err = fmt.Errorf("the copy has %d files, expected %d", fileCount, len(manifest.FileSizes))
	}
	if err != nil || !manifest.IsFinal {
		return err
	}
	for _, path := range append(manifest.Directories, "..", filepath.Join("..", "..")) {
		err = errors.Join(err, atomicfile.SyncDirectory(filepath.Join(directory, path)))
	}
	return err
}
