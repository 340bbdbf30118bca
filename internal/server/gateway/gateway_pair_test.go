package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

type serviceClient = cervanev1connect.ClearingServiceClient

// gatewayPair has two gateways, a ledger and the registry in this process. The gateways run no background task, so
// neither polls the revocations after its start.
type gatewayPair struct {
	gateways [2]*Gateway
	servers  [2]*httptest.Server
	// operators has an operator's client of each gateway.
	operators                    [2]serviceClient
	issuer                       *auth.TokenIssuer
	ledgerFilter, registryFilter queryFilter
}

// queryFilter makes each query time out for whose payload isBlocked, if set, returns true.
type queryFilter struct {
	isBlocked atomic.Pointer[func(payload []byte) bool]
}

func (f *queryFilter) interceptStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	return filteredStream{ClientStream: stream, filter: f}, err
}

type filteredStream struct {
	grpc.ClientStream
	filter *queryFilter
}

func (s filteredStream) SendMsg(message any) error {
	query, isQuery := message.(*pb.GroupQuery)
	if isBlocked := s.filter.isBlocked.Load(); isQuery && isBlocked != nil && (*isBlocked)(query.Payload) {
		<-s.Context().Done()
		return s.Context().Err()
	}
	return s.ClientStream.SendMsg(message)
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

// startGatewayPair adds the member alice. The context ends after a timeout that only a hang reaches.
func startGatewayPair(t *testing.T) (context.Context, *gatewayPair) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	issuer, verifier := createTokenKeys(t)
	settings, err := config.NewSettings("ledger_count=1")
	require.NoError(t, err)
	p := &gatewayPair{issuer: issuer}
	ledgerClient := grouptest.StartSingleMemberGroup(t, "ledger", ledger.New(ledger.Config{ID: 1, LedgerCount: 1}),
		grpc.WithStreamInterceptor(p.ledgerFilter.interceptStream))
	shard := grouptest.StartRegistryGroup(t, grpc.WithStreamInterceptor(p.registryFilter.interceptStream))
	for index := range p.gateways {
		g, err := New(Config{
			DataDirectory: t.TempDir(), Cluster: &config.Cluster{ID: "cluster", Settings: settings},
			GetSettings: func() *config.Settings { return &settings }, ReadLedgerCount: func() int { return 1 },
			Ledgers: []*replica.Client{ledgerClient}, Shards: []*replica.Client{shard.Client},
			TokenIssuer: issuer, TokenVerifier: verifier,
			Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
		})
		require.NoError(t, err)
		if !g.pollLedgers(ctx, g.groups.Ledgers, time.Minute) {
			t.Fatal("pollLedgers returned false, expected true")
		}
		// The revocationGate admits writes until the test ends.
		g.tokens.lastAnswer.setStart(time.Now().Add(time.Hour))
		for g.members.RequireImport(ctx) != nil {
			require.NoError(t, ctx.Err())
		}
		p.gateways[index], p.servers[index] = g, httptest.NewServer(g.newHandler())
		t.Cleanup(p.servers[index].Close)
		p.operators[index] = p.newClient(t, index, auth.ScopeOperator, "olga")
	}
	_, err = p.operators[0].AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})
	require.NoError(t, err)
	return ctx, p
}

// newClient returns a client of the gateway with index, with a new token.
func (p *gatewayPair) newClient(t *testing.T, index int, scope auth.Scope, subject string) serviceClient {
	token, _, err := p.issuer.IssueToken(scope, subject, time.Hour)
	require.NoError(t, err)
	return p.newTokenClient(index, token)
}

func (p *gatewayPair) newTokenClient(index int, token string) serviceClient {
	return cervanev1connect.NewClearingServiceClient(bearerClient{p.servers[index].Client(), token}, p.servers[index].URL)
}

func expectCode(t *testing.T, err error, expectedCode connect.Code) {
	t.Helper()
	if connect.CodeOf(err) != expectedCode {
		t.Errorf("error=%v, expected code=%s", err, expectedCode)
	}
}
