// Package archivestore keeps the files of the log archive: the entries of each group as a hash chain, the
// snapshots from which the chains are replayed, and the marks of attached groups.
//
// All groups share one segmented log. Its order is the arrival order, so one sync serves every group, and each
// position at which all groups are attached is a consistent cut. The package starts no goroutine and decides nothing by the system's clock.
//
// Invariant: after a crash or a power loss, Open returns a prefix of the arrival order that includes every record
// before the last successful Sync.
package archivestore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	// ErrChainMismatch reports entries that do not extend the chain of their group.
	ErrChainMismatch = errors.New("entries do not extend the chain")
	// ErrOutsideChain reports a snapshot from which the chain of its group cannot be replayed.
	ErrOutsideChain = errors.New("snapshot is outside the chain")
	// ErrNoCopy reports a group without a complete chain.
	ErrNoCopy = errors.New("log archive has no complete copy")

	errClosed = errors.New("log archive is closed")
)

const (
	defaultSegmentBytes     = 64 << 20
	defaultSnapshotLogBytes = 64 << 20
)

// Options configures a Store.
type Options struct {
	// FS is the operating system's file system if it is nil.
	FS        vfs.FS
	Directory string
	// ClusterID is recorded in a new directory and must match in an existing one.
	ClusterID string
	// Now returns the arrival time of a record, or the zero time if it is unknown. The stored times never decrease.
	Now func() time.Time
	// IsDeviceBusy, unless it is nil, defers optional snapshots further while the log grows fast.
	IsDeviceBusy func() bool
	// SegmentBytes is the size at which a segment is sealed. SnapshotLogBytes is the least size of a group's
	// entries after which it needs another snapshot. 0 selects the default.
	SegmentBytes, SnapshotLogBytes int64
}

// Store is the open directory of a log archive. It is safe for concurrent use.
type Store struct {
	options   Options
	lock      io.Closer
	directory disk.Directory

	logMeter, snapshotMeter stage.Meter

	// filesMutex serializes the publication and the removal of files. It is taken before writeMutex.
	filesMutex sync.Mutex

	// writeMutex guards the fields of its block. It is taken before mutex.
	writeMutex  sync.Mutex
	file        vfs.File
	spareBuffer []byte
	// syncedCount is changed with mutex held too.
	syncedCount uint64

	mutex sync.Mutex
	// catalog includes the records in buffer.
	catalog *pb.StoredArchiveCatalog
	// segments have consecutive sequence numbers. The records in buffer belong to the last one.
	segments    []*segment
	buffer      []byte
	recordCount uint64
	// lastWriteSynced is closed once the last record is durable. It is nil before the first one.
	lastWriteSynced chan struct{}
	uploadCount     uint64
	// activeUploadCount calls of SaveSnapshot are running.
	activeUploadCount int
	checkpoints       map[*Checkpoint]struct{}
	barriers          map[*Barrier]struct{}
	// damagedSequence is the highest argument of ReportDamage, or 0. A later segment exists.
	damagedSequence uint64
	// err fails every later write, because the kernel reports a failed writeback only once.
	err error
}

