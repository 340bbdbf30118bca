package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// FollowLedger calls handle with each whole event batch of one ledger, once and in
// order, across failures of gateways and replicas. A batch without events
// reports progress. It returns when ctx ends, when handle fails, or on an error
// that is not retryable, such as CURSOR_EXPIRED. To resume later, store a batch's Cursor and ClusterId.
//
// With FromTip, it starts at the time of the call or shortly before, also if the ledger is down then. With a StartAgeMs
// of StartAtFirstAnswer, it starts where the ledger is when it first answers.
func (c *Client) FollowLedger(
	ctx context.Context, request *pb.StreamLedgerEventsRequest, handle func(*pb.LedgerEventBatch) error,
) error {
	request = proto.CloneOf(request)
	parts := partJoiner[*pb.LedgerEvent]{}
	open := wrapOpenAtStart(newStreamStart(request.StartAgeMs), c.StreamLedgerEvents, &request.FromTip, &request.StartAgeMs)
	return followStream(ctx, c, open, request, func(batch *pb.LedgerEventBatch) error {
		request.AfterCursor, request.ClusterId, request.FromTip = batch.Cursor, batch.ClusterId, false
		if !parts.addPart(batch.Ledger, batch.Cursor, &batch.Events) {
			return nil
		}
		return handle(batch)
	})
}

// FollowCycles is like FollowLedger for the cycles that one coordinator shard finishes.
func (c *Client) FollowCycles(
	ctx context.Context, request *pb.StreamCyclesRequest, handle func(*pb.StreamCyclesResponse) error,
) error {
	return c.followCyclesFrom(ctx, newStreamStart(request.StartAgeMs), request, handle)
}

func (c *Client) followCyclesFrom(
	ctx context.Context, start streamStart, request *pb.StreamCyclesRequest, handle func(*pb.StreamCyclesResponse) error,
) error {
	request = proto.CloneOf(request)
	parts := partJoiner[*pb.Cycle]{}
	open := wrapOpenAtStart(start, c.StreamCycles, &request.FromTip, &request.StartAgeMs)
	return followStream(ctx, c, open, request, func(batch *pb.StreamCyclesResponse) error {
		request.AfterCursor, request.ClusterId, request.FromTip = batch.Cursor, batch.ClusterId, false
		if !parts.addPart(batch.Shard, batch.Cursor, &batch.Cycles) {
			return nil
		}
		return handle(batch)
	})
}

// FollowParticipant is like FollowLedger for one participant's events. The
// batches of each ledger are in order; those of different ledgers interleave. A ledger that is added
// later is read from its beginning.
func (c *Client) FollowParticipant(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, handle func(*pb.LedgerEventBatch) error,
) error {
	parts := partJoiner[*pb.LedgerEvent]{}
	return followLedgers(ctx, c, c.StreamParticipantEvents, request, func(batch *pb.LedgerEventBatch) error {
		if !parts.addPart(batch.Ledger, batch.Cursor, &batch.Events) {
			return nil
		}
		return handle(batch)
	})
}

// FollowFlatEvents is like FollowParticipant for flat events, but passes on a large log entry in parts, each with a
// cursor to resume from.
func (c *Client) FollowFlatEvents(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, handle func(*pb.FlatEventBatch) error,
) error {
	var cursors map[uint32]uint64
	// unfinishedPart has the events of the messages that have repeated their ledger's cursor.
	var unfinishedPart []*pb.FlatEvent
	open := func(ctx context.Context, request *pb.StreamParticipantEventsRequest) (*connect.ServerStreamForClient[pb.FlatEventBatch], error) {
		cursors, unfinishedPart = maps.Clone(request.AfterCursors), nil
		return c.StreamFlatEvents(ctx, request)
	}
	return followLedgers(ctx, c, open, request, func(batch *pb.FlatEventBatch) error {
		if len(batch.Events) > 0 && batch.Cursor == cursors[batch.Ledger] {
			unfinishedPart = append(unfinishedPart, batch.Events...)
			return nil
		}
		if unfinishedPart != nil {
			batch.Events, unfinishedPart = append(unfinishedPart, batch.Events...), nil
		}
		cursors[batch.Ledger] = batch.Cursor
		return handle(batch)
	})
}

