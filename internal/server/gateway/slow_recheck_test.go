package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevokedTokenGetsNoHistoryFromBeforeTheLastPoll(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	if g := p.gateways[1]; !g.pollLedgers(ctx, g.groups.Ledgers, time.Minute) {
		t.Fatal("pollLedgers returned false, expected true")
	}
	reader := p.newListedReader(ctx, t)
	p.revokeDuringPartition(ctx, t, reader)
	stream, err := reader.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1})
	require.NoError(t, err)
	defer stream.Close()
	for stream.Receive() {
		if len(stream.Msg().Events) > 0 {
			t.Fatalf("the stream of a revoked token has message={%v}, expected no event", stream.Msg())
		}
	}
	expectCode(t, stream.Err(), connect.CodeUnauthenticated)
}

func TestPollStaysRecentWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	checkPollAge := func(ctx context.Context, g *Gateway) *pb.Error {
		go g.pollRevocations(ctx)
		time.Sleep(2 * revocationDelay)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
			if !g.tokens.lastAnswer.isRecent() {
				return errRevocationsUnknown
			}
		}
		return nil
	}
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		if runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, checkPollAge) != nil {
			t.Errorf("isRecent returned false with round_trip=%s, expected true", roundTrip)
		}
	}
}

// queryCountingLink counts the queries of a slowLink.
type queryCountingLink struct {
	grouptest.SlowLink
	queryCount atomic.Int64
}

func (l *queryCountingLink) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if description.StreamName == "Query" {
		l.queryCount.Add(1)
	}
	return l.SlowLink.NewStream(ctx, description, method, options...)
}

func TestConcurrentListsShareOneRecheckWithItsOwnTimeout(t *testing.T) {
	link := &queryCountingLink{SlowLink: grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		ctx = access.WithCaller(ctx, &access.Caller{RecheckRead: g.recheckRead})
		sources := paging.NewLedgerSources(g.groups.Ledgers,
			func([]byte) *pb.LedgerQuery {
				return groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"})
			},
			(*pb.LedgerQueryResult).GetAccounts)
		return apierror.GetFirst(concurrent.MapItems(make([]paging.Position, groupclient.MaxConcurrentLookups), func(start paging.Position) *pb.Error {
			_, err := paging.ReadPage(ctx, sources, start, 1, false)
			return err
		})...)
	}))
	if queryCount := link.queryCount.Load(); queryCount != groupclient.MaxConcurrentLookups+1 {
		t.Errorf("query_count=%d, expected %d", queryCount, groupclient.MaxConcurrentLookups+1)
	}
}

func TestRecheckNeedsNoSlotAndJoinsNoOldRead(t *testing.T) {
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		ctx, ledger := access.WithCaller(ctx, &access.Caller{RecheckRead: g.recheckRead}), g.groups.Ledgers[0]
		for range groupclient.MaxConcurrentLookups {
			if _, err := ledger.Limits.AdmitQuery(ctx, groupclient.NewStatusQuery(0)); err != nil {
				return ledger.ConvertError(err)
			}
		}
		return apierror.GetFirst(concurrent.MapItems([]time.Duration{0, revocationDelay}, func(delay time.Duration) *pb.Error {
			time.Sleep(delay)
			startedAt := time.Now()
			err := ledger.RecheckReader(ctx, groupclient.QueryTimeout)
			if duration := time.Since(startedAt); duration < link.RoundTrip {
				return pb.NewError(apierror.Internal, "recheckReader has duration=%s, expected %s", duration, link.RoundTrip)
			}
			return err
		})...)
	}))
}

func TestRemovalWaitsForATokenListAboveTheProbeTimeout(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	alice := p.newPostdatedClient(ctx, t)
	p.registryFilter.isBlocked.Store(new(func(payload []byte) bool {
		var query pb.RegistryQuery
		if query.UnmarshalVT(payload[1:]) == nil && query.GetTokens() != nil {
			time.Sleep(groupclient.ProbeTimeout + 10*time.Millisecond)
		}
		return false
	}))
	_, err := p.operators[0].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})
	require.NoError(t, err)
	_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
	expectCode(t, err, connect.CodeUnauthenticated)
}

func TestCheckedBacklogExpiresAfterTheRevocationDelay(t *testing.T) {
	require.NoError(t, runOnSlowLink(t, grouptest.SlowLink{}, func(ctx context.Context, g *Gateway) *pb.Error {
		ctx = access.WithCaller(ctx, &access.Caller{RecheckRead: g.recheckRead})
		var backlog checkedBacklog
		err := g.recheckBacklogReader(ctx, g.groups.Ledgers[0], groupclient.QueryTimeout, &backlog)
		if !backlog.containsCursor(0) || backlog.containsCursor(1) {
			t.Errorf("backlog=%v, expected it to contain only cursor=0", backlog)
		}
		time.Sleep(revocationDelay)
		if backlog.containsCursor(0) {
			t.Errorf("backlog=%v contains cursor=0 after revocationDelay, expected its expiry", backlog)
		}
		return err
	}))
}
