package fault

import (
	"context"
	"net"
)

// WrapListener subjects a gateway's connections with clients to partitions.
func (s *State) WrapListener(listener net.Listener) net.Listener {
	return &clientListener{Listener: listener, state: s}
}

type clientListener struct {
	net.Listener
	state *State
}

func (l *clientListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &clientConnection{Conn: connection, state: l.state, ctx: ctx, cancel: cancel}, nil
}

type clientConnection struct {
	net.Conn
	state *State
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && c.state.waitForLink(c.ctx, clientName, inbound) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *clientConnection) Write(buffer []byte) (int, error) {
	if c.state.waitForLink(c.ctx, clientName, outbound) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(buffer)
}

func (c *clientConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
