package raftlog

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func writeSegment(t failer, directory disk.Directory, sequence uint64, contents []byte) {
	file, err := directory.FS.Create(directory.GetPath(formatSegmentName(sequence)), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	// With the race detector, vfs.MemFS overwrites the argument of Write.
	_, err = file.Write(bytes.Clone(contents))
	requireNoError(t, errors.Join(err, file.Close()))
}

// TestEveryFlippedByteIsDetected expects one of three results: no effect for a
// byte without meaning, the loss of the last batch for a byte in it, and
// ErrCorrupt for every other byte.
func TestEveryFlippedByteIsDetected(t *testing.T) {
	const entryCount = 10
	source := createDirectory(t)
	log := openLog(t, source, 0, 0)
	saveEntries(t, log, 1, entryCount)
	lastBatch := log.index.getBatch(entryCount)
	contents := make(map[*segment][]byte)
	for _, written := range log.segments {
		contents[written], _ = disk.ReadAt(written.file, nil, 0, written.size+20)
	}
	for _, damaged := range log.segments {
		for offset := range int64(len(contents[damaged])) {
			directory := createDirectory(t)
			contents[damaged][offset] ^= 0x10
			for written, data := range contents {
				writeSegment(t, directory, written.sequence, data)
			}
			contents[damaged][offset] ^= 0x10
			var expected, actual uint64
			switch {
			case offset >= damaged.size:
				expected = entryCount
			case damaged == lastBatch.segment && offset >= lastBatch.offset-saltBytes:
				expected = entryCount - 1
			}
			if reopened, err := Open(directory, testSegmentBytes, 0, 0); !errors.Is(err, disk.ErrCorrupt) {
				requireNoError(t, err)
				actual, _ = reopened.LastIndex()
			}
			if actual != expected {
				t.Fatalf("segment=%d, offset=%d: last index = %d, expected %d (0 is ErrCorrupt)",
					damaged.sequence, offset, actual, expected)
			}
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for _, sequence := range []uint64{1, 2} {
		directory := createDirectory(t)
		saveEntries(t, openLog(t, directory, 0, 0), 1, 30)
		requireNoError(t, directory.FS.Remove(directory.GetPath(formatSegmentName(sequence))))
		if _, err := Open(directory, testSegmentBytes, 0, 0); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("Open without segment %d returned %v, expected ErrCorrupt", sequence, err)
		}
	}
}

func TestWritesContinueAfterTornBatch(t *testing.T) {
	directory := createDirectory(t)
	log := openLog(t, directory, 0, 0)
	saveEntries(t, log, 1, 3)
	active := log.getActiveSegment()
	_, err := active.file.WriteAt(make([]byte, 10), active.size-10)
	requireNoError(t, err)

	requireNoError(t, openLog(t, directory, 0, 0).Save(nil, createEntries(3, 1, 2, 0)))
	entries, err := openLog(t, directory, 0, 0).Entries(1, 4, math.MaxUint64)
	if err != nil || len(entries) != 3 || !bytes.Equal(entries[2].Data, []byte("entry 3/2;")) {
		t.Errorf("Entries(1, 4) = %v, %v, expected entry 3 of term 2 last", entries, err)
	}
}

func isBatchDecodable(encoded []byte) bool {
	var batch pb.StoredLogBatch
	return batch.UnmarshalVT(encoded) == nil && batch.HardState != nil &&
		(len(batch.Entries) == 0 || batch.FirstIndex > 0 && batch.FirstIndex <= math.MaxInt64)
}

// FuzzOpen frames the input as batches, so that it passes the checksums, and
// then appends raw bytes.
func FuzzOpen(f *testing.F) {
	encodeBatch := func(firstIndex uint64) []byte {
		entries := []*pb.StoredLogEntry{{Term: 1, Data: []byte("a")}, {Term: 1}}
		return pb.Encode(&pb.StoredLogBatch{
			HardState: &pb.StoredHardState{Term: 1}, FirstIndex: firstIndex, Entries: entries,
		})
	}
	f.Add(encodeBatch(1), encodeBatch(2), []byte("saltsalt"), uint8(0))
	f.Add(encodeBatch(4), encodeBatch(9), []byte{}, uint8(4))
	f.Add(encodeBatch(3), encodeBatch(math.MaxUint64), []byte{1}, uint8(2))
	f.Add(encodeBatch(1), []byte{0xff}, []byte{}, uint8(0))
	f.Fuzz(func(t *testing.T, firstBatch, secondBatch, trailer []byte, snapshotIndex uint8) {
		header := &pb.StoredLogHeader{Sequence: 1, Salt: []byte("saltsalt"), HardState: &pb.StoredHardState{Term: 1}}
		contents := segmentFormat.EncodeMessage(header)
		for _, batch := range [][]byte{firstBatch, secondBatch} {
			contents = disk.AppendFrame(append(contents, header.Salt...), batch)
		}
		directory := createDirectory(t)
		writeSegment(t, directory, 1, append(contents, trailer...))
		log, err := Open(directory, testSegmentBytes, uint64(snapshotIndex), uint64(min(snapshotIndex, 1)))
		isUndecodable := !isBatchDecodable(firstBatch) || !isBatchDecodable(secondBatch)
		if errors.Is(err, disk.ErrUndecodable) != isUndecodable || isUndecodable && errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("error=%v with is_undecodable=%t, expected ErrUndecodable exactly if true", err, isUndecodable)
		}
		if isUndecodable || errors.Is(err, disk.ErrCorrupt) {
			return
		}
		requireNoError(t, err)
		firstIndex, _ := log.FirstIndex()
		lastIndex, _ := log.LastIndex()
		entries, err := log.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		requireNoError(t, err)
		commit := log.GetHardState().GetCommit()
		if uint64(len(entries)) != lastIndex+1-firstIndex || commit < firstIndex-1 || commit > lastIndex {
			t.Errorf("entry_count=%d and commit=%d for indexes %d to %d", len(entries), commit, firstIndex, lastIndex)
		}
	})
}
