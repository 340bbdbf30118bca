package extracts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/history"
	"github.com/cervane/cervane/internal/settlement/journal"
)

const (
	// runBytes of batches end a run. It bounds the memory of a build, which is about 2.5 times as much.
	runBytes = 48 << 20
	// A span that no query has used for idleTimeout is dropped.
	idleTimeout = time.Hour
	// The files take at most 1/freeSpaceDivisor of the disk's free space, so they shrink as any other data grows.
	freeSpaceDivisor = 8
	// maintenanceInterval separates the checks of those limits, unless the cache is empty.
	maintenanceInterval = time.Second
	// expansionFactor estimates the size of a span's runs from its own.
	expansionFactor = 10
)

// Run calls Maintain and Prefetch whenever they are needed, until ctx ends. It passes each failure to report.
// isReader tells whether clients send members' reads to this replica.
func (c *Cache) Run(ctx context.Context, isReader func() bool, report func(error)) {
	prefetchTicker := time.NewTicker(prefetchInterval)
	defer prefetchTicker.Stop()
	for err := c.Prefetch(ctx, time.Now().UnixMilli(), false); ctx.Err() == nil; {
		if err != nil {
			report(err)
		}
		var nextCheck <-chan time.Time
		if len(c.listSpans()) > 0 {
			nextCheck = time.After(maintenanceInterval)
		}
		select {
		case <-prefetchTicker.C:
			err = c.Prefetch(ctx, time.Now().UnixMilli(), isReader())
			continue
		case <-c.wakeUp:
		case <-nextCheck:
		case <-ctx.Done():
			return
		}
		err = c.Maintain(ctx, time.Now().UnixMilli())
	}
}

func (c *Cache) getMaxBytes() (int64, error) {
	freeBytes, err := c.files.GetFreeBytes()
	if err != nil {
		return 0, fmt.Errorf("read the free space for extracts: %w", err)
	}
	return int64(freeBytes / freeSpaceDivisor), nil
}

// Maintain drops the spans that are obsolete or exceed the limits, and builds one that is due, on the calling goroutine.
// Calls must not overlap. A span whose build or read has failed becomes due again like a new one.
func (c *Cache) Maintain(ctx context.Context, timeMS int64) error {
	c.mutex.Lock()
	for _, state := range c.spans {
		if state.isUsed {
			state.usedAtMS, state.isUsed = timeMS, false
		}
	}
	c.mutex.Unlock()
	maxBytes, err := c.getMaxBytes()
	if err != nil {
		return err
	}
	var due *spanState
	for _, state := range c.listSpans() {
		location, isStored := c.history.LocateNextRecord(state.AfterCursor)
		isObsolete := !isStored || location.ID != state.ID || len(state.runs) > 0 &&
			state.runs[len(state.runs)-1].firstTimeMS < location.HorizonMS
		switch {
		case isObsolete || state.readError != nil || timeMS > max(state.usedAtMS+idleTimeout.Milliseconds(), state.keptUntilMS) ||
			len(state.runs) > 0 && c.GetStatistics().StoredBytes > maxBytes:
			c.dropSpan(state.ID)
			err = errors.Join(err, state.readError)
		case state.isDue() && expansionFactor*location.StoredBytes <= maxBytes:
			due, state.Span = state, location.Span
		}
	}
	if due != nil {
		err = errors.Join(err, c.buildSpan(ctx, due.Span, nil))
	}
	return err
}

// listSpans returns a copy of each span, the least recently used first.
func (c *Cache) listSpans() (copies []*spanState) {
	c.mutex.Lock()
	for _, state := range c.spans {
		copies = append(copies, new(*state))
	}
	c.mutex.Unlock()
	slices.SortFunc(copies, func(left, right *spanState) int {
		return cmp.Or(cmp.Compare(left.usedAtMS, right.usedAtMS), cmp.Compare(left.AfterCursor, right.AfterCursor))
	})
	return copies
}

// IsBuildDue reports whether queries have read enough of some span to cache it.
func (c *Cache) IsBuildDue() bool { return slices.ContainsFunc(c.listSpans(), (*spanState).isDue) }

// Close removes the files. Run and Maintain must have returned.
func (c *Cache) Close() {
	for _, state := range c.listSpans() {
		c.dropSpan(state.ID)
	}
}

func (c *Cache) dropSpan(id history.SpanID) {
	c.mutex.Lock()
	dropped := c.spans[id].runs
	delete(c.spans, id)
	c.statistics.StoredBytes -= sumRunBytes(dropped)
	c.mutex.Unlock()
	releaseRuns(dropped)
}

// buildSpan replaces the runs of span that follow kept, which are all of them or none.
func (c *Cache) buildSpan(ctx context.Context, span history.Span, kept []*run) error {
	if len(kept) > 0 {
		span.AfterCursor = kept[len(kept)-1].lastCursor
	}
	if span.AfterCursor >= span.LastCursor {
		return nil
	}
	built, err := c.writeRuns(ctx, span)
	if err != nil {
		releaseRuns(built)
		c.dropSpan(span.ID)
		if errors.Is(err, machine.ErrCursorExpired) {
			return nil
		}
		return fmt.Errorf("build the extracts from after_cursor=%d to cursor=%d: %w", span.AfterCursor, span.LastCursor, err)
	}
	c.mutex.Lock()
	state := c.spans[span.ID]
	replaced := state.runs[len(kept):]
	state.runs, state.missedBytes, state.isUsed = slices.Concat(kept, built), 0, true
	c.statistics.StoredBytes += sumRunBytes(built) - sumRunBytes(replaced)
	c.statistics.BuildCount++
	c.mutex.Unlock()
	releaseRuns(replaced)
	// Another span may be due, and the limit may be exceeded.
	wait.NotifyWaiter(c.wakeUp)
	return nil
}

// writeRuns also returns the runs that precede a failure.
func (c *Cache) writeRuns(ctx context.Context, span history.Span) (built []*run, err error) {
	var splitter journal.Splitter
	next, batchBytes := &run{afterCursor: span.AfterCursor}, 0
	addBatch := func(cursor uint64, timeMS int64, batch []byte) error {
		if len(batch) > journal.MaxSplitBytes {
			return fmt.Errorf("cursor=%d has size=%d, expected at most %d", cursor, len(batch), journal.MaxSplitBytes)
		}
		if next.lastCursor == 0 {
			next.firstTimeMS = timeMS
		}
		next.lastCursor, batchBytes = cursor, batchBytes+len(batch)
		if err := splitter.AddBatch(cursor, batch); err != nil || batchBytes < runBytes && cursor < span.LastCursor {
			return err
		}
		if err := writeRun(c.files, next, &splitter); err != nil {
			return err
		}
		built, next, batchBytes = append(built, next), &run{afterCursor: cursor}, 0
		return nil
	}
	readError := c.history.ReadTimedRecords(machine.StreamEvents, span.AfterCursor,
		func(cursor uint64, timeMS int64, batch []byte) bool {
			err = cmp.Or(ctx.Err(), addBatch(cursor, timeMS, batch))
			return err == nil && cursor < span.LastCursor
		})
	return built, cmp.Or(readError, err)
}

func sumRunBytes(runs []*run) (total int64) {
	for _, summed := range runs {
		total += summed.file.GetSize()
	}
	return total
}

func releaseRuns(runs []*run) {
	for _, released := range runs {
		released.file.Release()
	}
}
