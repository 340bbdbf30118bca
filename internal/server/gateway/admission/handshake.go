package admission

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// tlsListener does each handshake on a goroutine of its own. In that of the server, it would double the stack for as long
// as the connection lasts.
type tlsListener struct {
	net.Listener
	ctx     context.Context
	cancel  context.CancelFunc
	results chan acceptResult
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// NewTLSListener is tls.NewListener, except that it returns a connection only when its handshake has ended, which takes at
// most timeout. The server gets the error of a failed one from its own call of Handshake.
func NewTLSListener(inner net.Listener, config *tls.Config, timeout time.Duration) net.Listener {
	l := &tlsListener{Listener: inner, results: make(chan acceptResult)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.ctx.Err() == nil {
			if raw, err := inner.Accept(); err != nil {
				l.passResult(acceptResult{err: err})
			} else {
				go l.runHandshake(tls.Server(raw, config), timeout)
			}
		}
	}()
	return l
}

func (l *tlsListener) runHandshake(connection *tls.Conn, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	_ = connection.HandshakeContext(ctx)
	if !l.passResult(acceptResult{connection: connection}) {
		_ = connection.NetConn().Close()
	}
}

// passResult returns false if the listener is closed.
func (l *tlsListener) passResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// Accept implements net.Listener.
func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *tlsListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
