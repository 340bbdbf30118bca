package client_test

import (
	"context"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// addressGateway reports the client's address of each stream, which then stays open.
type addressGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	addresses chan string
}

func (g *addressGateway) holdStream(ctx context.Context, connection connect.StreamingHandlerConn) error {
	g.addresses <- connection.Peer().Addr
	<-ctx.Done()
	return ctx.Err()
}

func (g *addressGateway) StreamLedgerEvents(
	ctx context.Context, _ *pb.StreamLedgerEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	return g.holdStream(ctx, stream.Conn())
}

func (g *addressGateway) StreamCycles(
	ctx context.Context, _ *pb.StreamCyclesRequest, stream *connect.ServerStream[pb.StreamCyclesResponse],
) error {
	return g.holdStream(ctx, stream.Conn())
}

func TestOutcomesAndEachLedgerHaveTheirOwnConnection(t *testing.T) {
	gateway := &addressGateway{addresses: make(chan string)}
	_, config := startServer(t, gateway)
	api, ctx := newClient(t, config), t.Context()
	followLedger := func() { _ = api.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{}, nil) }
	followCycles := func() { _ = api.FollowCycles(ctx, &pb.StreamCyclesRequest{}, nil) }
	addresses := map[string]bool{}
	for _, follow := range []func(){followLedger, followCycles, followLedger} {
		go follow()
		addresses[<-gateway.addresses] = true
	}
	if len(addresses) != 3 {
		t.Errorf("3 streams came from %v, expected 3 addresses", addresses)
	}
}

func TestRefusalByHTTPIsNotRetryable(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(authorityPath, authority, 0o600))
	for token, expectedCode := range map[string]pb.ErrorCode{
		"token": pb.ErrorCode_ERROR_CODE_INTERNAL, "token\n": pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	} {
		api, err := client.New(client.Config{
			Addresses: []string{server.Listener.Addr().String()}, Token: token, CAFile: authorityPath, RetryTimeout: -1,
		})
		require.NoError(t, err)
		defer api.Close()
		_, err = api.Transfer(t.Context(), &pb.TransferRequest{})
		if client.GetError(err).GetCode() != expectedCode {
			t.Errorf("token=%q has error=%v, expected code=%s", token, err, expectedCode)
		}
	}
}
