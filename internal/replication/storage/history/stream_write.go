package history

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/columnar"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// recordWrite compresses records and appends the blocks that are ready, beside the next entries.
type recordWrite struct {
	records        []record
	allowsColumnar bool
	// horizonMS is that of the stream. With 0, no segment expires.
	horizonMS      int64
	releasedCursor uint64
	// Unless isFlush, a columnar encoder may keep blocks for a later write.
	isFlush bool
	// captured, unless nil, receives the stream's segments after the write, with a reference to each file.
	captured *stream
}

// writtenBlock is an entry of a segment's index.
type writtenBlock struct {
	offset     int64
	lastCursor uint64
	lastTimeMS int64
}

// segmentWriter is the state that consecutive writes of one stream pass on. Only they change the stream's segments,
// so they read those without the lock.
type segmentWriter struct {
	// kind is that of new segments. encoder is nil unless it is segmentJournal.
	kind    segmentKind
	encoder *columnar.Encoder
	// appendBlock encodes the blocks of segmentPlain.
	appendBlock blockEncoder
	// activeFile is the file of the last segment if that takes more blocks.
	activeFile        *disk.File
	activeStartTimeMS int64
	// payload and compressed are scratch space for one block. frames has the blocks that the current write appends.
	payload, compressed, frames []byte
	blocks                      []writtenBlock
}

func (w *segmentWriter) hasWaitingBlocks() bool {
	return w.encoder != nil && w.encoder.HasWaitingBlocks()
}

// writeRecords writes the records of target that are in no segment yet, and waits for that.
func (h *History) writeRecords(writer *streamWriter, target *stream) error {
	h.startRecordWrite(writer, target, recordWrite{isFlush: true}).waitUntilDone()
	return h.getFailure()
}

// startRecordWrite runs write with the queued records of writer, after its earlier writes.
func (h *History) startRecordWrite(writer *streamWriter, target *stream, write recordWrite) *worker {
	write.records, write.allowsColumnar = writer.queued, h.allowsColumnar
	write.releasedCursor, writer.queued, writer.queuedBytes = writer.releasedCursor, nil, 0
	writer.lastWrite = h.runFlush(writer.lastWrite, func() error {
		return h.runRecordWrite(&writer.segments, target, write)
	})
	return writer.lastWrite
}

func (h *History) runRecordWrite(w *segmentWriter, target *stream, write recordWrite) error {
	h.selectSegmentKind(w, write)
	// A segment is deleted whole, so it ends once its first block has expired.
	if w.activeFile != nil &&
		(w.activeFile.GetSize() >= h.options.SegmentBytes || w.activeStartTimeMS < write.horizonMS ||
			target.segments[len(target.segments)-1].lastCursors[0] <= write.releasedCursor) {
		// No block may refer to another segment, so the waiting ones go to this one.
		if w.hasWaitingBlocks() {
			write.isFlush = true
		} else {
			w.activeFile = nil
		}
	}
	w.encodeRecords(write.records, h.getRecordBlockBytes(), write.isFlush)
	if err := h.appendRecordBlocks(w, target); err != nil {
		return err
	}
	if target.hasExpiredSegment(write.horizonMS, write.releasedCursor) && target.segments[0].file != w.activeFile {
		h.deleteOldestSegment(target)
	}
	if write.captured != nil {
		*write.captured = stream{deletedCursor: target.deletedCursor, segments: slices.Clone(target.segments)}
		for _, captured := range target.segments {
			captured.file.Retain()
		}
	}
	return nil
}

// selectSegmentKind starts a new segment once a stream may have a columnar format that suits its records.
func (h *History) selectSegmentKind(w *segmentWriter, write recordWrite) {
	if w.kind == 0 {
		w.kind, w.appendBlock = segmentPlain, h.getBlockEncoder()
	}
	switch {
	case w.kind != segmentPlain || !write.allowsColumnar || len(write.records) == 0:
	case columnar.IsJournalBatch(write.records[0].Data):
		w.kind, w.encoder, w.activeFile = segmentJournal, new(columnar.Encoder), nil
	case columnar.IsOutcomeBatch(write.records[0].Data) && h.allowsPacked.Load():
		w.kind, w.activeFile = segmentOutcomes, nil
	}
}

