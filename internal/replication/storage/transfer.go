package storage

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/history"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// exportFormat is a manifest followed by the contents of its files.
var exportFormat = disk.Format{Name: "cervane-snapshot", Version: 2, OldestVersion: 1}

// ExportSnapshot writes the latest snapshot as a self-delimiting stream, for a
// peer or a backup. The stream is as confidential as the log. Entries and new
// snapshots continue meanwhile.
func (s *Store) ExportSnapshot(writer io.Writer) error {
	return s.useSnapshot(func(latest *snapshot) error {
		if _, err := writer.Write(exportFormat.EncodeMessage(latest.manifest)); err != nil {
			return err
		}
		for fileIndex, stored := range listStoredFiles(latest.manifest) {
			if err := latest.files[fileIndex].Export(writer, stored.Size); err != nil {
				return err
			}
		}
		return nil
	})
}

// StagedSnapshot is an imported snapshot that is durable but not in effect. Its
// owner installs or discards it.
type StagedSnapshot struct {
	Metadata *raftpb.SnapshotMetadata

	snapshot   *snapshot
	checkpoint *history.Checkpoint
}

// ImportSnapshot verifies and stores a stream that ExportSnapshot wrote on any
// member of the group. It reads nothing beyond the stream's end, and runs
// concurrently with entries.
func (s *Store) ImportSnapshot(reader io.Reader) (*StagedSnapshot, error) {
	imported := &snapshot{manifest: new(pb.StoredManifest)}
	if err := exportFormat.ReadMessage(reader, imported.manifest); err != nil {
		return nil, fmt.Errorf("import snapshot: %w", err)
	}
	if imported.manifest.Group != s.group {
		return nil, fmt.Errorf("import snapshot: group=%q, expected %q: %w",
			imported.manifest.Group, s.group, ErrWrongOwner)
	}
	checkpoint, err := imported.loadFiles(func(stored *pb.StoredFile) (*disk.File, error) {
		file, err := s.files.Import(reader, stored.Size)
		if err == nil {
			stored.Number = file.Describe().Number
		}
		return file, err
	})
	if err == nil {
		err = s.files.Sync(imported.files)
	}
	if err != nil {
		disk.ReleaseAll(imported.files)
		return nil, fmt.Errorf("import snapshot: %w", disk.ConvertWriteError(err))
	}
	return &StagedSnapshot{Metadata: imported.metadata, snapshot: imported, checkpoint: checkpoint}, nil
}

// Discard removes the files of a snapshot that was not installed.
func (s *StagedSnapshot) Discard() {
	if s.snapshot != nil {
		disk.ReleaseAll(s.snapshot.files)
		s.snapshot, s.checkpoint = nil, nil
	}
}

// InstallSnapshot durably makes staged the latest snapshot, replaces the history
// with its own and empties the log. It runs on the applying goroutine, between
// entries. The caller then restores the state machine with ReadSnapshotState.
func (s *Store) InstallSnapshot(staged *StagedSnapshot) error {
	installed, checkpoint, index := staged.snapshot, staged.checkpoint, staged.Metadata.GetIndex()
	if installed == nil {
		return errors.New("install snapshot: it has already been installed or discarded")
	}
	staged.snapshot, staged.checkpoint = nil, nil
	isPublished, err := s.publishSnapshot(installed)
	if err != nil {
		return fmt.Errorf("install snapshot at index=%d: %w", index, disk.ConvertWriteError(err))
	}
	if !isPublished {
		return fmt.Errorf("install snapshot: index=%d, expected at least %d", index, s.GetSnapshotMetadata().GetIndex())
	}
	s.History.Restore(checkpoint)
	return s.Log.Reset(index, staged.Metadata.GetTerm())
}
