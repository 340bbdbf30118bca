package gateway_test

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/api/framed"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// tokenClient is a connect.HTTPClient that adds a bearer token.
type tokenClient struct {
	transport http.RoundTripper
	token     string
}

func (c tokenClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.transport.RoundTrip(request)
}

// testFramedProtocol compares the answers of the framed protocol with those of gRPC. alice has posted invoice-1.
func testFramedProtocol(t *testing.T, f *apitest.Fixture, c apitest.PlainClient) {
	ctx := apitest.NewTestContext(t)
	socket, err := tls.Dial("tcp", c.Address, &tls.Config{RootCAs: c.TlsConfig.RootCAs, NextProtos: []string{framed.Protocol, "h2"}})
	require.NoError(t, err)
	if selected := socket.ConnectionState().NegotiatedProtocol; selected != framed.Protocol {
		t.Fatalf("the gateway has selected protocol=%q, expected %q", selected, framed.Protocol)
	}
	framedConnection := framed.NewClientConn(socket, framed.ClientConfig{IdleTimeout: time.Hour, OnProbeInterval: func(time.Duration) {}})
	defer framedConnection.Close()
	grpcTransport := &http.Transport{TLSClientConfig: c.TlsConfig.Clone(), ForceAttemptHTTP2: true}
	defer grpcTransport.CloseIdleConnections()
	sendEmptyRequest := func(transport http.RoundTripper, token, method string) (connect.Code, *pb.Error) {
		url := "https://" + c.Address + "/" + cervanev1connect.ClearingServiceName + "/" + method
		stream, err := connect.NewClient[pb.GetNetworkRequest, pb.GetNetworkRequest](tokenClient{transport, token}, url, connect.WithGRPC()).
			CallServerStream(ctx, connect.NewRequest(&pb.GetNetworkRequest{}))
		require.NoError(t, err)
		defer stream.Close()
		if stream.Receive() {
			return 0, nil
		}
		return connect.CodeOf(stream.Err()), contract.DecodeError(stream.Err())
	}
	memberToken := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"}).Token
	methods := pb.File_cervane_v1_api_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method := string(methods.Get(index).Name())
		if methods.Get(index).IsStreamingClient() {
			continue
		}
		for _, token := range []string{"", "malformed", memberToken} {
			expectedStatus, expected := sendEmptyRequest(grpcTransport, token, method)
			actualStatus, actual := sendEmptyRequest(framedConnection, token, method)
			if !expected.GetRetryable() && !actual.GetRetryable() && (actualStatus != expectedStatus || !proto.Equal(actual, expected)) {
				t.Errorf("method=%s with token=%.9q has status=%s and error={%v}, expected %s and {%v}",
					method, token, actualStatus, actual, expectedStatus, expected)
			}
		}
	}
	for _, method := range []string{"NoSuchMethod", "WriteStream", "CheckReadiness"} {
		if _, actual := sendEmptyRequest(framedConnection, c.Token, method); actual.GetCode() != apierror.Internal {
			t.Errorf("method=%s has error={%v}, expected INTERNAL", method, actual)
		}
	}
}
