package ledger_test

import (
	"flag"
	"iter"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	marketParticipantCount = 400_000
	// marketCandidateCount debts are open before the measured entries, whose legs choose among them and their own.
	marketCandidateCount = 2_000_000
	// marketRoundEntryCount entries are generated before each of them is applied, so that generation is not measured.
	marketRoundEntryCount = 25
)

var marketOpenCount = flag.Int("market.open", 15_000_000, "number of open debts at the start of BenchmarkMarket")

// BenchmarkMarket applies rounds of ledger 1's share of 690,000 tiered postings/s, with its history on disk. For
// each posting with its two legs, it reports the elapsed time in the apply loop and the processor time of the process.
func BenchmarkMarket(b *testing.B) {
	b.Run("serial", func(b *testing.B) { measureMarket(b, 0) })
	b.Run("workers", func(b *testing.B) { measureMarket(b, 3) })
}

func measureMarket(b *testing.B, workerCount int) {
	heap.RequestHugePages()
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 14, GetWorkerCount: func(int) int { return workerCount }})
	applyEntry := func(entry *machine.Entry) {
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		state.Apply(entry, store.History)
		require.NoError(b, store.History.EndEntry())
	}
	traffic := newMarket(b, marketParticipantCount, 690_000)
	applyEntry(traffic.buildEntry(traffic.listDeposits(marketParticipantCount)))
	for traffic.postCount < marketCandidateCount {
		applyEntry(traffic.buildEntry(traffic.drawPosts()))
	}
	for posts := range traffic.listBacklog(*marketOpenCount - traffic.postCount) {
		applyEntry(traffic.buildEntry(posts))
		// These entries take no time, so the market's later postings keep their rate.
		traffic.skippedEntryCount++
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

// listBacklog yields batches of count debts in all. They repeat those of the small pairs, which seldom close a cycle.
func (m *market) listBacklog(count int) iter.Seq[[]any] {
	const batchSize, maxPairSize = 20_000, 4
	pairSizes := map[[2]string]int{}
	for _, debt := range m.debts {
		pairSizes[[2]string{debt.Participant, debt.Counterparty}]++
	}
	return func(yield func([]any) bool) {
		var posts []any
		for position := 0; count > 0; position = (position + 1) % len(m.debts) {
			debt := &m.debts[position]
			if pairSizes[[2]string{debt.Participant, debt.Counterparty}] > maxPairSize {
				continue
			}
			posts = append(posts, &pb.PostCommand{
				Debtor: debt.Participant, Creditor: debt.Counterparty, Amount: debt.Amount,
				Id: "b" + strconv.Itoa(count),
			})
			count--
			if len(posts) == batchSize || count == 0 {
				if !yield(posts) {
					return
				}
				posts = nil
			}
		}
	}
}

func getProcessTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}
