package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// statusResponseDelay orders the response to a revocation poll after that to a concurrent account query.
const statusResponseDelay = 100 * time.Millisecond

// partitionedLedger is a connection to a ledger with one account. It delivers no response before partition.endsAt.
type partitionedLedger struct {
	grouptest.SlowLink
	partition atomic.Pointer[ledgerPartition]
}

type ledgerPartition struct {
	endsAt time.Time
	// revocations are those that another gateway stores at the start of the partition.
	revocations []*pb.RevokedToken
}

func (l *partitionedLedger) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := l.SlowLink.NewStream(ctx, description, method, options...)
	return &partitionedStream{ClientStream: stream, ledger: l, ctx: ctx}, err
}

type partitionedStream struct {
	grpc.ClientStream
	ledger *partitionedLedger
	ctx    context.Context
	query  pb.LedgerQuery
}

func (s *partitionedStream) SendMsg(message any) error {
	query, _ := message.(*pb.GroupQuery)
	return s.query.UnmarshalVT(query.GetPayload())
}

func (s *partitionedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	chunk, isChunk := message.(*pb.GroupChunk)
	if err != nil || !isChunk {
		return err
	}
	partition := s.ledger.partition.Load()
	deliveryTime, result := partition.endsAt, &pb.LedgerQueryResult{Accounts: []*pb.Account{{Balance: 5}}}
	if s.query.GetStatus() != nil {
		deliveryTime = deliveryTime.Add(statusResponseDelay)
		result = &pb.LedgerQueryResult{Status: &pb.LedgerStatus{RevokedTokens: partition.revocations}}
	}
	wait.SleepUnlessDone(s.ctx, time.Until(deliveryTime))
	chunk.Data = pb.Encode(result)
	return s.ctx.Err()
}

// serveGetAccount passes one request with token through g's authentication and interceptor.
func serveGetAccount(ctx context.Context, g *Gateway, token string) *httptest.ResponseRecorder {
	const procedure = "/cervane.v1.ClearingService/GetAccount"
	handler := connect.NewUnaryHandlerSimple(procedure, queries.NewService(g.groups, nil).GetAccount,
		connect.WithInterceptors(resultInterceptor{metrics: g.metrics, tokens: g.tokens}))
	body := strings.NewReader(`{"ledger": 1, "participant": "alice"}`)
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	g.requireToken(handler, connect.NewErrorWriter()).ServeHTTP(response, request)
	return response
}

func TestRevokedTokenReadsNothingWhenAPartitionEnds(t *testing.T) {
	ledger := &partitionedLedger{}
	ledger.partition.Store(&ledgerPartition{})
	err := runOnSlowLink(t, ledger, func(ctx context.Context, g *Gateway) *pb.Error {
		issuer, verifier := createTokenKeys(t)
		g.tokens, g.metrics = newTokenRegistry(verifier), newMetrics(prometheus.NewRegistry())
		token, claims, err := issuer.IssueToken(auth.ScopeAuditor, "audrey", time.Hour)
		if err != nil {
			return pb.NewError(apierror.Internal, "issue the token: %v", err)
		}
		go g.pollRevocations(ctx)
		time.Sleep(time.Second)
		if response := serveGetAccount(ctx, g, token); response.Code != http.StatusOK {
			return pb.NewError(apierror.Internal, "GetAccount before the revocation returned %s", response.Body)
		}

		ledger.partition.Store(&ledgerPartition{
			endsAt:      time.Now().Add(revocationDelay + time.Second),
			revocations: []*pb.RevokedToken{{TokenId: claims.TokenID, ExpiresAtMs: claims.ExpiresAt.UnixMilli()}},
		})
		time.Sleep(revocationDelay + 500*time.Millisecond)
		response := serveGetAccount(ctx, g, token)

		time.Sleep(revocationDelay)
		if !g.tokens.isRevoked(claims) {
			return pb.NewError(apierror.Internal, "the gateway has not read the revocation of token_id=%s", claims.TokenID)
		}
		if response.Code != http.StatusUnauthorized && response.Code != http.StatusServiceUnavailable {
			return pb.NewError(apierror.Internal, "GetAccount with a revoked token has http_status=%d and body=%s, "+
				"expected 401 or 503", response.Code, response.Body)
		}
		return nil
	})
	require.NoError(t, err)
}

func TestReadsAreAnsweredWithARoundTripAboveTheRevocationDelay(t *testing.T) {
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		ctx = access.WithCaller(ctx, &access.Caller{RecheckRead: g.recheckRead})
		_, err := g.groups.Ledgers[0].ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"}))
		return err
	}))
}
