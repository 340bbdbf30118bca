package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// livenessPolicy detects a gateway that is frozen or has lost power. A ping is
// sent after pingInterval without a frame. A connection fails if no byte arrives
// within timeout of that ping, or if a step of connecting takes longer.
// A gateway that is cut off from the cluster still answers pings, so a followed stream is reopened
// after silenceTimeout without a byte. A healthy one reports its progress at least every 5 s.
type livenessPolicy struct {
	pingInterval, timeout, silenceTimeout time.Duration
	// maxFrameBytes must arrive within silenceTimeout, because a stream gets no byte of an incomplete HTTP/2 frame.
	maxFrameBytes int
}

var (
	// With another gateway to move to, the loss of one should cost under 2 s.
	failoverLiveness = livenessPolicy{
		pingInterval: 250 * time.Millisecond, timeout: time.Second, silenceTimeout: 12 * time.Second,
		maxFrameBytes: 16 << 10,
	}
	// With only one, closing a slow connection early gains nothing.
	singleGatewayLiveness = livenessPolicy{
		pingInterval: 2 * time.Second, timeout: 5 * time.Second, silenceTimeout: time.Hour,
		maxFrameBytes: 1 << 20,
	}
)

// maxPingDelay is long because, on a slow link, a ping and its answer queue
// behind megabytes of messages. monitoredConnection detects a failure.
const maxPingDelay = 10 * time.Minute

// trustStore follows the authorities in Config.CAFile.
type trustStore struct {
	path string
	// authorities is nil if path is empty, which selects those of the system.
	authorities atomic.Pointer[x509.CertPool]
}

func loadTrustStore(path string) (*trustStore, error) {
	store := &trustStore{path: path}
	return store, store.reloadAuthorities()
}

func (s *trustStore) reloadAuthorities() error {
	if s.path == "" {
		return nil
	}
	certificates, err := os.ReadFile(s.path)
	if err != nil {
		return fmt.Errorf("client: read CAFile: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(certificates) {
		return fmt.Errorf("client: CAFile=%q holds no PEM certificate", s.path)
	}
	s.authorities.Store(authorities)
	return nil
}

type gatewayDialer struct {
	trust    *trustStore
	liveness livenessPolicy
	// onFailure is called also if no request waits for the connection any more.
	onFailure func(address string)
}

func (d *gatewayDialer) dialTLS(ctx context.Context, network, address string) (_ net.Conn, err error) {
	defer func() {
		if err != nil && !errors.Is(err, context.Canceled) {
			d.onFailure(address)
		}
	}()
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	raw, err := (&net.Dialer{Timeout: d.liveness.timeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// While the file is missing or being rewritten, its previous content stays in use.
	_ = d.trust.reloadAuthorities()
	connection := tls.Client(
		&monitoredConnection{
			Conn: raw, timeout: d.liveness.pingInterval + d.liveness.timeout,
			onTimeout: func() { d.onFailure(address) },
		},
		&tls.Config{
			MinVersion: tls.VersionTLS13, ServerName: host, NextProtos: []string{"h2"},
			RootCAs: d.trust.authorities.Load(),
		},
	)
	ctx, cancel := context.WithTimeoutCause(ctx, d.liveness.timeout, os.ErrDeadlineExceeded)
	defer cancel()
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		// The cause keeps a handshake timeout apart from the end of the caller's deadline.
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, cmp.Or(context.Cause(ctx), err))
	}
	return connection, nil
}

// monitoredConnection fails a read if no byte arrives within timeout of a write.
// Pings ensure that a working gateway answers in that time. It counts bytes and
// not frames, because one frame can take seconds on a slow link.
type monitoredConnection struct {
	net.Conn
	timeout   time.Duration
	onTimeout func()

	mutex       sync.Mutex
	hasDeadline bool
}

func (c *monitoredConnection) Write(data []byte) (int, error) {
	c.enableDeadline(true)
	return c.Conn.Write(data)
}

func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.enableDeadline(false)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.onTimeout()
	}
	return size, err
}

func (c *monitoredConnection) enableDeadline(isEnabled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasDeadline == isEnabled {
		return
	}
	var deadline time.Time
	c.hasDeadline = isEnabled
	if isEnabled {
		deadline = time.Now().Add(c.timeout)
	}
	// The only error reports a closed connection, as the next read or write will.
	_ = c.SetReadDeadline(deadline)
}
