package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
