// Package extracts caches a ledger's journal on disk, sorted by account, so that reading one account's events does not
// decode everybody else's.
//
// The write path does nothing for it. A span of the journal is cached once queries have spent about as much on its
// blocks as that costs, or at once if it was written slowly.
// The files are never synced, no manifest lists them, and the next start removes them. A failure
// to write or read one changes no answer. See journal/decisions/history-by-account.md.
package extracts

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/history"
)

// Cache implements machine.ExtractReader. It is safe for concurrent use.
type Cache struct {
	history history.Reader
	files   *disk.FileSet
	// wakeUp signals Run that a span is new, due or unreadable.
	wakeUp   chan struct{}
	prefetch prefetchState

	// mutex guards the fields below, and the elements of spans. It is never held during I/O.
	mutex      sync.Mutex
	spans      map[history.SpanID]*spanState
	statistics Statistics
}

// Statistics describes a Cache.
type Statistics struct {
	// StoredBytes is the present size of the files.
	StoredBytes int64
	// MissCount counts the blocks of the journal that were read for lack of extracts, and BuildCount the cached spans.
	MissCount, BuildCount uint64
}

type spanState struct {
	history.Span
	// runs cover a prefix of the span, in order. The slice is replaced and never modified.
	runs []*run
	// missedBytes sums the blocks that queries have read since the last build.
	missedBytes int64
	lastMiss    miss
	// isUsed is set by each read. The next Maintain turns it into usedAtMS.
	isUsed   bool
	usedAtMS int64
	// keptUntilMS is set by Prefetch.
	keptUntilMS int64
	// readError is set if one of runs cannot be read.
	readError error
}

// miss is one read of a whole batch.
type miss struct {
	account     uint32
	cursor      uint64
	blockOffset int64
}

// buildCostFactor is the cost of caching a span, as a multiple of the cost of reading each of its blocks once. Waiting
// until queries have spent that much keeps the total within twice that of the better choice.
const buildCostFactor = 2

func (s *spanState) isDue() bool { return s.missedBytes > buildCostFactor*s.StoredBytes }

// New returns an empty cache of source that keeps its data in files.
func New(source history.Reader, files *disk.FileSet) *Cache {
	return &Cache{history: source, files: files, wakeUp: make(chan struct{}, 1), spans: map[history.SpanID]*spanState{}}
}

// GetStatistics returns the current values.
func (c *Cache) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}

// ReadExtracts implements machine.ExtractReader.
func (c *Cache) ReadExtracts(
	account uint32, afterCursor, lastCursor uint64, visit func(cursor uint64, extract []byte) bool,
) (coverage machine.Coverage) {
	for isDone := false; !isDone; isDone = isDone || afterCursor >= lastCursor {
		location, isStored := c.history.LocateNextRecord(afterCursor)
		if !isStored {
			break
		}
		source := c.acquireRun(location, afterCursor)
		if source == nil {
			break
		}
		err := source.visitExtracts(account, afterCursor, func(cursor uint64, extract []byte) bool {
			if cursor > lastCursor {
				afterCursor, isDone = max(afterCursor, lastCursor), true
			} else {
				afterCursor, isDone = cursor, !visit(cursor, extract)
			}
			return !isDone
		})
		source.file.Release()
		if err != nil {
			isDone = true
			c.recordReadError(location.ID, err)
		} else if !isDone {
			afterCursor = source.lastCursor
		}
		coverage = machine.Coverage{LastCursor: afterCursor, MinTimeMS: source.firstTimeMS}
	}
	return coverage
}

// GetExtract implements machine.ExtractReader.
func (c *Cache) GetExtract(account uint32, cursor uint64) (found []byte) {
	coverage := c.ReadExtracts(account, cursor-1, cursor, func(_ uint64, extract []byte) bool {
		found = bytes.Clone(extract)
		return false
	})
	if coverage == (machine.Coverage{}) {
		c.recordMiss(account, cursor)
	}
	return found
}

// acquireRun returns the unexpired run with the first record after afterCursor and a reference to its file, or nil.
func (c *Cache) acquireRun(location history.Location, afterCursor uint64) *run {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.spans[location.ID]
	if state == nil || state.readError != nil {
		return nil
	}
	index := slices.IndexFunc(state.runs, func(candidate *run) bool { return candidate.lastCursor > afterCursor })
	if index < 0 || state.runs[index].firstTimeMS < location.HorizonMS {
		return nil
	}
	state.isUsed = true
	state.runs[index].file.Retain()
	return state.runs[index]
}

func (c *Cache) recordReadError(id history.SpanID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.spans[id]; state != nil {
		state.readError = err
		wait.NotifyWaiter(c.wakeUp)
	}
}

// openSpanLocked returns the state of span, and marks it as used.
func (c *Cache) openSpanLocked(span history.Span) *spanState {
	state := c.spans[span.ID]
	if state == nil {
		state = new(spanState)
		c.spans[span.ID] = state
		wait.NotifyWaiter(c.wakeUp)
	}
	state.Span, state.isUsed = span, true
	return state
}

func (c *Cache) recordMiss(account uint32, cursor uint64) {
	location, isStored := c.history.LocateNextRecord(cursor - 1)
	if !isStored || location.IsInMemory {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.openSpanLocked(location.Span)
	// A query that reads several batches of one block decodes it once.
	if last := state.lastMiss; last.blockOffset != location.BlockOffset || last.account != account || last.cursor >= cursor {
		state.missedBytes += location.BlockBytes
		c.statistics.MissCount++
	}
	state.lastMiss = miss{account, cursor, location.BlockOffset}
	if state.isDue() {
		wait.NotifyWaiter(c.wakeUp)
	}
}
