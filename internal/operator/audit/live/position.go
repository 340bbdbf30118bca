package live

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxLeadMS is how far, in recorded time, one stream of old history may run
	// ahead of another. The auditor holds every cycle that lies in between.
	maxLeadMS = 10_000
	// recentHistory is read without waiting: a skewed clock must not hold up
	// the live streams.
	recentHistory = 30 * time.Second
	// stallTimeout is the silence after which a stream no longer holds up others.
	stallTimeout = 2 * time.Second

	pollInterval = 5 * time.Millisecond
)

// streamPosition is the progress of one stream.
type streamPosition struct {
	// startCursor is where the reading began. It is read only after the stream has stopped.
	startCursor uint64
	// cursor is that of the last record given to the auditor.
	cursor atomic.Uint64
	// timeMS is the recorded time of the last record received.
	timeMS atomic.Int64
	// activeAtMS is the wall time at which the stream last had a record in hand.
	activeAtMS atomic.Int64
}

func newStreamPosition() *streamPosition {
	position := &streamPosition{}
	position.activeAtMS.Store(time.Now().UnixMilli())
	return position
}

func (p *streamPosition) getSilence() time.Duration {
	return time.Since(time.UnixMilli(p.activeAtMS.Load()))
}

// waitForSlowerStreams keeps the streams of old history in step, so that the
// auditor's memory follows the cycles in flight and not the length of history.
func (f *Follower) waitForSlowerStreams(ctx context.Context, position *streamPosition, timeMS int64) error {
	position.timeMS.Store(timeMS)
	isSlower := func(other *streamPosition) bool {
		return other.timeMS.Load() < timeMS-maxLeadMS && other.getSilence() < stallTimeout
	}
	hasSlowerStream := func() bool {
		f.streamMutex.Lock()
		defer f.streamMutex.Unlock()
		return slices.ContainsFunc(f.ledgers, isSlower) || slices.ContainsFunc(f.shards, isSlower)
	}
	for {
		position.activeAtMS.Store(time.Now().UnixMilli())
		if timeMS >= f.startedAt.Add(-recentHistory).UnixMilli() || !hasSlowerStream() {
			return nil
		}
		if err := sleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// waitForCursor reports whether the stream reaches cursor before it has been
// silent for the unreachable timeout.
func (f *Follower) waitForCursor(ctx context.Context, position *streamPosition, cursor uint64) bool {
	waitingSince := time.Now()
	for position.cursor.Load() < cursor {
		if min(position.getSilence(), time.Since(waitingSince)) > f.options.UnreachableTimeout || sleepFor(ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}
