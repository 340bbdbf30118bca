package history

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/columnar"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	// A block of records, the unit of compression and of the cursor index, is Options.TailBytes / blocksPerTail.
	blocksPerTail = 32
	// maxPendingBlocks can collect during the preceding write, before an entry waits for it. They are a second of the
	// busiest ledger's records.
	maxPendingBlocks = 512
	// The tail holds the records of tailDurationMS, from Options.TailBytes to maxTailBytes. A subscriber that pauses
	// or moves to a new leader would otherwise catch up from files, slowly and for much of a core of the leader.
	maxTailBytes   = 128 << 20
	tailDurationMS = 4000
	// cachedSegmentBytes at the end of a stream stay in the page cache, and later writes reuse
	// the pages before them. A page that a virtual machine has never used costs it a host's fault.
	cachedSegmentBytes = 16 << 20
	// A reader that has taken minSequentialBlocks, as a close does, continues with concurrentBlockCount at a time.
	minSequentialBlocks, concurrentBlockCount = 4, 4
	// recordOverheadBytes is charged for each record in the tail on top of its data.
	recordOverheadBytes = 64
	recordHeaderBytes   = 18
)

// segmentKind is the version of a segment's format.
type segmentKind uint32

const (
	// segmentPlain has blocks of S2-compressed items.
	segmentPlain segmentKind = iota + 1
	// segmentJournal has the blocks of a columnar.Encoder.
	segmentJournal
	// segmentOutcomes has blocks of items in columnar.ItemLayout.
	segmentOutcomes
)

func (k segmentKind) getFormat() disk.Format {
	return disk.Format{Name: "cervane-records", Version: uint32(k)}
}

type record = columnar.Record

// segment is a file of record blocks. A copy describes a prefix of the file, and
// stays valid while the file grows.
type segment struct {
	file         *disk.File
	size         int64
	lastCursors  []uint64
	offsets      []int64
	newestTimeMS int64
	kind         segmentKind
}

func (s segment) getLastCursor() uint64 {
	return s.lastCursors[len(s.lastCursors)-1]
}

// stream is what readers see of a record stream.
type stream struct {
	// deletedCursor is the last cursor of the segments that expired and were deleted.
	deletedCursor uint64
	segments      []segment
	// writtenCursor is the last cursor that has been added to segments since the last Restore.
	writtenCursor uint64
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

// hasExpiredSegment reports whether all records of the oldest segment precede horizonMS, or none follows releasedCursor.
func (s *stream) hasExpiredSegment(horizonMS int64, releasedCursor uint64) bool {
	return len(s.segments) > 0 && (s.segments[0].newestTimeMS < horizonMS || s.segments[0].getLastCursor() <= releasedCursor)
}

// ReleaseRecords lets the history delete the records of streamID up to cursor, which the state machine no longer reads.
// It is not stored, so the applying goroutine repeats it in each entry.
func (h *History) ReleaseRecords(streamID machine.Stream, cursor uint64) {
	h.writers[streamID].releasedCursor = cursor
}

// streamWriter is the applying goroutine's state for one stream.
type streamWriter struct {
	unpublished    *record
	releasedCursor uint64
	// trimmedCount records have left the tail since its array was last copied.
	tailBytes, trimmedCount int
	// queued has the records that no write has taken yet.
	queued      []record
	queuedBytes int
	// lastWrite follows every earlier write of the stream. The one that is running owns segments.
	lastWrite *worker
	segments  segmentWriter
}

// publishRecord adds the current entry's record, if any, to target, and trims the tail as of timeMS.
func (w *streamWriter) publishRecord(target *stream, minTailBytes int, timeMS int64) {
	if published := w.unpublished; published != nil {
		w.queued, w.queuedBytes = append(w.queued, *published), w.queuedBytes+getStoredSize(*published)
		w.unpublished, target.tail = nil, append(target.tail, *published)
		w.tailBytes += cap(published.Data) + recordOverheadBytes
	}
	for w.tailBytes > minTailBytes && target.tail[0].Cursor <= target.writtenCursor &&
		(w.tailBytes > maxTailBytes || target.tail[0].TimeMS < timeMS-tailDurationMS) {
		w.tailBytes -= cap(target.tail[0].Data) + recordOverheadBytes
		target.tailBaseCursor, target.tail = target.tail[0].Cursor, target.tail[1:]
		w.trimmedCount++
	}
	// Readers may hold the array, so only a copy of it lets the removed records be freed.
	if w.trimmedCount > len(target.tail)/8 {
		target.tail, w.trimmedCount = slices.Clone(target.tail), 0
	}
}

// getStoredSize approximates the size of a record's item.
func getStoredSize(stored record) int { return len(stored.Data) + recordHeaderBytes }

func (h *History) getRecordBlockBytes() int { return h.options.TailBytes / blocksPerTail }

// maintainStream starts a write if a block is full or a segment has expired.
func (h *History) maintainStream(streamID machine.Stream, hasExpiredSegment bool) {
	writer, blockBytes := &h.writers[streamID], h.getRecordBlockBytes()
	if !writer.lastWrite.isDone() && writer.queuedBytes < maxPendingBlocks*blockBytes {
		return
	}
	writer.lastWrite.waitUntilDone()
	if hasExpiredSegment || writer.queuedBytes >= blockBytes {
		h.startRecordWrite(writer, &h.streams[streamID],
			recordWrite{horizonMS: streamID.GetHorizonMS(h.entry.horizonMS)})
	}
}

// readRecordsAfter returns the records after cursor in the first block that has any, and in up to blockCount-1 further
// ones, which it decodes concurrently. The result ends before a further block that fails, whose own read reports that.
func (s segment) readRecordsAfter(cursor uint64, blockCount int, cache *blockCache) ([]record, error) {
	firstIndex := sort.Search(len(s.lastCursors), func(index int) bool { return s.lastCursors[index] > cursor })
	further := make([][]record, min(blockCount, len(s.lastCursors)-firstIndex)-1)
	var decoding sync.WaitGroup
	for offset := range further {
		decoding.Go(func() {
			if records, err := s.readBlock(firstIndex+1+offset, cache); err == nil {
				further[offset] = records
			}
		})
	}
	records, err := s.readBlock(firstIndex, cache)
	if decoding.Wait(); err != nil {
		return nil, err
	}
	// The cache shares the block's array.
	records = slices.Clip(selectRecordsAfter(records, cursor))
	for ; len(further) > 0 && further[0] != nil; further = further[1:] {
		records = append(records, further[0]...)
	}
	return records, nil
}

func (s segment) readBlock(blockIndex int, cache *blockCache) ([]record, error) {
	if s.kind == segmentPlain {
		return s.readPlainBlock(blockIndex)
	}
	return s.readColumnarBlock(blockIndex, cache)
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
			return nil, disk.NewDecodingError("record has key=%.16x after cursor=%d", parsed.key, cursor)
		}
		cursor = binary.BigEndian.Uint64(parsed.key)
		records = append(records, record{Cursor: cursor, TimeMS: parsed.timeMS, Data: parsed.value})
	}
	if cursor != lastCursor {
		return nil, disk.NewDecodingError("block ends at cursor=%d, expected %d", cursor, lastCursor)
	}
	return records, nil
}

func selectRecordsAfter(records []record, cursor uint64) []record {
	return records[sort.Search(len(records), func(index int) bool { return records[index].Cursor > cursor }):]
}
