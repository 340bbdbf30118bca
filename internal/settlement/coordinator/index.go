package coordinator

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The outcome index maps a key (a cycle ID, a finder's submission ID, a payer or a
// status) to the records of the event stream that may have such an outcome. Every
// cycle writes to it and few queries read it, so it trades a scan for writes: entries
// collect in buckets by key, and a full bucket becomes one history value. A look-up reads
// at most 8 bytes for every 2,048 retained entries. See journal/decisions/coordinator-data-path.md.
const (
	indexKeyPrefix   = 'i'
	indexBucketCount = 2048
	// An entry is the 16 highest bits of its key, and a cursor.
	indexEntrySize  = 8
	indexTagSize    = 2
	indexCursorMask = 1<<48 - 1
	indexValueSize  = 128 * indexEntrySize
	// A search from the newest record covers firstWindowSize cursors, and then windowGrowth times as many.
	firstWindowSize = 1 << 10
	windowGrowth    = 16
)

// indexKey is a hash. Keys that collide cost a query time, and do not change its answer.
type indexKey uint64

// anyOutcomeKey has an entry for every record.
var anyOutcomeKey = getStatusKey(pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED)

func getHashlockKey(hashlock []byte) indexKey { return indexKey(binary.LittleEndian.Uint64(hashlock)) }

func getSubmissionKey(submissionID string) indexKey {
	return indexKey(^xxhash.Sum64String(submissionID))
}

func getParticipantKey(payer string) indexKey { return indexKey(xxhash.Sum64String(payer)) }

func getStatusKey(status pb.CycleStatus) indexKey { return indexKey(status) }

func (k indexKey) getBucket() uint16 { return uint16(k % indexBucketCount) }

func (k indexKey) buildEntry(cursor uint64) uint64 { return uint64(k)&^indexCursorMask | cursor }

// buildValueKey returns the start of the history key of a bucket's value whose last entry has cursor.
func buildValueKey(bucket uint16, cursor uint64) []byte {
	key := append(make([]byte, 0, 24), indexKeyPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, bucket), cursor)
}

// outcomeIndex holds the newest entries. A bucket's array is only appended to, so a slice taken earlier stays valid.
type outcomeIndex struct {
	buckets [indexBucketCount][]byte
	// valueCount makes the history keys unique.
	valueCount uint64
	// pendingKeys belong to the record under construction.
	pendingKeys []indexKey
	prefetcher  compact.Prefetcher
}

func (x *outcomeIndex) addKey(key indexKey) { x.pendingKeys = append(x.pendingKeys, key) }

// flushKeys adds an entry with cursor for each pending key. version is that of the log entry.
func (x *outcomeIndex) flushKeys(cursor uint64, history machine.History, version uint8) {
	x.addKey(anyOutcomeKey)
	buffer := make([]byte, 0, indexValueSize)
	for index, key := range x.pendingKeys {
		if index%prefetchCount == 0 {
			x.prefetchBuckets(x.pendingKeys[index:min(index+prefetchCount, len(x.pendingKeys))])
		}
		bucket, entry := &x.buckets[key.getBucket()], key.buildEntry(cursor)
		entries := *bucket
		if len(entries) > 0 && binary.LittleEndian.Uint64(entries[len(entries)-indexEntrySize:]) == entry {
			continue
		}
		entries = binary.LittleEndian.AppendUint64(slices.Grow(entries, indexValueSize-len(entries)), entry)
		if len(entries) == indexValueSize {
			if x.valueCount++; version >= machine.VersionPackedOutcomeIndex {
				entries = packEntries(buffer[:0], entries)
			}
			history.Put(binary.BigEndian.AppendUint64(buildValueKey(key.getBucket(), cursor), x.valueCount), entries)
			entries = nil
		}
		*bucket = entries
	}
	x.pendingKeys = x.pendingKeys[:0]
}

// packEntries returns a full bucket as a tag of 2 bytes and a cursor difference for each entry, in the memory of
// buffer. It returns entries if that is no shorter, so the size of a value tells its form.
func packEntries(buffer, entries []byte) []byte {
	var previousCursor uint64
	for encoded := range slices.Chunk(entries, indexEntrySize) {
		cursor := binary.LittleEndian.Uint64(encoded) & indexCursorMask
		buffer = binary.AppendUvarint(append(buffer, encoded[indexEntrySize-indexTagSize:]...), cursor-previousCursor)
		previousCursor = cursor
	}
	if len(buffer) >= len(entries) {
		return entries
	}
	return buffer
}

