package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	firstStartMargin  = 50 * time.Millisecond
	startMarginFactor = 4
)

// StartAtFirstAnswer, as a request's StartAgeMs, makes a follower from the tip skip whatever precedes a group's first
// batch. That saves the search for the start, and suits a caller that reads the present state after that batch.
const StartAtFirstAnswer = -1

// needsHeadersKey marks the context of a request whose response headers must arrive before its first message.
type needsHeadersKey struct{}

// streamStart is the start of a follower from the tip. A gateway subtracts start_age_ms from the request's arrival
// time, so start_age_ms includes a margin that must cover the request's delay.
type streamStart struct {
	calledAt time.Time
	// ageMS is the start's age at calledAt.
	ageMS  int64
	margin time.Duration
}

func newStreamStart(ageMS int64) streamStart {
	return streamStart{calledAt: time.Now(), ageMS: ageMS, margin: firstStartMargin}
}

// openAtStart sets ageMS, which is the start_age_ms of request, and opens a stream. If the response headers arrive
// later than the margin, the stream may have skipped events, so it is reopened with a larger margin.
func openAtStart[Request, Message any](
	ctx context.Context, start *streamStart,
	open func(context.Context, *Request) (*connect.ServerStreamForClient[Message], error), request *Request, ageMS *int64,
) (*connect.ServerStreamForClient[Message], error) {
	if start.ageMS < 0 {
		return open(ctx, request)
	}
	for ; ; start.margin *= startMarginFactor {
		latestArrival := time.Now().Add(start.margin)
		*ageMS = start.ageMS + latestArrival.Sub(start.calledAt).Milliseconds() + 1
		attemptCtx, cancel := context.WithCancel(context.WithValue(ctx, needsHeadersKey{}, true))
		stream, err := open(attemptCtx, request)
		// ResponseHeader blocks until the response begins, and is empty if the request has failed.
		if err != nil || len(stream.ResponseHeader()) == 0 || time.Now().Before(latestArrival) {
			context.AfterFunc(ctx, cancel)
			return stream, err
		}
		cancel() // Close would otherwise drain the stream.
		_ = stream.Close()
	}
}

// wrapOpenAtStart returns open with openAtStart for as long as fromTip is set. That and ageMS point into the request.
func wrapOpenAtStart[Request, Message any](
	start streamStart, open func(context.Context, *Request) (*connect.ServerStreamForClient[Message], error), fromTip *bool, ageMS *int64,
) func(context.Context, *Request) (*connect.ServerStreamForClient[Message], error) {
	return func(ctx context.Context, request *Request) (*connect.ServerStreamForClient[Message], error) {
		if !*fromTip {
			return open(ctx, request)
		}
		return openAtStart(ctx, &start, open, request, ageMS)
	}
}

// hasLedgerAtTip reports whether from_tip may apply to a ledger of request.
func hasLedgerAtTip(request *pb.StreamParticipantEventsRequest) bool {
	ledgers := slices.Clip(request.Ledgers)
	if len(ledgers) == 0 {
		// At most len(AfterCursors) ledgers precede the first one without a cursor.
		for ledger := range min(request.LastFromTipLedger, uint32(len(request.AfterCursors))+1) {
			ledgers = append(ledgers, ledger+1)
		}
	}
	return request.FromTip && slices.ContainsFunc(ledgers, func(ledger uint32) bool {
		_, hasCursor := request.AfterCursors[ledger]
		return !hasCursor
	})
}
