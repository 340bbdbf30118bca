package tokens_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway"
	"github.com/cervane/cervane/internal/server/gateway/tokens"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

type serviceClient = cervanev1connect.ClearingServiceClient

// gatewayPair has two gateways, a ledger and the registry in this process. The gateways run no background task, so
// neither polls the revocations after its start.
type gatewayPair struct {
	gateways [2]*gateway.Gateway
	servers  [2]*httptest.Server
	// operators has an operator's client of each gateway.
	operators                    [2]serviceClient
	issuer                       *auth.TokenIssuer
	ledgerFilter, registryFilter groupFilter
	// areConnected makes each gateway announce its revocations to the other.
	areConnected bool
	// beforeRevocation, if set, is cleared and called when the next revocation has chosen its entries, before it stores them.
	beforeRevocation atomic.Pointer[func()]
}

// revocationLog is a slog.Handler that calls gatewayPair.beforeRevocation.
type revocationLog struct {
	slog.Handler
	pair *gatewayPair
}

func (revocationLog) Enabled(context.Context, slog.Level) bool { return true }

func (l revocationLog) WithAttrs([]slog.Attr) slog.Handler { return l }

func (l revocationLog) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "token revoked" {
		if callback := l.pair.beforeRevocation.Swap(nil); callback != nil {
			(*callback)()
		}
	}
	return nil
}

// directPeer is a pb.RevocationServiceClient without a connection.
// Unless isConnected, it ignores announcements, as if they had timed out, and fails each check.
type directPeer struct {
	gateway     *gateway.Gateway
	isConnected bool
}

func (p directPeer) CheckToken(_ context.Context, request *pb.CheckTokenRequest, _ ...grpc.CallOption) (*pb.CheckTokenResponse, error) {
	if !p.isConnected || !p.gateway.AcceptsToken(request.Token) {
		return nil, errors.New("the token is not accepted")
	}
	return &pb.CheckTokenResponse{}, nil
}

func (p directPeer) ReadRevocations(ctx context.Context, request *pb.ReadRevocationsRequest, _ ...grpc.CallOption) (*pb.ReadRevocationsResponse, error) {
	if !p.isConnected {
		return &pb.ReadRevocationsResponse{}, nil
	}
	if err := p.gateway.FetchRevocations(ctx, request.Ledgers); err != nil {
		return nil, err
	}
	return &pb.ReadRevocationsResponse{}, nil
}

// groupFilter changes the connection to a group.
type groupFilter struct {
	// version is the state-machine version that the group seems to log.
	version uint32
	// isBlocked, if set, makes each query time out for whose payload it returns true.
	isBlocked atomic.Pointer[func(payload []byte) bool]
}

func (f *groupFilter) blockAllQueries() { f.isBlocked.Store(new(func([]byte) bool { return true })) }

func (f *groupFilter) interceptStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	return filteredStream{ClientStream: stream, filter: f}, err
}

type filteredStream struct {
	grpc.ClientStream
	filter *groupFilter
}

func (s filteredStream) SendMsg(message any) error {
	query, isQuery := message.(*pb.GroupQuery)
	if isBlocked := s.filter.isBlocked.Load(); isQuery && isBlocked != nil && (*isBlocked)(query.Payload) {
		<-s.Context().Done()
		return s.Context().Err()
	}
	return s.ClientStream.SendMsg(message)
}

func (s filteredStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if claim, isClaim := message.(*pb.GroupLeadership); isClaim && claim.GetVersion() != 0 {
		claim.Version = &s.filter.version
	}
	return err
}

// bearerClient is a connect.HTTPClient that sends token.
type bearerClient struct {
	client *http.Client
	token  string
}

func (c bearerClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.client.Do(request)
}

func startGatewayPair(t *testing.T) (context.Context, *gatewayPair) {
	return startGatewayPairInVersion(t, machine.NewestVersion)
}

