package storage

import (
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ReadExportedPosition returns the log index and the group's time of a stream that ExportSnapshot wrote.
func ReadExportedPosition(reader io.Reader) (index uint64, timeMS int64, err error) {
	manifest := new(pb.StoredManifest)
	if err := exportFormat.ReadMessage(reader, manifest); err != nil {
		return 0, 0, fmt.Errorf("read snapshot manifest: %w", err)
	}
	return manifest.GetHistory().GetIndex(), manifest.GetHistory().GetTimeMs(), nil
}

// Rebase turns a backup into the start of a new log at firstIndex, which must be
// equal on every member. The history then refuses the cursors in between.
func (s *StagedSnapshot) Rebase(firstIndex uint64) (err error) {
	if firstIndex <= s.Metadata.GetIndex() {
		return fmt.Errorf("rebase snapshot: first_index=%d, expected more than %d", firstIndex, s.Metadata.GetIndex())
	}
	// ConfState describes the members of the group that was backed up.
	s.Metadata.Index, s.Metadata.ConfState = &firstIndex, nil
	s.checkpoint.Rebase(firstIndex)
	s.snapshot.manifest.History = s.checkpoint.Describe()
	s.snapshot.manifest.RaftMetadata, err = proto.Marshal(s.Metadata)
	return err
}