func (h *History) deleteOldestSegment(target *stream) {
	expired := target.segments[0]
	h.mutex.Lock()
	target.deletedCursor = expired.getLastCursor()
	target.segments = slices.Delete(target.segments, 0, 1)
	h.mutex.Unlock()
	expired.file.Release()
}

// encodeRecords fills frames and blocks. It ends a block at each blockBytes, so that a backlog makes no large ones.
func (w *segmentWriter) encodeRecords(records []record, blockBytes int, isFlush bool) {
	w.frames, w.blocks = w.frames[:0], w.blocks[:0]
	start, sizeBytes := 0, 0
	for index, next := range records {
		sizeBytes += getStoredSize(next)
		if sizeBytes >= blockBytes || index == len(records)-1 {
			w.encodeBlock(records[start : index+1])
			start, sizeBytes = index+1, 0
		}
	}
	if w.encoder != nil && isFlush {
		w.takeColumnarBlocks(true)
	}
}

func (w *segmentWriter) encodeBlock(records []record) {
	if w.encoder != nil {
		w.encoder.AddBlock(records)
		w.takeColumnarBlocks(false)
		return
	}
	w.payload = w.payload[:0]
	for _, next := range records {
		w.payload = appendRecordItem(w.payload, next)
	}
	last := records[len(records)-1]
	w.indexBlock(last.Cursor, last.TimeMS)
	if w.kind == segmentOutcomes {
		w.frames = w.appendOutcomeBlock(w.frames, w.payload)
	} else {
		w.frames = w.appendBlock(w.frames, w.payload)
	}
}

// indexBlock precedes the append of a block to frames.
func (w *segmentWriter) indexBlock(lastCursor uint64, lastTimeMS int64) {
	block := writtenBlock{offset: int64(len(w.frames)), lastCursor: lastCursor, lastTimeMS: lastTimeMS}
	w.blocks = append(w.blocks, block)
}

func (w *segmentWriter) takeColumnarBlocks(isForced bool) {
	for {
		block, isTaken := w.encoder.TakeBlock(w.payload[:0], isForced)
		if !isTaken {
			return
		}
		w.indexBlock(block.LastCursor, block.LastTimeMS)
		w.payload, w.frames = block.Data, disk.AppendFrames(w.frames, block.Data)
	}
}

// appendRecordBlocks writes the frames of w to its active segment or to a new one, and adds the blocks to target.
func (h *History) appendRecordBlocks(w *segmentWriter, target *stream) (err error) {
	if len(w.blocks) == 0 {
		return nil
	}
	file, isNewSegment := w.activeFile, w.activeFile == nil
	if isNewSegment {
		file, err = h.files.Create(w.kind.getFormat())
		if err != nil {
			return err
		}
	}
	offset := file.GetSize()
	if err := file.Append(w.frames); err != nil {
		if isNewSegment {
			file.Release()
		}
		return err
	}
	if file.IsWritebackDue(offset) {
		h.startWriteback(file, offset)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isNewSegment {
		w.activeFile, w.activeStartTimeMS = file, w.blocks[0].lastTimeMS
		target.segments = append(target.segments, segment{file: file, kind: w.kind})
	}
	active := &target.segments[len(target.segments)-1]
	active.size = file.GetSize()
	for _, block := range w.blocks {
		active.lastCursors = append(active.lastCursors, block.lastCursor)
		active.offsets = append(active.offsets, offset+block.offset)
		target.writtenCursor, active.newestTimeMS = block.lastCursor, block.lastTimeMS
	}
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
	h.workers.startWork(func() {
		defer file.Release()
		_ = h.recordFailure(file.WriteBack())
		// Consecutive ranges overlap, because a page at the edge of one may be large.
		file.EvictRange(offset-cachedSegmentBytes-cachedSegmentBytes/4, evictedEnd)
	})
}
