package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	extractMemberCount = 12
	extractEntryCount  = 300
)

// cachedLedger is a ledger whose history is on disk, in spans of a few blocks.
type cachedLedger struct {
	t *testing.T
	*ledger.Ledger
	store  *storage.Store
	cursor uint64
	// keys names each posted obligation, by each of its parties.
	keys map[string][]*pb.ObligationKey
}

func getEntryTimeMS(cursor uint64) int64 { return startMS + 60*int64(cursor) }

func (l *cachedLedger) applyEntry(horizonMS int64, requests ...[]any) {
	l.cursor++
	entry := &machine.Entry{Version: machine.NewestVersion, Index: l.cursor, TimeMS: getEntryTimeMS(l.cursor)}
	for _, messages := range requests {
		if len(messages) > 0 {
			entry.Requests = append(entry.Requests, buildRequest(messages))
		}
	}
	l.store.History.BeginEntry(entry.Index, entry.TimeMS, horizonMS)
	l.Apply(entry, l.store.History)
	require.NoError(l.t, l.store.History.EndEntry())
}

// newCachedLedger applies posts, legs, claims, direct payments, cancellations and transfers.
func newCachedLedger(t *testing.T) *cachedLedger {
	store, err := storage.Open(storage.Options{
		Directory: t.TempDir(), Synchronous: true, SegmentBytes: 8 << 10, MemtableBytes: 4 << 10, BufferBytes: 32 << 10,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	store.History.AllowColumnarSegments(true)
	l := &cachedLedger{
		t: t, Ledger: ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount}), store: store,
		keys: map[string][]*pb.ObligationKey{},
	}
	random := rand.New(rand.NewPCG(1, 2))
	var claims []any
	for entryIndex := range extractEntryCount {
		var writes, reserves, laterClaims []any
		for index := range 3 {
			id, parties := fmt.Sprint(entryIndex, "-", index), random.Perm(extractMemberCount)
			debtor, creditor := formatFirm(int32(parties[0])), formatFirm(int32(parties[1]))
			writes = append(writes,
				&pb.TransferCommand{RequestId: id, Payer: swap.Issuer, Payee: debtor, Amount: 100},
				&pb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: 10, Reference: "invoice " + id})
			for _, party := range []string{debtor, creditor} {
				l.keys[party] = append(l.keys[party], &pb.ObligationKey{Debtor: debtor, Id: id})
			}
			switch random.IntN(4) {
			case 0:
				writes = append(writes, &pb.CancelObligationCommand{RequestId: "cancel" + id, Debtor: debtor, Id: id})
			case 1:
				writes = append(writes, &pb.PayObligationCommand{RequestId: "pay" + id, Debtor: debtor, Id: id, Amount: 10})
			default:
				terms := buildTerms(fmt.Sprint(swap.FinderPrefix, index, "/", entryIndex), 5+5*random.Int64N(2), 2, 1)
				reserves = append(reserves, withLock(buildReserve(terms, 1, debtor, creditor, id)))
				laterClaims = append(laterClaims, buildClaim(terms.SubmissionId))
			}
		}
		l.applyEntry(0, writes, reserves, claims)
		claims = laterClaims
	}
	return l
}

// readPages returns the concatenation of all pages of query, or its rejection.
func (l *cachedLedger) readPages(history machine.HistoryReader, query *pb.LedgerQuery) *pb.LedgerQueryResult {
	query, joined := proto.CloneOf(query), &pb.LedgerQueryResult{}
	for {
		encoded, err := l.Query(machine.Request{Payload: pb.Encode(query)})(history)
		require.NoError(l.t, err)
		page := &pb.LedgerQueryResult{}
		require.NoError(l.t, page.UnmarshalVT(encoded))
		token := page.NextPageToken
		page.NextPageToken = nil
		if joined.Statement != nil {
			page.Statement.OpeningBalance = 0
		}
		proto.Merge(joined, page)
		if len(token) == 0 {
			return joined
		}
		switch kind := query.Kind.(type) {
		case *pb.LedgerQuery_ParticipantEvents:
			kind.ParticipantEvents.AfterCursor = page.EventBatches[len(page.EventBatches)-1].Cursor
		case *pb.LedgerQuery_Statement:
			kind.Statement.PageToken = token
		case *pb.LedgerQuery_Obligations:
			kind.Obligations.PageToken = token
		case *pb.LedgerQuery_Payments:
			kind.Payments.PageToken = token
		}
	}
}

