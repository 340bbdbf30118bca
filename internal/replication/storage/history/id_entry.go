package history

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	idEntryBytes = 40
	verdictBits  = 16
)

// idKey is a machine.IDKey as two integers. Its bits are uniformly distributed.
type idKey struct {
	high, low uint64
}

func newIDKey(key machine.IDKey) idKey {
	return idKey{high: binary.LittleEndian.Uint64(key[:]), low: binary.LittleEndian.Uint64(key[8:])}
}

func (k idKey) compareTo(other idKey) int {
	if k.high != other.high {
		return cmp.Compare(k.high, other.high)
	}
	return cmp.Compare(k.low, other.low)
}

// getHash is seeded, so a client cannot choose IDs that share a slot.
func (k idKey) getHash() uint64 { return compact.HashPair(k.high, k.low) }

// getProbe selects the block by the high bits, so keys in ascending order fill a filter sequentially.
func (k idKey) getProbe() probe {
	return probe{blockHash: k.high, bitHash: k.low}
}

// idEntry is one version of a used ID.
type idEntry struct {
	key              idKey
	digest           uint64
	cursorAndVerdict uint64
	detail, second   uint32
}

// setFields writes in place. Copying a composite literal would wait for its narrow stores.
func (e *idEntry) setFields(key idKey, record machine.IDRecord, timeMS int64) {
	e.key, e.digest, e.cursorAndVerdict = key, record.Digest, record.Cursor<<verdictBits|uint64(record.Verdict)
	e.detail, e.second = record.Detail, machine.GetIDSecond(timeMS)
}

func (e *idEntry) getRecord() machine.IDRecord {
	return machine.IDRecord{
		Digest: e.digest, Cursor: e.cursorAndVerdict >> verdictBits, Detail: e.detail,
		Verdict: uint16(e.cursorAndVerdict),
	}
}

// idMemtable holds the latest IDs, one version of each. The zero value is ready.
type idMemtable struct {
	entries []idEntry
	index   compact.BucketIndex
}

// findEntry returns the entry of key, or nil. hash is key.getHash().
func (m *idMemtable) findEntry(key idKey, hash uint64) *idEntry {
	for position := range m.index.Find(hash) {
		if m.entries[position].key == key {
			return &m.entries[position]
		}
	}
	return nil
}

func (m *idMemtable) putEntry(entry *idEntry) {
	hash := entry.key.getHash()
	if existing := m.findEntry(entry.key, hash); existing != nil {
		*existing = *entry
		return
	}
	m.index.Insert(hash, int32(len(m.entries)))
	m.entries = append(m.entries, *entry)
}

// visitSorted visits the entries in key order. A counting sort by the high bits leaves about one in each bucket. It
// sorts their positions, which are a tenth of their size.
func (m *idMemtable) visitSorted(visit func(entry *idEntry) error) error {
	const prefetchCount = 32
	bucketBits := bits.Len(uint(len(m.entries) / 2))
	shift := 64 - bucketBits
	ends := make([]int32, 1<<bucketBits+1)
	for index := range m.entries {
		ends[m.entries[index].key.high>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	positions := make([]int32, len(m.entries))
	for index := range m.entries {
		end := &ends[m.entries[index].key.high>>shift]
		positions[*end] = int32(index)
		*end++
	}
	var prefetcher compact.Prefetcher
	var start, prefetchedEnd int32
	for _, end := range ends {
		if end+prefetchCount > prefetchedEnd {
			for ; prefetchedEnd < min(end+2*prefetchCount, int32(len(positions))); prefetchedEnd++ {
				compact.PrefetchBounds(&prefetcher, &m.entries[positions[prefetchedEnd]])
			}
			prefetcher.Flush()
		}
		m.sortPositions(positions[start:end])
		for ; start < end; start++ {
			if err := visit(&m.entries[positions[start]]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *idMemtable) sortPositions(positions []int32) {
	compare := func(left, right int32) int { return m.entries[left].key.compareTo(m.entries[right].key) }
	switch {
	case len(positions) > 2:
		slices.SortFunc(positions, compare)
	case len(positions) == 2 && compare(positions[0], positions[1]) > 0:
		positions[0], positions[1] = positions[1], positions[0]
	}
}