// startGatewayPairInVersion adds the member alice. The context ends after a timeout that only a hang reaches.
func startGatewayPairInVersion(t *testing.T, version uint32) (context.Context, *gatewayPair) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	issuer, verifier := tokens.CreateTokenKeys(t)
	settings, err := config.NewSettings("ledger_count=1")
	require.NoError(t, err)
	p := &gatewayPair{issuer: issuer}
	p.ledgerFilter.version, p.registryFilter.version = version, version
	ledgerClient := grouptest.StartSingleMemberGroup(t, "ledger", ledger.New(ledger.Config{ID: 1, LedgerCount: 1}),
		grpc.WithStreamInterceptor(p.ledgerFilter.interceptStream))
	shard := grouptest.StartRegistryGroup(t, grpc.WithStreamInterceptor(p.registryFilter.interceptStream))
	for _, group := range []*replica.Client{ledgerClient, shard.Client} {
		require.NoError(t, apitest.GetError(group.WaitForVersion(ctx)))
	}
	for index := range p.gateways {
		g, err := gateway.New(gateway.Config{
			DataDirectory: t.TempDir(), Cluster: &config.Cluster{ID: "cluster", Settings: settings},
			GetSettings: func() *config.Settings { return &settings }, ReadLedgerCount: func() int { return 1 },
			Ledgers: []*replica.Client{ledgerClient}, Shards: []*replica.Client{shard.Client},
			TokenIssuer: issuer, TokenVerifier: verifier,
			ListOtherGateways: func() []pb.RevocationServiceClient {
				return []pb.RevocationServiceClient{directPeer{p.gateways[1-index], p.areConnected}}
			},
			Logger: slog.New(revocationLog{slog.DiscardHandler, p}), Registerer: prometheus.NewRegistry(),
		})
		require.NoError(t, err)
		g.PollOnce(t)
		g.SetPollRecent(true)
		p.gateways[index], p.servers[index] = g, httptest.NewServer(g.NewHandler())
		t.Cleanup(p.servers[index].Close)
		p.operators[index] = p.newClient(t, index, auth.ScopeOperator, "olga")
		clustertest.WaitUntil(t, func() error {
			return apitest.GetError(p.operators[index].AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"}))
		})
	}
	return ctx, p
}

// newClient returns a client of the gateway with index, with a new token that no gateway has signed.
func (p *gatewayPair) newClient(t *testing.T, index int, scope auth.Scope, subject string) serviceClient {
	token, _, err := p.issuer.IssueToken(scope, subject, time.Hour)
	require.NoError(t, err)
	return p.newTokenClient(index, token)
}

func (p *gatewayPair) newTokenClient(index int, token string) serviceClient {
	return cervanev1connect.NewClearingServiceClient(bearerClient{p.servers[index].Client(), token}, p.servers[index].URL)
}

// newPostdatedClient returns a client of the first gateway, with a token of alice from a clock that is an hour ahead.
func (p *gatewayPair) newPostdatedClient(t *testing.T) (alice serviceClient) {
	issueTime := time.Now().Add(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		alice = p.newClient(t, 0, auth.ScopeParticipant, "alice")
	})
	return alice
}

func newIssueRequest(participant string) *pb.IssueTokenRequest {
	return &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: participant}
}

// issueMemberClient has the second gateway issue a token of alice, and returns a client of the first gateway with it.
func (p *gatewayPair) issueMemberClient(ctx context.Context, t *testing.T) serviceClient {
	t.Helper()
	issued, err := p.operators[1].IssueToken(ctx, newIssueRequest("alice"))
	require.NoError(t, err)
	return p.newTokenClient(0, issued.Token)
}

// checkToken returns the error of a call with the token of api.
func checkToken(ctx context.Context, api serviceClient) error {
	return apitest.GetError(api.GetIdentity(ctx, &pb.GetIdentityRequest{}))
}

func expectCode(t *testing.T, err error, expectedCode connect.Code) {
	t.Helper()
	if connect.CodeOf(err) != expectedCode {
		t.Errorf("error=%v, expected code=%s", err, expectedCode)
	}
}
