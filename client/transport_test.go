package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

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
