package queries_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// expiringLedger is a connection to a mock ledger on which alice receives a payment of 1 at each time_ms from 1 to 4.
// A page has two entries. The first query of obligations advances horizonMS to nextHorizonMS.
type expiringLedger struct {
	grouptest.SlowLink
	horizonMS, nextHorizonMS int64
	// unknownID is an obligation that no query returns, although its entry is retained.
	unknownID string
	// staleAnswerCount queries get the time of an entry from long before the period's end, as after an outage.
	staleAnswerCount int
}

func (l *expiringLedger) NewStream(
	ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return &expiringStream{SlowStream: grouptest.SlowStream{Ctx: ctx}, ledger: l}, nil
}

func (l *expiringLedger) answerQuery(query *pb.LedgerQuery) *pb.LedgerQueryResult {
	if l.staleAnswerCount > 0 {
		l.staleAnswerCount--
		return &pb.LedgerQueryResult{Error: pb.NewError(apierror.Unavailable, "the period has not ended"), TimeMs: -60_000}
	}
	if query.GetObligationKeys() != nil {
		l.horizonMS = l.nextHorizonMS
	}
	fromMS := query.GetStatement().GetFromMs()
	if token := query.GetStatement().GetPageToken(); len(token) > 0 {
		fromMS = int64(token[0])
	}
	if fromMS != 0 && fromMS < l.horizonMS {
		return &pb.LedgerQueryResult{Error: pb.NewError(apierror.CursorExpired, "from_ms=%d has expired", fromMS)}
	}
	fromMS = max(fromMS, l.horizonMS)
	statement := &pb.Statement{OpeningBalance: fromMS - 1}
	result := &pb.LedgerQueryResult{Statement: statement, Status: &pb.LedgerStatus{}, TimeMs: 5}
	for timeMS := fromMS; timeMS <= 4; timeMS++ {
		id := "abcd"[timeMS-1 : timeMS]
		if id != l.unknownID {
			result.Obligations = append(result.Obligations, &pb.Obligation{Debtor: "bob", Id: id, Reference: id})
		}
		if len(statement.Entries) < 2 {
			statement.Entries = append(statement.Entries, &pb.StatementEntry{
				Kind: pb.EntryKind_ENTRY_KIND_PAYMENT, Counterparty: "bob", ObligationId: id,
				TimeMs: timeMS, BalanceChange: 1, Balance: timeMS,
			})
		} else if result.NextPageToken == nil {
			result.NextPageToken = []byte{byte(timeMS)}
		}
	}
	return result
}

type expiringStream struct {
	grouptest.SlowStream
	ledger *expiringLedger
	query  pb.LedgerQuery
}

func (s *expiringStream) SendMsg(message any) error {
	if query, isQuery := message.(*pb.GroupQuery); isQuery {
		return s.query.UnmarshalVT(query.Payload)
	}
	return nil
}

func (s *expiringStream) RecvMsg(message any) error {
	err := s.SlowStream.RecvMsg(message)
	if chunk, isChunk := message.(*pb.GroupChunk); isChunk && err == nil {
		chunk.Data = pb.Encode(s.ledger.answerQuery(&s.query))
	}
	return err
}

func TestStatementHasNoEntryWhoseObligationExpiresDuringTheRead(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, auth.CreateTokenKeys(directory))
	issuer, err := auth.LoadTokenIssuer(directory)
	require.NoError(t, err)
	pageTokens, err := paging.NewTokenCodec(issuer)
	require.NoError(t, err)
	ctx := access.WithCaller(t.Context(), &access.Caller{Claims: auth.Claims{Scope: auth.ScopeOperator}})
	readStatement := func(ledger *expiringLedger, fromMS int64, pageToken string) (*pb.GetStatementResponse, error) {
		client := replica.NewClient(replica.ClientConfig{Group: "ledger", Members: []grpc.ClientConnInterface{ledger}})
		defer client.Close()
		return queries.NewService(grouptest.NewTestCluster([]*replica.Client{client}), pageTokens).GetStatement(ctx,
			&pb.GetStatementRequest{Ledger: 1, Participant: "alice", FromMs: fromMS, UntilMs: 5, PageToken: pageToken})
	}
	for name, testCase := range map[string]struct {
		ledger             expiringLedger
		expectedReferences []string
	}{
		"first entry expires": {expiringLedger{horizonMS: 1, nextHorizonMS: 2}, []string{"b"}},
		"whole page expires":  {expiringLedger{horizonMS: 1, nextHorizonMS: 3}, []string{"c", "d"}},
		"ledger was stopped":  {expiringLedger{horizonMS: 1, nextHorizonMS: 1, staleAnswerCount: 2}, []string{"a", "b"}},
		"entry is retained":   {expiringLedger{horizonMS: 1, nextHorizonMS: 1, unknownID: "b"}, []string{"a", ""}},
	} {
		response, err := readStatement(&testCase.ledger, 0, "")
		require.NoError(t, err)
		var references []string
		for _, entry := range response.Statement.Entries {
			references = append(references, entry.Reference)
		}
		expectedBalance := testCase.ledger.nextHorizonMS - 1
		if !slices.Equal(references, testCase.expectedReferences) || response.Statement.OpeningBalance != expectedBalance {
			t.Errorf("%s: statement={%v}, expected references=%q and opening_balance=%d",
				name, response.Statement, testCase.expectedReferences, expectedBalance)
		}
	}
	firstPage, err := readStatement(&expiringLedger{horizonMS: 1, nextHorizonMS: 1}, 0, "")
	require.NoError(t, err)
	for fromMS, pageToken := range map[int64]string{0: firstPage.NextPageToken, 1: ""} {
		_, err := readStatement(&expiringLedger{horizonMS: 1, nextHorizonMS: 4}, fromMS, pageToken)
		apitest.ExpectError(t, err, apierror.CursorExpired)
	}
}

// busyLink is a SlowLink on which other data keeps arriving.
type busyLink struct{ grouptest.SlowLink }

func (busyLink) GetReadTime() time.Time        { return time.Now() }
func (busyLink) CountTransferredBytes() uint64 { return uint64(time.Now().UnixNano()) }

// The link delays the answer's header and every probe by more than QueryTimeout.
func TestStatementCrossesAVerySlowLink(t *testing.T) {
	readStatement := func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{}}}
		_, err := groups.Ledgers[0].ExecuteQuery(ctx, query)
		return err
	}
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout + time.Second, TransferTime: time.Minute}
	require.NoError(t, grouptest.RunWithLedger(t, busyLink{link}, readStatement))
	if err := grouptest.RunWithLedger(t, link, readStatement); err == nil {
		t.Error("the read has outlasted QueryTimeout on a silent link")
	}
}
