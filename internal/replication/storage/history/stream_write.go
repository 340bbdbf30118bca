package history

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/columnar"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

type blockBuffers struct {
	records []record
	// payload is scratch space for one block, and frames has those that a write appends.
	payload, frames []byte
}

// writtenBlock is an entry of a segment's index.
type writtenBlock struct {
	offset     int64
	lastCursor uint64
	lastTimeMS int64
}

// blockWrite compresses records and appends the blocks that are ready, beside the next entries.
// The applying goroutine reads its fields only after it is done.
type blockWrite struct {
	*worker
	blockBuffers
	// encoder is nil for a plain segment. Unless isFlush, it may keep blocks for a later write.
	encoder *columnar.Encoder
	isFlush bool
	// file is nil at first if the next block starts a segment.
	file         *disk.File
	isNewSegment bool
	isWritten    bool
	blocks       []writtenBlock
}

// writeRecordBlock writes the records of target that are in no segment yet, and waits for that.
func (h *History) writeRecordBlock(writer *streamWriter, target *stream) error {
	h.finishRecordBlock(writer, target)
	if len(writer.queued) > 0 || writer.hasWaitingBlocks() {
		h.startRecordBlock(writer, true)
		h.finishRecordBlock(writer, target)
	}
	return h.getFailure()
}

// startRecordBlock requires that no write of writer is pending.
func (h *History) startRecordBlock(writer *streamWriter, isFlush bool) {
	if writer.encoder == nil && h.allowsColumnar && columnar.IsJournalBatch(writer.queued[0].Data) {
		writer.encoder, writer.activeFile = new(columnar.Encoder), nil
	}
	// A segment is deleted whole, so it ends once its first block has expired.
	if writer.activeFile != nil && (writer.activeFile.GetSize() >= h.options.SegmentBytes ||
		writer != &h.writers[machine.StreamArchive] && writer.activeStartTimeMS < h.entry.horizonMS) {
		// No block may refer to another segment, so the waiting ones go to this one.
		if writer.hasWaitingBlocks() {
			isFlush = true
		} else {
			writer.activeFile = nil
		}
	}
	buffers := blockBuffers{records: writer.queued, payload: writer.spare.payload, frames: writer.spare.frames[:0]}
	write := &blockWrite{
		blockBuffers: buffers, encoder: writer.encoder, isFlush: isFlush,
		file: writer.activeFile, isNewSegment: writer.activeFile == nil,
	}
	writer.pending, writer.queued, writer.queuedBytes, writer.spare = write, writer.spare.records[:0], 0, blockBuffers{}
	write.worker = h.runFlush(nil, func() error {
		write.encodeRecords(h.getRecordBlockBytes())
		return h.appendRecordBlocks(write)
	})
}

// encodeRecords ends a block at each blockBytes, so that a backlog does not make large ones.
func (w *blockWrite) encodeRecords(blockBytes int) {
	start, sizeBytes := 0, 0
	for index, next := range w.records {
		sizeBytes += getStoredSize(next)
		if sizeBytes >= blockBytes || index == len(w.records)-1 {
			w.encodeBlock(w.records[start : index+1])
			start, sizeBytes = index+1, 0
		}
	}
	clear(w.records)
	if w.encoder != nil && w.isFlush {
		w.takeColumnarBlocks(true)
	}
}

func (w *blockWrite) encodeBlock(records []record) {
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
	w.frames = disk.AppendBlock(w.frames, w.payload)
}

// indexBlock precedes the append of a block to frames.
func (w *blockWrite) indexBlock(lastCursor uint64, lastTimeMS int64) {
	block := writtenBlock{offset: int64(len(w.frames)), lastCursor: lastCursor, lastTimeMS: lastTimeMS}
	w.blocks = append(w.blocks, block)
}

func (w *blockWrite) takeColumnarBlocks(isForced bool) {
	for {
		block, isTaken := w.encoder.TakeBlock(w.payload[:0], isForced)
		if !isTaken {
			return
		}
		w.indexBlock(block.LastCursor, block.LastTimeMS)
		w.payload, w.frames = block.Data, disk.AppendFrame(w.frames, block.Data)
	}
}

// appendRecordBlocks also changes the offsets of write.blocks from those in its frames to those in its file.
func (h *History) appendRecordBlocks(write *blockWrite) (err error) {
	if len(write.blocks) == 0 {
		return nil
	}
	if write.isNewSegment {
		format := segmentFormat
		if write.encoder != nil {
			format = columnarSegmentFormat
		}
		write.file, err = h.files.Create(format)
		if err != nil {
			return err
		}
	}
	offset := write.file.GetSize()
	if err := write.file.Append(write.frames); err != nil {
		if write.isNewSegment {
			write.file.Release()
		}
		return err
	}
	for index := range write.blocks {
		write.blocks[index].offset += offset
	}
	write.isWritten = true
	if write.file.IsWritebackDue(offset) {
		h.startWriteback(write.file, offset)
	}
	return nil
}

// finishRecordBlock waits for the pending write, if any, and adds its blocks to target.
func (h *History) finishRecordBlock(writer *streamWriter, target *stream) {
	write := writer.pending
	if write == nil {
		return
	}
	write.waitUntilDone()
	writer.pending, writer.spare = nil, write.blockBuffers
	if !write.isWritten {
		return // No block is ready, or the history has failed.
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if write.isNewSegment {
		writer.activeFile, writer.activeStartTimeMS = write.file, write.blocks[0].lastTimeMS
		target.segments = append(target.segments, segment{file: write.file, isColumnar: write.encoder != nil})
	}
	active := &target.segments[len(target.segments)-1]
	active.size = write.file.GetSize()
	for _, block := range write.blocks {
		active.lastCursors = append(active.lastCursors, block.lastCursor)
		active.offsets = append(active.offsets, block.offset)
		writer.writtenCursor, active.newestTimeMS = block.lastCursor, block.lastTimeMS
	}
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
