package streams

import (
	"context"
	"errors"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// historyPageBatchCount is the maximum number of batches in one read of a ledger's history.
	historyPageBatchCount = 500
	// maxHistoryReads bounds a gateway's reads of one ledger's history. Further streams wait for their turn without a
	// timeout, so that thousands which arrive together do not all exceed that of a query.
	maxHistoryReads = 128
)

// readHistoryPage returns participant's next batches after cursor. The last page ends with a batch without events,
// which reports the position of a linearizable read.
func (f *eventFeed) readHistoryPage(
	ctx context.Context, participant string, cursor uint64,
) (batches []*eventBatch, isLast bool, _ error) {
	select {
	case f.historyReads <- struct{}{}:
		defer func() { <-f.historyReads }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	f.shared.metrics.historyPages.Inc()
	query := &pb.ParticipantEventsQuery{Participant: participant, AfterCursor: cursor, Limit: historyPageBatchCount}
	result, err := f.ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}})
	if err != nil {
		return nil, false, err
	}
	if pb.DecodeCursor(cursor).AfterCursor > result.Cursor {
		if err := checkLaterCursor(ctx, f.ledger, cursor, result.Cursor); err != nil {
			return nil, false, err
		}
		result.Cursor = cursor
	}
	nextCursor := result.Cursor
	if len(result.EventBatches) > 0 {
		nextCursor = result.EventBatches[0].Cursor
	}
	if err := checkResumedBatch(f.ledger.Name, cursor, nextCursor); err != nil {
		return nil, false, err
	}
	for _, source := range result.EventBatches {
		batch := &eventBatch{cursor: source.Cursor}
		for _, event := range source.Events {
			batch.addEvent(event, participant)
		}
		batch.timeMS, batches = source.TimeMs, append(batches, batch)
	}
	if len(result.NextPageToken) > 0 {
		return batches, false, nil
	}
	return append(batches, &eventBatch{cursor: result.Cursor, timeMS: result.TimeMs}), true, nil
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
