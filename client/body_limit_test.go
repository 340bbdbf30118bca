package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const proxyBodyLimit = 1 << 20

// limitedGateway resets a stream above proxyBodyLimit. Like a ledger with a commit delay, it answers a write only
// after the stream has paused or ended.
type limitedGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

func (limitedGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	requests := make(chan *pb.WriteBatchRequest, 1000)
	go func() {
		defer close(requests)
		for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
			requests <- request
		}
	}()
	response := &pb.WriteBatchResponse{}
	for size, index := 0, uint64(0); ; {
		select {
		case request, isOpen := <-requests:
			if !isOpen {
				return stream.Send(response)
			}
			if size += request.SizeVT(); size > proxyBodyLimit {
				panic(http.ErrAbortHandler)
			}
			for range request.Writes {
				response.Results, index = append(response.Results, &pb.WriteResult{Index: index}), index+1
			}
		case <-time.After(300 * time.Millisecond):
			_ = stream.Send(response) // The next Receive reports a failure.
			response = &pb.WriteBatchResponse{}
		}
	}
}

func TestWriterStaysBelowAProxysBodyLimit(t *testing.T) {
	t.Parallel()
	const writeCount = 20_000
	_, config := startServer(t, limitedGateway{})
	config.RetryTimeout = 20 * time.Second
	writer := newClient(t, config).NewWriter(client.PipelineOptions{})
	defer writer.Close()
	acceptedCount := 0
	for index := range writeCount {
		post := &pb.PostObligationRequest{Id: fmt.Sprint(index), Reference: strings.Repeat("r", 200)}
		require.NoError(t, writer.Send(t.Context(), &pb.Write{Kind: &pb.Write_Post{Post: post}}, func(result *pb.WriteResult) {
			if result.Error == nil {
				acceptedCount++
			}
		}))
	}
	require.NoError(t, writer.Flush(t.Context()))
	if acceptedCount != writeCount {
		t.Errorf("accepted_count=%d, expected %d", acceptedCount, writeCount)
	}
}

func TestStatus413IsFinalOnlyForAUnaryCall(t *testing.T) {
	t.Parallel()
	config := startTLSServer(t, httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	})))
	config.RetryTimeout = -1
	for method, expectedCode := range map[string]pb.ErrorCode{
		"unary": pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "writer": codeUnavailable,
	} {
		err := postMethods[method](t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "invoice"})
		if client.GetError(err).GetCode() != expectedCode {
			t.Errorf("method=%s has error=%v, expected code=%s", method, err, expectedCode)
		}
	}
}
