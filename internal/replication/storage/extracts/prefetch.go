package extracts

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/replication/storage/history"
)

// A replica that serves members' reads caches new history before anybody asks, so that the first reader is as cheap as
// the others. That writes nine times the history, so it skips what arrives faster than maxPrefetchBytesPerMS, which is
// above the required peak. See journal/decisions/history-by-account.md.
const (
	prefetchInterval      = 10 * time.Second
	maxPrefetchBytesPerMS = 128
	// maxPrefetchCreditMS of a slower rate pay for a burst, such as an import.
	maxPrefetchCreditMS = 120_000
	// A span is cached in runsPerSpan steps. The stream's tail in memory covers about one.
	runsPerSpan = 16
	// prefetchRetention replaces idleTimeout for a span that was cached ahead of its readers.
	prefetchRetention = 24 * time.Hour
)

// prefetchState belongs to the goroutine that calls Maintain.
type prefetchState struct {
	// The records up to cursor were cached or skipped at timeMS.
	cursor uint64
	timeMS int64
}

// Prefetch caches the history that has been stored since its last call, or skips it unless isReader. It must not
// overlap Maintain.
func (c *Cache) Prefetch(ctx context.Context, timeMS int64, isReader bool) error {
	var locations []history.Location
	var newBytes int64
	for cursor := c.prefetch.cursor; isReader && c.prefetch.timeMS != 0; {
		location, isStored := c.history.LocateNextRecord(cursor)
		if !isStored || !location.IsColumnarJournal {
			break
		}
		locations, cursor, newBytes = append(locations, location), location.LastCursor, newBytes+location.RemainingBytes
	}
	if len(locations) == 1 && newBytes < c.history.GetSpanBytes()/runsPerSpan {
		return nil
	}
	creditBytes := maxPrefetchBytesPerMS * min(timeMS-c.prefetch.timeMS, maxPrefetchCreditMS)
	if len(locations) == 0 {
		if cursor := c.history.GetStoredCursor(); cursor != c.prefetch.cursor || c.prefetch.timeMS == 0 {
			c.prefetch = prefetchState{cursor: cursor, timeMS: timeMS}
		}
		return nil
	}
	c.prefetch = prefetchState{cursor: locations[len(locations)-1].LastCursor, timeMS: timeMS}
	if newBytes > creditBytes {
		return nil
	}
	return c.extendSpans(ctx, locations, timeMS)
}

// extendSpans leaves half of the cache's space to the spans that queries have asked for.
func (c *Cache) extendSpans(ctx context.Context, locations []history.Location, timeMS int64) error {
	maxBytes, err := c.getMaxBytes()
	for _, location := range locations {
		if err != nil || c.GetStatistics().StoredBytes+expansionFactor*location.StoredBytes > maxBytes/2 {
			break
		}
		c.mutex.Lock()
		state := c.openSpanLocked(location.Span)
		state.keptUntilMS = timeMS + prefetchRetention.Milliseconds()
		kept := state.runs
		c.mutex.Unlock()
		err = c.buildSpan(ctx, location.Span, kept)
	}
	if err != nil {
		return fmt.Errorf("prefetch: %w", err)
	}
	return nil
}
