package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// BenchmarkMemberReplay stores b.N entries of ledger 1 under tiered traffic, and replays random members from genesis. It
// reports the processor time of an event without and with extracts, and what those cost for each posting. It is meant for
// -benchtime 1000x.
func BenchmarkMemberReplay(b *testing.B) {
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	state, traffic := ledger.New(ledger.Config{ID: 1, LedgerCount: 14}), newMarket(b, marketParticipantCount, 80_000)
	applyEntry := func(entry *machine.Entry) {
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		state.Apply(entry, store.History)
		require.NoError(b, store.History.EndEntry())
	}
	applyEntry(traffic.buildEntry(traffic.listDeposits(marketParticipantCount)))
	for b.Loop() {
		applyEntry(traffic.buildEntry(traffic.drawRequests()...))
	}
	// An idle entry ends the stream's tail in memory.
	traffic.skippedEntryCount -= 1000
	applyEntry(traffic.buildEntry())
	measureReplays := func(memberCount int) float64 {
		var spent time.Duration
		eventCount, names := 0, traffic.generator.GetNames()
		for range memberCount {
			for query, hasMore := wrapEventsQuery(names[traffic.random.IntN(len(names))], 0, 500), true; hasMore; {
				var encoded []byte
				request, page := machine.Request{Payload: pb.Encode(query)}, &pb.LedgerQueryResult{}
				spent += measureThreadTime(func() { encoded, err = state.Query(request)(store.GetQueryReader()) })
				require.NoError(b, errors.Join(err, page.UnmarshalVT(encoded)))
				for _, batch := range page.EventBatches {
					query.GetParticipantEvents().AfterCursor, eventCount = batch.Cursor, eventCount+len(batch.Events)
				}
				hasMore = len(page.NextPageToken) > 0
			}
		}
		return float64(spent.Microseconds()) / float64(eventCount)
	}
	b.ReportMetric(measureReplays(200), "uncached-us/event")
	var buildTime time.Duration
	for range 10 {
		measureReplays(200)
		for store.Extracts.IsBuildDue() {
			buildTime += measureThreadTime(func() { require.NoError(b, store.Extracts.Maintain(b.Context(), 0)) })
		}
	}
	b.ReportMetric(measureReplays(5000), "cached-us/event")
	b.ReportMetric(float64(buildTime)/float64(traffic.postCount), "build-ns/posting")
	b.ReportMetric(float64(store.Extracts.GetStatistics().StoredBytes)/float64(traffic.postCount), "cache-B/posting")
	require.NoError(b, store.Close())
}
