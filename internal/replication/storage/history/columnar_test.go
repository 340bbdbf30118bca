package history

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// A block has about three batches of this traffic, and refers to about four earlier blocks.
var busyTraffic = columnartest.Traffic{IntervalMS: 40, SwapCount: 100, MaxDelay: 10}

func appendBatch(t *testing.T, history *History, cursor uint64, horizonMS int64) {
	history.BeginEntry(cursor, int64(cursor)*busyTraffic.IntervalMS, horizonMS)
	history.Append(machine.StreamEvents, busyTraffic.BuildBatch(cursor))
	requireNoError(t, history.EndEntry())
}

// requireBatches reads from the newest batch to the oldest, and clears the cache at times.
func requireBatches(t *testing.T, history *History, firstCursor, lastCursor uint64) {
	t.Helper()
	for cursor := lastCursor; cursor >= firstCursor; cursor-- {
		if cursor%16 == 0 {
			runtime.GC()
		}
		actual, err := history.GetReader().GetRecord(machine.StreamEvents, cursor)
		requireNoError(t, err)
		if !bytes.Equal(actual, busyTraffic.BuildBatch(cursor)) {
			t.Fatalf("record at cursor=%d with size=%d differs from the appended batch", cursor, len(actual))
		}
	}
}

// reloadHistory leaves history with only what a checkpoint has stored.
func reloadHistory(t *testing.T, history *History) {
	checkpoint, err := history.BeginCheckpoint()()
	requireNoError(t, err)
	loaded, err := LoadCheckpoint(checkpoint.Describe(), checkpoint.ListFiles())
	requireNoError(t, err)
	history.Restore(loaded)
	disk.ReleaseAll(checkpoint.ListFiles())
}

func TestSegmentsBecomeColumnarOnceAllowed(t *testing.T) {
	const allowedCursor, lastCursor = 40, 200
	history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 1 << 20, SegmentBytes: 200_000})
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		if cursor == allowedCursor {
			requireNoError(t, history.writeRecords(&history.writers[0], &history.streams[0]))
			history.AllowColumnarSegments(true)
		}
		appendBatch(t, history, cursor, 0)
		if cursor == 120 {
			reloadHistory(t, history)
		}
	}
	requireBatches(t, history, 1, lastCursor)
	reloadHistory(t, history)
	requireBatches(t, history, 1, lastCursor)
	for _, stored := range history.streams[machine.StreamEvents].segments {
		if expected := stored.getLastCursor() >= allowedCursor; (stored.kind == segmentJournal) != expected {
			t.Errorf("segment up to cursor=%d has kind=%d", stored.getLastCursor(), stored.kind)
		}
	}
}

func TestColumnarBlocksOutliveEarlierSegments(t *testing.T) {
	const retainedCount, lastCursor = 130, 330
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 100_000, Synchronous: true}
	history := createHistory(t, vfs.NewMem(), "/files", options)
	history.AllowColumnarSegments(true)
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		appendBatch(t, history, cursor, (int64(cursor)-retainedCount)*busyTraffic.IntervalMS)
	}
	reloadHistory(t, history)
	if history.streams[machine.StreamEvents].deletedCursor == 0 {
		t.Error("deleted_cursor=0, expected a deleted segment")
	}
	requireBatches(t, history, lastCursor-retainedCount, lastCursor)
}

func TestExpiredSegmentIsKeptForWaitingBlocks(t *testing.T) {
	const lastCursor = 60
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true}
	history := createHistory(t, vfs.NewMem(), "/files", options)
	history.AllowColumnarSegments(true)
	for cursor := uint64(1); cursor < lastCursor; cursor++ {
		appendBatch(t, history, cursor, 0)
	}
	firstCursor := history.streams[machine.StreamEvents].writtenCursor + 1
	appendBatch(t, history, lastCursor, int64(firstCursor)*busyTraffic.IntervalMS)
	reloadHistory(t, history)
	requireBatches(t, history, firstCursor, lastCursor)

	history.BeginEntry(lastCursor+1, 1_000_000, 1_000_000)
	requireNoError(t, history.EndEntry())
	if count := len(history.streams[machine.StreamEvents].segments); count != 0 {
		t.Errorf("segment_count=%d after all records have expired, expected 0", count)
	}
}

