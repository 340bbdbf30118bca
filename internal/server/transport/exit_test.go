package transport

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/server/auth"
)

func TestOnlyAnAddressWithoutAListenerProvesAnExit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	client := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	if client.isRefusing(t.Context(), serverID) {
		t.Error("isRefusing = true for a running server, expected false")
	}
	ctx, cancel := context.WithCancel(t.Context())
	if cancel(); client.WaitForExit(ctx, serverID) {
		t.Error("WaitForExit = true for a running server, expected false")
	}
	hasExited := make(chan bool)
	if _, err := f.callPeer(client, serverID); err != nil {
		t.Fatal(err)
	}
	watched := &signallingContext{Context: t.Context(), waiting: make(chan struct{}, 1)}
	go func() { hasExited <- client.WaitForExit(watched, serverID) }()
	<-watched.waiting
	f.stopServer()
	if !<-hasExited {
		t.Error("WaitForExit = false after the server has stopped, expected true")
	}
}

// signallingContext tells when a function has started to wait on it.
type signallingContext struct {
	context.Context //nolint:containedctx // It is a context itself.
	waiting         chan struct{}
}

func (c *signallingContext) Done() <-chan struct{} {
	select {
	case c.waiting <- struct{}{}:
	default:
	}
	return c.Context.Done()
}
