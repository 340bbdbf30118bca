// Package framedserver serves the framed protocol. A connection has one goroutine, which reads, and a call has one, which
// writes its own response. See journal/decisions/framed-protocol.md.
package framedserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/framed"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Server has the settings that all connections share.
type Server struct {
	// ScheduleCall calls resume once, with nil to run ServeCall, or with the call's error. Neither may block.
	ScheduleCall func(call *Call, resume func(refusal *pb.Error))
	// ServeCall returns the error of a call, which the client gets as UNAVAILABLE unless it is a *pb.Error.
	ServeCall func(ctx context.Context, call *Call) error
	// CheckReadiness and IsStarved answer probes, and must not block.
	CheckReadiness func() error
	IsStarved      func() bool
	// GetProbeInterval returns the present value of contract.ProbeIntervalHeader. Each write calls it.
	GetProbeInterval func() time.Duration
	// IdleTimeout closes a connection that has had no call for one to two times that duration.
	IdleTimeout time.Duration
	// StallTimeout closes a connection whose client accepts no data for one to two times that duration.
	StallTimeout time.Duration
	// ShutdownTimeout is the time that calls get to report the end of the context of DivertConnections.
	ShutdownTimeout time.Duration
	Logger          *slog.Logger

	connections sync.WaitGroup
}

// DivertConnections returns a listener without those TLS connections of inner that have selected framed.Protocol, which
// the server serves until ctx ends. inner must have completed each handshake.
func (s *Server) DivertConnections(ctx context.Context, inner net.Listener) net.Listener {
	return &divertingListener{Listener: inner, ctx: ctx, server: s}
}

// WaitForConnections returns when all connections are closed. It follows the listener's last Accept.
func (s *Server) WaitForConnections() { s.connections.Wait() }

type divertingListener struct {
	net.Listener
	ctx    context.Context
	server *Server
}

func (l *divertingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		secured, isTLS := accepted.(*tls.Conn)
		if err != nil || !isTLS {
			return accepted, err
		}
		if state := secured.ConnectionState(); !state.HandshakeComplete || state.NegotiatedProtocol != framed.Protocol {
			return accepted, nil
		}
		// Closing the inner connection sends no TLS alert, which would wait behind a stalled write.
		l.server.connections.Go(func() { l.server.ServeConnection(l.ctx, secured, secured.NetConn().Close) })
	}
}
