package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxBarrierDuration covers a round trip between sites and a few syncs. A group's lease is about three times as long.
	maxBarrierDuration = 300 * time.Millisecond
	// barrierProofTimeout exceeds the interval at which an idle group renews its lease.
	barrierProofTimeout = 2 * time.Second
)

// Service implements pb.BackupServiceServer on a log archive.
type Service struct {
	pb.UnimplementedBackupServiceServer
	Store *archivestore.Store
	// ConfirmLeases returns once each group that is marked as attached has all its earlier commits in Store.
	ConfirmLeases func(ctx context.Context) error
	// Authorize returns a gRPC status unless the caller may read and write the data of every group.
	Authorize func(ctx context.Context) error
	// DescribeDeployment reads the archive's present files.
	DescribeDeployment func() (*pb.BackupDeployment, error)
	// AuthorizeAdmin returns a gRPC status unless the caller is the operator.
	AuthorizeAdmin func(ctx context.Context) error
	Runner         *Runner
}

// GetBackupStatus implements the backup service.
func (s *Service) GetBackupStatus(ctx context.Context, request *pb.GetBackupStatusRequest) (*pb.BackupStatus, error) {
	if err := s.Authorize(ctx); err != nil {
		return nil, err
	}
	return s.Runner.CheckStatus(ctx, request.ChecksObjects), nil
}

// ClaimBackupDirectory implements the backup service.
func (s *Service) ClaimBackupDirectory(ctx context.Context, request *pb.ClaimBackupDirectoryRequest) (*pb.BackupClaim, error) {
	if err := s.AuthorizeAdmin(ctx); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(request.Directory) {
		return nil, status.Errorf(codes.InvalidArgument, "directory=%q, expected an absolute path", request.Directory)
	}
	objects, err := objectstore.Open(objectstore.Location{Address: request.Directory})
	if err != nil {
		return nil, err
	}
	repository := &Repository{objects: objects, descriptor: Descriptor{Version: FormatVersion, ClusterID: request.ClusterId, KeyID: request.KeyId}}
	return repository.ClaimLocation(ctx, request.Claim)
}

// ReadCheckpoint implements the backup service.
func (s *Service) ReadCheckpoint(stream pb.BackupService_ReadCheckpointServer) error {
	if err := s.Authorize(stream.Context()); err != nil {
		return err
	}
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	checkpoint, endBarrier, err := s.sealStore(stream.Context(), request.GetSeal().GetBeginsBarrier())
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	defer func() { endBarrier() }()
	// The file is read after the seal, so it lists every group on which the checkpoint can depend.
	deployment, err := s.DescribeDeployment()
	if err != nil {
		return err
	}
	response := &pb.CheckpointResponse{
		Checkpoint: &pb.ArchiveCheckpoint{Catalog: checkpoint.GetCatalog(), Segments: checkpoint.Segments, Deployment: deployment},
	}
	for {
		if err := stream.Send(response); err != nil {
			return err
		}
		if request, err = stream.Recv(); err != nil {
			return err
		}
		response = new(pb.CheckpointResponse)
		if request.GetEndBarrier() {
			response.IsBarrierIntact, endBarrier = endBarrier(), func() bool { return false }
		} else if err := s.sendFile(stream, checkpoint, request); err != nil {
			return err
		}
	}
}

// sealStore returns a function that must be called once, and reports whether a barrier has lasted until then.
func (s *Service) sealStore(ctx context.Context, beginsBarrier bool) (_ *archivestore.Checkpoint, endBarrier func() bool, _ error) {
	if !beginsBarrier {
		if err := s.ConfirmLeases(ctx); err != nil {
			return nil, nil, err
		}
		checkpoint, err := s.Store.Seal()
		return checkpoint, func() bool { return false }, err
	}
	checkpoint, barrier, err := s.Store.BeginBarrier()
	if err != nil {
		return nil, nil, err
	}
	timer := time.AfterFunc(maxBarrierDuration, barrier.Release)
	return checkpoint, func() bool {
		isInTime := timer.Stop()
		if isInTime {
			barrier.Release()
		}
		ctx, cancel := context.WithTimeout(ctx, barrierProofTimeout)
		defer cancel()
		return barrier.Finish(ctx) && isInTime
	}, nil
}

