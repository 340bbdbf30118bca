package client_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/test/knownissue"
)

// resetRequests reads each request of an HTTP/2 connection to its end, and resets it with PROTOCOL_ERROR.
func resetRequests(connection io.ReadWriter) {
	_, _ = io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
	framer := http2.NewFramer(connection, connection)
	for err := framer.WriteSettings(); err == nil; {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if data, isData := frame.(*http2.DataFrame); isData && data.StreamEnded() {
			err = framer.WriteRSTStream(data.StreamID, http2.ErrCodeProtocol)
		}
	}
}

func TestResetOfASentRequestKeepsUncertainty(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	var connectionCount atomic.Int32
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
			if connectionCount.Add(1) == 1 {
				resetRequests(connection)
			}
		},
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))

	api := newClient(t, client.Config{
		Addresses: []string{server.Listener.Addr().String()}, CAFile: caFile, RetryTimeout: -1,
	})
	_, err := api.PostObligation(t.Context(), &pb.PostObligationRequest{Id: "debt"})
	server.CloseClientConnections()
	if client.GetError(err).GetCode() != codeUnavailable || connectionCount.Load() != 1 {
		t.Errorf("error=%v and connection_count=%d, expected code=%s and no resend by net/http",
			err, connectionCount.Load(), codeUnavailable)
	}
}

// unroutedProxy loses the first reply, and then has no route to a gateway. Its errors have only an RPC status.
type unroutedProxy struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	hasForwarded atomic.Bool
	status       connect.Code
}

func (p *unroutedProxy) buildError() error {
	if !p.hasForwarded.Swap(true) {
		return connect.NewError(connect.CodeUnavailable, nil)
	}
	return connect.NewError(p.status, nil)
}

func (p *unroutedProxy) PostObligation(context.Context, *pb.PostObligationRequest) (*pb.WriteResult, error) {
	return nil, p.buildError()
}

func (p *unroutedProxy) WriteBatch(context.Context, *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	return nil, p.buildError()
}

func (p *unroutedProxy) WriteStream(
	context.Context, *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	return p.buildError()
}

func TestUnimplementedStatusIsNoVerdict(t *testing.T) {
	for methodName, post := range postMethods {
		_, config := startServer(t, &unroutedProxy{status: connect.CodeUnimplemented})
		err := post(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"})
		if client.GetError(err).GetCode() != codeUnavailable {
			t.Errorf("method=%s has error=%v, expected code=%s", methodName, err, codeUnavailable)
		}
	}
}

func TestStatusWithoutDetailIsNoVerdict(t *testing.T) {
	for status := connect.CodeCanceled; status <= connect.CodeUnauthenticated; status++ {
		proxy := &unroutedProxy{status: status}
		proxy.hasForwarded.Store(true)
		_, config := startServer(t, proxy)
		config.RetryTimeout = -1
		for methodName, post := range postMethods {
			err := post(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"})
			if client.IsVerdict(client.GetError(err)) {
				t.Errorf("method=%s with status=%s has error=%v, expected no verdict", methodName, status, err)
			}
		}
	}
}

func TestUndecodedBatchIsTooLarge(t *testing.T) {
	proxy := &unroutedProxy{status: connect.CodeInvalidArgument}
	proxy.hasForwarded.Store(true)
	_, config := startServer(t, proxy)
	for itemCount, expectedCode := range map[int]pb.ErrorCode{
		client.MaxBatchItems:        pb.ErrorCode_ERROR_CODE_INTERNAL,
		10*client.MaxBatchItems + 1: pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
	} {
		request := &pb.WriteBatchRequest{Writes: slices.Repeat([]*pb.Write{{}}, itemCount)}
		_, err := newClient(t, config).WriteBatch(t.Context(), request)
		if client.GetError(err).GetCode() != expectedCode {
			t.Errorf("item_count=%d has error=%v, expected code=%s", itemCount, err, expectedCode)
		}
	}
}

// The gateway stands for a proxy that has lost the reply to an applied post, and whose resend meets an overload.
// See journal/bugs/api/sdk-hidden-resend.md.
func TestKnownIssueErrorOfAProxysResendIsUncertain(t *testing.T) {
	_, config := startServer(t, &scriptedGateway{failures: []pb.ErrorCode{codeOverloaded}})
	config.RetryTimeout = -1
	_, err := newClient(t, config).PostObligation(t.Context(), &pb.PostObligationRequest{Id: "debt"})
	var failure error
	if client.GetError(err).GetCode() != codeUnavailable {
		failure = fmt.Errorf("error=%w, expected code=%s", err, codeUnavailable)
	}
	knownissue.ExpectFailure(t, "error=OVERLOADED", failure)
}
