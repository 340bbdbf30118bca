package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/test/longtest"
)

// partitionedGateway answers every post with UNAVAILABLE, and leaves its streams silent.
type partitionedGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

var errPartitioned = pb.NewError(codeUnavailable, "ledger=1 did not answer")

func (partitionedGateway) PostObligation(context.Context, *pb.PostObligationRequest) (*pb.WriteResult, error) {
	return nil, contract.EncodeError(errPartitioned)
}

func (partitionedGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	for index := uint64(0); ; index++ {
		if _, err := stream.Receive(); err != nil {
			return err
		}
		result := &pb.WriteResult{Index: index, Error: errPartitioned}
		if err := stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{result}}); err != nil {
			return err
		}
	}
}

func (partitionedGateway) StreamCycles(
	ctx context.Context, _ *pb.StreamCyclesRequest, _ *connect.ServerStream[pb.StreamCyclesResponse],
) error {
	<-ctx.Done()
	return ctx.Err()
}

// healthyGateway accepts posts, and reports progress once on a stream.
type healthyGateway struct{ scriptedGateway }

func (*healthyGateway) StreamCycles(
	_ context.Context, _ *pb.StreamCyclesRequest, stream *connect.ServerStream[pb.StreamCyclesResponse],
) error {
	return stream.Send(&pb.StreamCyclesResponse{})
}

// newFailoverClient returns a client of firstAddress and a healthy gateway. The test servers share one certificate.
func newFailoverClient(t *testing.T, firstAddress string) *client.Client {
	_, config := startServer(t, &healthyGateway{})
	config.Addresses = []string{firstAddress, config.Addresses[0]}
	return newClient(t, config)
}

func followOneBatch(ctx context.Context, api *client.Client, _ *pb.PostObligationRequest) error {
	errReceived := errors.New("a batch has arrived")
	err := api.FollowCycles(ctx, &pb.StreamCyclesRequest{}, func(*pb.StreamCyclesResponse) error { return errReceived })
	if errors.Is(err, errReceived) {
		return nil
	}
	return err
}

func TestClientLeavesAGatewayThatCannotServe(t *testing.T) {
	longtest.SkipIfShort(t)
	calls := map[string]func(context.Context, *client.Client, *pb.PostObligationRequest) error{
		"unary": postMethods["unary"], "writer": postMethods["writer"], "follow": followOneBatch,
	}
	for name, call := range calls {
		// The certificate does not have the name localhost.
		for failure, host := range map[string]string{"partitioned": "127.0.0.1", "untrusted": "localhost"} {
			t.Run(name+"/"+failure, func(t *testing.T) {
				t.Parallel()
				_, config := startServer(t, partitionedGateway{})
				api := newFailoverClient(t, strings.Replace(config.Addresses[0], "127.0.0.1", host, 1))
				ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
				defer cancel()
				require.NoError(t, call(ctx, api, &pb.PostObligationRequest{}))
			})
		}
	}
}

func TestShortCallsLeaveAFrozenGateway(t *testing.T) {
	// The kernel accepts connections to this listener, and nothing answers them.
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	api := newFailoverClient(t, frozen.Addr().String())
	for range 60 {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, err = api.PostObligation(ctx, &pb.PostObligationRequest{})
		cancel()
		if err == nil {
			return
		}
	}
	t.Errorf("60 calls failed, the last with %v", err)
}

func (g *addressGateway) WriteStream(
	ctx context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	return g.holdStream(ctx, stream.Conn())
}

func TestPipelineHasItsOwnConnection(t *testing.T) {
	gateway := &addressGateway{addresses: make(chan string)}
	_, config := startServer(t, gateway)
	api := newClient(t, config)
	go func() { _ = api.FollowCycles(t.Context(), &pb.StreamCyclesRequest{}, nil) }()
	sharedAddress := <-gateway.addresses
	writer := api.NewWriter(client.PipelineOptions{})
	defer writer.Close()
	require.NoError(t, writer.Send(t.Context(), &pb.Write{}, func(*pb.WriteResult) {}))
	if <-gateway.addresses == sharedAddress {
		t.Errorf("the pipeline uses the shared connection from %s", sharedAddress)
	}
}
