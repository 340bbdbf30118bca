package raftlog

import (
	"runtime"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func measureLiveBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestIndexOfIdleLogStaysSmall(t *testing.T) {
	// An idle ledger logs about entriesPerSnapshot entries between two snapshots, and one member is absent, so that
	// the log reaches back to the previous snapshot. The loop covers two days.
	const entriesPerSnapshot, snapshotCount, maxBytesPerEntry = 60_000, 16, 24
	initialBytes := measureLiveBytes()
	var x entryIndex
	written := extent{segment: &segment{}}
	batch := &pb.StoredLogBatch{Entries: []*pb.StoredLogEntry{{}}}
	for snapshotNumber := range uint64(snapshotCount) {
		written.segment, batch.Entries[0].Term = &segment{}, snapshotNumber+1
		for range entriesPerSnapshot {
			batch.FirstIndex = x.getLastIndex() + 1
			x.addBatch(batch, written)
			x.cacheLastEntries([]*raftpb.Entry{{Index: new(batch.FirstIndex)}})
		}
		const limitBytes = 2 * entriesPerSnapshot * maxBytesPerEntry
		if liveBytes := measureLiveBytes() - initialBytes; liveBytes > limitBytes || len(x.runs) > 3 {
			t.Fatalf("snapshot_number=%d has live_bytes=%d and run_count=%d, expected at most %d and 3",
				snapshotNumber, liveBytes, len(x.runs), limitBytes)
		}
		if snapshotNumber > 0 {
			x.discardThrough(snapshotNumber * entriesPerSnapshot)
		}
	}
}
