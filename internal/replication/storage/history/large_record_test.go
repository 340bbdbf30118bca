package history

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/test/longtest"
)

func TestRecordAboveTheFrameSizeIsReadAndTransferred(t *testing.T) {
	longtest.SkipIfShort(t)
	// Random bytes do not compress, so the stored block is as large as the record.
	expected := append(busyTraffic.BuildBatch(1), make([]byte, disk.MaxPayloadBytes+1)...)
	_, err := rand.NewChaCha8([32]byte{}).Read(expected[len(expected)-disk.MaxPayloadBytes-1:])
	requireNoError(t, err)
	for _, format := range []string{"columnar", "compressed", "uncompressed"} {
		t.Run(format, func(t *testing.T) {
			history := createHistory(t, vfs.Default, t.TempDir(), Options{
				MemtableBytes: 1 << 20, SegmentBytes: 1 << 30, Synchronous: true,
				IsUncompressed: format == "uncompressed",
			})
			history.AllowColumnarSegments(format == "columnar")
			history.BeginEntry(1, busyTraffic.IntervalMS, 0)
			history.Append(machine.StreamEvents, expected)
			requireNoError(t, history.EndEntry())
			reloadHistory(t, history)
			actual, err := history.GetReader().GetRecord(machine.StreamEvents, 1)
			requireNoError(t, err)
			if !bytes.Equal(actual, expected) {
				t.Fatalf("record with size=%d differs from the appended one with size=%d", len(actual), len(expected))
			}
			stored := history.streams[machine.StreamEvents].segments[0]
			imported, err := history.files.Import(stored.file.NewReader(stored.size), stored.size)
			requireNoError(t, err)
			imported.Release()
		})
	}
}

func TestUndecodableBlockFailsOnlyItsReader(t *testing.T) {
	for _, isColumnar := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		history := createFlushingHistory(t, fileSystem)
		history.AllowColumnarSegments(isColumnar)
		appendBatch(t, history, 1, 0)
		reloadHistory(t, history)
		stored := history.streams[machine.StreamEvents].segments[0]
		contents, err := fileSystem.UnsafeGetFileDataBuffer(stored.file.GetPath())
		requireNoError(t, err)
		frame := contents[stored.offsets[0]:]
		copy(frame, disk.AppendFrame(nil, bytes.Repeat([]byte{0xff}, len(frame)-disk.FrameOverhead)))

		_, err = history.GetReader().GetRecord(machine.StreamEvents, 1)
		if !errors.Is(err, disk.ErrUndecodable) || errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("is_columnar=%t: query error = %v, expected only ErrUndecodable", isColumnar, err)
		}
		appendBatch(t, history, 2, 0)

		history.BeginEntry(3, 3*busyTraffic.IntervalMS, 0)
		history.GetRecord(machine.StreamEvents, 1)
		if err := history.EndEntry(); !errors.Is(err, disk.ErrUndecodable) || errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("is_columnar=%t: entry error = %v, expected only ErrUndecodable", isColumnar, err)
		}
	}
}
