package client_test

import (
	"context"
	"net/http/httptrace"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// acceptingGateway accepts every write and token request.
type acceptingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

func (acceptingGateway) IssueToken(context.Context, *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	return &pb.IssueTokenResponse{}, nil
}

func (acceptingGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	return stream.Send(&pb.WriteBatchResponse{})
}

// interceptConnection calls callback once, after net/http has selected a connection and before it sends the request.
func interceptConnection(ctx context.Context, callback func(httptrace.GotConnInfo)) context.Context {
	var once sync.Once
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { once.Do(func() { callback(info) }) },
	})
}

func TestConcurrentStreamsDoNotSelectTheSameConnection(t *testing.T) {
	_, config := startServer(t, acceptingGateway{})
	api := newClient(t, config)
	sendBatch := func(ctx context.Context) {
		stream, err := api.WriteStream(ctx)
		if err == nil {
			_ = stream.Send(&pb.WriteBatchRequest{}) // Receive returns the cause of a failure.
			_, err = stream.Receive()
			_, _ = stream.CloseRequest(), stream.CloseResponse()
		}
		if err != nil {
			t.Errorf("WriteStream has error=%v, expected a response", err)
		}
	}
	sendBatch(interceptConnection(t.Context(), func(httptrace.GotConnInfo) { sendBatch(t.Context()) }))
}

func TestUnsentRequestMovesToAnotherConnection(t *testing.T) {
	_, config := startServer(t, acceptingGateway{})
	api := newClient(t, config)
	_, err := api.IssueToken(t.Context(), &pb.IssueTokenRequest{})
	require.NoError(t, err)
	ctx := interceptConnection(t.Context(), func(httptrace.GotConnInfo) {
		// This call makes the selected connection unusable for later requests.
		closingCtx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Connection", "close")
		_, err := api.IssueToken(closingCtx, &pb.IssueTokenRequest{})
		require.NoError(t, err)
	})
	_, err = api.IssueToken(ctx, &pb.IssueTokenRequest{})
	require.NoError(t, err)
}
