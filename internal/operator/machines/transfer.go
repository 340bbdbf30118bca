package machines

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/chunks"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// GenerationFileName, in a node's data directory, names the cluster and the generation to which the data belongs.
	GenerationFileName = "generation"
	// modificationTimeResolution exceeds that of every supported file system. A file that is younger can still change
	// without a new modification time.
	modificationTimeResolution = 2 * time.Second
)

// DirectorySender copies a node's data directory to the target of its move.
type DirectorySender struct {
	Directory, NodeName string
	Move                *pb.NodeMove
	// VotingRecord accompanies the final copy.
	VotingRecord []byte
	// sent has the files that the target has unchanged while their size and modification time stay.
	sent map[string]fileVersion
}

type fileVersion struct{ sizeBytes, modifiedAtNS int64 }

// SendChanges sends the files that have changed since its last successful call. isFinal requires that no process
// writes to the directory, and completes the copy.
func (s *DirectorySender) SendChanges(ctx context.Context, connection grpc.ClientConnInterface, isFinal bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewMachineServiceClient(connection).ReceiveFiles(ctx)
	if err != nil {
		return err
	}
	previous, sent := s.sent, map[string]fileVersion{}
	s.sent = nil
	manifest := &pb.CopyManifest{FileSizes: map[string]int64{}, IsFinal: isFinal, VotingRecord: s.VotingRecord}
	visit := func(path string, entry fs.DirEntry) error {
		if entry.IsDir() {
			manifest.Directories = append(manifest.Directories, path)
			return nil
		}
		info, err := os.Stat(filepath.Join(s.Directory, path))
		if err != nil || path == GenerationFileName {
			return err
		}
		version, sizeBytes := fileVersion{info.Size(), info.ModTime().UnixNano()}, info.Size()
		isSettled := time.Since(info.ModTime()) > modificationTimeResolution
		if previous[path] != version {
			if sizeBytes, err = s.sendFile(stream, path); err != nil {
				return err
			}
		}
		if manifest.FileSizes[path] = sizeBytes; isSettled && sizeBytes == version.sizeBytes {
			sent[path] = version
		}
		return nil
	}
	if err = stream.Send(&pb.ReceiveFilesRequest{NodeName: s.NodeName, Move: s.Move}); err == nil {
		err = fs.WalkDir(os.DirFS(s.Directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil {
				err = visit(path, entry)
			}
			// A running node deletes files.
			if errors.Is(err, fs.ErrNotExist) && !isFinal {
				return nil
			}
			return err
		})
	}
	if err == nil {
		err = stream.Send(&pb.ReceiveFilesRequest{Manifest: manifest})
	}
	// io.EOF means that the target has ended the stream, whose result has the reason.
	if err == nil || errors.Is(err, io.EOF) {
		if _, err = stream.CloseAndRecv(); err == nil {
			s.sent = sent
		}
	}
	return err
}

func (s *DirectorySender) sendFile(stream pb.MachineService_ReceiveFilesClient, path string) (sizeBytes int64, err error) {
	file, err := os.Open(filepath.Join(s.Directory, path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := stream.Send(&pb.ReceiveFilesRequest{Path: path}); err != nil {
		return 0, err
	}
	err = chunks.WriteBuffered(func(writer io.Writer) (err error) {
		sizeBytes, err = io.Copy(writer, file)
		return err
	}, func(content []byte) error { return stream.Send(&pb.ReceiveFilesRequest{Content: content}) })
	return sizeBytes, err
}

func (s *State) listRestoredNodes(host string) (names []string) {
	for name, move := range s.Moves {
		if move.Phase == pb.MovePhase_MOVE_PHASE_RESTORED && move.TargetHost == host && !s.HasJoined(host) {
			names = append(names, name)
		}
	}
	return names
}

func (s *State) awaitsRestoredData(host string) bool { return len(s.listRestoredNodes(host)) > 0 }

// UploadRestoredData sends a machine that has presented its join token the replicas that are restored for it.
// hostDirectory has one subdirectory for each.
func (c *Client) UploadRestoredData(ctx context.Context, state *State, host, hostDirectory string) error {
	for _, name := range state.listRestoredNodes(host) {
		connection, err := c.getConnection(state.getJoinEndpoint(host))
		if err != nil {
			return err
		}
		sender := DirectorySender{Directory: filepath.Join(hostDirectory, name), NodeName: name, Move: state.Moves[name]}
		if err := sender.SendChanges(ctx, connection, true); err != nil {
			return err
		}
	}
	return nil
}
