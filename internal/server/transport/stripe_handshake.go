package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/cervane/cervane/internal/server/auth"
)

const (
	// stripedProtocol is the ALPN name of nodeProtocol within the frames of a stripedConnection. A client offers it from
	// minStripedRoundTrip, so that traffic within a site has no such frames.
	stripedProtocol     = "cervane/2-striped"
	minStripedRoundTrip = 4 * time.Millisecond
	// stripeProtocol is that of a further stripe, whose client first sends the stripeKey and one byte with its index.
	stripeProtocol = "cervane/2-stripe"
)

// stripeKey names a striped connection. Both ends derive it from the secret of its first TLS session.
type stripeKey [32]byte

// enableStripes makes a connection that has negotiated stripedProtocol use it. newTLSConfig is nil in the server.
func (c *peerConnection) enableStripes(newTLSConfig func() *tls.Config) error {
	material, err := c.state.ExportKeyingMaterial("EXPORTER-"+stripedProtocol, nil, len(stripeKey{}))
	if err != nil {
		return err
	}
	key := stripeKey(material)
	stripes := newStripedConnection(c.ctx, &stripe{secured: c.Conn, socket: c.socket}, c.network.getSendState)
	c.stripes.Store(stripes)
	context.AfterFunc(c.ctx, stripes.closeStripes)
	if newTLSConfig == nil {
		c.network.stripedConnections.Store(key, c)
		context.AfterFunc(c.ctx, func() { c.network.stripedConnections.Delete(key) })
		return nil
	}
	stripes.dialStripe = func(index int) { go c.addStripe(key, index, newTLSConfig()) }
	return nil
}

// addStripe leaves the stripe at index to the next growth if it cannot connect.
func (c *peerConnection) addStripe(key stripeKey, index int, tlsConfig *tls.Config) {
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", c.socket.RemoteAddr().String())
	if err != nil {
		c.stripes.Load().isDialing[index].Store(false)
		return
	}
	limitUnacknowledgedWrites(raw)
	added := &stripe{socket: &socket{Conn: raw}}
	tlsConfig.NextProtos = []string{stripeProtocol}
	secured := tls.Client(added.socket, tlsConfig)
	added.secured = secured
	if secured.HandshakeContext(ctx) != nil {
		_ = raw.Close()
		c.stripes.Load().isDialing[index].Store(false)
		return
	}
	// The server may use the stripe from now on, so a failure ends the connection.
	_, err = secured.Write(append(key[:], byte(index)))
	if err != nil || c.stripes.Load().attachStripe(index, added) != nil {
		_, _ = raw.Close(), c.Close()
	}
}

// acceptStripe attaches c, which has negotiated stripeProtocol, to its connection. It always returns an error.
func (c *peerConnection) acceptStripe() error {
	defer c.cancel()
	var greeting [len(stripeKey{}) + 1]byte
	// gRPC's timeout of the handshake would refuse a stripe that its client already uses.
	_ = c.socket.SetDeadline(time.Now().Add(keepaliveInterval))
	if _, err := io.ReadFull(c.Conn, greeting[:]); err != nil {
		return err
	}
	value, found := c.network.stripedConnections.Load(stripeKey(greeting[:]))
	if !found {
		return errors.New("a stripe names no open connection")
	}
	owner := value.(*peerConnection)
	identity, err := auth.GetConnectionIdentity(c.state)
	if ownerIdentity, _ := auth.GetConnectionIdentity(owner.state); err != nil || identity != ownerIdentity {
		return errors.Join(err, fmt.Errorf("%s has opened a stripe for a connection of %s", identity, ownerIdentity))
	}
	limitUnacknowledgedWrites(c.socket.Conn)
	if err := errors.Join(c.socket.SetDeadline(time.Time{}),
		owner.stripes.Load().attachStripe(int(greeting[len(stripeKey{})]), &stripe{secured: c.Conn, socket: c.socket})); err != nil {
		return err
	}
	return credentials.ErrConnDispatched
}
