package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/columnar"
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
	recordHeaderBytes   = 18
)

// The blocks of a segment are S2-compressed items or, in a columnar segment, those of package columnar.
var (
	segmentFormat         = disk.Format{Name: "cervane-records", Version: 1}
	columnarSegmentFormat = disk.Format{Name: "cervane-records", Version: 2}
)

type record = columnar.Record

// segment is a file of record blocks. A copy describes a prefix of the file, and
// stays valid while the file grows.
type segment struct {
	file         *disk.File
	size         int64
	lastCursors  []uint64
	offsets      []int64
	newestTimeMS int64
	isColumnar   bool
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
	hasLaterRecord := func(index int) bool { return s.segments[index].getLastCursor() > cursor }
	return s.segments[sort.Search(len(s.segments), hasLaterRecord)]
}

// streamWriter is the applying goroutine's state for one stream.
type streamWriter struct {
	unpublished *record
	tailBytes   int
	// The records after writtenCursor are in the waiting blocks of encoder, in pending, and in queued.
	// encoder is nil until the stream is columnar. A pending write owns it.
	encoder     *columnar.Encoder
	pending     *blockWrite
	queued      []record
	queuedBytes int
	// spare has the buffers of the last finished write.
	spare         blockBuffers
	writtenCursor uint64
	// activeFile is the file of the last segment if that takes more blocks.
	activeFile        *disk.File
	activeStartTimeMS int64
}

// hasWaitingBlocks requires that no write is pending.
func (w *streamWriter) hasWaitingBlocks() bool {
	return w.encoder != nil && w.encoder.HasWaitingBlocks()
}

// publishRecord adds the current entry's record, if any, to target.
func (w *streamWriter) publishRecord(target *stream, minTailBytes int) {
	if w.unpublished == nil {
		return
	}
	published := *w.unpublished
	w.unpublished, w.queued, w.queuedBytes = nil, append(w.queued, published), w.queuedBytes+getStoredSize(published)
	target.tail = append(target.tail, published)
	w.tailBytes += cap(published.Data) + recordOverheadBytes
	for w.tailBytes > minTailBytes && target.tail[0].Cursor <= w.writtenCursor &&
		(w.tailBytes > maxTailBytes || target.tail[0].TimeMS < published.TimeMS-tailDurationMS) {
		w.tailBytes -= cap(target.tail[0].Data) + recordOverheadBytes
		target.tailBaseCursor, target.tail = target.tail[0].Cursor, target.tail[1:]
	}
}

// getStoredSize approximates the size of a record's item.
func getStoredSize(stored record) int { return len(stored.Data) + recordHeaderBytes }

func (h *History) getRecordBlockBytes() int { return h.options.TailBytes / blocksPerTail }

// maintainStream deletes an expired segment, and starts the write of a full block.
// Only the applying goroutine changes a stream, so it reads one without the lock.
func (h *History) maintainStream(streamID machine.Stream) {
	writer, target := &h.writers[streamID], &h.streams[streamID]
	blockBytes := h.getRecordBlockBytes()
	if writer.pending != nil && !writer.pending.isDone() && writer.queuedBytes < maxPendingBlocks*blockBytes {
		return
	}
	h.finishRecordBlock(writer, target)
	hasExpired := len(target.segments) > 0 && target.segments[0].newestTimeMS < streamID.GetHorizonMS(h.entry.horizonMS)
	// The waiting blocks may refer to those of the active segment, which must therefore take them first.
	endsSegment := hasExpired && target.segments[0].file == writer.activeFile && writer.hasWaitingBlocks()
	if hasExpired && !endsSegment {
		h.deleteOldestSegment(writer, target)
	}
	if endsSegment || writer.queuedBytes >= blockBytes {
		h.startRecordBlock(writer, endsSegment)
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
func (s segment) readRecordsAfter(cursor uint64, cache *blockCache) (records []record, err error) {
	blockIndex := sort.Search(len(s.lastCursors), func(index int) bool { return s.lastCursors[index] > cursor })
	if s.isColumnar {
		records, err = s.readColumnarBlock(blockIndex, cache)
	} else {
		records, err = s.readPlainBlock(blockIndex)
	}
	if err != nil {
		return nil, err
	}
	return selectRecordsAfter(records, cursor), nil
}

func (s segment) readPlainBlock(blockIndex int) ([]record, error) {
	// The records keep the buffers, so each block needs its own reader.
	items, err := new(blockReader).readBlock(s.file, s.offsets[blockIndex], getBlockEnd(s.offsets, blockIndex, s.size))
	if err != nil {
		return nil, err
	}
	records, err := parseRecords(items, s.lastCursors[blockIndex])
	return records, s.file.WrapError(err)
}

func appendRecordItem(items []byte, stored record) []byte {
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], stored.Cursor)
	return appendItem(items, item{key: key[:], value: stored.Data, timeMS: stored.TimeMS})
}

// parseRecords decodes a block, whose cursors must ascend to lastCursor.
func parseRecords(items []byte, lastCursor uint64) (records []record, err error) {
	var cursor uint64
	for len(items) > 0 {
		var parsed item
		parsed, items, err = parseItem(items)
		if err != nil {
			return nil, err
		}
		if len(parsed.key) != 8 || binary.BigEndian.Uint64(parsed.key) <= cursor {
			return nil, disk.NewCorruptionError("record has key=%.16x after cursor=%d", parsed.key, cursor)
		}
		cursor = binary.BigEndian.Uint64(parsed.key)
		records = append(records, record{Cursor: cursor, TimeMS: parsed.timeMS, Data: parsed.value})
	}
	if cursor != lastCursor {
		return nil, disk.NewCorruptionError("block ends at cursor=%d, expected %d", cursor, lastCursor)
	}
	return records, nil
}

func selectRecordsAfter(records []record, cursor uint64) []record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].Cursor > cursor }):]
}
