// Package history stores the disk-resident part of a replica's state: keys with
// values, append-only record streams, used IDs, and rows.
//
// It has no write-ahead log. A restart restores the checkpoint in the last
// snapshot, and the replay of the Raft log writes the rest again. Keys form a
// tiered log-structured merge tree whose filters stay in memory, because nearly
// every Get is a duplicate check that misses (journal/decisions/history-layout.md).
//
// Reads depend only on the applied entries and their horizons, never on what has
// been flushed, merged or deleted.
package history

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

var errClosed = errors.New("history is closed")

// Options configures a History.
type Options struct {
	// MemtableBytes is the size at which the latest keys are written to a table.
	MemtableBytes int
	// SegmentBytes is the size at which a stream starts a new file.
	SegmentBytes int64
	// TailBytes of each stream, at least, stay in memory. It also scales the blocks of records.
	TailBytes int
	// IsUncompressed applies to new blocks, and overrides AllowColumnarSegments.
	IsUncompressed bool
	// Synchronous flushes and merges on the applying goroutine.
	Synchronous bool
	// Schedule is that of storage.Options.
	Schedule func(work func())
}

// position identifies an applied entry.
type position struct {
	index     uint64
	timeMS    int64
	horizonMS int64
	// idHorizonMS is the horizon of the used IDs.
	idHorizonMS int64
	restores    restoreList
}

// History implements machine.History. One goroutine at a time applies entries,
// begins checkpoints, restores and closes. Any number use a Reader.
type History struct {
	options Options
	files   *disk.FileSet
	// failure holds the first I/O error or corruption. Nothing is stored or
	// answered after it, because Apply may have acted on a wrong value.
	failure    atomic.Pointer[error]
	flushMeter stage.Meter

	// These fields belong to the applying goroutine.
	entry     position
	writers   [machine.StreamCount]streamWriter
	lastFlush *worker
	// kinds covers the tables and the memtables.
	kinds kindSet
	// allowsColumnar is set by AllowColumnarSegments.
	allowsColumnar bool

	// allowsPacked is set by AllowPackedFormats.
	allowsPacked   atomic.Bool
	workers        workerGroup
	isMergeAborted atomic.Bool
	blocks         blockCache

	// mutex guards the fields below. It is never held during I/O.
	mutex    sync.RWMutex
	applied  position
	advanced chan struct{}
	// memtables and tables are ordered from the oldest to the newest. The last
	// memtable takes the writes; the others are being flushed.
	memtables []*memtable
	tables    []*table
	// tableHorizonMS is the horizon of the last entry that tables reflect. A
	// later horizon would remove items that a replay from a snapshot still reads.
	tableHorizonMS int64
	isMerging      bool
	streams        [machine.StreamCount]stream
	ids            idStore
	rows           rowStore
}

// New returns an empty history that keeps its data in files.
func New(files *disk.FileSet, options Options) *History {
	history := &History{options: options, files: files, advanced: make(chan struct{})}
	history.workers.schedule = options.Schedule
	if options.Synchronous {
		history.workers.schedule = func(work func()) { work() }
	}
	history.Restore(new(Checkpoint))
	return history
}

// BeginEntry sets the cursor and the time of the following writes, and expires
// what was written before horizonMS. The horizon never moves back.
func (h *History) BeginEntry(index uint64, timeMS, horizonMS int64) {
	h.entry.index, h.entry.timeMS = index, timeMS
	if h.entry.restores.allowsHorizon(horizonMS) {
		h.entry.horizonMS = max(h.entry.horizonMS, horizonMS)
	}
}

// AllowColumnarSegments tells whether every member of the group can read columnar segments, which a snapshot may
// carry to it. It changes no answer.
func (h *History) AllowColumnarSegments(isAllowed bool) {
	h.allowsColumnar = isAllowed && !h.options.IsUncompressed
}

// AllowPackedFormats is AllowColumnarSegments for the formats of machine.VersionPackedHistory.
func (h *History) AllowPackedFormats(isAllowed bool) { h.allowsPacked.Store(isAllowed) }

// Get implements machine.History.
func (h *History) Get(key []byte) []byte {
	if !h.kinds.mayContain(key) {
		return nil
	}
	found, err := h.findItem(key)
	if h.recordFailure(err) != nil || found.timeMS < h.entry.horizonMS {
		return nil
	}
	return found.value
}

// Put implements machine.History.
func (h *History) Put(key, value []byte) {
	if h.getFailure() != nil {
		return
	}
	h.kinds.addKey(key)
	h.mutex.Lock()
	h.getActiveMemtable().putItem(item{key: key, value: value, timeMS: h.entry.timeMS})
	h.mutex.Unlock()
}

// Append implements machine.History.
func (h *History) Append(stream machine.Stream, data []byte) {
	h.writers[stream].unpublished = &record{Cursor: h.entry.index, TimeMS: h.entry.timeMS, Data: data}
}

// EndEntry publishes the entry's records. After an error the replica must stop
// and release none of the entry's output.
func (h *History) EndEntry() error {
	h.insertPendingIDs()
	// The lists would keep flushed memtables and merged filters in memory.
	h.ids.sources.clearLists()
	if err := h.getFailure(); err != nil {
		return err
	}
	h.mutex.Lock()
	var hasExpiredSegment [machine.StreamCount]bool
	for stream := range machine.StreamCount {
		h.writers[stream].publishRecord(&h.streams[stream], h.options.TailBytes, h.entry.timeMS)
		hasExpiredSegment[stream] = h.streams[stream].hasExpiredSegment(
			stream.GetHorizonMS(h.entry.horizonMS), h.writers[stream].releasedCursor)
	}
	h.moveToLocked(h.entry)
	isMemtableFull := h.getActiveMemtable().sizeBytes >= h.options.MemtableBytes
	h.mutex.Unlock()
	for stream := range machine.StreamCount {
		h.maintainStream(stream, hasExpiredSegment[stream])
	}
	if isMemtableFull {
		// This bounds the memtables if the disk is slower than the writes.
		h.lastFlush.waitUntilDone()
		h.startFlush(nil)
	}
	h.flushFullRowMemtable()
	return h.getFailure()
}

func (h *History) moveToLocked(applied position) {
	h.applied = applied
	close(h.advanced)
	h.advanced = make(chan struct{})
}

// GetPosition returns the index and the time of the last applied entry, and a
// channel that is closed when they change.
func (h *History) GetPosition() (index uint64, timeMS int64, advanced <-chan struct{}) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.applied.index, h.applied.timeMS, h.advanced
}

// Close stops the background work and releases the files. Later reads fail.
func (h *History) Close() {
	_ = h.recordFailure(errClosed)
	h.Restore(new(Checkpoint))
}

func (h *History) getActiveMemtable() *memtable {
	return h.memtables[len(h.memtables)-1]
}

// recordFailure keeps err if it is the first error, and returns it.
func (h *History) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	first := disk.ConvertWriteError(err)
	h.failure.CompareAndSwap(nil, &first)
	return first
}

// recordReadFailure is recordFailure for a read that may be a query's. Every replica would fail on an undecodable
// block, so that fails only the reader. Apply records it itself, because it cannot continue without the value.
func (h *History) recordReadFailure(err error) error {
	if errors.Is(err, disk.ErrUndecodable) {
		return err
	}
	return h.recordFailure(err)
}

func (h *History) getFailure() error {
	if first := h.failure.Load(); first != nil {
		return *first
	}
	return nil
}
