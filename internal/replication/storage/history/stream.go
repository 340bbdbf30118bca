package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	// A block of records, the unit of compression and of the cursor index, is Options.TailBytes / blocksPerTail.
	blocksPerTail = 32
	// maxPendingBlocks can collect during the write of the preceding block, before an entry waits for it.
	maxPendingBlocks = 64
	// The tail holds the records of tailDurationMS, from Options.TailBytes to
	// maxTailBytes, so subscribers that keep up never read a file.
	maxTailBytes   = 32 << 20
	tailDurationMS = 500
	// cachedSegmentBytes at the end of a stream stay in the page cache, and later writes reuse
	// the pages before them. A page that a virtual machine has never used costs it a host's fault.
	cachedSegmentBytes = 16 << 20
	// recordOverheadBytes is charged for each record in the tail on top of its data.
	recordOverheadBytes = 64
)

var segmentFormat = disk.Format{Name: "cervane-records", Version: 1}

type record struct {
	cursor uint64
	timeMS int64
	data   []byte
}

// segment is a file of record blocks. A copy describes a prefix of the file, and
// stays valid while the file grows.
type segment struct {
	file         *disk.File
	size         int64
	lastCursors  []uint64
	offsets      []int64
	newestTimeMS int64
}

func (s segment) getLastCursor() uint64 {
	return s.lastCursors[len(s.lastCursors)-1]
}

// stream is what readers see of a record stream.
type stream struct {
	// deletedCursor is the last cursor of the segments that expired and were deleted.
	deletedCursor uint64
	segments      []segment
	// tail holds every record after tailBaseCursor, among them all that are in no
	// segment yet. Its elements are never overwritten.
	tail           []record
	tailBaseCursor uint64
}

// findSegment returns the first segment with a record after cursor, which must
// be less than tailBaseCursor and at least deletedCursor.
func (s *stream) findSegment(cursor uint64) segment {
	return s.segments[sort.Search(len(s.segments), func(index int) bool { return s.segments[index].getLastCursor() > cursor })]
}

// streamWriter is the applying goroutine's state for one stream.
type streamWriter struct {
	unpublished *record
	tailBytes   int
	// pending, if not nil, and then items hold the records after writtenCursor, the last of which is lastRecord.
	pending *blockWrite
	items   []byte
	// spare has the buffers of the last finished write.
	spare         blockBuffers
	writtenCursor uint64
	lastRecord    record
	// activeFile is the file of the last segment if that takes more blocks.
	activeFile        *disk.File
	activeStartTimeMS int64
}

// publishRecord adds the current entry's record, if any, to target.
func (w *streamWriter) publishRecord(target *stream, minTailBytes int) {
	if w.unpublished == nil {
		return
	}
	w.lastRecord, w.unpublished = *w.unpublished, nil
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], w.lastRecord.cursor)
	w.items = appendItem(w.items, item{key: key[:], value: w.lastRecord.data, timeMS: w.lastRecord.timeMS})
	target.tail = append(target.tail, w.lastRecord)
	w.tailBytes += cap(w.lastRecord.data) + recordOverheadBytes
	for w.tailBytes > minTailBytes && target.tail[0].cursor <= w.writtenCursor &&
		(w.tailBytes > maxTailBytes || target.tail[0].timeMS < w.lastRecord.timeMS-tailDurationMS) {
		w.tailBytes -= cap(target.tail[0].data) + recordOverheadBytes
		target.tailBaseCursor, target.tail = target.tail[0].cursor, target.tail[1:]
	}
}

func (h *History) getRecordBlockBytes() int { return h.options.TailBytes / blocksPerTail }

// maintainStream deletes an expired segment, and starts the write of a full block.
// Only the applying goroutine changes a stream, so it reads one without the lock.
func (h *History) maintainStream(streamID machine.Stream) {
	writer, target := &h.writers[streamID], &h.streams[streamID]
	blockBytes := h.getRecordBlockBytes()
	if writer.pending != nil && !writer.pending.isDone() && len(writer.items) < maxPendingBlocks*blockBytes {
		return
	}
	h.finishRecordBlock(writer, target)
	if len(target.segments) > 0 && target.segments[0].newestTimeMS < streamID.GetHorizonMS(h.entry.horizonMS) {
		h.deleteOldestSegment(writer, target)
	}
	if len(writer.items) >= blockBytes {
		h.startRecordBlock(writer)
	}
	if h.options.Synchronous {
		h.finishRecordBlock(writer, target)
	}
}

func (h *History) deleteOldestSegment(writer *streamWriter, target *stream) {
	expired := target.segments[0]
	if expired.file == writer.activeFile {
		writer.activeFile = nil
	}
	h.mutex.Lock()
	target.deletedCursor = expired.getLastCursor()
	target.segments = slices.Delete(target.segments, 0, 1)
	h.mutex.Unlock()
	// Removing a large file takes tens of milliseconds.
	h.workers.startWork(expired.file.Release)
}

// readRecordsAfter returns the records after cursor in the first block that has any.
func (s segment) readRecordsAfter(cursor uint64) (records []record, err error) {
	blockIndex := sort.Search(len(s.lastCursors), func(index int) bool { return s.lastCursors[index] > cursor })
	// The records keep the buffers, so each block needs its own reader.
	items, err := new(blockReader).readBlock(s.file, s.offsets[blockIndex], getBlockEnd(s.offsets, blockIndex, s.size))
	if err != nil {
		return nil, err
	}
	if records, err = parseRecords(items, s.lastCursors[blockIndex]); err != nil {
		return nil, s.file.WrapError(err)
	}
	return selectRecordsAfter(records, cursor), nil
}

// parseRecords decodes a block, whose cursors must ascend to lastCursor.
func parseRecords(items []byte, lastCursor uint64) (records []record, err error) {
	var cursor uint64
	for len(items) > 0 {
		var parsed item
		if parsed, items, err = parseItem(items); err != nil {
			return nil, err
		}
		if len(parsed.key) != 8 || binary.BigEndian.Uint64(parsed.key) <= cursor {
			return nil, disk.NewCorruptionError("record has key=%.16x after cursor=%d", parsed.key, cursor)
		}
		cursor = binary.BigEndian.Uint64(parsed.key)
		records = append(records, record{cursor: cursor, timeMS: parsed.timeMS, data: parsed.value})
	}
	if cursor != lastCursor {
		return nil, disk.NewCorruptionError("block ends at cursor=%d, expected %d", cursor, lastCursor)
	}
	return records, nil
}

func selectRecordsAfter(records []record, cursor uint64) []record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].cursor > cursor }):]
}
