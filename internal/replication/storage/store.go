// Package storage keeps everything that a replica has on disk: its Raft log, its
// history and its latest snapshot. docs/internals/storage.md describes the files.
//
// Invariant: after a crash or a power loss at any moment, Open returns the last
// committed snapshot or a later one, the history at exactly that index, and
// every saved log entry that follows it.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/extracts"
	"github.com/cervane/cervane/internal/replication/storage/history"
	"github.com/cervane/cervane/internal/replication/storage/raftlog"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	// ErrCorrupt reports damaged or unreadable data. The remedy is Quarantine, after which the
	// replica catches up from its peers. From ImportSnapshot it concerns the
	// stream and not the store.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFileSystemDamaged is the ErrCorrupt that the file system has reported. It always concerns the store.
	ErrFileSystemDamaged = disk.ErrFileSystemDamaged
	// ErrUndecodable reports data whose checksum is valid. The disk is not at fault, and the data stays.
	ErrUndecodable = disk.ErrUndecodable
	// ErrUnsupportedVersion reports intact data that this build cannot read.
	ErrUnsupportedVersion = disk.ErrUnsupportedVersion
	// ErrWrongOwner reports a directory or a snapshot of another group or member.
	ErrWrongOwner = errors.New("data belongs to another replica")
)

const (
	identityName = "identity"
	manifestName = "manifest"
	logName      = "log"
	filesName    = "files"

	defaultSegmentBytes  = 16 << 20
	defaultMemtableBytes = 8 << 20
	defaultBufferBytes   = 2 << 20
	// recordSegmentFactor makes the files of streams, which are retained far
	// longer than the log and stay open, larger than log segments.
	recordSegmentFactor = 8
)

var identityFormat = disk.Format{Name: "cervane-identity", Version: 1}

// Options configures a Store.
type Options struct {
	// FS is the operating system's file system if it is nil.
	FS        vfs.FS
	Directory string
	// Group and Member are recorded in a new directory and must match in an existing one.
	Group  string
	Member uint64
	// FastHistory writes new records and keys without compression.
	FastHistory bool
	// Synchronous makes the store start no goroutines, so that a crash
	// test repeats exactly. It is off in production because each flush and
	// merge then stalls Apply (journal/decisions/history-layout.md).
	Synchronous bool
	// Schedule, unless nil, replaces the store's goroutines for a simulation. It must call work later, on the
	// one goroutine that uses the store. The store runs the work earlier if it has to wait for it.
	Schedule func(work func())
	// SegmentBytes is the size of a log segment, and MemtableBytes that of the history's write buffer.
	// BufferBytes is the interval of a file's writebacks, and the least size of a stream's tail in memory.
	// 0 selects the default; tests use small values.
	SegmentBytes  int
	MemtableBytes int
	BufferBytes   int
}

// Store is an open data directory.
type Store struct {
	Log     *raftlog.Log
	History *history.History
	// Extracts caches a ledger's History by account, while its Run is running.
	Extracts *extracts.Cache
	// ArchiveCopy is the argument of RecordArchiveCopy if the data stems from InstallReplacement. Otherwise it is empty.
	ArchiveCopy *pb.ArchiveCopyPart_Header

	group     string
	lock      io.Closer
	directory disk.Directory
	files     *disk.FileSet

	// publishMutex serializes changes of the manifest.
	publishMutex sync.Mutex
	// mutex guards snapshot. Changing it also takes publishMutex.
	mutex    sync.Mutex
	snapshot *snapshot
}

// Open locks the directory, creating it if necessary, and recovers its contents.
func Open(options Options) (*Store, error) {
	root, lock, err := disk.LockDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	store := &Store{group: options.Group, lock: lock}
	if err := store.recoverState(root, options); err != nil {
		// Recovery also writes and syncs. Each of its reads marks its own EIO.
		err = disk.ConvertWriteError(err)
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.Directory, err), store.Close())
	}
	return store, nil
}

