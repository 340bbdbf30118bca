package history

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
)

const (
	// slotOverheadBytes is the memory that a slot and its map entry take.
	slotOverheadBytes = 56
	// chunkBytes keeps each allocation short. One arena for a whole memtable
	// stalled the applying goroutine for up to 22 ms.
	chunkBytes = 64 << 10
)

// slot locates one version of a key in a chunk: the key, then the value.
type slot struct {
	chunkIndex, offset, keySize, valueSize uint32
	// previous is 1 + the index of the preceding slot with the same hash, or 0.
	previous uint32
	// keyPrefix lets a scan skip most keys without reading their chunks.
	keyPrefix uint32
	timeMS    int64
}

// getKeyPrefix returns the first 4 bytes of key, padded with zeros. A greater key has no smaller prefix.
func getKeyPrefix(key []byte) uint32 {
	var prefix [4]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint32(prefix[:])
}

// versions is an append-only list of items, so a copy stays valid without a lock.
// It holds no pointer per item for the garbage collector to trace.
type versions struct {
	chunks [][]byte
	slots  []slot
}

func (v versions) getItem(slotIndex uint32) item {
	located := v.slots[slotIndex]
	data := v.chunks[located.chunkIndex][located.offset:][:located.keySize+located.valueSize]
	return item{key: data[:located.keySize], value: data[located.keySize:], timeMS: located.timeMS}
}

// memtable holds the latest writes. It is a hash table that is sorted only when
// it is flushed or scanned, which costs far less than keeping it in order.
type memtable struct {
	versions
	seed maphash.Seed
	// lastSlots maps a key's hash to 1 + the index of its last slot.
	lastSlots map[uint64]uint32
	kinds     kindSet
	// freeBytes is the unused size at the end of the last chunk.
	freeBytes int
	sizeBytes int
}

// newMemtable allocates for expectedSlotCount writes at once, which saves rehashing them.
func newMemtable(expectedSlotCount int) *memtable {
	return &memtable{
		versions:  versions{slots: make([]slot, 0, expectedSlotCount)},
		seed:      maphash.MakeSeed(),
		lastSlots: make(map[uint64]uint32, expectedSlotCount),
	}
}

func (m *memtable) putItem(stored item) {
	size := len(stored.key) + len(stored.value)
	if size >= m.freeBytes {
		m.freeBytes = max(size, chunkBytes)
		m.chunks = append(m.chunks, make([]byte, m.freeBytes))
	}
	chunk := m.chunks[len(m.chunks)-1]
	offset := len(chunk) - m.freeBytes
	copy(chunk[offset:], stored.key)
	copy(chunk[offset+len(stored.key):], stored.value)
	m.freeBytes -= size
	m.sizeBytes += size + slotOverheadBytes

	m.kinds.addKey(stored.key)
	hash := maphash.Bytes(m.seed, stored.key)
	m.slots = append(m.slots, slot{
		chunkIndex: uint32(len(m.chunks) - 1), offset: uint32(offset),
		keySize: uint32(len(stored.key)), valueSize: uint32(len(stored.value)),
		previous: m.lastSlots[hash], keyPrefix: getKeyPrefix(stored.key), timeMS: stored.timeMS,
	})
	m.lastSlots[hash] = uint32(len(m.slots))
}

func (m *memtable) findItem(key []byte) (found item, isFound bool) {
	if !m.kinds.mayContain(key) {
		return item{}, false
	}
	for link := m.lastSlots[maphash.Bytes(m.seed, key)]; link != 0; link = m.slots[link-1].previous {
		if candidate := m.getItem(link - 1); bytes.Equal(candidate.key, key) {
			return candidate, true
		}
	}
	return item{}, false
}

// memtableIterator visits the last version of each key.
type memtableIterator struct {
	versions versions
	keys     []sortKey
}

type sortKey struct {
	key       []byte
	slotIndex uint32
}

// newMemtableIterator sorts the keys in [start, end). A nil end means no upper bound.
func newMemtableIterator(source versions, start, end []byte) *memtableIterator {
	var keys []sortKey
	if start == nil && end == nil {
		keys = make([]sortKey, 0, len(source.slots))
	}
	minPrefix, maxPrefix := getKeyPrefix(start), getKeyPrefix(end)
	if end == nil {
		maxPrefix = math.MaxUint32
	}
	for slotIndex := range uint32(len(source.slots)) {
		if prefix := source.slots[slotIndex].keyPrefix; prefix < minPrefix || prefix > maxPrefix {
			continue
		}
		if key := source.getItem(slotIndex).key; bytes.Compare(key, start) >= 0 && isBeforeEnd(key, end) {
			keys = append(keys, sortKey{key: key, slotIndex: slotIndex})
		}
	}
	slices.SortFunc(keys, func(left, right sortKey) int {
		if order := bytes.Compare(left.key, right.key); order != 0 {
			return order
		}
		return int(right.slotIndex) - int(left.slotIndex)
	})
	keys = slices.CompactFunc(keys, func(left, right sortKey) bool { return bytes.Equal(left.key, right.key) })
	return &memtableIterator{versions: source, keys: keys}
}

func isBeforeEnd(key, end []byte) bool {
	return end == nil || bytes.Compare(key, end) < 0
}

func (i *memtableIterator) readNext() (next item, isValid bool, err error) {
	if len(i.keys) == 0 {
		return item{}, false, nil
	}
	next, i.keys = i.versions.getItem(i.keys[0].slotIndex), i.keys[1:]
	return next, true, nil
}
