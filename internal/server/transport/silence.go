package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

// minTransferBytes, acknowledged during a silence, show a transfer whose receiver has nothing to send. Pings and
// heartbeats that the kernel of a paused process acknowledges are far fewer.
const minTransferBytes = 64 << 10

// silenceWatch ends a connection whose peer answers no ping. gRPC's own timeout would also end a transfer on a slow
// link, because a ping waits there behind all the data in the socket.
type silenceWatch struct {
	// pingInterval is the silence after which gRPC sends a ping.
	pingInterval         time.Duration
	getAcknowledgedBytes func() uint64
	startedAt            time.Time
	// readAt is the time.Duration from startedAt to the last read.
	readAt atomic.Int64
}

func (w *silenceWatch) observeRead() { w.readAt.Store(int64(time.Since(w.startedAt))) }

// waitForFailure returns true once the peer has answered no ping and received no transfer, or false once ctx has ended.
func (w *silenceWatch) waitForFailure(ctx context.Context) bool {
	for delay := w.pingInterval; ; {
		acknowledgedBytes := w.getAcknowledgedBytes()
		if !wait.SleepUnlessDone(ctx, delay) {
			return false
		}
		readAt := w.readAt.Load()
		if delay = time.Duration(readAt) + w.pingInterval - time.Since(w.startedAt); delay > 0 {
			continue
		}
		if !wait.SleepUnlessDone(ctx, keepaliveTimeout) {
			return false
		}
		switch {
		case w.readAt.Load() != readAt:
			delay = 0
		case w.getAcknowledgedBytes()-acknowledgedBytes >= minTransferBytes:
			delay = w.pingInterval
		default:
			return true
		}
	}
}
