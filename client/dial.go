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

// gatewayDialer opens HTTP/2 connections.
type gatewayDialer struct {
	trust *trustStore
	// maxFrameBytes must arrive within a stream's silence timeout, because it gets no byte of an incomplete frame.
	maxFrameBytes int
}

// dialGateway connects to address at ipAddress, or through proxy if that is not nil.
func (d *gatewayDialer) dialGateway(address, ipAddress string, proxy *url.URL) (*connection, error) {
	// While the file is missing or being rewritten, its previous content stays in use.
	_ = d.trust.reloadAuthorities()
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	opened := newConnection(address)
	transport := &http.Transport{
		Protocols:       &protocols,
		Proxy:           http.ProxyURL(proxy),
		TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: d.trust.authorities.Load()},
		IdleConnTimeout: idleConnectionTimeout,
		HTTP2:           &http.HTTP2Config{MaxReadFrameSize: d.maxFrameBytes},
		DialContext: func(ctx context.Context, network, target string) (net.Conn, error) {
			dialer := net.Dialer{}
			if proxy == nil {
				_, port, _ := net.SplitHostPort(target)
				target, dialer.Timeout = net.JoinHostPort(ipAddress, port), tcpTimeout
			}
			raw, err := dialer.DialContext(ctx, network, target)
			if err != nil {
				return nil, err
			}
			opened.socket = &monitoredSocket{Conn: raw, owner: opened}
			return opened.socket, nil
		},
	}
	timeout := dialTimeout
	if proxy != nil {
		// The proxy's name and the gateway's are looked up within it.
		timeout *= 3
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var err error
	opened.http, err = transport.NewClientConn(ctx, "https", address)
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
