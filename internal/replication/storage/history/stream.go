package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	// recordBlockBytes is the unit of compression and of the cursor index.
	recordBlockBytes = 64 << 10
	// The tail holds the records of tailDurationMS, within these sizes, so
	// subscribers that keep up never read a file.
	minTailBytes   = 2 << 20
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
	// items holds the records after writtenCursor, the last of which is lastRecord.
	items, frame  []byte
	writtenCursor uint64
	lastRecord    record
	// activeFile is the file of the last segment if that takes more blocks.
	activeFile        *disk.File
	activeStartTimeMS int64
}

// publishRecord adds the current entry's record, if any, to target.
func (w *streamWriter) publishRecord(target *stream) {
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

// maintainStream writes a full block and deletes an expired segment. Only the
// applying goroutine changes a stream, so it reads one without the lock.
func (h *History) maintainStream(streamID machine.Stream) {
	writer, target := &h.writers[streamID], &h.streams[streamID]
	if len(writer.items) >= recordBlockBytes {
		_ = h.recordFailure(h.writeRecordBlock(writer, target))
	}
	if len(target.segments) == 0 || target.segments[0].newestTimeMS >= h.entry.horizonMS {
		return
	}
	expired := target.segments[0]
	if expired.file == writer.activeFile {
		writer.activeFile = nil
	}
	h.mutex.Lock()
	target.deletedCursor = expired.getLastCursor()
	target.segments = slices.Delete(target.segments, 0, 1)
	h.mutex.Unlock()
	// Removing a large file takes tens of milliseconds.
	h.runWorker(expired.file.Release)
}

// writeRecordBlock writes the records of target that are in no segment yet.
func (h *History) writeRecordBlock(writer *streamWriter, target *stream) (err error) {
	if len(writer.items) == 0 {
		return nil
	}
	// A segment is deleted whole, so it ends once its first block has expired.
	file := writer.activeFile
	isNewSegment := file == nil || file.GetSize() >= h.options.SegmentBytes || writer.activeStartTimeMS < h.entry.horizonMS
	if isNewSegment {
		if file, err = h.files.Create(segmentFormat); err != nil {
			return err
		}
		writer.activeFile, writer.activeStartTimeMS = file, writer.lastRecord.timeMS
	}
	offset := file.GetSize()
	writer.frame = disk.EncodeBlock(writer.frame, writer.items)
	if err := file.Append(writer.frame); err != nil {
		if isNewSegment {
			file.Release()
		}
		return err
	}
	if file.IsWritebackDue(offset) {
		h.startWriteback(file, offset)
	}
	writer.items, writer.writtenCursor = writer.items[:0], writer.lastRecord.cursor
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isNewSegment {
		target.segments = append(target.segments, segment{file: file})
	}
	active := &target.segments[len(target.segments)-1]
	active.size, active.newestTimeMS = file.GetSize(), writer.lastRecord.timeMS
	active.lastCursors, active.offsets = append(active.lastCursors, writer.writtenCursor), append(active.offsets, offset)
	return nil
}

// startWriteback keeps a segment's dirty pages few, after an append at offset. A snapshot
// would otherwise sync hundreds of megabytes at once, and every log on the device would wait.
func (h *History) startWriteback(file *disk.File, offset int64) {
	size := file.GetSize()
	evictedEnd := size - cachedSegmentBytes
	if size >= h.options.SegmentBytes {
		evictedEnd = size
	}
	file.Retain()
	h.runWorker(func() {
		defer file.Release()
		// The kernel reports a failed writeback once, so a later sync would succeed.
		_ = h.recordFailure(file.WriteBack())
		// Consecutive ranges overlap, because a page at the edge of one may be large.
		file.EvictRange(offset-cachedSegmentBytes-cachedSegmentBytes/4, evictedEnd)
	})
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
