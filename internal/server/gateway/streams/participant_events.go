package streams

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/presence"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// progressInterval is how often an idle participant stream reports each
	// ledger's cursor, so that the client's cursor does not expire.
	progressInterval = 5 * time.Second
	// catchUpBatchCount is the maximum number of batches in one read of a ledger's history.
	catchUpBatchCount = 500
	// refollowDelay separates the attempts to follow a ledger, and doubles with each failure.
	refollowDelay = 100 * time.Millisecond
	// maxFailedReads consecutive reads that a ledger's leader does not answer end a stream.
	maxFailedReads = 5
)

// StreamParticipantEvents implements ClearingService.
func (s *Service) StreamParticipantEvents(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	ledgers, err := s.groups.SelectLedgers(request.Ledgers)
	_, cursorError := s.groups.SelectLedgers(slices.Sorted(maps.Keys(request.AfterCursors)))
	if err := apierror.GetFirst(access.GetCaller(ctx).ResolveOwner("participant", &request.Participant), err,
		cursorError); err != nil {
		return err
	}
	for _, ledger := range slices.Sorted(maps.Keys(request.AfterCursors)) {
		if err := s.checkHistory(request.ClusterId, config.RoleLedger, ledger, request.AfterCursors[ledger]); err != nil {
			return err
		}
	}
	var sendMutex sync.Mutex
	maxPartBytes := getMaxPartBytes(stream.Conn())
	followers, ctx := errgroup.WithContext(ctx)
	for _, ledger := range ledgers {
		cursor, hasCursor := request.AfterCursors[ledger.Number]
		isAddedLater := request.LastFromTipLedger != 0 && ledger.Number > request.LastFromTipLedger
		observeMisses := presence.StartReports(ctx, ledger, request.Participant)
		position := pb.DecodeCursor(cursor)
		follower := &participantFollower{
			feed: s.feeds.getFeed(ledger), participant: request.Participant, encodesEvents: true,
			cursor: cursor, startsAtTip: request.FromTip && !hasCursor && !isAddedLater,
			handle: func(batch *pb.LedgerEventBatch) error {
				observeMisses(batch)
				sendMutex.Lock()
				defer sendMutex.Unlock()
				start := position
				position = pb.DecodeCursor(batch.Cursor)
				for events, partCursor := range pb.SplitPart(start, batch.Cursor, batch.Events, maxPartBytes) {
					// Other streams share batch.
					redacted := &pb.LedgerEventBatch{Ledger: ledger.Number, Cursor: partCursor, TimeMs: batch.TimeMs, ClusterId: s.cluster.ID}
					for _, event := range events {
						redacted.Events = append(redacted.Events, redactEvent(event, request.Participant))
					}
					if err := stream.Send(redacted); err != nil {
						return err
					}
				}
				return nil
			},
		}
		followers.Go(func() error { return follower.followEvents(ctx) })
	}
	return followers.Wait()
}

// participantFollower delivers one participant's events on one ledger, once and
// in order: first from the ledger's history, then from the shared feed.
type participantFollower struct {
	feed        *eventFeed
	participant string
	// cursor is that of the last message, which may be partial.
	cursor      uint64
	startsAtTip bool
	// encodesEvents is true if the cost of handle grows with the batch.
	encodesEvents bool
	// handle must not modify the batch.
	handle          func(*pb.LedgerEventBatch) error
	failedReadCount int
}

// followEvents returns when ctx ends, when handle fails, when the cursor has expired, or
// after maxFailedReads. It waits for a ledger that has no leader, which costs that ledger nothing.
func (f *participantFollower) followEvents(ctx context.Context) error {
	for {
		err := f.followUntilDropped(ctx)
		if apiError, _ := errors.AsType[*pb.Error](err); err != nil && !apiError.GetRetryable() {
			return err
		}
		if err != nil && f.feed.ledger.Client.HasLeader() {
			f.failedReadCount++
			if f.failedReadCount == maxFailedReads {
				return err
			}
		}
		if !wait.SleepUnlessDone(ctx, refollowDelay<<f.failedReadCount) {
			return ctx.Err()
		}
	}
}

