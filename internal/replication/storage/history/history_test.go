package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/test/longtest"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var requireNoError = require.NoError

const minTailBytes = 2 << 20

func createHistory(t testing.TB, fileSystem vfs.FS, path string, options Options) *History {
	directory, err := disk.CreateDirectory(fileSystem, path)
	requireNoError(t, err)
	files, err := disk.OpenFileSet(directory, nil, minTailBytes)
	requireNoError(t, err)
	options.TailBytes = minTailBytes
	history := New(files, options)
	t.Cleanup(history.Close)
	return history
}

// createFlushingHistory returns a history that writes a table for each entry with a Put.
func createFlushingHistory(t *testing.T, fileSystem vfs.FS) *History {
	return createHistory(t, fileSystem, "/files", Options{MemtableBytes: 1, SegmentBytes: 1, Synchronous: true})
}

func TestValueExpiresAtHorizon(t *testing.T) {
	history, key := createFlushingHistory(t, vfs.NewMem()), []byte("key")
	history.BeginEntry(1, 1000, 0)
	history.Put(key, []byte("value"))
	history.Append(machine.StreamEvents, []byte("record"))
	requireNoError(t, history.EndEntry())
	for stepIndex, step := range []struct {
		horizonMS     int64
		expected      string
		expectedError error
	}{
		{horizonMS: 1000, expected: "value"},
		{horizonMS: 1001, expectedError: machine.ErrCursorExpired},
		{horizonMS: 999, expectedError: machine.ErrCursorExpired},
	} {
		history.BeginEntry(uint64(stepIndex)+2, 2000, step.horizonMS)
		actual := history.Get(key)
		requireNoError(t, history.EndEntry())
		err := history.GetReader().ReadRecords(machine.StreamEvents, 0, func(uint64, []byte) bool { return true })
		if string(actual) != step.expected || !errors.Is(err, step.expectedError) {
			t.Errorf("horizon_ms=%d: Get = %q and ReadRecords = %v, expected %q and %v",
				step.horizonMS, actual, err, step.expected, step.expectedError)
		}
	}
}

func TestMergesKeepNewestVersionAtEveryLevel(t *testing.T) {
	history := createFlushingHistory(t, vfs.NewMem())
	const entryCount, keyCount = 512 + 2*64 + 3*8 + 4, 300
	formatValue := func(index uint64) []byte { return fmt.Appendf(nil, "%0100d", index) }
	for index := uint64(1); index <= entryCount; index++ {
		history.BeginEntry(index, 0, 0)
		history.Put(fmt.Append(nil, index%keyCount), formatValue(index))
		requireNoError(t, history.EndEntry())
	}
	var levels []uint32
	for _, merged := range history.tables {
		levels = append(levels, merged.stored.Level)
	}
	if actual, expected := fmt.Sprint(levels), "[3 2 2 1 1 1 0 0 0 0]"; actual != expected {
		t.Errorf("levels = %s, expected %s", actual, expected)
	}
	for index := uint64(entryCount - keyCount + 1); index <= entryCount; index++ {
		if actual := history.Get(fmt.Append(nil, index%keyCount)); !bytes.Equal(actual, formatValue(index)) {
			t.Fatalf("Get(%d) = %s, expected the value of entry %d", index%keyCount, actual, index)
		}
	}
}

