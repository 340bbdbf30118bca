package cycles

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/outcome"
)

// outcomeIdleTimeout is how long a gateway reads a shard's outcomes after its last waiter.
const outcomeIdleTimeout = 10 * time.Second

// errDemandChanged ends one of a shard's streams in favour of the other.
var errDemandChanged = errors.New("the demand for outcomes has changed")

// outcomeDemand counts a tracker's waiters. Each is counted before its submission is sent.
type outcomeDemand struct {
	waiterCount atomic.Int64
	// added holds a notification after a waiter was added.
	added chan struct{}
}

func newOutcomeDemand() *outcomeDemand { return &outcomeDemand{added: make(chan struct{}, 1)} }

func (d *outcomeDemand) addWaiters(count int) {
	d.waiterCount.Add(int64(count))
	if count > 0 {
		wait.NotifyWaiter(d.added)
	}
}

// outcomeReader reads a shard's outcomes only while they may have a waiter, so that a shard does not
// send each of the finder's cycles to every gateway. In between it follows the shard's notices for
// their heartbeats. The two streams share their cursors, so no waiter's outcome is skipped.
type outcomeReader struct {
	subscribe    func(context.Context, machine.Stream, uint64, replica.RecordHandler) error
	handleRecord func(timeMS int64, record []byte) error
	demand       *outcomeDemand
	idleTimeout  time.Duration
	cursor       uint64
}

// followOutcomes reads the shard's finished cycles until ctx ends.
func (t *outcomeTracker) followOutcomes(ctx context.Context) {
	for {
		t.RestartStream()
		reader := outcomeReader{
			subscribe: t.shard.Client.Subscribe, handleRecord: t.HandleRecord,
			demand: t.demand, idleTimeout: outcomeIdleTimeout, cursor: replica.CursorTip,
		}
		err := reader.readStreams(ctx)
		if !wait.SleepUnlessDone(ctx, outcome.CheckInterval) {
			return
		}
		t.service.config.Logger.Warn("the outcome stream restarts", "shard", t.shard.Number, "error", err)
	}
}

func (r *outcomeReader) readStreams(ctx context.Context) error {
	for {
		if err := r.readHeartbeats(ctx); !errors.Is(err, errDemandChanged) {
			return err
		}
		if err := r.readOutcomes(ctx); !errors.Is(err, errDemandChanged) {
			return err
		}
	}
}

func (r *outcomeReader) readHeartbeats(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for r.demand.waiterCount.Load() == 0 {
			select {
			case <-r.demand.added:
			case <-ctx.Done():
				return
			}
		}
		cancel(errDemandChanged)
	}()
	err := r.subscribe(ctx, machine.StreamNotices, r.cursor, func(cursor uint64, timeMS int64, _ []byte) error {
		if r.demand.waiterCount.Load() > 0 {
			return errDemandChanged // The record may follow that waiter's outcome.
		}
		r.cursor = cursor
		return r.handleRecord(timeMS, nil)
	})
	return errors.Join(err, context.Cause(ctx))
}

func (r *outcomeReader) readOutcomes(ctx context.Context) error {
	awaitedAt := time.Now()
	return r.subscribe(ctx, machine.StreamEvents, r.cursor, func(cursor uint64, timeMS int64, record []byte) error {
		if r.demand.waiterCount.Load() > 0 {
			awaitedAt = time.Now()
		} else if time.Since(awaitedAt) > r.idleTimeout {
			return errDemandChanged
		}
		r.cursor = cursor
		return r.handleRecord(timeMS, record)
	})
}
