package history

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

type blockBuffers struct{ items, frame []byte }

// blockWrite compresses and appends one block of records, beside the next entries.
// The applying goroutine reads its fields only after it is done.
type blockWrite struct {
	*worker
	blockBuffers
	// file is nil at first if the block starts a segment.
	file         *disk.File
	isNewSegment bool
	isWritten    bool
	offset       int64
	lastCursor   uint64
	lastTimeMS   int64
}

// writeRecordBlock writes the records of target that are in no segment yet, and waits for that.
func (h *History) writeRecordBlock(writer *streamWriter, target *stream) error {
	if h.finishRecordBlock(writer, target); len(writer.items) > 0 {
		h.startRecordBlock(writer)
		h.finishRecordBlock(writer, target)
	}
	return h.getFailure()
}

// startRecordBlock requires that no write of writer is pending.
func (h *History) startRecordBlock(writer *streamWriter) {
	write := &blockWrite{
		blockBuffers: blockBuffers{items: writer.items, frame: writer.spare.frame},
		file:         writer.activeFile, lastCursor: writer.lastRecord.cursor, lastTimeMS: writer.lastRecord.timeMS,
	}
	// A segment is deleted whole, so it ends once its first block has expired.
	if write.file == nil || write.file.GetSize() >= h.options.SegmentBytes ||
		writer != &h.writers[machine.StreamArchive] && writer.activeStartTimeMS < h.entry.horizonMS {
		write.file, write.isNewSegment = nil, true
	}
	writer.pending, writer.items, writer.spare = write, writer.spare.items[:0], blockBuffers{}
	write.worker = h.runFlush(nil, func() error { return h.appendRecordBlock(write) })
}

func (h *History) appendRecordBlock(write *blockWrite) (err error) {
	if write.isNewSegment {
		if write.file, err = h.files.Create(segmentFormat); err != nil {
			return err
		}
	}
	write.offset, write.frame = write.file.GetSize(), disk.EncodeBlock(write.frame, write.items)
	if err := write.file.Append(write.frame); err != nil {
		if write.isNewSegment {
			write.file.Release()
		}
		return err
	}
	if write.isWritten = true; write.file.IsWritebackDue(write.offset) {
		h.startWriteback(write.file, write.offset)
	}
	return nil
}

// finishRecordBlock waits for the pending write, if any, and adds its block to target.
func (h *History) finishRecordBlock(writer *streamWriter, target *stream) {
	write := writer.pending
	if write == nil {
		return
	}
	write.waitUntilDone()
	if writer.pending, writer.spare = nil, write.blockBuffers; !write.isWritten {
		return // The history has failed.
	}
	writer.writtenCursor = write.lastCursor
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if write.isNewSegment {
		writer.activeFile, writer.activeStartTimeMS = write.file, write.lastTimeMS
		target.segments = append(target.segments, segment{file: write.file})
	}
	active := &target.segments[len(target.segments)-1]
	active.size, active.newestTimeMS = write.file.GetSize(), write.lastTimeMS
	active.lastCursors = append(active.lastCursors, write.lastCursor)
	active.offsets = append(active.offsets, write.offset)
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