func TestLargeTablesSkipOneLevel(t *testing.T) {
	history := createFlushingHistory(t, vfs.NewMem())
	const entryCount = mergeFanIn + largeMergeFanIn + mergeFanIn
	buildValue := func(index uint64) []byte {
		if index <= mergeFanIn {
			return []byte("small")
		}
		value := make([]byte, minLargeTableBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		return value
	}
	for index := uint64(1); index <= entryCount; index++ {
		history.BeginEntry(index, 0, 0)
		history.Put(fmt.Append(nil, index), buildValue(index))
		requireNoError(t, history.EndEntry())
	}
	var levels []uint32
	for _, merged := range history.tables {
		levels = append(levels, merged.stored.Level)
	}
	if actual, expected := fmt.Sprint(levels), "[2 0 0 0 0 0 0 0 0]"; actual != expected {
		t.Errorf("levels = %s, expected %s", actual, expected)
	}
	for index := uint64(1); index <= entryCount; index++ {
		if !bytes.Equal(history.Get(fmt.Append(nil, index)), buildValue(index)) {
			t.Errorf("Get(%d) differs from the value that was put", index)
		}
	}
}

const largeRecordBytes = minTailBytes / 100

func TestRecordsAreReadFromSegmentsAndTailWithoutGap(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, options := range map[string]Options{
		"synchronous writes": {Synchronous: true},
		"background writes":  {},
		// A write then runs only when an entry waits for it, so more than a tail of records is in no segment.
		"stalled writes": {Schedule: func(func()) {}},
	} {
		t.Run(name, func(t *testing.T) {
			options.MemtableBytes, options.SegmentBytes = 1<<20, 2000
			history := createHistory(t, vfs.NewMem(), "/files", options)
			// The records exceed maxPendingBlocks.
			const lastCursor = 3600
			for cursor := uint64(2); cursor <= lastCursor; cursor += 2 {
				appendLargeRecord(t, history, cursor)
				if cursor%900 == 0 {
					requireRecordsWithoutGap(t, history, cursor)
				}
			}
			// The tail keeps the records of a pending write, and the next record trims it.
			source := &history.streams[machine.StreamNotices]
			requireNoError(t, history.writeRecords(&history.writers[machine.StreamNotices], source))
			appendLargeRecord(t, history, lastCursor+2)
			if len(source.tail) > 100 || len(source.segments) < 2 {
				t.Fatalf("tail_size=%d and segment_count=%d, expected at most 100 and at least 2",
					len(source.tail), len(source.segments))
			}
			requireRecordsWithoutGap(t, history, lastCursor+2)
		})
	}
}

func appendLargeRecord(t *testing.T, history *History, cursor uint64) {
	history.BeginEntry(cursor, 100*int64(cursor), 0)
	history.Append(machine.StreamNotices, bytes.Repeat([]byte{byte(cursor)}, largeRecordBytes))
	requireNoError(t, history.EndEntry())
}

// requireRecordsWithoutGap expects a record of appendLargeRecord at each even cursor up to lastCursor.
func requireRecordsWithoutGap(t *testing.T, history *History, lastCursor uint64) {
	for afterCursor := uint64(0); afterCursor <= lastCursor; afterCursor += lastCursor/24 | 1 {
		previous := afterCursor &^ 1
		checkRecord := func(cursor uint64, data []byte) bool {
			previous += 2
			if cursor != previous || bytes.Count(data, []byte{byte(cursor)}) != largeRecordBytes {
				t.Fatalf("read cursor=%d with %d bytes, expected cursor=%d", cursor, len(data), previous)
			}
			return true
		}
		requireNoError(t, history.GetReader().ReadRecords(machine.StreamNotices, afterCursor, checkRecord))
		if previous != lastCursor {
			t.Fatalf("read after %d ended at cursor=%d, expected %d", afterCursor, previous, lastCursor)
		}
	}
}

func TestCorruptBlockStopsTheEntry(t *testing.T) {
	fileSystem := vfs.NewMem()
	history := createFlushingHistory(t, fileSystem)
	history.BeginEntry(1, 0, 0)
	history.Put([]byte("key"), []byte("value"))
	requireNoError(t, history.EndEntry())
	contents, err := fileSystem.UnsafeGetFileDataBuffer(history.tables[0].file.GetPath())
	requireNoError(t, err)
	contents[bytes.Index(contents, []byte("value"))] ^= 1

	history.BeginEntry(2, 0, 0)
	if value := history.Get([]byte("key")); value != nil {
		t.Errorf("Get = %q, expected nil", value)
	}
	history.Put([]byte("key"), []byte("derived from a wrong answer"))
	_, readError := history.GetReader().Get([]byte("key"))
	_, checkpointError := history.BeginCheckpoint()()
	for operation, err := range map[string]error{
		"EndEntry": history.EndEntry(), "Get": readError, "checkpoint": checkpointError,
	} {
		if !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s returned %v, expected ErrCorrupt", operation, err)
		}
	}
}

func TestFilterHasFewFalsePositives(t *testing.T) {
	const keyCount = 200_000
	keys := newFilter(keyCount)
	for number := range keyCount {
		keys.addKey(newProbe(fmt.Append(nil, "obligation-", number)))
	}
	var matchCounts [2]int
	for number := range 2 * keyCount {
		if keys.mayContain(newProbe(fmt.Append(nil, "obligation-", number))) {
			matchCounts[number/keyCount]++
		}
	}
	if matchCounts[0] != keyCount || matchCounts[1] > keyCount*15/10_000 {
		t.Errorf("matched %d added and %d other keys of %d each, expected all and at most 0.15%%",
			matchCounts[0], matchCounts[1], keyCount)
	}
}

func FuzzParseRecords(f *testing.F) {
	f.Add(appendItem(nil, item{key: []byte{0, 0, 0, 0, 0, 0, 0, 7}, value: []byte("record"), timeMS: 5}), uint64(7))
	f.Add(bytes.Repeat([]byte{0xff}, 30), uint64(1))
	f.Fuzz(func(t *testing.T, block []byte, lastCursor uint64) {
		records, err := parseRecords(block, lastCursor)
		if err != nil && !errors.Is(err, disk.ErrUndecodable) {
			t.Fatalf("error = %v, expected ErrUndecodable", err)
		}
		if err == nil && lastCursor > 0 && len(selectRecordsAfter(records, lastCursor-1)) != 1 {
			t.Fatalf("records = %v, expected exactly one at cursor=%d", records, lastCursor)
		}
	})
}
