package history

import (
	"sync"
	"weak"

	"github.com/cervane/cervane/internal/replication/storage/columnar"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// cacheSlotCount exceeds the number of blocks from a lock to its claim.
const cacheSlotCount = 256

// weakCache is a direct-mapped cache of what has been decoded from blocks. Its entries last until the next garbage
// collection, which serves a reader of consecutive blocks and retains no memory after it.
type weakCache[Value any] struct {
	mutex sync.Mutex
	slots [cacheSlotCount]weakCacheSlot[Value]
}

type weakCacheSlot[Value any] struct {
	file       *disk.File
	blockIndex int
	value      weak.Pointer[Value]
}

func (c *weakCache[Value]) getValue(file *disk.File, blockIndex int, decode func() (*Value, error)) (*Value, error) {
	slot := &c.slots[blockIndex%cacheSlotCount]
	c.mutex.Lock()
	cached := *slot
	c.mutex.Unlock()
	if cached.file == file && cached.blockIndex == blockIndex {
		if value := cached.value.Value(); value != nil {
			return value, nil
		}
	}
	value, err := decode()
	if err == nil {
		c.mutex.Lock()
		*slot = weakCacheSlot[Value]{file: file, blockIndex: blockIndex, value: weak.Make(value)}
		c.mutex.Unlock()
	}
	return value, err
}

// blockCache spares a reader of columnar segments from decoding a block again.
type blockCache struct {
	locks   weakCache[columnar.Locks]
	records weakCache[[]record]
}

func (s segment) readColumnarBlock(blockIndex int, cache *blockCache) ([]record, error) {
	records, err := cache.records.getValue(s.file, blockIndex, func() (*[]record, error) {
		if s.kind == segmentOutcomes {
			records, err := s.decodeOutcomeBlock(blockIndex)
			return &records, err
		}
		records, err := s.decodeColumnarBlock(blockIndex, cache)
		return &records, err
	})
	return *records, err
}

func (s segment) decodeColumnarBlock(blockIndex int, cache *blockCache) ([]record, error) {
	payload, err := s.readPayload(blockIndex)
	if err != nil {
		return nil, err
	}
	var readError error
	records, err := columnar.DecodeRecords(payload, func(distance int) (*columnar.Locks, error) {
		if distance > blockIndex {
			return nil, columnar.ErrMalformed
		}
		return cache.locks.getValue(s.file, blockIndex-distance, func() (*columnar.Locks, error) {
			source := payload
			if distance > 0 {
				source, readError = s.readPayload(blockIndex - distance)
				if readError != nil {
					return nil, readError
				}
			}
			return columnar.DecodeLocks(source)
		})
	})
	switch {
	case readError != nil:
		return nil, readError
	case err != nil:
		return nil, s.file.WrapError(disk.NewDecodingError("decode block_index=%d: %v", blockIndex, err))
	case len(records) == 0 || records[len(records)-1].Cursor != s.lastCursors[blockIndex]:
		return nil, s.file.WrapError(disk.NewDecodingError(
			"block_index=%d does not end at cursor=%d", blockIndex, s.lastCursors[blockIndex]))
	}
	return records, nil
}

func (s segment) readPayload(blockIndex int) ([]byte, error) {
	frames, err := s.file.ReadRange(nil, s.offsets[blockIndex], getBlockEnd(s.offsets, blockIndex, s.size))
	if err != nil {
		return nil, err
	}
	payload, err := disk.JoinFrames(frames)
	return payload, s.file.WrapErrorAt(s.offsets[blockIndex], err)
}
