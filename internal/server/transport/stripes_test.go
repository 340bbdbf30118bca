package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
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
	return startFixture(t).connectPeers(getClientState, getServerState)
}

func (f *fixture) connectPeers(getClientState, getServerState func(net.Conn) sendState) (client, server *peerConnection) {
	t := f.t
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
				} else if !errors.Is(err, credentials.ErrConnDispatched) {
					// gRPC closes the socket of a failed handshake.
					_ = raw.Close()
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

func TestClosedStripeEndsItsConnection(t *testing.T) {
	t.Parallel()
	sender, receiver := connectPeers(t, getLossyState, getDistantState)
	for deadline := time.Now().Add(time.Minute); countUsedSockets(receiver) < growthFactor; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("used_stripe_count=%d, expected at least %d", countUsedSockets(receiver), growthFactor)
		}
		transferRandomBytes(t, sender, receiver)
	}
	require.NoError(t, receiver.stripes.Load().stripes[1].Load().socket.Close())
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = sender.Write(sent)
		_ = sender.Close()
	}()
	received, _ := io.ReadAll(receiver)
	if len(received) == len(sent) || !bytes.HasPrefix(sent, received) {
		t.Errorf("received_byte_count=%d, expected a proper prefix of the %d sent", len(received), len(sent))
	}
}

func TestStripeNeedsTheKeyAndTheIdentityOfItsConnection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	client, server := f.connectPeers(getDistantState, getDistantState)
	material, err := client.state.ExportKeyingMaterial("EXPORTER-"+stripedProtocol, nil, len(stripeKey{}))
	require.NoError(t, err)
	for name, testCase := range map[string]struct {
		id  config.NodeID
		key []byte
	}{"another node": {absentID, material}, "another key": {clientID, make([]byte, len(material))}} {
		tlsConfig := f.createNetwork(f.authority, auth.Identity{NodeID: testCase.id}).credentials.NewClientConfig(serverID)
		tlsConfig.NextProtos = []string{stripeProtocol}
		secured, err := tls.Dial("tcp", client.RemoteAddr().String(), tlsConfig)
		require.NoError(t, err)
		_, err = secured.Write(append(testCase.key, 1))
		require.NoError(t, errors.Join(err, secured.SetDeadline(time.Now().Add(30*time.Second))))
		_, err = secured.Read(make([]byte, 1))
		if _ = secured.Close(); errors.Is(err, os.ErrDeadlineExceeded) || server.stripes.Load().stripes[1].Load() != nil {
			t.Fatalf("the stripe of %s has err=%v, expected its refusal", name, err)
		}
	}
	transferRandomBytes(t, client, server)
}
