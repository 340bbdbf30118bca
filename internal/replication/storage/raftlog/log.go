// Package raftlog stores a Raft log and its hard state in checksummed segment
// files. Each Save is one write and one fdatasync into allocated blocks.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// minSpareLimit compacted segments are kept for reuse, or as many as the last
// compaction freed, because the log will grow by as much before the next.
const minSpareLimit = 8

// Log provides the entry methods of raft.Storage. It is safe for concurrent
// use, and reads do not wait for a sync. After a failed write every later write
// fails, because the state of the file is unknown.
type Log struct {
	directory    disk.Directory
	segmentBytes int64
	writtenBytes atomic.Int64

	// writeMutex serializes writers and guards the next group of fields.
	writeMutex    sync.Mutex
	segments      []*segment
	spareNames    []string
	snapshotIndex uint64
	writeBuffer   []byte
	writeError    error

	// mutex guards the fields below. Changing them also takes writeMutex.
	mutex     sync.RWMutex
	hardState *pb.StoredHardState
	index     entryIndex
}

// GetHardState returns the last hard state that was saved. After a restart its
// commit index may be lower, but not below the snapshot's index.
func (l *Log) GetHardState() *raftpb.HardState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return &raftpb.HardState{Term: new(l.hardState.Term), Vote: new(l.hardState.Vote), Commit: new(l.hardState.Commit)}
}

// Save durably stores hardState, unless it is empty, and replaces the log from
// the first of entries on. A change of the commit index alone is stored with the
// next write: Raft recovers it from the leader. The log retains entries.
func (l *Log) Save(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeError != nil {
		return l.writeError
	}
	batch := &pb.StoredLogBatch{HardState: l.hardState}
	if !raft.IsEmptyHardState(hardState) {
		batch.HardState = &pb.StoredHardState{
			Term: hardState.GetTerm(), Vote: hardState.GetVote(), Commit: hardState.GetCommit(),
		}
	}
	if len(entries) > 0 {
		batch.FirstIndex = entries[0].GetIndex()
		if batch.FirstIndex <= l.index.baseIndex || batch.FirstIndex > l.index.getLastIndex()+1 {
			return fmt.Errorf("save entries: first_index=%d, expected %d to %d",
				batch.FirstIndex, l.index.baseIndex+1, l.index.getLastIndex()+1)
		}
	}
	for _, entry := range entries {
		batch.Entries = append(batch.Entries,
			&pb.StoredLogEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data})
	}
	var written extent
	if len(entries) > 0 || batch.HardState.Term != l.hardState.Term || batch.HardState.Vote != l.hardState.Vote {
		var err error
		written, err = l.writeBatch(batch)
		if err != nil {
			return l.recordWriteError(err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hardState = batch.HardState
	l.index.addBatch(batch, written)
	l.index.cacheLastEntries(entries)
	return nil
}

// recordWriteError makes a non-nil err fail every later write, and returns it.
func (l *Log) recordWriteError(err error) error {
	l.writeError = disk.ConvertWriteError(err)
	return l.writeError
}

func (l *Log) getActiveSegment() *segment {
	return l.segments[len(l.segments)-1]
}

func (l *Log) writeBatch(batch *pb.StoredLogBatch) (extent, error) {
	batchBytes := batch.SizeVT()
	if batchBytes > disk.MaxPayloadBytes {
		return extent{}, fmt.Errorf("save entries: size=%d, expected at most %d", batchBytes, disk.MaxPayloadBytes)
	}
	if size := l.getActiveSegment().size; size >= l.segmentBytes {
		if err := l.startSegment(size); err != nil {
			return extent{}, err
		}
	}
	active := l.getActiveSegment()
	// The batch is encoded at its position in the frame, so AppendFrame moves nothing.
	const payloadOffset = saltBytes + disk.FrameOverhead
	bufferBytes := payloadOffset + batchBytes
	active.batchCount++
	bufferBytes += int(active.getGrowthBytes(bufferBytes))
	buffer := append(slices.Grow(l.writeBuffer[:0], bufferBytes), active.salt...)
	payload := buffer[payloadOffset : payloadOffset+batchBytes]
	if _, err := batch.MarshalToSizedBufferVT(payload); err != nil {
		return extent{}, fmt.Errorf("encode entries: %w", err)
	}
	l.writeBuffer = disk.AppendFrame(buffer, payload)
	written := extent{segment: active, offset: active.size + saltBytes, size: int64(len(l.writeBuffer) - saltBytes)}
	l.writtenBytes.Add(disk.RoundUpToBlock(active.size%disk.BlockBytes + int64(bufferBytes)))
	return written, active.writeDurably(l.writeBuffer)
}

// GetWrittenBytes returns the size of the blocks that Save has written since Open, including zeros and repeated blocks.
func (l *Log) GetWrittenBytes() int64 { return l.writtenBytes.Load() }

// startSegment adds a segment. A previousSize of 0 makes it supersede all others.
func (l *Log) startSegment(previousSize int64) error {
	header := &pb.StoredLogHeader{Sequence: 1, PreviousSize: previousSize, HardState: l.hardState}
	isDirect := false
	if len(l.segments) > 0 {
		previous := l.getActiveSegment()
		previous.finishWriting()
		header.Sequence, isDirect = previous.sequence+1, previous.hasLargeBatches()
	}
	spareName := formatSpareName(header.Sequence)
	if len(l.spareNames) > 0 {
		spareName, l.spareNames = l.spareNames[0], l.spareNames[1:]
	}
	created, err := createSegment(l.directory, spareName, header, isDirect)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, created)
	return nil
}

// AllowCompaction records that a snapshot at index is durable.
func (l *Log) AllowCompaction(index uint64) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.snapshotIndex = max(l.snapshotIndex, index)
}

