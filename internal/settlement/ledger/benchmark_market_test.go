package ledger_test

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
)

const (
	marketParticipantCount = 400_000
	// marketBacklogCount debts are open before the measured entries.
	marketBacklogCount = 2_000_000
	// marketRoundEntryCount entries are generated before each of them is applied, so that generation is not measured.
	marketRoundEntryCount = 50
)

// BenchmarkMarket applies rounds of ledger 1's share of 300,000 tiered postings/s, with its history on disk. For
// each posting with its two legs, it reports the elapsed time in the apply loop and the processor time of the process.
func BenchmarkMarket(b *testing.B) {
	b.Run("serial", func(b *testing.B) { measureMarket(b, false) })
	b.Run("workers", func(b *testing.B) { measureMarket(b, true) })
}

func measureMarket(b *testing.B, usesWorkers bool) {
	heap.RequestHugePages()
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 14, UsesWorkers: func(int) bool { return usesWorkers }})
	applyEntry := func(entry *machine.Entry) {
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		state.Apply(entry, store.History)
		require.NoError(b, store.History.EndEntry())
	}
	traffic := newMarket(b, marketParticipantCount, 300_000)
	applyEntry(traffic.buildEntry(traffic.listDeposits(marketParticipantCount)))
	for traffic.postCount < marketBacklogCount {
		applyEntry(traffic.buildEntry(traffic.drawPosts()))
	}
	var elapsed, processorTime time.Duration
	backlogCount, entries := traffic.postCount, make([]*machine.Entry, marketRoundEntryCount)
	for b.Loop() {
		for index := range entries {
			entries[index] = traffic.buildEntry(traffic.drawRequests()...)
		}
		runtime.GC()
		start, startProcessorTime := time.Now(), getProcessTime()
		for _, entry := range entries {
			applyEntry(entry)
		}
		elapsed, processorTime = elapsed+time.Since(start), processorTime+getProcessTime()-startProcessorTime
	}
	status, postCount := state.GetStatus(), float64(traffic.postCount-backlogCount)
	grantedCount := status.ClaimedLegCount + status.LockedLegCount
	if float64(grantedCount) < 0.98*float64(traffic.legCount) {
		b.Fatalf("granted_leg_count=%d, expected nearly %d", grantedCount, traffic.legCount)
	}
	b.ReportMetric(float64(elapsed)/postCount, "apply-ns/posting")
	b.ReportMetric(float64(processorTime)/postCount, "cpu-ns/posting")
	b.ReportMetric(float64(traffic.legCount)/postCount, "legs/posting")
	require.NoError(b, store.Close())
}

func getProcessTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}