// Open locks the directory, creating it if necessary, and recovers its contents. It marks every group as detached,
// because a group continues while the archive is down. The remedy for storage.ErrCorrupt is storage.Quarantine.
func Open(options Options) (*Store, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.SnapshotLogBytes = cmp.Or(options.SnapshotLogBytes, defaultSnapshotLogBytes)
	root, lock, err := disk.LockDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	store := &Store{options: options, lock: lock, checkpoints: map[*Checkpoint]struct{}{}, barriers: map[*Barrier]struct{}{}}
	if err := store.recoverState(root); err != nil {
		err = fmt.Errorf("open log archive %s: %w", options.Directory, disk.ConvertWriteError(err))
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// Close releases the directory, and discards the records after the last Sync. Other calls must have returned.
func (s *Store) Close() (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_ = s.setError(errClosed)
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return errors.Join(err, s.lock.Close())
}

// StartChain detaches group and replaces its chain with an empty one that follows base. A chain with base.Index=0 is
// complete. Any other is complete after SaveSnapshot, and until then OpenCopy returns the last complete chain.
func (s *Store) StartChain(group string, base Position) error {
	return s.StartImportedChain(group, base, 0)
}

// StartImportedChain is StartChain for a backup's copy that ends at importedIndex.
func (s *Store) StartImportedChain(group string, base Position, importedIndex uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain := &pb.StoredChain{
		Number: s.catalog.ChainCount + 1, FirstSegment: s.getLastSegment().header.Sequence,
		Base: base.Encode(), Committed: base.Encode(), ImportedIndex: importedIndex,
	}
	if base.Index == 0 {
		chain.Origin = &pb.StoredChainOrigin{Group: group, ChainNumber: chain.Number, FirstSegment: chain.FirstSegment}
	}
	return s.addRecord(&pb.StoredArchiveRecord{Group: group, Kind: &pb.StoredArchiveRecord_Chain{Chain: chain}})
}

// Append adds consecutive entries, which need not be committed, to the chain of group. It skips those up to the
// committed index and those that it has, and replaces its uncommitted entries from the first one that differs.
// committed must be in the resulting chain, and is ignored unless its index is higher. The change is durable after Sync.
func (s *Store) Append(group string, entries []*raftpb.Entry, committed Position) error {
	digests := make([]Digest, len(entries))
	for index, entry := range entries {
		digests[index] = DigestEntry(entry)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, err := planAppend(findGroup(s.catalog, group).GetChain(), entries, digests, committed)
	if err != nil {
		return fmt.Errorf("append to group=%s: %w: %w", group, err, ErrChainMismatch)
	}
	if batch == nil {
		return s.err
	}
	return s.addRecord(&pb.StoredArchiveRecord{Group: group, Kind: &pb.StoredArchiveRecord_Entries{Entries: batch}})
}

// SetAttached records whether group applies only archived entries. The caller must detach a group whose lease has
// expired before it appends the entries of any group, because those may depend on entries that the archive lacks.
func (s *Store) SetAttached(group string, isAttached bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := findGroup(s.catalog, group); stored != nil && stored.IsAttached == isAttached {
		return s.err
	}
	return s.addRecord(&pb.StoredArchiveRecord{Group: group, Kind: &pb.StoredArchiveRecord_IsAttached{IsAttached: isAttached}})
}

// RemoveGroup forgets a group that another archive has taken over, whose chain would otherwise keep every later segment.
func (s *Store) RemoveGroup(group string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addRecord(&pb.StoredArchiveRecord{Group: group, Kind: &pb.StoredArchiveRecord_IsRemoved{IsRemoved: true}})
}

// addRecord requires mutex.
func (s *Store) addRecord(record *pb.StoredArchiveRecord) error {
	if s.err != nil {
		return s.err
	}
	record.TimeMs = max(s.catalog.TimeMs, s.options.Now().UnixMilli())
	if len(s.buffer) == 0 {
		s.buffer, s.lastWriteSynced = disk.AppendFrame(s.buffer, s.getLastSegment().header.Id), make(chan struct{})
	}
	s.buffer = disk.AppendMessageFrame(s.buffer, record)
	s.recordCount++
	s.observeRecord(record)
	return applyRecord(s.catalog, record)
}

func (s *Store) getLastSegment() *segment { return s.segments[len(s.segments)-1] }

// ListStages returns the load of the writes of the log and of snapshots.
func (s *Store) ListStages() []stage.Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []stage.Load{s.logMeter.GetLoad("log", int(s.recordCount-s.syncedCount)), s.snapshotMeter.GetLoad("snapshot", s.activeUploadCount)}
}

// GroupState describes a group, including the records that are not yet durable.
type GroupState struct {
	Name string
	// IsComplete is true if the chain can be replayed from a stored snapshot or from index 0.
	HasChain, IsComplete, IsAttached bool
	// NeedsSnapshot asks for a recent snapshot, which completes the chain or frees old segments.
	NeedsSnapshot bool
	// MinSnapshotIndex, unless it is 0, is the lowest index of a snapshot that does so.
	MinSnapshotIndex uint64
	// IsDamaged is true while the chain depends on a corrupt file.
	IsDamaged       bool
	Base, Committed Position
	Tail            Tail
	SnapshotIndex   uint64
	LastAppendTime  time.Time
}

// GetGroup returns the state of the group called name, which may be unknown.
func (s *Store) GetGroup(name string) GroupState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.describeGroup(name)
}

// ListGroups returns the state of every known group, sorted by name.
func (s *Store) ListGroups() (states []GroupState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.catalog.Groups {
		states = append(states, s.describeGroup(group.Name))
	}
	return states
}

func (s *Store) describeGroup(name string) GroupState {
	group := findGroup(s.catalog, name)
	chain := group.GetChain()
	state := GroupState{
		Name: name, HasChain: chain != nil, IsComplete: chain.GetOrigin() != nil, IsAttached: group.GetIsAttached(),
		IsDamaged: s.isDamaged(chain),
		Base:      DecodePosition(chain.GetBase()), Committed: DecodePosition(chain.GetCommitted()), Tail: getTail(chain),
		SnapshotIndex: chain.GetOrigin().GetIndex(),
	}
	if chain != nil {
		state.NeedsSnapshot, state.MinSnapshotIndex = s.getSnapshotRequest(name, chain)
	}
	if chain.GetAppendTimeMs() != 0 {
		state.LastAppendTime = time.UnixMilli(chain.AppendTimeMs)
	}
	return state
}
