package ledger_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// storedLedger is a largeLedger whose later history is on disk.
type storedLedger struct {
	*largeLedger
	store *storage.Store
	// applyTime is spent in Apply, and storeTime after it.
	applyTime, storeTime time.Duration
}

func (l *storedLedger) applyStoredTraffic(b *testing.B) {
	requests := []machine.Request{l.drawPosts(postsPerEntry), l.drawReserves(), l.takeClaims()}
	l.entryCount += len(requests)
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: uint64(l.entryCount), TimeMS: l.getTimeMS(), Requests: requests,
	}
	l.store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
	l.applyTime += measureThreadTime(func() { l.Apply(entry, l.store.History) })
	l.storeTime += measureThreadTime(func() { require.NoError(b, l.store.History.EndEntry()) })
}

func (l *storedLedger) executeQuery(b *testing.B, query *pb.LedgerQuery) *pb.LedgerQueryResult {
	encoded, err := l.Query(machine.Request{Payload: pb.Encode(query)})(l.store.History.GetReader())
	require.NoError(b, err)
	result := &pb.LedgerQueryResult{}
	if err := result.UnmarshalVT(encoded); err != nil || result.Error != nil {
		b.Fatalf("query={%v} has error=%v and rejection={%v}", query, err, result.Error)
	}
	return result
}

func wrapObligationsQuery(query *pb.ObligationsQuery) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}}
}

// drawSubmissionsQuery asks for count consecutive cycles, as a shard's new leader does.
func (l *storedLedger) drawSubmissionsQuery(count int) *pb.LedgerQuery {
	query, first := &pb.SubmissionsQuery{}, 1+l.random.IntN(l.cycleCount)
	for number := first; number < first+count; number++ {
		query.SubmissionIds = append(query.SubmissionIds, swap.FinderPrefix+"incarnation/"+strconv.Itoa(number))
	}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}
}

// buildReads returns, by name, queries about a closed obligation and its debtor.
func (l *storedLedger) buildReads(closed *pb.Obligation) map[string]*pb.LedgerQuery {
	return map[string]*pb.LedgerQuery{
		"obligation":       wrapObligationsQuery(&pb.ObligationsQuery{Debtor: closed.Debtor, Id: closed.Id}),
		"list-by-id":       wrapObligationsQuery(&pb.ObligationsQuery{Id: closed.Id}),
		"list":             wrapObligationsQuery(&pb.ObligationsQuery{Participant: closed.Debtor}),
		"closed-list":      wrapObligationsQuery(&pb.ObligationsQuery{Participant: closed.Debtor, State: closed.State}),
		"submission":       l.drawSubmissionsQuery(1),
		"1000-submissions": l.drawSubmissionsQuery(1000),
		"payments": {
			Kind: &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{Debtor: closed.Debtor, Id: closed.Id}},
		},
		"statement": {Kind: &pb.LedgerQuery_Statement{
			Statement: &pb.StatementQuery{Participant: closed.Debtor, UntilMs: l.getTimeMS()},
		}},
	}
}

// BenchmarkHistory stores b.N entries, and reports what they cost with their history. It
// then reports the median and the greatest processor time of a first page of each read.
func BenchmarkHistory(b *testing.B) {
	directory := b.TempDir()
	store, err := storage.Open(storage.Options{Directory: directory})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	l := &storedLedger{largeLedger: newLargeLedger(), store: store}
	for b.Loop() {
		l.applyStoredTraffic(b)
	}
	var byteCount int64
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil // A merge may have removed the file.
	})
	legCount := float64(b.N * legsPerEntry)
	b.ReportMetric(float64(l.applyTime)/legCount, "apply-ns/leg")
	b.ReportMetric(float64(l.storeTime)/legCount, "store-ns/leg")
	b.ReportMetric(float64(byteCount)/legCount, "disk-B/leg")

	times := map[string][]time.Duration{}
	settled := &pb.ObligationsQuery{State: pb.ObligationState_OBLIGATION_STATE_SETTLED, Limit: 40}
	for _, closed := range l.executeQuery(b, wrapObligationsQuery(settled)).Obligations {
		for name, query := range l.buildReads(closed) {
			times[name] = append(times[name], measureThreadTime(func() { l.executeQuery(b, query) }))
		}
	}
	for name, spent := range times {
		slices.Sort(spent)
		b.ReportMetric(spent[len(spent)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(spent[len(spent)-1].Seconds()*1000, name+"-max-ms")
	}
	require.NoError(b, store.Close())
}
