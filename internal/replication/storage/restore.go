package storage

import (
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ExportedPosition describes the last entry of a snapshot.
type ExportedPosition struct {
	Group  string
	Index  uint64
	Term   uint64
	TimeMS int64
	// Cursor is that of the entry. It exceeds Index after an accepted loss.
	Cursor uint64
	// EventCursor is that of the last record of machine.StreamEvents, or 0 if the snapshot holds none.
	EventCursor uint64
	// FileBytes is the size of the rest of the stream.
	FileBytes int64
}

// ReadExportedPosition reads the start of a stream that ExportSnapshot wrote.
func ReadExportedPosition(reader io.Reader) (ExportedPosition, error) {
	manifest := new(pb.StoredManifest)
	if err := exportFormat.ReadMessage(reader, manifest); err != nil {
		return ExportedPosition{}, fmt.Errorf("read snapshot manifest: %w", err)
	}
	history := manifest.GetHistory()
	metadata := new(raftpb.SnapshotMetadata)
	if err := proto.Unmarshal(manifest.GetRaftMetadata(), metadata); err != nil {
		return ExportedPosition{}, fmt.Errorf("decode raft_metadata of the snapshot manifest: %w", err)
	}
	position := ExportedPosition{
		Group: manifest.Group, Index: metadata.GetIndex(), Cursor: history.GetIndex(), Term: metadata.GetTerm(), TimeMS: history.GetTimeMs(),
	}
	for _, stored := range listStoredFiles(manifest) {
		position.FileBytes += stored.GetSize()
	}
	if streams := history.GetStreams(); len(streams) > int(machine.StreamEvents) {
		for _, segment := range streams[machine.StreamEvents].GetSegments() {
			if cursors := segment.GetLastCursors(); len(cursors) > 0 {
				position.EventCursor = cursors[len(cursors)-1]
			}
		}
	}
	return position, nil
}

// Rebase turns a backup into the start of a new log at firstIndex, which must be
// equal on every member. The history then refuses the cursors in between.
func (s *StagedSnapshot) Rebase(firstIndex uint64) (err error) {
	if cursor := s.snapshot.manifest.GetHistory().GetIndex(); firstIndex <= cursor {
		return fmt.Errorf("rebase snapshot: first_index=%d, expected more than %d", firstIndex, cursor)
	}
	// ConfState describes the members of the group that was backed up.
	s.Metadata.Index, s.Metadata.ConfState = &firstIndex, nil
	s.checkpoint.Rebase(firstIndex)
	s.snapshot.manifest.History = s.checkpoint.Describe()
	s.snapshot.manifest.RaftMetadata, err = proto.Marshal(s.Metadata)
	return err
}