// sendFile verifies the frames, so each backup also checks the archive's disk.
func (s *Service) sendFile(stream pb.BackupService_ReadCheckpointServer, checkpoint *archivestore.Checkpoint, request *pb.CheckpointRequest) error {
	file, size, firstSequence, err := openRequestedFile(checkpoint, request)
	if err == nil {
		defer file.Close()
		err = chunks.WriteBuffered(func(writer io.Writer) error { return disk.CopyFrames(writer, bufio.NewReader(file), size) },
			func(data []byte) error { return stream.Send(&pb.CheckpointResponse{Data: data}) })
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return status.Errorf(codes.DataLoss, "the archive asks the groups for new snapshots: %v", errors.Join(err, s.Store.ReportDamage(firstSequence)))
	}
	return err
}

// openRequestedFile also returns the argument of archivestore.Store.ReportDamage for the file.
func openRequestedFile(
	checkpoint *archivestore.Checkpoint, request *pb.CheckpointRequest,
) (_ io.ReadCloser, size int64, firstSequence uint64, _ error) {
	if segment := findSegment(checkpoint.Segments, request.GetSegment()); segment != nil {
		file, err := checkpoint.OpenSegment(segment.Sequence)
		return file, segment.Size, segment.Sequence, err
	}
	for _, origin := range archivestore.ListOrigins(checkpoint.GetCatalog()) {
		if origin.Index > 0 && origin.Sha256 == request.GetSnapshot().GetSha256() {
			file, err := checkpoint.OpenSnapshot(origin)
			return file, origin.Size, origin.FirstSegment, err
		}
	}
	return nil, 0, 0, status.Errorf(codes.NotFound, "the checkpoint has no file for request={%v}", request)
}

// ImportCopy implements the backup service. The snapshot comes last, so that no replica loads a part of the copy.
func (s *Service) ImportCopy(stream pb.BackupService_ImportCopyServer) error {
	if err := s.Authorize(stream.Context()); err != nil {
		return err
	}
	part, err := stream.Recv()
	if err != nil {
		return err
	}
	header := part.GetHeader()
	if isNeeded, err := s.isCopyNeeded(header); err != nil || !isNeeded {
		return errors.Join(err, stream.SendAndClose(&pb.ImportCopyResult{}))
	}
	if err := s.Store.StartImportedChain(header.Group, archivestore.DecodePosition(header.Base), header.Last.GetIndex()); err != nil {
		return err
	}
	if err := s.importEntries(stream, header); err != nil {
		return fmt.Errorf("import the entries of group=%s: %w", header.Group, err)
	}
	if header.Base.GetIndex() > 0 {
		err = s.Store.SaveSnapshot(header.Group, &chunks.Reader{Receive: func() ([]byte, error) {
			part, err := stream.Recv()
			return part.GetSnapshotData(), err
		}})
	}
	if err := errors.Join(err, s.Store.Sync()); err != nil {
		return err
	}
	return stream.SendAndClose(&pb.ImportCopyResult{IsImported: true})
}

// isCopyNeeded is false if the group serves, or if the archive's own copy is as recent in Raft's order.
func (s *Service) isCopyNeeded(header *pb.ImportedCopyPart_Header) (bool, error) {
	if header.GetGroup() == "" {
		return false, status.Error(codes.InvalidArgument, "the first part has no header with a group")
	}
	last := archivestore.DecodePosition(header.Last)
	if state := s.Store.GetGroup(header.Group); state.IsAttached && !last.IsAfter(state.Tail.Position) {
		return false, nil
	}
	stored, err := s.Store.OpenCopy(header.Group)
	if errors.Is(err, archivestore.ErrNoCopy) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer stored.Close()
	return last.IsAfter(stored.Tail.Position), nil
}

func (s *Service) importEntries(stream pb.BackupService_ImportCopyServer, header *pb.ImportedCopyPart_Header) error {
	for index := header.Base.GetIndex(); index < header.Last.GetIndex(); {
		part, err := stream.Recv()
		if err != nil {
			return err
		}
		var entries []*raftpb.Entry
		committed := archivestore.DecodePosition(header.Committed)
		for _, stored := range part.Entries {
			index++
			entries = append(entries, archivestore.DecodeEntry(index, stored))
		}
		if len(entries) > 0 && index < committed.Index {
			committed = archivestore.Position{Index: index, Term: entries[len(entries)-1].GetTerm()}
		}
		if err := errors.Join(s.Store.Append(header.Group, entries, committed), s.Store.Sync()); err != nil {
			return err
		}
	}
	return nil
}
