package ledger_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
)

const (
	// snapshotBacklogCount debts are open on ledger 1 after five minutes at 300,000 tiered postings/s.
	snapshotBacklogCount = 8_000_000
	// snapshotRoundEntryCount entries, at half of that rate, outlast a snapshot.
	snapshotRoundEntryCount = 125
)

// BenchmarkSnapshotUnderLoad writes a snapshot of a large ledger while entries arrive in real time. It reports the
// pause of the capture, the longest delay from an entry's arrival to its result, and the apply loop's time in a round.
func BenchmarkSnapshotUnderLoad(b *testing.B) {
	heap.RequestHugePages()
	heap.LimitGrowth()
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 14, GetWorkerCount: func(int) int { return 3 }})
	var lastIndex uint64
	applyEntry := func(entry *machine.Entry) {
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		state.Apply(entry, store.History)
		require.NoError(b, store.History.EndEntry())
		lastIndex = entry.Index
	}
	traffic := newMarket(b, marketParticipantCount, 150_000)
	applyEntry(traffic.buildEntry(traffic.listDeposits(marketParticipantCount)))
	for traffic.postCount < snapshotBacklogCount {
		applyEntry(traffic.buildEntry(traffic.drawPosts()))
	}
	var longestCapture, longestDelay, applyTime, writeTime time.Duration
	for b.Loop() {
		entries := make([]*machine.Entry, snapshotRoundEntryCount)
		for index := range entries {
			entries[index] = traffic.buildEntry(traffic.drawRequests()...)
		}
		runtime.GC()
		var writer sync.WaitGroup
		start, firstTimeMS := time.Now(), entries[0].TimeMS
		for index, entry := range entries {
			arrival := start.Add(time.Duration(entry.TimeMS-firstTimeMS) * time.Millisecond)
			time.Sleep(time.Until(arrival))
			applyStart := time.Now()
			applyEntry(entry)
			applyTime, longestDelay = applyTime+time.Since(applyStart), max(longestDelay, time.Since(arrival))
			if index != len(entries)/10 {
				continue
			}
			captureStart, writeState := time.Now(), state.Snapshot()
			pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(lastIndex), Term: new(uint64(1))})
			longestCapture = max(longestCapture, time.Since(captureStart))
			writer.Go(func() {
				err = pending.Commit(writeState)
				writeTime += time.Since(captureStart)
			})
		}
		writer.Wait()
		require.NoError(b, err)
	}
	b.ReportMetric(longestCapture.Seconds()*1000, "capture-ms")
	b.ReportMetric(longestDelay.Seconds()*1000, "max-delay-ms")
	b.ReportMetric(applyTime.Seconds()*1000/float64(b.N), "apply-ms/op")
	b.ReportMetric(writeTime.Seconds()*1000/float64(b.N), "write-ms/op")
	require.NoError(b, store.Close())
}
