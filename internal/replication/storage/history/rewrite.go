package history

import "github.com/cervane/cervane/internal/replication/machine"

// RewriteRecords implements machine.Rewriter. It writes new segments, so earlier
// checkpoints keep the old records, and readers get them until it returns.
func (h *History) RewriteRecords(streamID machine.Stream, convert func(uint64, []byte) ([]byte, error)) error {
	h.writers[streamID].lastWrite.waitUntilDone()
	var writer streamWriter
	replacement := stream{deletedCursor: h.streams[streamID].deletedCursor}
	replacement.tailBaseCursor = replacement.deletedCursor
	err := h.copyRecords(streamID, &writer, &replacement, convert)
	if err == nil {
		h.mutex.Lock()
		h.writers[streamID], h.streams[streamID], replacement = writer, replacement, h.streams[streamID]
		h.mutex.Unlock()
	}
	for _, unused := range replacement.segments {
		unused.file.Release()
	}
	return err
}

func (h *History) copyRecords(
	streamID machine.Stream, writer *streamWriter, target *stream, convert func(uint64, []byte) ([]byte, error),
) error {
	for cursor, isTail := target.deletedCursor, false; !isTail; {
		records, hasReachedTail, err := h.readNextRecords(streamID, cursor, 1)
		if err != nil {
			return err
		}
		isTail = hasReachedTail
		for _, next := range records {
			cursor = next.Cursor
			if next.TimeMS < h.entry.horizonMS {
				target.deletedCursor, target.tailBaseCursor = cursor, cursor
				continue
			}
			next.Data, err = convert(cursor, next.Data)
			if err != nil {
				return err
			}
			writer.unpublished = &next
			writer.publishRecord(target, h.options.TailBytes, h.entry.timeMS)
			if writer.queuedBytes >= h.getRecordBlockBytes() {
				if err := h.writeRecords(writer, target); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
