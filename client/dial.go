package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/framed"
)

const (
	// These timeouts exclude the lookup of the name. They are long, because another gateway is tried meanwhile, and
	// because a handshake that is cancelled has cost an overloaded gateway as much as one that completes.
	tcpTimeout  = 5 * time.Second
	dialTimeout = 10 * time.Second

	idleConnectionTimeout = time.Minute
)

// errHandshakeFailed marks a dial that has failed after its TCP connection was accepted, as under an overload.
var errHandshakeFailed = errors.New("the handshake has failed")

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

// gatewayDialer opens connections.
type gatewayDialer struct {
	trust *trustStore
	// maxFrameBytes must arrive within a stream's silence timeout, because it gets no byte of an incomplete frame.
	maxFrameBytes int
}

// dialGateway connects to address at ipAddress, or through proxy if that is not nil. With prefersFramed, a direct
// connection uses the framed protocol if its peer selects that.
func (d *gatewayDialer) dialGateway(address, ipAddress string, proxy *url.URL, prefersFramed bool) (*connection, error) {
	// While the file is missing or being rewritten, its previous content stays in use.
	_ = d.trust.reloadAuthorities()
	opened := newConnection(address)
	opened.prefersFramed = prefersFramed
	timeout := dialTimeout
	if proxy != nil {
		// The proxy's name and the gateway's are looked up within it.
		timeout *= 3
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var err error
	if proxy == nil {
		opened.http, err = d.dialDirectly(ctx, opened, ipAddress)
	} else {
		transport := d.newTransport()
		transport.Proxy = http.ProxyURL(proxy)
		transport.DialContext = func(ctx context.Context, _, target string) (net.Conn, error) {
			return opened.dialSocket(ctx, target, 0)
		}
		opened.http, err = transport.NewClientConn(ctx, "https", address)
	}
	if err != nil && ctx.Err() != nil {
		// This keeps the timeout apart from the end of the caller's deadline.
		err = os.ErrDeadlineExceeded
	}
	if err != nil {
		opened.cancel(err)
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); opened.socket != nil && !isUntrusted {
			err = fmt.Errorf("%w: %w", errHandshakeFailed, err)
		}
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	// TCP and TLS have taken a round trip each.
	opened.observeLatency(opened.getAge() / 2)
	return opened, nil
}

func (d *gatewayDialer) newTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: d.trust.authorities.Load()}
}

func (d *gatewayDialer) newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &http.Transport{
		Protocols: &protocols, TLSClientConfig: d.newTLSConfig(), IdleConnTimeout: idleConnectionTimeout,
		HTTP2: &http.HTTP2Config{MaxReadFrameSize: d.maxFrameBytes},
	}
}

func (d *gatewayDialer) dialDirectly(ctx context.Context, opened *connection, ipAddress string) (callMultiplexer, error) {
	host, port, _ := net.SplitHostPort(opened.address) // newGatewayPool has checked it.
	socket, err := opened.dialSocket(ctx, net.JoinHostPort(ipAddress, port), tcpTimeout)
	if err != nil {
		return nil, err
	}
	config := d.newTLSConfig()
	if config.ServerName, config.NextProtos = host, []string{"h2"}; opened.prefersFramed {
		config.NextProtos = []string{framed.Protocol, "h2"}
	}
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		// Nothing has been sent on it.
		_ = socket.Close()
		return nil, err
	}
	if secured.ConnectionState().NegotiatedProtocol == framed.Protocol {
		return framed.NewClientConn(secured,
			framed.ClientConfig{IdleTimeout: idleConnectionTimeout, OnProbeInterval: opened.setProbeInterval}), nil
	}
	transport := d.newTransport()
	transport.DialTLSContext = func(context.Context, string, string) (net.Conn, error) { return secured, nil }
	return transport.NewClientConn(ctx, "https", opened.address)
}

// dialSocket sets the socket of c. A timeout of 0 leaves only the deadline of ctx.
func (c *connection) dialSocket(ctx context.Context, target string, timeout time.Duration) (net.Conn, error) {
	raw, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	c.socket = &monitoredSocket{Conn: raw, owner: c}
	return c.socket, nil
}
