package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestSubscriberThatPausesForSecondsReadsFromMemory(t *testing.T) {
	const lastCursor, cursorsPerSecond = 20, 2
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true}
	history := createHistory(t, vfs.NewMem(), "/files", options)
	for cursor := uint64(1); cursor <= lastCursor; cursor++ {
		history.BeginEntry(cursor, int64(cursor)*1000/cursorsPerSecond, 0)
		history.Append(machine.StreamNotices, make([]byte, minTailBytes))
		requireNoError(t, history.EndEntry())
	}
	for lagSeconds, expected := range map[uint64]bool{4: true, 5: false} {
		_, actual, err := history.readNextRecords(machine.StreamNotices, lastCursor-lagSeconds*cursorsPerSecond, 1)
		requireNoError(t, err)
		if actual != expected {
			t.Errorf("is_tail=%t for lag_seconds=%d, expected %t", actual, lagSeconds, expected)
		}
	}
	history.BeginEntry(lastCursor+1, 1_000_000, 0)
	requireNoError(t, history.EndEntry())
	if tail := history.streams[machine.StreamNotices].tail; cap(tail) > 1 {
		t.Errorf("tail_capacity=%d once the stream is idle, expected at most 1", cap(tail))
	}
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

func TestReleasedRecordsLeaveTheDiskAndLaterOnesStay(t *testing.T) {
	options := Options{MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true}
	history := createHistory(t, vfs.NewMem(), "/files", options)
	archive := &history.streams[machine.StreamArchive]
	for cursor := uint64(1); cursor <= 100; cursor++ {
		history.BeginEntry(cursor, int64(cursor), 0)
		releasedCursor := max(cursor, 10) - 10
		history.ReleaseRecords(machine.StreamArchive, releasedCursor)
		history.Append(machine.StreamArchive, make([]byte, minTailBytes))
		requireNoError(t, history.EndEntry())
		if archive.deletedCursor > releasedCursor || archive.deletedCursor+25 < cursor {
			t.Fatalf("cursor=%d: deleted_cursor=%d, expected a little below %d", cursor, archive.deletedCursor, releasedCursor)
		}
	}
	finish := history.BeginCheckpoint()
	checkpoint, err := finish()
	requireNoError(t, err)
	history.Restore(checkpoint)
	if record, err := history.GetReader().GetRecord(machine.StreamArchive, 91); err != nil || record == nil {
		t.Errorf("the first unreleased record has size=%d and error=%v, expected size=%d", len(record), err, minTailBytes)
	}
}
