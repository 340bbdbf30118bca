package history

import (
	"encoding/binary"
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// item is a key with its value and the time at which it was written. A stream's
// record is an item whose key is its cursor.
type item struct {
	key, value []byte
	timeMS     int64
}

func appendItem(buffer []byte, stored item) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(stored.key)))
	buffer = binary.AppendUvarint(buffer, uint64(len(stored.value)))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(stored.timeMS))
	return append(append(buffer, stored.key...), stored.value...)
}

// parseItem returns the item at the start of data, and the bytes that follow it.
func parseItem(data []byte) (parsed item, rest []byte, err error) {
	keySize, keyWidth := binary.Uvarint(data)
	valueSize, valueWidth := binary.Uvarint(data[max(keyWidth, 0):])
	if keyWidth <= 0 || valueWidth <= 0 || len(data) < keyWidth+valueWidth+8 {
		return item{}, nil, disk.NewDecodingError("item has a truncated header")
	}
	data = data[keyWidth+valueWidth:]
	parsed.timeMS, data = int64(binary.LittleEndian.Uint64(data)), data[8:]
	if keySize > uint64(len(data)) || valueSize > uint64(len(data))-keySize {
		return item{}, nil, disk.NewDecodingError(
			"item has key_size=%d and value_size=%d, expected at most %d together",
			keySize, valueSize, len(data))
	}
	end := keySize + valueSize
	parsed.key, parsed.value = data[:keySize:keySize], data[keySize:end:end]
	return parsed, data[end:], nil
}

// blockEncoder appends the frames that hold a non-empty block of items to buffer.
type blockEncoder func(buffer, items []byte) []byte

func (h *History) getBlockEncoder() blockEncoder {
	appendFrame := disk.AppendBlock
	if h.options.IsUncompressed {
		appendFrame = disk.AppendUncompressedBlock
	}
	return func(buffer, items []byte) []byte {
		for part := range slices.Chunk(items, disk.MaxPayloadBytes) {
			buffer = appendFrame(buffer, part)
		}
		return buffer
	}
}

// blockReader holds the buffers for reading blocks of items.
type blockReader struct {
	frame, items []byte
}

// readBlock returns the items of the block in [offset, end). They are valid
// until the next call.
func (r *blockReader) readBlock(file *disk.File, offset, end int64) (items []byte, err error) {
	r.frame, err = file.ReadRange(r.frame, offset, end)
	if err != nil {
		return nil, err
	}
	r.items, err = disk.DecodeBlocks(r.items, r.frame)
	return r.items, file.WrapErrorAt(offset, err)
}

// getBlockEnd returns where the block at blockIndex ends, given where the last one does.
func getBlockEnd(offsets []int64, blockIndex int, lastEnd int64) int64 {
	if blockIndex+1 < len(offsets) {
		return offsets[blockIndex+1]
	}
	return lastEnd
}
