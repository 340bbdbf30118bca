package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

func requireStoredData(t *testing.T, log *Log, firstIndex uint64, saved []*raftpb.Entry) {
	t.Helper()
	clear(log.index.cached)
	entries, err := log.Entries(firstIndex, uint64(len(saved))+1, math.MaxUint64)
	requireNoError(t, err)
	for position, expected := range saved[firstIndex-1:] {
		if !bytes.Equal(entries[position].Data, expected.Data) {
			t.Fatalf("the entry at index=%d has changed", expected.GetIndex())
		}
	}
}

// The operating system's file system refuses a direct read or write that is not aligned.
func TestDirectSegmentsAreReadRecycledAndRecovered(t *testing.T) {
	const segmentBytes, entryCount, retainedCount = 8 * largeBatchBytes, 80, 25
	directory, err := disk.CreateDirectory(vfs.Default, t.TempDir())
	requireNoError(t, err)
	log, err := Open(directory, segmentBytes, 0, 0)
	requireNoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var saved []*raftpb.Entry
	firstIndex, directCount := uint64(1), 0
	for index := uint64(1); index <= entryCount; index++ {
		limit := []int{100, 2 * disk.BlockBytes, 6 * largeBatchBytes}[index%3]
		entries := createEntries(index, 1, 1, random.IntN(limit))
		requireNoError(t, log.Save(createHardState(1, 1, index), entries))
		saved = append(saved, entries...)
		if index > retainedCount {
			log.AllowCompaction(firstIndex)
			requireNoError(t, log.Compact(firstIndex))
			firstIndex++
		}
		if log.getActiveSegment().isDirect {
			directCount++
		}
		requireStoredData(t, log, max(firstIndex, index-min(index, 3)), saved)
	}
	if directCount < entryCount/2 {
		t.Errorf("%d of %d batches were written directly, expected most", directCount, entryCount)
	}
	requireStoredData(t, log, firstIndex, saved)
	requireNoError(t, log.Close())

	log, err = Open(directory, segmentBytes, firstIndex-1, 1)
	requireNoError(t, err)
	requireStoredData(t, log, firstIndex, saved)
	requireNoError(t, log.Close())
}
