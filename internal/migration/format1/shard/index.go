package shard

import (
	"encoding/binary"
	"slices"
)

// The cycle ID index maps a hashlock to its cycle in the event stream. Every
// cycle writes to it and few queries read it, so it trades a scan for writes:
// entries collect in buckets by hashlock, and a full bucket becomes one history
// value. A look-up reads 16 bytes for every 1,024 retained cycles. See
// journal/measurements/coordinator-throughput.md.
const (
	indexKeyPrefix   = 'h'
	indexBucketCount = 1024
	// An entry is four bytes of the hashlock that its bucket does not imply, a cursor and an offset.
	indexTagSize   = 4
	indexEntrySize = indexTagSize + 8 + 4
	indexValueSize = 32 * indexEntrySize
)

func getIndexBucket(hashlock []byte) uint16 {
	return binary.BigEndian.Uint16(hashlock) % indexBucketCount
}

func getIndexTag(hashlock []byte) []byte {
	return hashlock[2 : 2+indexTagSize]
}

func appendBucketPrefix(key []byte, bucket uint16) []byte {
	return binary.BigEndian.AppendUint16(append(key, indexKeyPrefix), bucket)
}

// indexAttempt only appends to a bucket's array, so a slice taken earlier stays valid.
func (a *applyContext) indexAttempt(hashlock []byte, location eventLocation) {
	bucket := getIndexBucket(hashlock)
	entries := a.indexBuckets[bucket]
	entries = append(slices.Grow(entries, indexValueSize-len(entries)), getIndexTag(hashlock)...)
	entries = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(entries, location.cursor), location.offset)
	if len(entries) == indexValueSize {
		// The last entry makes the key unique.
		a.key = append(appendBucketPrefix(a.key[:0], bucket), entries[indexValueSize-indexEntrySize:]...)
		a.history.Put(a.key, entries)
		entries = nil
	}
	a.indexBuckets[bucket] = entries
}
