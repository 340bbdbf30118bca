package archivestore

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	snapshotSuffix = ".snapshot"
	// writebackBytes limits the dirty pages of a snapshot, whose sync would otherwise delay that of the log.
	writebackBytes = 2 << 20
)

func formatSnapshotName(origin *pb.StoredChainOrigin) string { return origin.Sha256 + snapshotSuffix }

// SaveSnapshot verifies and durably stores the output of storage.Store.ExportSnapshot, and removes the files that it
// supersedes. Its index must be within the committed part of the chain that group had at the call. An older snapshot than the stored one
// changes nothing. storage.ErrCorrupt concerns the stream, and not the store.
func (s *Store) SaveSnapshot(group string, stream io.Reader) error {
	s.mutex.Lock()
	origin := &pb.StoredChainOrigin{Group: group, ChainNumber: findGroup(s.catalog, group).GetChain().GetNumber()}
	s.uploadCount++
	uploadName := fmt.Sprintf("%d.upload", s.uploadCount)
	s.activeUploadCount++
	s.mutex.Unlock()
	defer s.finishUpload(time.Now())

	err := s.receiveSnapshot(uploadName, origin, stream)
	if err == nil {
		err = s.publishSnapshot(uploadName, origin)
	}
	if err != nil {
		// The next Open removes a file that remains.
		_ = s.directory.FS.Remove(s.directory.GetPath(uploadName))
		return fmt.Errorf("save snapshot of group=%s: %w", group, err)
	}
	return nil
}

func (s *Store) finishUpload(startedAt time.Time) {
	s.snapshotMeter.FinishStep(startedAt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeUploadCount--
}

// receiveSnapshot writes the file called name, and sets the index, size and hash in origin.
func (s *Store) receiveSnapshot(name string, origin *pb.StoredChainOrigin, stream io.Reader) (err error) {
	handle, err := s.directory.OpenReadWrite(name)
	if err != nil {
		return err
	}
	file := vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	defer func() { err = errors.Join(err, file.Close()) }()
	hash := sha256.New()
	// A write to file may modify its argument, so the hash comes first.
	output := bufio.NewWriterSize(io.MultiWriter(hash, file), readBufferBytes)

	var head bytes.Buffer
	input := bufio.NewReaderSize(stream, readBufferBytes)
	position, err := storage.ReadExportedPosition(io.TeeReader(input, &head))
	if err != nil {
		return err
	}
	if position.Group != origin.Group {
		return fmt.Errorf("stream has group=%q: %w", position.Group, storage.ErrWrongOwner)
	}
	origin.Index, origin.Size = position.Index, int64(head.Len())+position.FileBytes
	if _, err := head.WriteTo(output); err != nil {
		return err
	}
	if err := disk.CopyFrames(output, input, position.FileBytes); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	s.snapshotMeter.AddWrittenBytes(origin.Size)
	origin.Sha256 = hex.EncodeToString(hash.Sum(nil))
	return file.Sync()
}

func (s *Store) publishSnapshot(uploadName string, origin *pb.StoredChainOrigin) error {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	if err := s.directory.Rename(uploadName, formatSnapshotName(origin)); err != nil {
		return err
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	return errors.Join(s.addOrigin(origin), s.removeUnusedFiles())
}

func (s *Store) addOrigin(origin *pb.StoredChainOrigin) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain := findGroup(s.catalog, origin.Group).GetChain()
	if chain == nil || chain.Number != origin.ChainNumber || origin.Index < chain.Base.Index || origin.Index > chain.Committed.Index {
		return fmt.Errorf("index=%d in chain=%d, expected %d to %d in chain=%d: %w", origin.Index, origin.ChainNumber,
			chain.GetBase().GetIndex(), chain.GetCommitted().GetIndex(), chain.GetNumber(), ErrOutsideChain)
	}
	if origin.Index < chain.Origin.GetIndex() {
		return nil
	}
	origin.FirstSegment, origin.EntryBytes = chain.FirstSegment, chain.EntryBytes
	for _, candidate := range s.segments {
		earlier := findGroup(candidate.header.Catalog, origin.Group).GetChain()
		if earlier.GetNumber() == chain.Number && getLastIndex(earlier) <= origin.Index {
			origin.FirstSegment = candidate.header.Sequence
		}
	}
	return s.addRecord(&pb.StoredArchiveRecord{Group: origin.Group, Kind: &pb.StoredArchiveRecord_Origin{Origin: origin}})
}
