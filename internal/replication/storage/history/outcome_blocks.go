package history

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/columnar"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// maxOutcomePartBytes of items fit one frame, even if the layout does not match them.
const maxOutcomePartBytes = disk.MaxPayloadBytes / 8

// appendOutcomeBlock appends the frames of one block of segmentOutcomes.
func (w *segmentWriter) appendOutcomeBlock(buffer, items []byte) []byte {
	for part := range slices.Chunk(items, maxOutcomePartBytes) {
		w.compressed = columnar.AppendMessageBlock(w.compressed[:0], part, columnar.ItemLayout)
		buffer = disk.AppendFrame(buffer, w.compressed)
	}
	return buffer
}

func (s segment) decodeOutcomeBlock(blockIndex int) ([]record, error) {
	offset := s.offsets[blockIndex]
	frames, err := s.file.ReadRange(nil, offset, getBlockEnd(s.offsets, blockIndex, s.size))
	if err != nil {
		return nil, err
	}
	var items, payload []byte
	for len(frames) > 0 {
		if payload, frames, err = disk.ParseFrame(frames); err != nil {
			return nil, s.file.WrapErrorAt(offset, err)
		}
		if items, err = columnar.DecodeMessageBlock(items, payload, columnar.ItemLayout); err != nil {
			return nil, s.file.WrapError(disk.NewDecodingError("decode block_index=%d: %v", blockIndex, err))
		}
	}
	records, err := parseRecords(items, s.lastCursors[blockIndex])
	return records, s.file.WrapError(err)
}
