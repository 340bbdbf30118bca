package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// responseTimeout ends the wait for an archive that is paused or whose disk has stalled.
	responseTimeout = 30 * time.Second
	// barrierSealTimeout is the time for which one archive delays the copy of the others.
	barrierSealTimeout = 5 * time.Second
)

// remoteCheckpoint is an open call of ReadCheckpoint, and an archivestore.Source that has one open file at a time.
type remoteCheckpoint struct {
	*pb.ArchiveCheckpoint
	archiveID config.NodeID
	stream    pb.BackupService_ReadCheckpointClient
	cancel    context.CancelFunc
}

// openCheckpoint seals the archive. The checkpoint stays open until ctx ends or cancel is called.
func openCheckpoint(ctx context.Context, id config.NodeID, archive grpc.ClientConnInterface, beginsBarrier bool) (*remoteCheckpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	if beginsBarrier {
		defer time.AfterFunc(barrierSealTimeout, cancel).Stop()
	}
	stream, err := pb.NewBackupServiceClient(archive).ReadCheckpoint(ctx)
	checkpoint := &remoteCheckpoint{archiveID: id, stream: stream, cancel: cancel}
	var response *pb.CheckpointResponse
	if err == nil {
		seal := &pb.CheckpointRequest_Seal{BeginsBarrier: beginsBarrier}
		response, err = checkpoint.exchangeMessages(&pb.CheckpointRequest{Kind: &pb.CheckpointRequest_Seal_{Seal: seal}})
	}
	if err != nil {
		cancel()
		return nil, err
	}
	checkpoint.ArchiveCheckpoint = response.Checkpoint
	return checkpoint, nil
}

// exchangeMessages sends request, unless that is nil, and receives one response.
func (c *remoteCheckpoint) exchangeMessages(request *pb.CheckpointRequest) (*pb.CheckpointResponse, error) {
	defer time.AfterFunc(responseTimeout, c.cancel).Stop()
	if request != nil {
		// Recv returns the cause of a failed Send.
		_ = c.stream.Send(request)
	}
	response, err := c.stream.Recv()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return response, err
}

func (c *remoteCheckpoint) endBarrier() (isIntact bool, err error) {
	response, err := c.exchangeMessages(&pb.CheckpointRequest{Kind: &pb.CheckpointRequest_EndBarrier{EndBarrier: true}})
	return response.GetIsBarrierIntact(), err
}

// OpenSegment implements archivestore.Source.
func (c *remoteCheckpoint) OpenSegment(sequence uint64) (io.ReadCloser, error) {
	return c.openSegment(sequence), nil
}

// OpenSnapshot implements archivestore.Source.
func (c *remoteCheckpoint) OpenSnapshot(origin *pb.StoredChainOrigin) (io.ReadCloser, error) {
	return c.openSnapshot(origin), nil
}

func (c *remoteCheckpoint) openSegment(sequence uint64) io.ReadCloser {
	return c.openFile(&pb.CheckpointRequest{Kind: &pb.CheckpointRequest_Segment{Segment: sequence}})
}

func (c *remoteCheckpoint) openSnapshot(origin *pb.StoredChainOrigin) io.ReadCloser {
	return c.openFile(&pb.CheckpointRequest{Kind: &pb.CheckpointRequest_Snapshot{Snapshot: origin}})
}

// openFile returns a file that must be read to its end before the next request.
func (c *remoteCheckpoint) openFile(request *pb.CheckpointRequest) io.ReadCloser {
	var lastErr error
	return io.NopCloser(&chunks.Reader{Receive: func() ([]byte, error) {
		if lastErr != nil {
			return nil, lastErr
		}
		var response *pb.CheckpointResponse
		response, lastErr = c.exchangeMessages(request)
		if request = nil; lastErr == nil && len(response.Data) == 0 {
			lastErr = io.EOF
		}
		return response.GetData(), lastErr
	}})
}

// GroupCopy is the state of one group in a backup of any format.
type GroupCopy struct {
	Group string
	// Committed and Last equal the position of the snapshot if no entry follows it.
	Committed, Last archivestore.Position
	// Time is when the state was captured.
	Time time.Time
	// OpenSnapshot is nil if the entries start at index 1.
	OpenSnapshot func() (io.ReadCloser, error)
	// ReadEntries passes the entries after the snapshot to visit, in batches.
	ReadEntries func(visit func(entries []*raftpb.Entry) error) error
}

func newGroupCopy(stored *archivestore.Copy) GroupCopy {
	groupCopy := GroupCopy{
		Group: stored.Group, Committed: stored.Committed, Last: stored.Tail.Position, Time: stored.LastAppendTime,
		ReadEntries: func(visit func([]*raftpb.Entry) error) error { return stored.ReadEntries(stored.SnapshotIndex, visit) },
	}
	if stored.SnapshotIndex > 0 {
		groupCopy.OpenSnapshot = stored.OpenSnapshot
	}
	return groupCopy
}

// ReadSnapshotPosition returns the zero value if the copy has no snapshot.
func (c GroupCopy) ReadSnapshotPosition() (archivestore.Position, error) {
	if c.OpenSnapshot == nil {
		return archivestore.Position{}, nil
	}
	snapshot, err := c.OpenSnapshot()
	if err != nil {
		return archivestore.Position{}, err
	}
	defer snapshot.Close()
	position, err := storage.ReadExportedPosition(snapshot)
	return archivestore.Position{Index: position.Index, Term: position.Term}, err
}

// ImportIntoArchive stores the copy in its group's log archive, from which fenced replicas load it.
// It changes nothing if the archive's own copy is as recent.
func (c GroupCopy) ImportIntoArchive(ctx context.Context, archive grpc.ClientConnInterface) (isImported bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewBackupServiceClient(archive).ImportCopy(ctx)
	if err == nil {
		err = c.sendParts(stream.Send)
	}
	var result *pb.ImportCopyResult
	// Send returns io.EOF once the archive has answered.
	if err == nil || errors.Is(err, io.EOF) {
		result, err = stream.CloseAndRecv()
	}
	if err != nil {
		return false, fmt.Errorf("import the backup of %s into its log archive: %w", c.Group, err)
	}
	return result.IsImported, nil
}

func (c GroupCopy) sendParts(send func(*pb.ImportedCopyPart) error) error {
	base, err := c.ReadSnapshotPosition()
	if err != nil {
		return err
	}
	if base.Index == c.Committed.Index {
		base = c.Committed
	}
	header := &pb.ImportedCopyPart_Header{Group: c.Group, Base: base.Encode(), Committed: c.Committed.Encode(), Last: c.Last.Encode()}
	if err := send(&pb.ImportedCopyPart{Header: header}); err != nil {
		return err
	}
	part, partBytes := new(pb.ImportedCopyPart), 0
	err = c.ReadEntries(func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			part.Entries, partBytes = append(part.Entries, archivestore.EncodeEntry(entry)), partBytes+len(entry.GetData())
			if partBytes < chunks.MaxBytes && entry.GetIndex() < c.Last.Index {
				continue
			}
			if err := send(part); err != nil {
				return err
			}
			part, partBytes = new(pb.ImportedCopyPart), 0
		}
		return nil
	})
	if err != nil || c.OpenSnapshot == nil {
		return err
	}
	snapshot, err := c.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return chunks.WriteBuffered(func(writer io.Writer) error {
		_, err := io.Copy(writer, snapshot)
		return err
	}, func(data []byte) error { return send(&pb.ImportedCopyPart{SnapshotData: data}) })
}
