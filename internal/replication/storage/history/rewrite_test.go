package history

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

func TestRewriteKeepsCursorsAndExpiry(t *testing.T) {
	const recordCount, expiredCount = 2000, 70
	history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 1 << 20, SegmentBytes: 4 << 10})
	buildRecord := func(cursor uint64) []byte { return bytes.Repeat([]byte{byte(cursor)}, 10_000) }
	for cursor := uint64(2); cursor <= 2*recordCount; cursor += 2 {
		history.BeginEntry(cursor, int64(cursor), 0)
		history.Append(machine.StreamEvents, buildRecord(cursor))
		requireNoError(t, history.EndEntry())
	}
	history.BeginEntry(2*recordCount+1, 2*recordCount+1, 2*expiredCount+1)
	convertedCount := 0
	requireNoError(t, history.RewriteRecords(machine.StreamEvents, func(_ uint64, record []byte) ([]byte, error) {
		convertedCount++
		return bytes.Clone(record[1:]), nil
	}))
	requireNoError(t, history.EndEntry())
	if convertedCount != recordCount-expiredCount {
		t.Errorf("converted_count=%d, expected %d", convertedCount, recordCount-expiredCount)
	}
	for _, isRestored := range []bool{false, true} {
		if isRestored {
			checkpoint, err := history.BeginCheckpoint()()
			requireNoError(t, err)
			history.Restore(checkpoint)
			disk.ReleaseAll(checkpoint.ListFiles())
		}
		for cursor := range uint64(2*recordCount + 2) {
			var expected []byte
			if cursor%2 == 0 && cursor > 2*expiredCount {
				expected = buildRecord(cursor)[1:]
			}
			read, err := history.GetReader().GetRecord(machine.StreamEvents, cursor)
			if actual := history.GetRecord(machine.StreamEvents, cursor); err != nil ||
				!bytes.Equal(actual, expected) || !bytes.Equal(read, expected) {
				t.Fatalf("cursor=%d has sizes %d and %d with error=%v, expected %d",
					cursor, len(actual), len(read), err, len(expected))
			}
		}
		expectedErrors := map[uint64]error{2*expiredCount - 1: machine.ErrCursorExpired, 2 * expiredCount: nil}
		for cursor, expected := range expectedErrors {
			err := history.GetReader().
				ReadRecords(machine.StreamEvents, cursor, func(uint64, []byte) bool { return true })
			if !errors.Is(err, expected) {
				t.Errorf("ReadRecords(after_cursor=%d) = %v, expected %v", cursor, err, expected)
			}
		}
	}
}
