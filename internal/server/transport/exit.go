package transport

import (
	"context"
	"errors"
	"syscall"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
)

// A process that exits may close its listener shortly after its connections.
const (
	exitProbeCount    = 3
	exitProbeInterval = 5 * time.Millisecond
)

// WaitForExit returns true when a connection to peer has ended and its address then refuses a new one, which shows that
// its process has exited. It waits on through any other failure, and returns false when ctx ends.
func (n *Network) WaitForExit(ctx context.Context, peer config.NodeID) bool {
	connection := n.GetConnection(peer)
	for {
		connection.Connect()
		state := connection.GetState()
		if !connection.WaitForStateChange(ctx, state) {
			return false
		}
		if state == connectivity.Ready && n.isRefusing(ctx, peer) {
			return true
		}
	}
}

func (n *Network) isRefusing(ctx context.Context, peer config.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	address, err := n.cluster.Load().GetAddress(peer)
	for probeCount := 0; err == nil && probeCount < exitProbeCount; probeCount++ {
		probe, dialErr := n.names.DialTCP(ctx, address)
		if errors.Is(dialErr, syscall.ECONNREFUSED) {
			return true
		}
		if dialErr == nil {
			_ = probe.Close() // Nothing was sent.
		}
		wait.SleepUnlessDone(ctx, exitProbeInterval)
	}
	return false
}
