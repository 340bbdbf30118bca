// Package relay delivers a participant's flat events to its own systems, at least once and in each ledger's order.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// saveInterval bounds the writes of the cursor file, and so what a crash delivers again.
	saveInterval = time.Second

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
	var savedAt time.Time
	err := api.FollowFlatEvents(ctx, position.buildRequest(), func(batch *pb.FlatEventBatch) error {
		if err := deliverAll(ctx, sink, batch.Events, logger); err != nil {
			return err
		}
		// Until its first cursor is saved, a restart could begin a ledger at a later tip.
		if isFirst := position.advanceCursor(batch); !isFirst && time.Since(savedAt) < saveInterval {
			return nil
		}
		savedAt = time.Now()
		return position.saveFile()
	})
	if saveError := position.saveFile(); saveError != nil {
		return saveError
	}
	return err
}

// deliverAll repeats each failed delivery, because a skipped event would be lost.
func deliverAll(ctx context.Context, sink Sink, events []*pb.FlatEvent, logger *slog.Logger) error {
	for delay := minRetryDelay; len(events) > 0; delay = min(2*delay, maxRetryDelay) {
		deliveredCount, err := sink.DeliverEvents(ctx, events)
		if err == nil || errors.Is(err, errPermanent) || ctx.Err() != nil {
			return err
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
			return err
		}
	}
	return nil
}