// unpackEntries is the inverse of packEntries.
func unpackEntries(buffer, value []byte) []byte {
	if len(value) == indexValueSize {
		return value
	}
	for d, cursor := (flat.Decoder{Data: value}), uint64(0); d.HasMore(); {
		tag := d.ReadFixed(indexTagSize)
		cursor += d.ReadUint()
		buffer = append(binary.LittleEndian.AppendUint64(buffer, cursor)[:len(buffer)+indexEntrySize-indexTagSize], tag...)
	}
	return buffer
}

// prefetchBuckets loads the last entry of each key's bucket.
func (x *outcomeIndex) prefetchBuckets(keys []indexKey) {
	for _, key := range keys {
		if entries := x.buckets[key.getBucket()]; len(entries) > 0 {
			compact.Prefetch(&x.prefetcher, &entries[len(entries)-1])
		}
	}
	x.prefetcher.Flush()
}

// indexSearch reads the records of one key, concurrently with Apply.
type indexSearch struct {
	key           indexKey
	newestEntries []byte
}

func (x *outcomeIndex) prepareSearch(key indexKey) indexSearch {
	return indexSearch{key: key, newestEntries: x.buckets[key.getBucket()]}
}

// listCursors returns the key's cursors in (afterCursor, lastCursor], in ascending
// order. It returns them all, or at least the first minCount.
func (s indexSearch) listCursors(
	history machine.HistoryReader, afterCursor, lastCursor uint64, minCount int,
) (cursors []uint64, err error) {
	collect := func(entries []byte) (needsMore bool) {
		var cursor uint64
		for ; len(entries) >= indexEntrySize; entries = entries[indexEntrySize:] {
			entry := binary.LittleEndian.Uint64(entries)
			cursor = entry & indexCursorMask
			// Skipping what is listed covers newestEntries that have reached the history meanwhile.
			if entry == s.key.buildEntry(cursor) && afterCursor < cursor && cursor <= lastCursor {
				cursors, afterCursor = append(cursors, cursor), cursor
			}
		}
		return cursor <= lastCursor && len(cursors) < minCount
	}
	bucket := s.key.getBucket()
	buffer := make([]byte, 0, indexValueSize)
	err = history.Scan(buildValueKey(bucket, afterCursor+1), buildValueKey(bucket+1, 0), func(_, value []byte) bool {
		return collect(unpackEntries(buffer, value))
	})
	if len(cursors) < minCount {
		collect(s.newestEntries)
	}
	return cursors, err
}

// recordVisitor returns false to end a search.
type recordVisitor func(cursor uint64, record []byte) (bool, error)

// visitRecords visits the retained records at cursors, and reports whether the search goes on.
func visitRecords(history machine.HistoryReader, cursors []uint64, visit recordVisitor) (bool, error) {
	for _, cursor := range cursors {
		record, err := history.GetRecord(machine.StreamEvents, cursor)
		if err != nil {
			return false, err
		}
		if record == nil {
			continue
		}
		if mayContinue, err := visit(cursor, record); !mayContinue || err != nil {
			return false, err
		}
	}
	return true, nil
}

// visitNewestFirst visits the key's retained records from lastCursor down.
func (s indexSearch) visitNewestFirst(history machine.HistoryReader, lastCursor uint64, visit recordVisitor) error {
	for windowSize := uint64(firstWindowSize); lastCursor > 0; windowSize *= windowGrowth {
		afterCursor := lastCursor - min(windowSize, lastCursor)
		cursors, err := s.listCursors(history, afterCursor, lastCursor, math.MaxInt)
		if err != nil {
			return err
		}
		slices.Reverse(cursors)
		if mayContinue, err := visitRecords(history, cursors, visit); !mayContinue {
			return err
		}
		lastCursor = afterCursor
	}
	return nil
}

// visitOldestFirst visits the key's retained records in (afterCursor, lastCursor].
func (s indexSearch) visitOldestFirst(
	history machine.HistoryReader, afterCursor, lastCursor uint64, visit recordVisitor,
) error {
	for {
		cursors, err := s.listCursors(history, afterCursor, lastCursor, firstWindowSize)
		if err != nil {
			return err
		}
		if mayContinue, err := visitRecords(history, cursors, visit); !mayContinue || len(cursors) < firstWindowSize {
			return err
		}
		afterCursor = cursors[len(cursors)-1]
	}
}
