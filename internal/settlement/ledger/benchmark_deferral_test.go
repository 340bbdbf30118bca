package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// BenchmarkDeferral posts b.N entries of invoices with two value dates, repeats the first entry, and then releases them.
// It reports the applying thread's processor time for each post and release, and the elapsed time for each repetition.
func BenchmarkDeferral(b *testing.B) {
	const invoicesPerEntry, memberCount = 10_000, 200_000
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer store.Close()
	state, random := ledger.New(ledger.Config{ID: 1, LedgerCount: 1}), rand.New(rand.NewPCG(1, 2))
	entry := &machine.Entry{Version: machine.NewestVersion, TimeMS: startMS}
	applyRequest := func(request machine.Request) time.Duration {
		entry.Index, entry.Requests = entry.Index+1, []machine.Request{request}
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		return measureThreadTime(func() {
			state.Apply(entry, store.History)
			require.NoError(b, store.History.EndEntry())
		})
	}
	var postTime, releaseTime time.Duration
	var firstRequest machine.Request
	posts, count := make([]any, invoicesPerEntry), 0
	for b.Loop() {
		for index := range posts {
			debtor := random.IntN(memberCount)
			posts[index], count = &pb.PostCommand{
				Debtor: strconv.Itoa(debtor), Creditor: strconv.Itoa((debtor + 1 + 997*random.IntN(10)) % memberCount),
				Id: fmt.Sprintf("INV-2027-%09d", count), Amount: 1 + random.Int64N(1e6), ValueDate: 1 + random.Uint32N(2),
				Reference: fmt.Sprintf("PO %012d", random.Int64N(1e12)),
			}, count+1
		}
		if postTime += applyRequest(buildRequest(posts)); count == invoicesPerEntry {
			firstRequest = buildRequest(posts)
		}
	}
	repeatedAt := time.Now()
	applyRequest(firstRequest)
	b.ReportMetric(float64(time.Since(repeatedAt).Nanoseconds())/invoicesPerEntry, "ns/repetition")
	for entry.TimeMS = 2 * swap.DayMS; state.GetStatus().DeferredObligationCount > 0; {
		releaseTime += applyRequest(buildReleaseRequest(ledger.MaxReleaseCount))
	}
	b.ReportMetric(float64(postTime.Nanoseconds())/float64(count), "ns/post")
	b.ReportMetric(float64(releaseTime.Nanoseconds())/float64(count), "ns/release")
}
