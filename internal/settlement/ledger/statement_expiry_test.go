package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// expiringReader calls advanceHorizon before the read that follows remainingCount others.
type expiringReader struct {
	machine.HistoryReader
	remainingCount int
	advanceHorizon func()
}

func (r *expiringReader) countRead() {
	if r.remainingCount == 0 {
		r.advanceHorizon()
	}
	r.remainingCount--
}

func (r *expiringReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	r.countRead()
	return r.HistoryReader.Scan(start, end, visit)
}

func (r *expiringReader) ReadRecords(stream machine.Stream, afterCursor uint64, visit func(uint64, []byte) bool) error {
	r.countRead()
	return r.HistoryReader.ReadRecords(stream, afterCursor, visit)
}

func (r *expiringReader) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	r.countRead()
	return r.HistoryReader.GetRecord(stream, cursor)
}

// executeExpiringQuery moves the horizon to horizonMS after readCount reads of history.
func (f *fixture) executeExpiringQuery(query *pb.LedgerQuery, readCount int, horizonMS int64) *pb.LedgerQueryResult {
	f.t.Helper()
	continuation := f.ledger.Query(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)})
	encoded, err := continuation(&expiringReader{f.history.GetReader(), readCount, func() {
		f.history.BeginEntry(f.index+1, f.timeMS, horizonMS)
	}})
	if err != nil {
		f.t.Fatalf("Query(%v): %v", query, err)
	}
	result := &pb.LedgerQueryResult{}
	f.decodeMessage(encoded, result)
	return result
}

// newDepositHistory deposits 1 to alice in each of secondCount seconds from startMS on.
func newDepositHistory(t *testing.T, secondCount int64) *fixture {
	f := newFixture(t)
	for second := range secondCount {
		f.timeMS = startMS + second*1000
		f.depositFunds("alice", 1)
	}
	f.advanceTo(f.timeMS + 1000)
	return f
}

func buildStatementPageQuery(pageToken []byte) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{
		Statement: &pb.StatementQuery{Participant: "alice", Limit: 2, PageToken: pageToken},
	}}
}

func TestStatementWithoutAStartFollowsTheHorizon(t *testing.T) {
	for readCount := range 6 {
		page := newDepositHistory(t, 30).executeExpiringQuery(buildStatementPageQuery(nil), readCount, startMS+10_000)
		if page.Error != nil {
			t.Fatalf("error={%v} with read_count=%d, expected none", page.Error, readCount)
		}
		statement := page.Statement
		if count := int64(len(statement.Entries)); count == 0 || statement.OpeningBalance > 10 ||
			statement.OpeningBalance+count != statement.ClosingBalance {
			t.Errorf("statement={%v} with read_count=%d, expected consecutive entries from the horizon", statement, readCount)
		}
	}
}

func TestSlowClientReadsAStatementThatIsExpiring(t *testing.T) {
	f := newDepositHistory(t, 60)
	var pageToken []byte
	entryCount := 0
	for horizonMS := int64(startMS); entryCount == 0 || pageToken != nil; horizonMS += 9000 {
		page := f.executeExpiringQuery(buildStatementPageQuery(pageToken), 0, horizonMS)
		if page.Error != nil {
			t.Fatalf("error={%v} after entry_count=%d, expected none", page.Error, entryCount)
		}
		pageToken, entryCount = page.NextPageToken, entryCount+len(page.Statement.Entries)
	}
	if entryCount != 60 {
		t.Errorf("entry_count=%d, expected 60", entryCount)
	}
}

func TestStatementSkipsNoIndexChunkThatExpiresDuringItsRead(t *testing.T) {
	for readCount := range 5 {
		f := newDepositHistory(t, 5)
		// The last account shares alice's index bucket, and its deposits move her entries to a chunk.
		for index := range 1400 {
			f.depositFunds(fmt.Sprint("firm-", min(index+1, 1024)), 1)
		}
		f.advanceTo(f.timeMS + 1000)
		pageToken := f.executeQuery(buildStatementPageQuery(nil)).NextPageToken
		page := f.executeExpiringQuery(buildStatementPageQuery(pageToken), readCount, f.timeMS)
		if page.Error.GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED && page.Statement.GetOpeningBalance() != 2 {
			t.Errorf("page={%v} with read_count=%d, expected opening_balance=2 or CURSOR_EXPIRED", page, readCount)
		}
	}
}

func TestStreamOfALaterAccountStartsWhileHistoryExpires(t *testing.T) {
	for readCount := range 5 {
		f := newDepositHistory(t, 30)
		f.depositFunds("bob", 1)
		kind := &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: &pb.ParticipantEventsQuery{Participant: "bob"}}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: kind}, readCount, startMS+10_000)
		if len(page.EventBatches) != 1 {
			t.Errorf("page={%v} with read_count=%d, expected 1 batch", page, readCount)
		}
	}
}

func TestPeriodOfOperatorActionsIsCompleteOrExpired(t *testing.T) {
	for readCount := range 5 {
		f := newFixture(t)
		for index := range 3 {
			f.applyWritesBy(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "root", "1"), 3,
				&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1})
			f.advanceTo(f.timeMS + 1000)
		}
		query := &pb.OperatorActionsQuery{Filter: &pb.ListOperatorActionsRequest{FromMs: startMS}}
		kind := &pb.LedgerQuery_OperatorActions{OperatorActions: query}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: kind}, readCount, startMS+2000)
		if page.Error.GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED && len(page.OperatorActions) != 3 {
			t.Errorf("page={%v} with read_count=%d, expected 3 actions or CURSOR_EXPIRED", page, readCount)
		}
	}
}

// The time index has one key for each second, which expires with that second's first batch.
func TestStatementHasEveryEntryFromTheRetainedTime(t *testing.T) {
	f := newFixture(t)
	const retainedFromMS = startMS + 500
	f.timeMS = startMS + 100
	f.depositFunds("bob", 1)
	f.timeMS = startMS + 700
	f.depositFunds("alice", 1)
	f.advanceTo(startMS + 5000)
	f.requireAccepted(&pb.RetainCommand{Shard: 1, ShardCount: 1, FirstTimeoutMs: retainedFromMS})

	for _, fromMS := range []int64{0, retainedFromMS} {
		query := buildStatementPageQuery(nil)
		query.GetStatement().FromMs = fromMS
		result := f.executeExpiringQuery(query, 0, f.ledger.GetRetainedFromMS())
		if entryCount := len(result.Statement.GetEntries()); entryCount != 1 {
			t.Errorf("entry_count=%d and error={%v} with from_ms=%d, expected 1 entry", entryCount, result.Error, fromMS)
		}
	}
}
