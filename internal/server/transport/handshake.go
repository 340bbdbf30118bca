package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

// nodeProtocol is the ALPN name of the traffic between nodes. Release 0.1.0, which
// would ignore what it does not know, offers only "h2".
const nodeProtocol = "cervane/2"

// handshaker builds a new TLS configuration for each handshake, so that rotated
// certificates and authorities take effect without a restart.
type handshaker struct {
	network *Network
	// server is the expected peer of an outgoing connection.
	server config.NodeID
	// latest receives each outgoing connection.
	latest *atomic.Pointer[peerConnection]
}

func (h *handshaker) ClientHandshake(
	ctx context.Context, _ string, raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	newTLSConfig := func() *tls.Config { return h.network.credentials.NewClientConfig(h.server) }
	tlsConfig := newTLSConfig()
	tlsConfig.NextProtos = []string{nodeProtocol}
	if h.network.getSendState(raw).minRoundTrip >= minStripedRoundTrip {
		tlsConfig.NextProtos = append(tlsConfig.NextProtos, stripedProtocol)
	}
	peer := h.newPeerConnection(raw, keepaliveInterval)
	h.latest.Store(peer)
	secured, info, err := credentials.NewTLS(tlsConfig).ClientHandshake(ctx, tlsConfig.ServerName, peer.socket)
	if err != nil {
		return nil, nil, err
	}
	return peer.admitPeer(secured, info, newTLSConfig)
}

func (h *handshaker) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsConfig := h.network.credentials.NewServerConfig()
	tlsConfig.NextProtos = []string{stripedProtocol, nodeProtocol, stripeProtocol}
	peer := h.newPeerConnection(raw, serverKeepaliveInterval)
	secured, info, err := credentials.NewTLS(tlsConfig).ServerHandshake(peer.socket)
	if err != nil {
		return nil, nil, err
	}
	return peer.admitPeer(secured, info, nil)
}

// peerConnection is a TLS connection with another node.
type peerConnection struct {
	net.Conn
	socket  *socket
	network *Network
	state   tls.ConnectionState
	// stripes is nil unless the handshake has negotiated stripedProtocol. Conn is then its first stripe.
	stripes atomic.Pointer[stripedConnection]

	silence silenceWatch
	// ctx ends at Close.
	ctx          context.Context
	cancel       context.CancelFunc
	startReading sync.Once
}

func (h *handshaker) newPeerConnection(raw net.Conn, pingInterval time.Duration) *peerConnection {
	c := &peerConnection{socket: &socket{Conn: wrapRawSocket(raw)}, network: h.network, silence: silenceWatch{
		pingInterval: pingInterval, startedAt: time.Now(),
	}}
	c.silence.getAcknowledgedBytes = func() (byteCount uint64) {
		for current := range c.listSockets {
			byteCount += getSendState(current.Conn).acknowledgedBytes
		}
		return byteCount
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *peerConnection) listSockets(yield func(*socket) bool) {
	if stripes := c.stripes.Load(); stripes != nil {
		stripes.listStripes(func(attached *stripe) bool { return yield(attached.socket) })
	} else {
		yield(c.socket)
	}
}

// admitPeer completes a handshake by refusing a certificate that the cluster file has retired. newTLSConfig is nil in
// the server.
func (c *peerConnection) admitPeer(
	secured net.Conn, info credentials.AuthInfo, newTLSConfig func() *tls.Config,
) (net.Conn, credentials.AuthInfo, error) {
	c.Conn, c.state = secured, info.(credentials.TLSInfo).State
	switch c.state.NegotiatedProtocol {
	case stripeProtocol:
		return nil, nil, c.acceptStripe()
	case stripedProtocol:
		if err := c.enableStripes(newTLSConfig); err != nil {
			return nil, nil, errors.Join(err, c.Close())
		}
	}
	// Registering first leaves no moment at which a retirement could miss it.
	c.network.peerConnections.Store(c, nil)
	if err := c.checkPeer(); err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return c, info, nil
}

func (c *peerConnection) checkPeer() error {
	identity, err := auth.GetConnectionIdentity(c.state)
	if err != nil {
		return err
	}
	if c.state.NegotiatedProtocol != nodeProtocol && c.state.NegotiatedProtocol != stripedProtocol {
		return fmt.Errorf(
			"%s runs release 0.1.0, which cannot run beside this one: stop every node and upgrade them together",
			identity)
	}
	return CheckMembership(c.network.cluster.Load(), identity)
}

// Read implements net.Conn. gRPC has set its socket options by the first call.
func (c *peerConnection) Read(buffer []byte) (int, error) {
	c.startReading.Do(func() {
		limitUnacknowledgedWrites(c.socket.Conn)
		go func() {
			if c.silence.waitForFailure(c.ctx) {
				_ = c.Close()
			}
		}()
	})
	defer c.silence.observeRead()
	if stripes := c.stripes.Load(); stripes != nil {
		return stripes.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *peerConnection) Write(data []byte) (int, error) {
	if stripes := c.stripes.Load(); stripes != nil {
		return stripes.Write(data)
	}
	return c.socket.writeBatched(c.Conn, data)
}

// Close sends no TLS alert, which would wait behind a stalled write. HTTP/2 detects a truncated stream by itself.
func (c *peerConnection) Close() error {
	// The end of ctx closes every stripe, including socket, whose second Close would fail.
	defer c.cancel()
	c.network.peerConnections.Delete(c)
	return c.socket.Close()
}

// CloseRetiredConnections disconnects the peers that have been replaced, or whose
// authority is no longer trusted. A peer with a newer certificate reconnects.
func (n *Network) CloseRetiredConnections() {
	for key := range n.peerConnections.Range {
		connection := key.(*peerConnection)
		if connection.checkPeer() != nil || !n.credentials.IsTrusted(connection.state.PeerCertificates[0]) {
			// gRPC sees the closed connection and reports it to the calls on it.
			_ = connection.Close()
		}
	}
}

// CheckMembership reports an error unless identity is the admin or the current
// generation of a node of cluster.
func CheckMembership(cluster *config.Cluster, identity auth.Identity) error {
	if identity.NodeID == auth.AdminID {
		return nil
	}
	node, err := cluster.GetNode(identity.NodeID)
	if err != nil {
		return err
	}
	if identity.Generation != node.Generation {
		return fmt.Errorf("the certificate of %s has generation=%d, but the cluster file has generation=%d",
			identity, identity.Generation, node.Generation)
	}
	return nil
}

func (h *handshaker) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h *handshaker) Clone() credentials.TransportCredentials { return h }

func (h *handshaker) OverrideServerName(string) error {
	return errors.New("the server name follows from the node's name")
}
