// Package relay delivers a participant's flat events to its own systems, at least once and in each ledger's order.
package relay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// saveInterval bounds the writes of the cursor file, and so what a crash delivers again.
	saveInterval = time.Second
	// The batches that wait share one write of the cursor file and one delivery, until they have groupEventCount events.
	maxQueuedBatches, groupEventCount = 64, 256

	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// maxRequestedDelay keeps one wrong answer of a destination from stopping the relay until its events have expired.
	maxRequestedDelay = 15 * time.Minute
)

// Sink is a destination of events.
type Sink interface {
	// DeliverEvents returns the number of leading events that the destination has accepted, which is all unless it fails.
	DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (deliveredCount int, err error)
	Close()
}

// errPermanent marks a failure of a Sink that no repetition cures.
var errPermanent = errors.New("delivery has failed permanently")

// delayedRetryError is a failure of a Sink whose destination asks for at least delay before the next attempt.
type delayedRetryError struct {
	error
	delay time.Duration
}

func encodeEvent(event *pb.FlatEvent) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(event)
}

// Run follows the events after position until ctx ends or the stream fails. position advances only past delivered events.
func Run(ctx context.Context, api *client.Client, position *Position, sink Sink, logger *slog.Logger) error {
	streamCtx, stopStream := context.WithCancel(ctx)
	defer stopStream()
	batches, streamResult := make(chan *pb.FlatEventBatch, maxQueuedBatches), make(chan error, 1)
	received := &Position{Cursors: maps.Clone(position.Cursors), StartedCursors: maps.Clone(position.StartedCursors)}
	go func() {
		defer close(batches)
		streamResult <- api.FollowFlatEvents(streamCtx, position.buildRequest(), func(batch *pb.FlatEventBatch) error {
			if err := received.checkBatch(batch); err != nil {
				return err
			}
			received.startBatch(batch)
			received.advanceCursor(batch)
			select {
			case batches <- batch:
				return nil
			case <-streamCtx.Done():
				return streamCtx.Err()
			}
		})
	}()
	err := deliverBatches(ctx, batches, position, sink, logger)
	stopStream()
	return cmp.Or(position.saveFile(), err, <-streamResult)
}

// deliverBatches returns nil once batches is closed and empty.
func deliverBatches(ctx context.Context, batches <-chan *pb.FlatEventBatch, position *Position, sink Sink, logger *slog.Logger) error {
	var savedAt time.Time
	for first := range batches {
		group, events, isChanged := []*pb.FlatEventBatch{first}, slices.Clip(first.Events), position.startBatch(first)
		for len(batches) > 0 && len(events) < groupEventCount {
			batch := <-batches
			group, events, isChanged = append(group, batch), append(events, batch.Events...), position.startBatch(batch) || isChanged
		}
		// After a crash, only the cursor file can tell that a loss has undone a delivered event.
		if isChanged {
			if err := position.saveFile(); err != nil {
				return err
			}
		}
		deliveredCount, err := deliverAll(ctx, sink, events, logger)
		isSaveDue := time.Since(savedAt) >= saveInterval
		for _, batch := range group {
			if deliveredCount -= len(batch.Events); deliveredCount >= 0 {
				isSaveDue = position.advanceCursor(batch) || isSaveDue
			}
		}
		if err == nil && isSaveDue {
			savedAt, err = time.Now(), position.saveFile()
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// deliverAll repeats each failed delivery, because a skipped event would be lost. It counts like Sink.DeliverEvents.
func deliverAll(ctx context.Context, sink Sink, events []*pb.FlatEvent, logger *slog.Logger) (totalCount int, _ error) {
	for delay := minRetryDelay; len(events) > 0; delay = min(2*delay, maxRetryDelay) {
		deliveredCount, err := sink.DeliverEvents(ctx, events)
		if totalCount += deliveredCount; err == nil || errors.Is(err, errPermanent) || ctx.Err() != nil {
			return totalCount, err
		}
		if events = events[deliveredCount:]; deliveredCount > 0 {
			delay = minRetryDelay
		}
		retryDelay := delay
		if delayed, isDelayed := errors.AsType[*delayedRetryError](err); isDelayed {
			retryDelay = max(delay, min(delayed.delay, maxRequestedDelay))
		}
		logger.Warn("delivery failed", "event_id", events[0].Id, "retry_delay", retryDelay, "error", err)
		if err := wait.SleepFor(ctx, retryDelay); err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}