func (f *participantFollower) followUntilDropped(ctx context.Context) error {
	listener := f.feed.addListener(f.participant)
	defer listener.close()
	select {
	case <-listener.subscription.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	// A linearizable read that begins now reaches the feed's start, so no gap remains.
	for isCaughtUp := false; !isCaughtUp; {
		var err error
		isCaughtUp, err = f.deliverPage(ctx)
		if err != nil {
			return err
		}
		f.failedReadCount = 0
	}
	progressTicker := time.NewTicker(progressInterval)
	defer progressTicker.Stop()
	for {
		isProgressDue := false
		select {
		case <-listener.changed:
		case <-progressTicker.C:
			isProgressDue = true
		case <-ctx.Done():
			return ctx.Err()
		}
		batches, progress, ok := listener.takeBatches()
		if !ok {
			return nil
		}
		if err := f.deliverLiveBatches(ctx, batches); err != nil {
			return err
		}
		if isProgressDue {
			if err := f.deliverBatches(progress); err != nil {
				return err
			}
		}
	}
}

// acquirePageSlot bounds the processor time and the memory that one caller's streams take at a time.
func (f *participantFollower) acquirePageSlot(ctx context.Context) (release func(), err error) {
	// An operator's streams of a participant do not take that participant's slots.
	return f.feed.heldPages.AcquireSlot(ctx, access.GetCaller(ctx).GetShareKey()+"\x00"+f.participant)
}

func (f *participantFollower) deliverLiveBatches(ctx context.Context, batches []*pb.LedgerEventBatch) error {
	if len(batches) == 0 {
		return nil
	}
	if err := f.feed.ledger.RecheckReader(ctx, groupclient.QueryTimeout); err != nil {
		return err
	}
	if f.encodesEvents {
		release, err := f.acquirePageSlot(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	return f.deliverBatches(batches...)
}

// deliverPage delivers one page of the history after the cursor. After the last
// page it delivers a batch that reports the position reached.
func (f *participantFollower) deliverPage(ctx context.Context) (isLast bool, err error) {
	ledger := f.feed.ledger
	query := groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: f.participant}) // Only its cursor is used.
	if !f.startsAtTip {
		query.Kind = &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: &pb.ParticipantEventsQuery{
			Participant: f.participant, AfterCursor: f.cursor, Limit: catchUpBatchCount,
		}}
		release, err := f.acquirePageSlot(ctx)
		if err != nil {
			return false, err
		}
		defer release()
	}
	result, readError := ledger.ExecuteQuery(ctx, query)
	if readError != nil {
		return false, readError
	}
	if pb.DecodeCursor(f.cursor).AfterCursor > result.Cursor {
		if err := checkLaterCursor(ctx, ledger, f.cursor, result.Cursor); err != nil {
			return false, err
		}
		result.Cursor = f.cursor
	}
	if err := f.deliverBatches(result.EventBatches...); err != nil || len(result.NextPageToken) > 0 {
		return false, err
	}
	f.cursor, f.startsAtTip = result.Cursor, false
	return true, f.handle(&pb.LedgerEventBatch{Cursor: result.Cursor, TimeMs: result.TimeMs})
}

// checkLaterCursor refuses a cursor above the state machine's stateCursor, unless the ledger's log has it. The state
// machine does not see the entries of elections and exclusions, whose cursors a stream's progress reports.
func checkLaterCursor(ctx context.Context, l *groupclient.Ledger, cursor, stateCursor uint64) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, groupclient.QueryTimeout)
	defer cancel()
	err, errInLog := machine.ErrCursorExpired, errors.New("the log has the cursor")
	if !pb.IsPartialCursor(cursor) {
		err = l.Client.Subscribe(ctx, machine.StreamEvents, cursor, func(uint64, int64, []byte) error { return errInLog })
	}
	switch {
	case errors.Is(err, errInLog):
		return nil
	case errors.Is(err, machine.ErrCursorExpired):
		return pb.NewError(apierror.InvalidArgument, "cursor=%d is beyond the cursor=%d of %s", cursor, stateCursor, l.Name)
	}
	return l.ConvertError(err)
}

// deliverBatches skips the batches that both the history and the feed hold.
func (f *participantFollower) deliverBatches(batches ...*pb.LedgerEventBatch) error {
	for _, batch := range batches {
		if batch.Cursor <= pb.DecodeCursor(f.cursor).AfterCursor {
			continue
		}
		f.cursor = batch.Cursor
		if err := f.handle(batch); err != nil {
			return err
		}
	}
	return nil
}
