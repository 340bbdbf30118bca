package ledger_test

import (
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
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
	encoded, err := l.Query(machine.Request{Payload: pb.Encode(query)})(l.store.GetQueryReader())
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
