package transport

import (
	"sync/atomic"

	"google.golang.org/grpc"
)

// sharedConnection is the connection to a peer that all users of a Network share.
type sharedConnection struct {
	*grpc.ClientConn
	// socket is that of the latest handshake, or nil.
	socket *atomic.Pointer[socket]
}

// CountTransferredBytes implements replica.TransferCounter. Acknowledged bytes count only while more wait to be sent,
// because the kernel of a paused process also acknowledges a few.
func (c sharedConnection) CountTransferredBytes() uint64 {
	current := c.socket.Load()
	if current == nil {
		return 0
	}
	acknowledgedBytes, hasBacklog := getSendProgress(current.Conn)
	if previous := current.acknowledgedBytes.Swap(acknowledgedBytes); hasBacklog && acknowledgedBytes > previous {
		current.transferredBytes.Add(acknowledgedBytes - previous)
	}
	return current.transferredBytes.Load()
}
