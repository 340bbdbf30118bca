package memberload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var errLedgerRead = errors.New("the ledger's stream has passed every member's cursor")

// eventDigest depends on a sequence of events and on their order.
type eventDigest struct {
	count int64
	hash  uint64
}

// addEvent uses only fields that identify the event, and that its parties see as the operator does.
func (d *eventDigest) addEvent(cursor uint64, event *pb.LedgerEvent) {
	const multiplier = 0x9e3779b97f4a7c15
	change, leg := event.GetObligation(), event.GetLeg()
	for _, value := range [...]uint64{
		cursor, uint64(event.TimeMs), xxhash.Sum64String(event.GetTransfer().GetRequestId()),
		xxhash.Sum64String(change.GetObligation().GetId()), uint64(change.GetAction()),
		xxhash.Sum64(leg.GetTerms().GetHashlock()), uint64(leg.GetStatus().GetLegIndex()), uint64(leg.GetStatus().GetState()),
	} {
		d.hash = (d.hash ^ d.hash>>32 ^ value) * multiplier
	}
	d.count++
}

// streamRecord describes what one member has received of one ledger, after firstCursor and up to lastCursor.
type streamRecord struct {
	firstCursor uint64
	lastCursor  atomic.Uint64
	// expected is computed from the ledger's own stream.
	received, expected eventDigest
}

func (r *streamRecord) addBatch(batch *pb.LedgerEventBatch) {
	if r.lastCursor.Swap(batch.Cursor) == 0 {
		r.firstCursor = batch.Cursor
	}
	for _, event := range batch.Events {
		r.received.addEvent(batch.Cursor, event)
	}
}

// ReadEventCursors returns the cursor of each ledger's latest event, indexed by ledger - 1.
func ReadEventCursors(ctx context.Context, operator *client.Client) (cursors []uint64, _ error) {
	// The status leaves out a ledger that takes over a second to answer, as one may under load.
	for ctx.Err() == nil {
		status, err := operator.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
		if err != nil {
			return nil, fmt.Errorf("read the ledgers' cursors: %w", err)
		}
		cursors = nil
		for _, ledger := range status.Ledgers {
			if ledger.Status != nil {
				cursors = append(cursors, ledger.Status.EventCursor)
			}
		}
		if len(cursors) == len(status.Ledgers) {
			break
		}
	}
	return cursors, ctx.Err()
}

func (w *worker) verifyEvents(ctx context.Context) (Result, error) {
	cursors, err := ReadEventCursors(ctx, w.operator)
	if err != nil {
		return Result{}, err
	}
	lateMemberCount := w.waitForCursors(ctx, cursors).LateMemberCount
	w.stopStreams()
	w.streams.Wait()
	ledgers, ctx := errgroup.WithContext(ctx)
	for index := range cursors {
		ledgers.Go(func() error { return w.computeExpectedEvents(ctx, index) })
	}
	if err := ledgers.Wait(); err != nil {
		return Result{}, err
	}
	result := w.result
	result.LateMemberCount = lateMemberCount
	for _, checked := range w.members {
		checked.addVerdict(&result)
	}
	return result, nil
}

func (m *member) addVerdict(result *Result) {
	result.MissingPostCount += max(m.acknowledgedPostCount.Load()-m.postedEventCount, 0)
	for index := range m.records {
		record := &m.records[index]
		result.EventCount += record.received.count
		if record.received != record.expected {
			result.WrongStreamCount++
		}
	}
}

// computeExpectedEvents reads the stream of the ledger with index, which shares no state with the members' streams.
func (w *worker) computeExpectedEvents(ctx context.Context, index int) error {
	firstCursor, lastCursor := uint64(math.MaxUint64), uint64(0)
	for _, checked := range w.members {
		record := &checked.records[index]
		firstCursor, lastCursor = min(firstCursor, record.firstCursor), max(lastCursor, record.lastCursor.Load())
	}
	request := &pb.StreamLedgerEventsRequest{Ledger: uint32(index + 1), AfterCursor: firstCursor}
	err := w.operator.FollowLedger(ctx, request, func(batch *pb.LedgerEventBatch) error {
		w.expectBatch(batch)
		if batch.Cursor >= lastCursor {
			return errLedgerRead
		}
		return nil
	})
	if errors.Is(err, errLedgerRead) {
		return nil
	}
	return fmt.Errorf("read the events of ledger=%d: %w", index+1, err)
}

func (w *worker) expectBatch(batch *pb.LedgerEventBatch) {
	for _, event := range batch.Events {
		first, second := event.GetParties()
		for _, name := range [...]string{first, second} {
			if party := w.members[name]; party != nil {
				record := &party.records[batch.Ledger-1]
				if record.firstCursor < batch.Cursor && batch.Cursor <= record.lastCursor.Load() {
					record.expected.addEvent(batch.Cursor, event)
				}
			}
		}
	}
}
