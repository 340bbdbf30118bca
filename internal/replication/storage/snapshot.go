package storage

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/history"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrNoSnapshot reports that the store has no snapshot yet.
var ErrNoSnapshot = errors.New("store has no snapshot")

var manifestFormat = disk.Format{Name: "cervane-manifest", Version: 2, OldestVersion: 1}

// snapshot is a manifest with one reference to each of its files.
type snapshot struct {
	metadata *raftpb.SnapshotMetadata
	manifest *pb.StoredManifest
	// files are in the order of listStoredFiles: the state, then the history.
	files []*disk.File
}

func listStoredFiles(manifest *pb.StoredManifest) []*pb.StoredFile {
	return append([]*pb.StoredFile{manifest.State}, history.ListStoredFiles(manifest.History)...)
}

// loadFiles gets each file of the manifest from openFile, and validates the whole.
// The caller releases s.files, also after an error.
func (s *snapshot) loadFiles(openFile func(stored *pb.StoredFile) (*disk.File, error)) (*history.Checkpoint, error) {
	s.metadata = new(raftpb.SnapshotMetadata)
	if err := proto.Unmarshal(s.manifest.RaftMetadata, s.metadata); err != nil {
		return nil, disk.NewDecodingError("decode snapshot metadata: %v", err)
	}
	for _, stored := range listStoredFiles(s.manifest) {
		if stored.GetSize() <= 0 {
			return nil, disk.NewDecodingError("manifest lists a file with size=%d", stored.GetSize())
		}
		file, err := openFile(stored)
		if err != nil {
			return nil, err
		}
		s.files = append(s.files, file)
	}
	if err := s.files[0].CheckFormat(stateFormat); err != nil {
		return nil, err
	}
	return history.LoadCheckpoint(s.manifest.History, s.files[1:])
}

func (s *Store) recoverSnapshot(manifest *pb.StoredManifest) error {
	// Close releases the files of a partly loaded snapshot without removing them.
	s.snapshot = &snapshot{manifest: manifest}
	checkpoint, err := s.snapshot.loadFiles(s.files.Open)
	if err == nil {
		s.History.Restore(checkpoint)
	}
	return err
}

// GetSnapshotMetadata returns the metadata of the latest snapshot, or nil.
func (s *Store) GetSnapshotMetadata() *raftpb.SnapshotMetadata {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot == nil {
		return nil
	}
	return proto.CloneOf(s.snapshot.metadata)
}

// useSnapshot runs use on the latest snapshot, whose files stay readable even
// if it is replaced meanwhile.
func (s *Store) useSnapshot(use func(latest *snapshot) error) error {
	s.mutex.Lock()
	latest := s.snapshot
	if latest == nil {
		s.mutex.Unlock()
		return ErrNoSnapshot
	}
	disk.RetainAll(latest.files)
	s.mutex.Unlock()
	defer disk.ReleaseAll(latest.files)
	return use(latest)
}

func (s *Store) replaceSnapshot(replacement *snapshot) {
	s.mutex.Lock()
	replaced := s.snapshot
	s.snapshot = replacement
	s.mutex.Unlock()
	if replaced != nil {
		disk.ReleaseAll(replaced.files)
	}
}

// publishSnapshot makes candidate, whose files are durable, the latest snapshot
// unless the present one has a higher index. It takes over its references.
func (s *Store) publishSnapshot(candidate *snapshot) (isPublished bool, err error) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	if candidate.metadata.GetIndex() < s.GetSnapshotMetadata().GetIndex() {
		disk.ReleaseAll(candidate.files)
		return false, nil
	}
	if err := s.directory.WriteMessage(manifestName, manifestFormat, candidate.manifest); err != nil {
		// Either manifest may be the durable one, so the files of both must stay.
		s.files.DisableRemoval()
		disk.ReleaseAll(candidate.files)
		return false, err
	}
	s.replaceSnapshot(candidate)
	return true, nil
}

// ReadSnapshotState passes the state machine's bytes in the latest snapshot to
// restore. Each block is verified before restore sees it.
func (s *Store) ReadSnapshotState(restore func(reader io.Reader) error) error {
	return s.useSnapshot(func(latest *snapshot) error { return readState(latest.files[0], restore) })
}

// PendingSnapshot is a snapshot whose history has been captured.
type PendingSnapshot struct {
	store            *Store
	metadata         *raftpb.SnapshotMetadata
	finishCheckpoint func() (*history.Checkpoint, error)
}

// BeginSnapshot captures the history, which must have applied exactly the
// entries up to the index in metadata. It runs on the applying goroutine and
// does not wait for the disk. The caller must call Commit on the result.
func (s *Store) BeginSnapshot(metadata *raftpb.SnapshotMetadata) *PendingSnapshot {
	return &PendingSnapshot{store: s, metadata: proto.CloneOf(metadata), finishCheckpoint: s.History.BeginCheckpoint()}
}

// Commit stores the output of writeState and makes the snapshot durable. It runs
// concurrently with later entries, and changes nothing if a snapshot with a
// higher index has been stored meanwhile.
func (p *PendingSnapshot) Commit(writeState func(writer io.Writer) error) error {
	candidate := &snapshot{metadata: p.metadata}
	err := p.writeFiles(candidate, writeState)
	if err == nil {
		_, err = p.store.publishSnapshot(candidate)
	} else {
		disk.ReleaseAll(candidate.files)
	}
	if err != nil {
		return fmt.Errorf("commit snapshot at index=%d: %w", p.metadata.GetIndex(), disk.ConvertWriteError(err))
	}
	p.store.Log.AllowCompaction(p.metadata.GetIndex())
	return nil
}

// writeFiles completes candidate. The caller releases its files after an error.
func (p *PendingSnapshot) writeFiles(candidate *snapshot, writeState func(writer io.Writer) error) error {
	checkpoint, err := p.finishCheckpoint()
	if err != nil {
		return err
	}
	candidate.files = checkpoint.ListFiles()
	stateFile, err := p.store.files.Create(stateFormat)
	if err != nil {
		return err
	}
	candidate.files = append([]*disk.File{stateFile}, candidate.files...)
	if err := appendState(stateFile, writeState); err != nil {
		return err
	}
	encodedMetadata, err := proto.Marshal(p.metadata)
	if err != nil {
		return err
	}
	candidate.manifest = &pb.StoredManifest{
		Group: p.store.group, RaftMetadata: encodedMetadata, State: stateFile.Describe(),
		History: checkpoint.Describe(),
	}
	return p.store.files.Sync(candidate.files)
}
