// Package transport connects nodes with gRPC over mutual TLS.
package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/cervane/cervane/internal/base/dnscache"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	// maxMessageBytes exceeds the largest batch, log entry and query page.
	maxMessageBytes = 128 << 20

	// Fixed windows cover 10 Gbit/s at a 5 ms round trip, and disable gRPC's
	// bandwidth probing, which costs a ping for each batch.
	streamWindowBytes     = 8 << 20
	connectionWindowBytes = 32 << 20
	// writeBufferBytes is the most that one system call sends.
	// With its TLS overhead it fits a pooled buffer of 128 KiB.
	writeBufferBytes = 7 * tlsRecordBytes

	// gRPC clients ping at most every 10 s. Failover does not wait for this:
	// keepalive only replaces the connection to a machine that has vanished.
	// keepaliveTimeout also bounds unacknowledged writes (TCP_USER_TIMEOUT), so
	// that traffic does not wait for a long retransmission timer after a partition.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	// A server pings later than its client, so an idle connection has one ping in each interval.
	serverKeepaliveInterval = 2 * keepaliveInterval
	// maxPingDelay is gRPC's timeout for a ping. A silenceWatch applies keepaliveTimeout, except during a transfer.
	maxPingDelay = 10 * time.Minute

	// A restarted node must hear from its leader within one election timeout.
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 250 * time.Millisecond
	connectTimeout    = 3 * time.Second
)

// Network is one process's access to the other nodes of its cluster. It is safe
// for concurrent use.
type Network struct {
	// WrapConnection, which may be set before the first use, applies to each dialed connection.
	WrapConnection func(peer config.NodeID, connection net.Conn) net.Conn

	credentials *auth.Credentials
	cluster     atomic.Pointer[config.Cluster]
	peerOptions func(peer config.NodeID) []grpc.DialOption
	names       *dnscache.Cache

	mutex       sync.Mutex
	connections map[config.NodeID]sharedConnection

	// peerConnections is the set of open *peerConnection, in both directions.
	peerConnections sync.Map
	// stripedConnections holds the incoming striped *peerConnection by their stripeKey.
	stripedConnections sync.Map
	getSendState       func(raw net.Conn) sendState
}

// NewNetwork opens no connection. peerOptions, which may be nil, adds options
// to the connection with each peer.
func NewNetwork(
	cluster *config.Cluster, credentials *auth.Credentials, peerOptions func(config.NodeID) []grpc.DialOption,
) *Network {
	network := &Network{
		credentials: credentials, peerOptions: peerOptions, connections: map[config.NodeID]sharedConnection{},
		names: dnscache.New(net.DefaultResolver.LookupHost), getSendState: getSendState,
	}
	network.cluster.Store(cluster)
	return network
}

// SetCluster changes the addresses and generations that later connections use.
func (n *Network) SetCluster(cluster *config.Cluster) {
	n.cluster.Store(cluster)
}

// WaitForLookups resolves the host of each node, so that a slow nameserver does not use up the timeout of a first call.
func (n *Network) WaitForLookups(ctx context.Context) {
	var lookups sync.WaitGroup
	for _, node := range n.cluster.Load().Nodes {
		if host, _, err := net.SplitHostPort(node.Address); err == nil {
			// A connection to the node reports a failure.
			lookups.Go(func() { _, _ = n.names.LookupHost(ctx, host) })
		}
	}
	lookups.Wait()
}

// GetConnection returns the shared connection to peer. It connects on first use
// and reconnects by itself.
func (n *Network) GetConnection(peer config.NodeID) *grpc.ClientConn {
	return n.getSharedConnection(peer).ClientConn
}

func (n *Network) getSharedConnection(peer config.NodeID) sharedConnection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	connection, found := n.connections[peer]
	if !found {
		connection.latest = new(atomic.Pointer[peerConnection])
		connection.ClientConn = n.dialPeer(&handshaker{network: n, server: peer, latest: connection.latest})
		n.connections[peer] = connection
	}
	return connection
}

// NewConnection returns a connection to peer that is not shared. The caller closes it.
func (n *Network) NewConnection(peer config.NodeID) *grpc.ClientConn {
	return n.dialPeer(&handshaker{network: n, server: peer, latest: new(atomic.Pointer[peerConnection])})
}

func (n *Network) dialPeer(handshakes *handshaker) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+handshakes.server.String(), n.buildDialOptions(handshakes)...)
	if err != nil {
		panic(fmt.Sprintf("invalid dial options for %s: %v", handshakes.server, err))
	}
	return connection
}

// GetGroupConnections returns the connections to the nodes of a role and group;
// member M has index M-1.
func (n *Network) GetGroupConnections(role config.Role, group uint32) []grpc.ClientConnInterface {
	var connections []grpc.ClientConnInterface
	for _, node := range n.cluster.Load().ListNodes(role, group) {
		connections = append(connections, n.getSharedConnection(node.ID))
	}
	return connections
}

// GetCluster returns the latest argument of SetCluster, or the initial cluster.
func (n *Network) GetCluster() *config.Cluster { return n.cluster.Load() }

// Close closes every outgoing connection.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		// The only error reports a second Close.
		_ = connection.Close()
	}
}

// NewServer returns a server that accepts only nodes of this cluster.
func (n *Network) NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(&handshaker{network: n}),
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ConnectionTimeout(connectTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: serverKeepaliveInterval, Timeout: maxPingDelay}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{
			MinTime: keepaliveInterval / 2, PermitWithoutStream: true,
		}),
	}, options...)...)
}

func (n *Network) buildDialOptions(handshakes *handshaker) []grpc.DialOption {
	peer := handshakes.server
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(handshakes),
		// The address is looked up for each attempt, so a replaced node is found.
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			address, err := n.cluster.Load().GetAddress(peer)
			if err != nil {
				return nil, err
			}
			connection, err := n.names.DialTCP(ctx, address)
			if err == nil && n.WrapConnection != nil {
				connection = n.WrapConnection(peer, connection)
			}
			return connection, err
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		experimental.WithBufferPool(buffers),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: keepaliveInterval, Timeout: maxPingDelay, PermitWithoutStream: true,
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: minReconnectDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay,
			},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithDisableRetry(),
	}
	if n.peerOptions != nil {
		options = append(options, n.peerOptions(peer)...)
	}
	return options
}
