package live

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxLeadMS is how far, in recorded time, one stream of old history may run
	// ahead of another. The auditor holds every cycle that lies in between.
	maxLeadMS = 10_000
	// legLeadMS exceeds the standard clock skew. It is below maxLeadMS, or the streams would wait for each other.
	legLeadMS = 3_000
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

// markRemote makes no other stream wait for this one, which another part of the audit reads.
func (p *streamPosition) markRemote() {
	p.cursor.Store(math.MaxUint64)
	p.timeMS.Store(math.MaxInt64)
}

func (p *streamPosition) getSilence() time.Duration {
	return time.Since(time.UnixMilli(p.activeAtMS.Load()))
}

// isBehind reports whether the stream is active and has yet to reach timeMS.
func (p *streamPosition) isBehind(timeMS int64) bool {
	return p.timeMS.Load() < timeMS && p.getSilence() < stallTimeout
}

// waitForSlowerStreams keeps the streams of old history in step, so that the
// auditor's memory follows the cycles in flight and not the length of history.
func (f *Follower) waitForSlowerStreams(ctx context.Context, position *streamPosition, timeMS int64) error {
	position.timeMS.Store(timeMS)
	isOld := f.options.Recording != nil || timeMS < f.startedAt.Add(-recentHistory).UnixMilli()
	isSlower := func(other *streamPosition) bool { return other.isBehind(timeMS - maxLeadMS) }
	return f.waitWhile(ctx, position, func() bool {
		return isOld && (f.slowestPartTimeMS.Load() < timeMS-maxLeadMS ||
			slices.ContainsFunc(f.ledgers, isSlower) || slices.ContainsFunc(f.shards, isSlower))
	})
}

// waitForLegs holds the recorded outcomes of timeMS back until their legs are audited, as they were published.
func (f *Follower) waitForLegs(ctx context.Context, position *streamPosition, timeMS int64) error {
	isSlower := func(ledger *streamPosition) bool { return ledger.isBehind(timeMS + legLeadMS) }
	return f.waitWhile(ctx, position, func() bool { return slices.ContainsFunc(f.ledgers, isSlower) })
}

// waitWhile keeps position active while isBlocked, which may read the lists of streams, returns true.
func (f *Follower) waitWhile(ctx context.Context, position *streamPosition, isBlocked func() bool) error {
	for {
		position.activeAtMS.Store(time.Now().UnixMilli())
		f.streamMutex.Lock()
		mustWait := isBlocked()
		f.streamMutex.Unlock()
		if !mustWait {
			return nil
		}
		if err := sleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// waitForCursor reports whether the stream reaches cursor before it has been silent for timeout.
func (p *streamPosition) waitForCursor(ctx context.Context, cursor uint64, timeout time.Duration) bool {
	waitingSince := time.Now()
	for p.cursor.Load() < cursor {
		if min(p.getSilence(), time.Since(waitingSince)) > timeout || sleepFor(ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}