func (s *Store) recoverState(root disk.Directory, options Options) (err error) {
	s.directory, err = disk.CreateDirectory(root.FS, root.GetPath(disk.CurrentName))
	if err != nil {
		return err
	}
	if err := s.checkIdentity(options); err != nil {
		return err
	}
	s.ArchiveCopy = &pb.ArchiveCopyPart_Header{}
	if _, err = s.directory.ReadMessage(replacementName, replacementFormat, s.ArchiveCopy); err != nil {
		return err
	}
	logDirectory, logError := disk.CreateDirectory(root.FS, s.directory.GetPath(logName))
	filesDirectory, filesError := disk.CreateDirectory(root.FS, s.directory.GetPath(filesName))
	// After a process crash, the manifest that is readable need not be durable
	// yet. It must be before the files of its predecessor are removed.
	if err := errors.Join(logError, filesError, s.directory.Sync(), root.Sync()); err != nil {
		return err
	}
	manifest := new(pb.StoredManifest)
	hasSnapshot, err := s.directory.ReadMessage(manifestName, manifestFormat, manifest)
	if err != nil {
		return err
	}
	bufferBytes := cmp.Or(options.BufferBytes, defaultBufferBytes)
	s.files, err = disk.OpenFileSet(filesDirectory, listStoredFiles(manifest), int64(bufferBytes))
	if err != nil {
		return err
	}
	segmentBytes := int64(cmp.Or(options.SegmentBytes, defaultSegmentBytes))
	s.History = history.New(s.files, history.Options{
		MemtableBytes:  cmp.Or(options.MemtableBytes, defaultMemtableBytes),
		SegmentBytes:   recordSegmentFactor * segmentBytes,
		TailBytes:      bufferBytes,
		IsUncompressed: options.FastHistory,
		Synchronous:    options.Synchronous,
		Schedule:       options.Schedule,
	})
	s.Extracts = extracts.New(s.History.GetReader(), s.files)
	if hasSnapshot {
		if err := s.recoverSnapshot(manifest); err != nil {
			return err
		}
	}
	metadata := s.GetSnapshotMetadata()
	s.Log, err = raftlog.Open(logDirectory, segmentBytes, metadata.GetIndex(), metadata.GetTerm())
	return err
}

// QueryReader implements machine.HistoryReader and machine.ExtractReader.
type QueryReader struct {
	history.Reader
	machine.ExtractReader
}

// GetQueryReader returns the history with its extracts.
func (s *Store) GetQueryReader() QueryReader { return QueryReader{s.History.GetReader(), s.Extracts} }

// checkIdentity verifies the owner of the directory, or records it in a new one.
func (s *Store) checkIdentity(options Options) error {
	identity := new(pb.StoredIdentity)
	exists, err := s.directory.ReadMessage(identityName, identityFormat, identity)
	switch {
	case err != nil:
		return err
	case exists && (identity.Group != options.Group || identity.Member != options.Member):
		return fmt.Errorf("identity has group=%q and member=%d, expected group=%q and member=%d: %w",
			identity.Group, identity.Member, options.Group, options.Member, ErrWrongOwner)
	case exists:
		return nil
	}
	names, err := s.directory.FS.List(s.directory.Path)
	if err != nil {
		return disk.ConvertMediaError(err)
	}
	if slices.Contains(names, logName) || slices.Contains(names, manifestName) {
		return disk.NewCorruptionError("%s is missing", s.directory.GetPath(identityName))
	}
	return s.directory.WriteMessage(identityName, identityFormat,
		&pb.StoredIdentity{Group: options.Group, Member: options.Member})
}

// Close releases the directory. Calls of Commit, ExportSnapshot and
// ImportSnapshot must have returned.
func (s *Store) Close() (err error) {
	if s.History != nil {
		s.Extracts.Close()
		s.History.Close()
		s.files.DisableRemoval()
		s.replaceSnapshot(nil)
	}
	if s.Log != nil {
		err = s.Log.Close()
	}
	return errors.Join(err, s.lock.Close())
}