// Compact discards the entries up to and including index, which a durable snapshot must cover. Some of them may be
// available again after a restart. Save does not wait for its renames, syncs and removals. Close must follow it.
func (l *Log) Compact(index uint64) error {
	obsolete, err := l.detachSegments(index)
	if err != nil || len(obsolete) == 0 {
		return err
	}
	err = l.renameToSpares(obsolete)
	l.writeMutex.Lock()
	if err != nil {
		defer l.writeMutex.Unlock()
		return l.recordWriteError(err)
	}
	surplusNames := l.addSpares(obsolete)
	l.writeMutex.Unlock()
	return disk.ConvertWriteError(l.removeFiles(surplusNames))
}

func (l *Log) removeFiles(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, l.directory.FS.Remove(l.directory.GetPath(name)))
	}
	return err
}

// detachSegments discards the entries through index, and returns the segments that no longer belong to the log.
func (l *Log) detachSegments(index uint64) (obsolete []*segment, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeError != nil || index <= l.index.baseIndex {
		return nil, l.writeError
	}
	if limit := min(l.snapshotIndex, l.index.getLastIndex()); index > limit {
		return nil, fmt.Errorf("compact log: index=%d, expected at most %d", index, limit)
	}
	l.mutex.Lock()
	l.index.discardThrough(index)
	l.mutex.Unlock()
	obsoleteCount := 0
	for obsoleteCount < len(l.segments)-1 && l.segments[obsoleteCount].maxIndex <= index {
		obsoleteCount++
	}
	obsolete, l.segments = l.segments[:obsoleteCount], l.segments[obsoleteCount:]
	return obsolete, nil
}

// Reset discards every entry, so that the log continues a durable snapshot at
// index and term.
func (l *Log) Reset(index, term uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeError != nil {
		return l.writeError
	}
	l.mutex.Lock()
	l.index = entryIndex{baseIndex: index, baseTerm: term}
	l.hardState.Commit = index
	l.adoptSnapshot(index, term)
	l.mutex.Unlock()
	if err := l.startSegment(0); err != nil {
		return l.recordWriteError(err)
	}
	obsolete := l.segments[:len(l.segments)-1]
	l.segments = l.segments[len(obsolete):]
	if len(obsolete) == 0 {
		return nil
	}
	err := l.renameToSpares(obsolete)
	return l.recordWriteError(errors.Join(err, l.removeFiles(l.addSpares(obsolete))))
}

// adoptSnapshot raises the hard state to what a snapshot proves: its entry is
// committed and its term has begun. Raft rejects a hard state that is behind.
func (l *Log) adoptSnapshot(index, term uint64) {
	l.snapshotIndex = index
	l.hardState.Commit = max(l.hardState.Commit, index)
	if l.hardState.Term < term {
		l.hardState.Term, l.hardState.Vote = term, 0
	}
}

// renameToSpares closes and renames segments that no longer belong to the log. It needs no lock.
func (l *Log) renameToSpares(segments []*segment) (err error) {
	for _, obsolete := range segments {
		err = errors.Join(err, obsolete.file.Close(),
			l.directory.Rename(formatSegmentName(obsolete.sequence), formatSpareName(obsolete.sequence)))
	}
	// A spare must not get its old name back once its header is overwritten.
	return errors.Join(err, l.directory.Sync())
}

// addSpares follows renameToSpares, and returns the spares that the caller has to remove.
func (l *Log) addSpares(segments []*segment) (surplusNames []string) {
	for _, obsolete := range segments {
		if spareName := formatSpareName(obsolete.sequence); obsolete.allocatedSize >= l.segmentBytes {
			l.spareNames = append(l.spareNames, spareName)
		} else {
			surplusNames = append(surplusNames, spareName)
		}
	}
	keptCount := min(len(l.spareNames), max(minSpareLimit, len(segments)))
	l.spareNames, surplusNames = l.spareNames[:keptCount], append(surplusNames, l.spareNames[keptCount:]...)
	return surplusNames
}

// Close closes the files. It writes nothing, so every restart is a crash recovery.
func (l *Log) Close() (err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, open := range l.segments {
		err = errors.Join(err, open.file.Close())
	}
	l.segments, l.index, l.writeError = nil, entryIndex{}, errors.New("log is closed")
	return err
}