func TestCorruptLocksFailTheBlockOfTheirClaims(t *testing.T) {
	fileSystem := vfs.NewMem()
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true}
	history := createHistory(t, fileSystem, "/files", options)
	history.AllowColumnarSegments(true)
	for cursor := uint64(1); cursor <= 20; cursor++ {
		appendBatch(t, history, cursor, 0)
	}
	reloadHistory(t, history)
	stored := history.streams[machine.StreamEvents].segments[0]
	contents, err := fileSystem.UnsafeGetFileDataBuffer(stored.file.GetPath())
	requireNoError(t, err)
	contents[stored.offsets[0]+100] ^= 1
	_, err = history.GetReader().GetRecord(machine.StreamEvents, stored.lastCursors[1])
	if !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("GetRecord returned %v, expected ErrCorrupt", err)
	}
}

// A long read decodes several blocks at once.
func TestLongReadVisitsEachRecordBeforeACorruptBlock(t *testing.T) {
	const lastCursor, corruptIndex = 200, minSequentialBlocks + 2*concurrentBlockCount + 2
	fileSystem := vfs.NewMem()
	history := createHistory(t, fileSystem, "/files", Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30})
	history.AllowColumnarSegments(true)
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		appendBatch(t, history, cursor, 0)
	}
	reloadHistory(t, history)
	readAll := func() (visitedCursor uint64, err error) {
		// This clears the cache of decoded blocks.
		runtime.GC()
		err = history.GetReader().ReadRecords(machine.StreamEvents, 0, func(cursor uint64, batch []byte) bool {
			if visitedCursor++; cursor != visitedCursor || !bytes.Equal(batch, busyTraffic.BuildBatch(cursor)) {
				t.Fatalf("cursor=%d has size=%d, expected the batch of cursor=%d", cursor, len(batch), visitedCursor)
			}
			return true
		})
		return visitedCursor, err
	}
	if cursor, err := readAll(); cursor != lastCursor || err != nil {
		t.Fatalf("the read ended at cursor=%d with error=%v, expected %d", cursor, err, lastCursor)
	}
	stored := history.streams[machine.StreamEvents].segments[0]
	contents, err := fileSystem.UnsafeGetFileDataBuffer(stored.file.GetPath())
	requireNoError(t, err)
	contents[stored.offsets[corruptIndex]+100] ^= 1
	if cursor, err := readAll(); cursor != stored.lastCursors[corruptIndex-1] || !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the read ended at cursor=%d with error=%v, expected %d with ErrCorrupt", cursor, err, stored.lastCursors[corruptIndex-1])
	}
}

func TestOutcomeSegmentsBecomeColumnarOnceAllowed(t *testing.T) {
	t.Parallel()
	const allowedCursor, lastCursor = 20, 60
	history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 1 << 20, SegmentBytes: 100_000})
	history.AllowColumnarSegments(true)
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		if cursor == allowedCursor {
			requireNoError(t, history.writeRecords(&history.writers[0], &history.streams[0]))
			history.AllowPackedFormats(true)
		}
		history.BeginEntry(cursor, int64(cursor), 0)
		history.Append(machine.StreamEvents, columnartest.BuildMessages(cursor, 200).Outcomes)
		requireNoError(t, history.EndEntry())
	}
	reloadHistory(t, history)
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		if !bytes.Equal(history.GetRecord(machine.StreamEvents, cursor), columnartest.BuildMessages(cursor, 200).Outcomes) {
			t.Fatalf("record at cursor=%d differs from the appended one", cursor)
		}
	}
	for _, stored := range history.streams[machine.StreamEvents].segments {
		if (stored.kind == segmentOutcomes) != (stored.getLastCursor() >= allowedCursor) {
			t.Errorf("segment up to cursor=%d has kind=%d", stored.getLastCursor(), stored.kind)
		}
	}
}
