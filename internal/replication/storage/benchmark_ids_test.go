//go:build unix

package storage_test

import (
	"io"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

const (
	// idsPerEntry is 10 ms of a ledger replica at 40,000 posts a second.
	idsPerEntry = 400
	// idProbeCount keys are computed before their look-ups are timed.
	idProbeCount = 1 << 18
)

func getBenchmarkIDKey(number int) machine.IDKey {
	var buffer [32]byte
	return machine.NewIDKey('o', "participant-12345", string(strconv.AppendInt(buffer[:0], int64(number), 10)))
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkUsedIDs stores b.N IDs, with a snapshot every 30 s of traffic, and then
// looks up others. The cost of a put includes its key, flushes, merges and the kernel.
func BenchmarkUsedIDs(b *testing.B) {
	// Synchronous work leaves no merge unfinished when the measurement ends.
	options := storage.Options{Directory: b.TempDir(), Synchronous: true}
	store, err := storage.Open(options)
	requireNoError(b, err)
	store.History.AllowPackedFormats(true)
	emptyHeapBytes, entryCount := getHeapBytes(), (b.N+idsPerEntry-1)/idsPerEntry
	reportCPU(b, "cpu-ns/put", b.N, func() {
		for entry := range entryCount {
			store.History.BeginEntry(uint64(entry+1), int64(entry)*10, 0)
			for number := entry * idsPerEntry; number < min((entry+1)*idsPerEntry, b.N); number++ {
				record := machine.IDRecord{Digest: uint64(number) * 0x9e3779b97f4a7c15, Cursor: uint64(entry + 1)}
				store.History.PutID(getBenchmarkIDKey(number), record)
			}
			requireNoError(b, store.History.EndEntry())
			if (entry+1)%entriesPerSnapshot == 0 || entry == entryCount-1 {
				pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(entry + 1))})
				requireNoError(b, pending.Commit(func(io.Writer) error { return nil }))
			}
		}
	})
	b.StopTimer()
	requireNoError(b, store.Close())
	start := time.Now()
	store, err = storage.Open(options)
	requireNoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric((getHeapBytes()-emptyHeapBytes)/float64(b.N), "heap-B/ID")
	b.ReportMetric(float64(measureFileBytes(b, vfs.Default, options.Directory))/float64(b.N), "disk-B/ID")
	measureIDLookups(b, store)
	requireNoError(b, store.Close())
}

func measureIDLookups(b *testing.B, store *storage.Store) {
	keys := make([]machine.IDKey, idProbeCount)
	reportCPU(b, "cpu-ns/key", len(keys), func() {
		for index := range keys {
			keys[index] = getBenchmarkIDKey(b.N + index)
		}
	})
	lookUpAll := func(keys []machine.IDKey, isExpected bool) {
		for _, key := range keys {
			if _, isFound := store.History.GetID(key); isFound != isExpected {
				b.Fatalf("GetID(%x) has is_found=%t, expected %t", key, isFound, isExpected)
			}
		}
	}
	reportCPU(b, "cpu-ns/miss", len(keys), func() { lookUpAll(keys, false) })
	reportCPU(b, "cpu-ns/prefetched-miss", len(keys), func() {
		for batch := range slices.Chunk(keys, 32) {
			store.History.PrefetchIDs(batch)
			lookUpAll(batch, false)
		}
	})
	for index := range keys {
		keys[index] = getBenchmarkIDKey(index * 2654435761 % b.N)
	}
	reportCPU(b, "cpu-ns/hit", len(keys), func() { lookUpAll(keys, true) })
}
