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
	const segmentBytes, entryCount, retainedCount = 16 * minDirectBatchBytes, 80, 25
	directory, err := disk.CreateDirectory(vfs.Default, t.TempDir())
	requireNoError(t, err)
	log, err := Open(directory, segmentBytes, 0, 0)
	requireNoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var saved []*raftpb.Entry
	firstIndex, directCount := uint64(1), 0
	for index := uint64(1); index <= entryCount; index++ {
		limit := []int{100, 2 * disk.BlockBytes, 12 * minDirectBatchBytes}[index%3]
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

func TestOnlyALogOfSmallBatchesIsZeroFilled(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name         string
		batchSizes   []int
		isZeroFilled bool
	}{
		{name: "small", batchSizes: []int{100, 2000}, isZeroFilled: true},
		{name: "large between small", batchSizes: []int{4 * largeBatchBytes, 100}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			directory, err := disk.CreateDirectory(vfs.NewMem(), "log")
			requireNoError(t, err)
			log, err := Open(directory, 1<<30, 0, 0)
			requireNoError(t, err)
			for index := range 100 {
				entries := createEntries(uint64(index+1), 1, 1, testCase.batchSizes[index%2])
				requireNoError(t, log.Save(createHardState(1, 1, 0), entries))
			}
			if active := log.getActiveSegment(); active.allocatedSize > active.size != testCase.isZeroFilled {
				t.Errorf("size=%d and allocated_size=%d, expected is_zero_filled=%t", active.size, active.allocatedSize, testCase.isZeroFilled)
			}
			requireNoError(t, log.Close())
		})
	}
}