// followLedgers is followStream for a participant's stream, which has a cursor for each ledger.
func followLedgers[Message any, Batch interface {
	*Message
	ledgerBatch
}](
	ctx context.Context, c *Client,
	openStream func(context.Context, *pb.StreamParticipantEventsRequest) (*connect.ServerStreamForClient[Message], error),
	request *pb.StreamParticipantEventsRequest, handle func(Batch) error,
) error {
	request = proto.CloneOf(request)
	start := newStreamStart(request.StartAgeMs)
	if request.AfterCursors == nil {
		request.AfterCursors = map[uint32]uint64{}
	}
	// The jitter spreads the members' new streams when a ledger is down for all of them.
	silenceTimeout := min(c.transport.silenceTimeout, progressTimeout)
	silences := &ledgerSilences{timeout: silenceTimeout + rand.N(silenceTimeout/2+1)}
	var ledgerCount uint32
	open := func(
		ctx context.Context, request *pb.StreamParticipantEventsRequest,
	) (*connect.ServerStreamForClient[Message], error) {
		if len(request.Ledgers) == 0 && ledgerCount == 0 {
			network, err := c.GetNetwork(ctx, &pb.GetNetworkRequest{})
			if err != nil {
				return nil, err
			}
			ledgerCount = uint32(len(network.Ledgers))
			if request.FromTip && request.LastFromTipLedger == 0 {
				request.LastFromTipLedger = ledgerCount
			}
		}
		silences.beginStream(request, ledgerCount)
		if !hasLedgerAtTip(request) {
			return openStream(ctx, request)
		}
		return openAtStart(ctx, &start, openStream, request, &request.StartAgeMs)
	}
	return followStream(ctx, c, open, request, func(message *Message) error {
		batch := Batch(message)
		if silences.observeMessage(batch) {
			// The next stream sends this message again, unless it only reports progress.
			return errLedgerSilent
		}
		defer silences.resumeWaiting()
		request.AfterCursors[batch.GetLedger()], request.ClusterId = batch.GetCursor(), batch.GetClusterId()
		return handle(batch)
	})
}

// partJoiner holds, by ledger or shard, the items of a batch that arrives in parts.
type partJoiner[Item any] map[uint32][]Item

// addPart reports whether a message completes its batch, and then puts the whole batch into items.
func (j partJoiner[Item]) addPart(group uint32, cursor uint64, items *[]Item) bool {
	if pb.IsPartialCursor(cursor) {
		j[group] = append(j[group], *items...)
		return false
	}
	if earlier := j[group]; earlier != nil {
		*items = append(earlier, *items...)
		delete(j, group)
	}
	return true
}

// followStream reopens an endless stream with request, which handle advances.
func followStream[Request, Message any](
	ctx context.Context,
	c *Client,
	open func(context.Context, *Request) (*connect.ServerStreamForClient[Message], error),
	request *Request,
	handle func(*Message) error,
) error {
	var delays backoff
	silenceTimeout := c.transport.silenceTimeout
	for {
		var handleError error
		streamCtx, cancel := context.WithCancel(ctx)
		openingToken, gatewayIndex := c.httpClient.getToken(), c.transport.currentIndex.Load()
		watchdog := time.AfterFunc(silenceTimeout, cancel)
		// On a slow link, one message can take longer than silenceTimeout.
		onBodyRead := func() { watchdog.Reset(silenceTimeout) }
		stream, err := open(context.WithValue(streamCtx, bodyReadCallbackKey{}, onBodyRead), request)
		if err == nil {
			for handleError == nil && stream.Receive() {
				watchdog.Stop()
				delays, silenceTimeout = backoff{}, c.transport.silenceTimeout
				handleError = handle(stream.Msg())
				watchdog.Reset(silenceTimeout)
			}
			err = stream.Err()
			cancel() // Close would otherwise drain the stream.
			_ = stream.Close()
		}
		// The timeout doubles, in case the stream queues behind others on a slow link.
		if hasExpired := !watchdog.Stop(); hasExpired {
			silenceTimeout *= 2
		}
		cancel()
		if errors.Is(handleError, errLedgerSilent) {
			err = handleError
		} else if handleError != nil {
			return handleError
		}
		if err != nil && ctx.Err() == nil {
			apiError := classifyError(err)
			if !apiError.Retryable && !c.httpClient.isRenewed(apiError, openingToken) {
				return apiError
			}
			c.transport.leaveIfUnavailable(gatewayIndex, apiError)
			wait.SleepUnlessDone(ctx, getRetryDelay(apiError))
		}
		if err := delays.waitForRetry(ctx); err != nil {
			return err
		}
	}
}
