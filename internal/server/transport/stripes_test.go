package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
)

// getLossyState reports a distant peer, and a backlog of random size that loss causes.
func getLossyState(net.Conn) sendState {
	return sendState{
		queuedBytes: 20_000 + mathrand.N(20_000), unsentBytes: 1, windowBytes: 15_000,
		roundTrip: 80 * time.Millisecond, minRoundTrip: 80 * time.Millisecond, hasRetransmitted: true,
	}
}

func getDistantState(net.Conn) sendState { return sendState{minRoundTrip: 80 * time.Millisecond} }

// connectPeers returns both ends of a connection. The server's listener stays open for further stripes.
func connectPeers(t *testing.T, getClientState, getServerState func(net.Conn) sendState) (client, server *peerConnection) {
	f := startFixture(t)
	clientNetwork := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	serverNetwork := f.createNetwork(f.authority, auth.Identity{NodeID: serverID})
	clientNetwork.getSendState, serverNetwork.getSendState = getClientState, getServerState
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	accepted := make(chan net.Conn, 1)
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go func() {
				if secured, _, err := (&handshaker{network: serverNetwork}).ServerHandshake(raw); err == nil {
					accepted <- secured
				}
			}()
		}
	}()
	raw, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	handshakes := &handshaker{network: clientNetwork, server: serverID, latest: clientNetwork.getSharedConnection(serverID).latest}
	secured, _, err := handshakes.ClientHandshake(t.Context(), "", raw)
	require.NoError(t, err)
	client, server = secured.(*peerConnection), (<-accepted).(*peerConnection)
	context.AfterFunc(t.Context(), func() { _, _ = client.Close(), server.Close() })
	return client, server
}

// countUsedSockets returns the number of sockets from which c has read more than a handshake.
func countUsedSockets(c *peerConnection) (usedCount int) {
	for current := range c.listSockets {
		if current.transferredBytes.Load() > 50_000 {
			usedCount++
		}
	}
	return usedCount
}

func transferRandomBytes(t *testing.T, sender, receiver net.Conn) {
	sent := make([]byte, 1+mathrand.N(200_000))
	_, _ = rand.Read(sent)
	writeError := make(chan error)
	go func() {
		_, err := sender.Write(sent)
		writeError <- err
	}()
	received := make([]byte, len(sent))
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.NoError(t, <-writeError)
	if !bytes.Equal(received, sent) {
		t.Fatalf("the %d received bytes differ from those sent", len(sent))
	}
}

func TestLossSpreadsAConnectionOverStripes(t *testing.T) {
	t.Parallel()
	for _, sendingEnd := range []string{"client", "server"} {
		t.Run(sendingEnd, func(t *testing.T) {
			t.Parallel()
			sender, receiver := connectPeers(t, getLossyState, getDistantState)
			if sendingEnd == "server" {
				receiver, sender = connectPeers(t, getDistantState, getLossyState)
			}
			for deadline := time.Now().Add(time.Minute); countUsedSockets(receiver) < maxStripes; time.Sleep(5 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("used_stripe_count=%d, expected %d", countUsedSockets(receiver), maxStripes)
				}
				transferRandomBytes(t, sender, receiver)
				transferRandomBytes(t, receiver, sender)
			}
			require.NoError(t, sender.Close())
			if _, err := receiver.Read(make([]byte, 1)); err == nil {
				t.Error("a read after the peer's Close has no error")
			}
		})
	}
}

func TestNearbyPeersUseNoStripes(t *testing.T) {
	t.Parallel()
	client, server := connectPeers(t, func(net.Conn) sendState { return sendState{minRoundTrip: time.Millisecond} }, getLossyState)
	transferRandomBytes(t, server, client)
	if protocol := client.state.NegotiatedProtocol; protocol != nodeProtocol {
		t.Errorf("protocol=%q, expected %q", protocol, nodeProtocol)
	}
}

func TestOnlyLossWithoutAQueueAddsStripes(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*sendState){
		"no backlog":  func(state *sendState) { state.unsentBytes = 0 },
		"no loss":     func(state *sendState) { state.hasRetransmitted = false },
		"a full link": func(state *sendState) { state.roundTrip *= 2 },
	} {
		state := getLossyState(nil)
		if change(&state); state.isLimitedByLoss() {
			t.Errorf("a connection with %s counts as limited by loss", name)
		}
	}
}
