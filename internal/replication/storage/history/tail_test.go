package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestPinnedRecordsStayInMemoryWithinTheLimit(t *testing.T) {
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true}
	history, lastCursor := createHistory(t, vfs.NewMem(), "/files", options), uint64(0)
	// appendLargeRecord advances the time by 10 ms.
	requireInTailAfter := func(durationMS int64, cursor uint64, expected bool) {
		t.Helper()
		for range durationMS / 10 {
			lastCursor++
			appendLargeRecord(t, history, lastCursor)
		}
		_, actual, err := history.readNextRecords(machine.StreamNotices, cursor)
		requireNoError(t, err)
		if actual != expected {
			t.Fatalf("is_tail=%t for cursor=%d at last_cursor=%d, expected %t", actual, cursor, lastCursor, expected)
		}
	}
	stalled, released := history.PinTail(machine.StreamNotices), history.PinTail(machine.StreamNotices)
	stalled.SetCursor(5)
	requireInTailAfter(pinnedTailLimit.ageMS, 5, true)
	requireInTailAfter(0, 4, false)
	// A pin that has fallen behind the tail keeps nothing.
	requireInTailAfter(200, lastCursor/2, false)

	pinnedCursor := lastCursor
	released.SetCursor(pinnedCursor)
	requireInTailAfter(3000, pinnedCursor, true)
	released.Release()
	requireInTailAfter(10, pinnedCursor, false)
}

func TestCheckpointDefersItsWritesAndExcludesLaterRecords(t *testing.T) {
	// A write runs only when something waits for it.
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Schedule: func(func()) {}}
	history := createHistory(t, vfs.NewMem(), "/files", options)
	for cursor := uint64(2); cursor <= 20; cursor += 2 {
		appendLargeRecord(t, history, cursor)
	}
	finish := history.BeginCheckpoint()
	if count := len(history.streams[machine.StreamNotices].segments); count != 0 {
		t.Errorf("segment_count=%d after BeginCheckpoint, expected 0", count)
	}
	appendLargeRecord(t, history, 22)
	writer, target := &history.writers[machine.StreamNotices], &history.streams[machine.StreamNotices]
	requireNoError(t, history.writeRecords(writer, target))
	checkpoint, err := finish()
	requireNoError(t, err)
	history.Restore(checkpoint)
	requireRecordsWithoutGap(t, history, 20)
}
