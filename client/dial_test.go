package client_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// echoGateway returns a request's subject as the token.
type echoGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

func (echoGateway) IssueToken(_ context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	return &pb.IssueTokenResponse{Token: request.Subject}, nil
}

// slowWriter passes on 5 Mbit/s.
type slowWriter struct{ target io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 8 * time.Second / 5_000_000)
	return w.target.Write(data)
}

// startSlowProxy returns the address of a proxy to target that forwards one connection.
func startSlowProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		defer inbound.Close()
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { outbound.Close() })
		// Each copy ends with its connection.
		go func() { _, _ = io.Copy(slowWriter{outbound}, inbound) }()
		_, _ = io.Copy(slowWriter{inbound}, outbound)
	}()
	return listener.Addr().String()
}

func TestSlowLinkIsNotMistakenForFailure(t *testing.T) {
	_, config := startServer(t, echoGateway{})
	address := startSlowProxy(t, config.Addresses[0])
	// Two addresses select the short timeouts of failover.
	config.Addresses = []string{address, address}
	// The text is random, so that compression leaves 1 MB.
	content := make([]byte, 1<<20)
	rand.Read(content)
	subject := base64.StdEncoding.EncodeToString(content)
	response, err := newClient(t, config).IssueToken(t.Context(), &pb.IssueTokenRequest{Subject: subject})
	if response.GetToken() != subject {
		t.Errorf("IssueToken returned %d bytes and %v, expected %d bytes", len(response.GetToken()), err, len(subject))
	}
}

func TestStreamThatIsCancelledDuringItsDialLeavesNoConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	callEnded, connectionClosed := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		cancel()
		<-callEnded
		return server.TLS, nil
	}}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(connectionClosed)
		}
	}
	config := startTLSServer(t, server)

	_, err := newClient(t, config).StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1})
	close(callEnded)
	if err == nil {
		t.Fatal("the cancelled call has no error")
	}
	// An idle connection ends after a minute.
	const closeTimeout = 30 * time.Second
	select {
	case <-connectionClosed:
	case <-time.After(closeTimeout):
		server.CloseClientConnections()
		t.Errorf("the connection is open after timeout=%s, expected the client to close it", closeTimeout)
	}
}
