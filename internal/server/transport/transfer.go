package transport

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// sharedConnection is the connection to a peer that all users of a Network share.
type sharedConnection struct {
	*grpc.ClientConn
	// latest is the connection of the latest handshake, or nil.
	latest *atomic.Pointer[peerConnection]
}

// GetReadTime implements replica.TransferMonitor.
func (c sharedConnection) GetReadTime() time.Time {
	if current := c.latest.Load(); current != nil {
		return current.silence.startedAt.Add(time.Duration(current.silence.readAt.Load()))
	}
	return time.Time{}
}

// CountTransferredBytes implements replica.TransferMonitor. Acknowledged bytes count only while more wait to be sent,
// because the kernel of a paused process also acknowledges a few.
func (c sharedConnection) CountTransferredBytes() uint64 {
	current := c.latest.Load()
	if current == nil {
		return 0
	}
	var byteCount uint64
	for raw := range current.listSockets {
		state := getSendState(raw.Conn)
		previous := raw.acknowledgedBytes.Swap(state.acknowledgedBytes)
		if state.unsentBytes > 0 && state.acknowledgedBytes > previous {
			raw.transferredBytes.Add(state.acknowledgedBytes - previous)
		}
		byteCount += raw.transferredBytes.Load()
	}
	return byteCount
}
