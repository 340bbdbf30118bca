package history

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

// screenedBlockCount blocks are prefetched together, from as few filters as possible. Blocks of many filters for each
// key took three times as long; see journal/decisions/merge-bytes.md.
const screenedBlockCount = 256

// idSources covers every used ID, so that the applying goroutine can rule out a key without History.mutex. A lock
// would wait for all of its outstanding stores. Flushes and merges only move IDs, so the lists stay complete until that
// goroutine adds a memtable.
type idSources struct {
	// memtables is empty if the lists must be read again.
	memtables []*idMemtable
	filters   []filter
}

func (h *History) getIDSources() *idSources {
	sources := &h.ids.sources
	if len(sources.memtables) == 0 {
		h.mutex.RLock()
		sources.memtables = append(sources.memtables, h.ids.memtables...)
		for _, run := range h.ids.runs {
			sources.filters = append(sources.filters, run.filter)
		}
		h.mutex.RUnlock()
	}
	return sources
}

func (s *idSources) clearLists() {
	clear(s.memtables)
	clear(s.filters)
	s.memtables, s.filters = s.memtables[:0], s.filters[:0]
}

// mayContain is false only if key has no record.
func (s *idSources) mayContain(key idKey) bool {
	hash, keyProbe := key.getHash(), key.getProbe()
	for _, source := range s.memtables {
		if source.index.FindFirst(hash) != compact.None {
			return true
		}
	}
	for _, source := range s.filters {
		if source.mayContain(keyProbe) {
			return true
		}
	}
	return false
}

// ScreenIDs implements machine.History. It reads no file, and holds the lock only for the memtables, because a
// PutID that meets it puts the applying goroutine to sleep.
func (h *History) ScreenIDs(keys []machine.IDKey, mayBeUsed []bool) {
	prefetcher := new(compact.Prefetcher)
	runs := h.screenMemtables(keys, mayBeUsed, prefetcher)
	for first := 0; first < len(keys); first += screenedBlockCount {
		batch := keys[first:min(first+screenedBlockCount, len(keys))]
		for group := range slices.Chunk(runs, screenedBlockCount/len(batch)) {
			screenRuns(group, batch, mayBeUsed[first:], prefetcher)
		}
	}
}

// screenRuns sets the element of mayBeUsed for each key that a filter of runs may contain.
func screenRuns(runs []*idRun, keys []machine.IDKey, mayBeUsed []bool, prefetcher *compact.Prefetcher) {
	for _, run := range runs {
		source := run.filter
		for index := range keys {
			compact.Prefetch(prefetcher, source.getBlock(newIDKey(keys[index]).getProbe()))
		}
	}
	prefetcher.Flush()
	for _, run := range runs {
		source := run.filter
		for index := range keys {
			if keyProbe := newIDKey(keys[index]).getProbe(); source.testFirstWords(keyProbe) != 0 && source.mayContain(keyProbe) {
				mayBeUsed[index] = true
			}
		}
	}
}

// ScreenIDs implements machine.IDScreener.
func (r Reader) ScreenIDs(keys []machine.IDKey, mayBeUsed []bool) {
	r.history.ScreenIDs(keys, mayBeUsed)
}

// screenMemtables sets mayBeUsed from the memtables, and returns the runs that hold every other ID.
func (h *History) screenMemtables(keys []machine.IDKey, mayBeUsed []bool, prefetcher *compact.Prefetcher) []*idRun {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	clear(mayBeUsed[:len(keys)])
	for _, source := range h.ids.memtables {
		for _, key := range keys {
			source.index.Prefetch(prefetcher, newIDKey(key).getHash())
		}
		prefetcher.Flush()
		for index, key := range keys {
			if source.index.FindFirst(newIDKey(key).getHash()) != compact.None {
				mayBeUsed[index] = true
			}
		}
	}
	return slices.Clone(h.ids.runs)
}
