package streams

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
)

// The members of a gateway that has failed arrive with cursors from before this gateway's subscription, if it had no
// streams until then. One read of those records replaces a query for each member and ledger.
const (
	// minBackfillFollowers is the number of followers below which their own queries cost less than a backfill.
	minBackfillFollowers = 32
	// maxBackfillEntries is more than a minute of a busy ledger's log, and less than maxCursorStep.
	maxBackfillEntries = 1 << 14
	// backfillStepEntries is the number of log entries in one read.
	backfillStepEntries = 256
)

var (
	errBackfillComplete = errors.New("the backfill has reached the window")
	errBackfillTooLarge = errors.New("the backfill exceeds the window's size")
)

type windowBackfill struct {
	// slot is held by the one follower that reads.
	slot      chan struct{}
	hasFailed atomic.Bool
}

// getBackfillEnd returns the window's startCursor, and whether a backfill could move that to cursor.
func (s *feedSubscription) getBackfillEnd(cursor uint64) (startCursor uint64, isUseful bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Only the ledger knows whether the events since genesis, which has cursor 0, are complete.
	return s.window.startCursor, cursor != 0 && cursor < s.window.startCursor &&
		s.initialCursor-cursor <= maxBackfillEntries && !s.window.hasEvicted && !s.backfill.hasFailed.Load()
}

// backfillWindow tries to add the records after cursor to the window.
func (s *feedSubscription) backfillWindow(ctx context.Context, cursor uint64) {
	if _, isUseful := s.getBackfillEnd(cursor); !isUseful {
		return
	}
	select {
	case s.backfill.slot <- struct{}{}:
		defer func() { <-s.backfill.slot }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		endCursor, isUseful := s.getBackfillEnd(cursor)
		if !isUseful {
			return
		}
		if err := s.prependRecords(ctx, endCursor); err != nil && ctx.Err() == nil {
			s.backfill.hasFailed.Store(true)
		}
	}
}

// prependRecords adds the backfillStepEntries entries up to endCursor, at which the window starts.
func (s *feedSubscription) prependRecords(ctx context.Context, endCursor uint64) error {
	ctx, cancel := context.WithTimeout(ctx, groupclient.QueryTimeout)
	defer cancel()
	startCursor := max(endCursor, backfillStepEntries+1) - backfillStepEntries
	var records []journalRecord
	var renderer eventRenderer
	byteCount := 0
	err := s.ledger.Client.Subscribe(ctx, machine.StreamEvents, startCursor, func(cursor uint64, _ int64, data []byte) error {
		if len(data) > 0 && cursor <= endCursor {
			records, byteCount = append(records, journalRecord{cursor: cursor, data: data}), byteCount+len(data)
			if err := s.ledger.Names.PrepareRenderer(ctx, &renderer.Renderer, data); err != nil {
				return err
			}
		}
		switch {
		case byteCount > minWindowBytes:
			return errBackfillTooLarge
		case cursor >= endCursor:
			return errBackfillComplete
		}
		return nil
	})
	if !errors.Is(err, errBackfillComplete) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window.hasEvicted {
		return errBackfillTooLarge
	}
	// The table of names only grows, so the longer one covers every record.
	if renderer.Names.GetCount() > s.accounts.names.GetCount() {
		s.accounts.names = renderer.Names
	}
	s.window.prependRecords(startCursor, records)
	s.window.evictRecords(getWindowLimit(len(s.listeners)))
	return nil
}