func wrapEventsQuery(participant string, afterCursor uint64, limit uint32) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: &pb.ParticipantEventsQuery{
		Participant: participant, AfterCursor: afterCursor, Limit: limit,
	}}}
}

func (l *cachedLedger) listQueries(participant string) []*pb.LedgerQuery {
	wrapStatement := func(fromMS int64) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{
			Participant: participant, FromMs: fromMS, UntilMs: getEntryTimeMS(extractEntryCount - 20), Limit: 30,
		}}}
	}
	queries := []*pb.LedgerQuery{
		wrapEventsQuery(participant, 0, 7), wrapEventsQuery(participant, 20, 0), wrapEventsQuery(participant, 200, 0),
		wrapStatement(0), wrapStatement(getEntryTimeMS(150)),
		wrapObligationsQuery(&pb.ObligationsQuery{Participant: participant, Limit: 50}),
		{Kind: &pb.LedgerQuery_ObligationKeys{
			ObligationKeys: &pb.ObligationKeysQuery{Keys: l.keys[participant], Participant: participant},
		}},
	}
	for _, key := range l.keys[participant][:min(len(l.keys[participant]), 5)] {
		queries = append(queries,
			&pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{Debtor: key.Debtor, Id: key.Id}}})
	}
	return queries
}

// countingReader counts the whole batches that queries read.
type countingReader struct {
	storage.QueryReader
	batchCount int
}

func (r *countingReader) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	r.batchCount++
	return r.QueryReader.GetRecord(stream, cursor)
}

// compareAnswers requires equal answers with and without the cache, and returns the batches that were read despite it.
func (l *cachedLedger) compareAnswers(participant string) (batchCount int) {
	l.t.Helper()
	cached := &countingReader{QueryReader: l.store.GetQueryReader()}
	for _, query := range l.listQueries(participant) {
		actual, expected := l.readPages(cached, query), l.readPages(l.store.History.GetReader(), query)
		if !proto.Equal(actual, expected) {
			l.t.Fatalf("query={%.200v} has the answer\n%v, expected\n%v", query, actual, expected)
		}
	}
	return cached.batchCount
}

func TestExtractsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	l := newCachedLedger(t)
	first := formatFirm(0)
	uncachedCount := l.compareAnswers(first)
	// Each step adds one span, so reads cross gaps in both directions.
	for step := 0; step == 0 || l.store.Extracts.IsBuildDue(); step++ {
		l.compareAnswers(formatFirm(int32(step % extractMemberCount)))
		require.NoError(t, l.store.Extracts.Maintain(t.Context(), 0))
	}
	if actual := l.compareAnswers(first); actual > uncachedCount/3 || l.store.Extracts.GetStatistics().BuildCount < 5 {
		t.Errorf("batch_count=%d with statistics=%+v, expected a third of %d, which is the stream's tail",
			actual, l.store.Extracts.GetStatistics(), uncachedCount)
	}
	for _, horizonCursor := range []uint64{0, 10, 100, 160, 290} {
		l.applyEntry(getEntryTimeMS(horizonCursor))
		for _, participant := range []string{first, swap.Issuer, "unknown"} {
			l.compareAnswers(participant)
		}
	}
}

func TestStatementPageDecodesOnlyItsPartOfALargeEntry(t *testing.T) { //nolint:paralleltest // It counts allocations.
	const depositCount = 150_000
	f := newFixture(t)
	deposits := make([]any, depositCount)
	for index := range deposits {
		deposits[index] = &pb.TransferCommand{RequestId: fmt.Sprintf("%0100d", index), Payer: swap.Issuer, Payee: "alice", Amount: 1}
	}
	f.applyEntry(buildRequest(deposits))
	f.advanceTo(startMS + 1)
	query, entryCount := &pb.StatementQuery{Participant: "alice", UntilMs: startMS + 1}, 0
	for entryCount == 0 || len(query.PageToken) > 0 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		page := f.getStatement(query)
		runtime.ReadMemStats(&after)
		pageSize := len(page.Statement.Entries)
		if page.Statement.OpeningBalance != int64(entryCount) || after.Mallocs-before.Mallocs > uint64(20*pageSize) {
			t.Fatalf("page of %d entries has opening_balance=%d and allocation_count=%d, expected %d and 20 for each entry",
				pageSize, page.Statement.OpeningBalance, after.Mallocs-before.Mallocs, entryCount)
		}
		query.PageToken, entryCount = page.NextPageToken, entryCount+pageSize
	}
	if entryCount != depositCount {
		t.Errorf("entry_count=%d, expected %d", entryCount, depositCount)
	}
}
