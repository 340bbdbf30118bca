package history

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

// idMemtableFactor converts Options.MemtableBytes to a number of IDs. They take three times that size, which saves
// each of them one merge. Only a busy ledger collects as many between two snapshots.
const idMemtableFactor = 16

// maxPendingIDs index slots fit the cache.
const maxPendingIDs = 64

// idStore holds the used IDs, which outlive the keys and the records. It is a
// second log-structured merge tree, with fixed-width entries (journal/decisions/used-ids.md).
type idStore struct {
	// These four fields belong to the applying goroutine. History.mutex guards the others.
	lastFlush  *worker
	prefetcher compact.Prefetcher
	// pending holds the latest puts, which are inserted together so that their cache misses overlap.
	pending []idEntry
	sources idSources
	// memtables and runs are ordered from the oldest to the newest. The last
	// memtable takes the writes; the others are being flushed.
	memtables []*idMemtable
	runs      []*idRun
	// runHorizonMS is to runs what History.tableHorizonMS is to tables.
	runHorizonMS int64
	isMerging    bool
}

// ExpireIDs expires the IDs that were written before horizonMS, from the current
// entry on. The horizon never moves back, and never passes that of the keys and records.
func (h *History) ExpireIDs(horizonMS int64) {
	h.entry.idHorizonMS = max(h.entry.idHorizonMS, min(horizonMS, h.entry.horizonMS))
}

// GetID implements machine.History.
func (h *History) GetID(encoded machine.IDKey) (machine.IDRecord, bool) {
	h.insertPendingIDs()
	key := newIDKey(encoded)
	if !h.getIDSources().mayContain(key) {
		return machine.IDRecord{}, false
	}
	found, isFound, _ := h.findID(key) // EndEntry reports the failure.
	return getLiveRecord(&found, isFound, h.entry.idHorizonMS)
}

// PrefetchIDs implements machine.History.
func (h *History) PrefetchIDs(keys []machine.IDKey) {
	prefetcher, sources := &h.ids.prefetcher, h.getIDSources()
	for index := range keys {
		key := newIDKey(keys[index])
		for _, source := range sources.memtables {
			source.index.Prefetch(prefetcher, key.getHash())
		}
		for _, source := range sources.filters {
			compact.Prefetch(prefetcher, source.getBlock(key.getProbe()))
		}
	}
	prefetcher.Flush()
}

// GetID implements machine.HistoryReader.
func (r Reader) GetID(key machine.IDKey) (record machine.IDRecord, isFound bool, err error) {
	h := r.history
	found, isFound, err := h.findID(newIDKey(key))
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	record, isFound = getLiveRecord(&found, isFound, h.applied.idHorizonMS)
	return record, isFound, err
}

func getLiveRecord(entry *idEntry, isFound bool, horizonMS int64) (machine.IDRecord, bool) {
	if !isFound || machine.IsIDExpired(entry.second, horizonMS) {
		return machine.IDRecord{}, false
	}
	return entry.getRecord(), true
}

// PutID implements machine.History.
func (h *History) PutID(key machine.IDKey, record machine.IDRecord) {
	ids := &h.ids
	ids.pending = append(ids.pending, idEntry{})
	ids.pending[len(ids.pending)-1].setFields(newIDKey(key), record, h.entry.timeMS)
	if len(ids.pending) >= min(maxPendingIDs, h.getIDMemtableCapacity()) {
		h.insertPendingIDs()
	}
}

func (h *History) insertPendingIDs() {
	ids := &h.ids
	pending := ids.pending
	ids.pending = pending[:0]
	if len(pending) == 0 || h.getFailure() != nil {
		return
	}
	h.mutex.Lock()
	active := ids.memtables[len(ids.memtables)-1]
	if count := len(active.entries); count+len(pending) > cap(active.entries) {
		// The small steps of append would copy each entry four times.
		active.entries = append(make([]idEntry, 0, min(2*count, h.getIDMemtableCapacity())+maxPendingIDs), active.entries...)
	}
	for index := range pending {
		active.index.Prefetch(&ids.prefetcher, pending[index].key.getHash())
	}
	compact.PrefetchRange(&ids.prefetcher, active.entries, len(active.entries), len(active.entries)+len(pending))
	ids.prefetcher.Flush()
	for index := range pending {
		active.putEntry(&pending[index])
	}
	h.mutex.Unlock()
	if len(active.entries) >= h.getIDMemtableCapacity() {
		// This bounds the memtables if the disk is slower than the writes.
		h.ids.lastFlush.waitUntilDone()
		h.startIDFlush(nil)
	}
}

func (h *History) getIDMemtableCapacity() int {
	return max(h.options.MemtableBytes/idMemtableFactor, 1)
}

// findID returns the newest version of key, expired or not.
func (h *History) findID(key idKey) (found idEntry, isFound bool, err error) {
	var buffer [4]*idRun
	found, isFound, candidates := h.searchIDMemory(key, buffer[:0])
	for _, candidate := range candidates {
		if !isFound && err == nil {
			found, isFound, err = candidate.findEntry(key)
		}
		candidate.file.Release()
	}
	_ = h.recordFailure(err)
	if err := h.getFailure(); err != nil {
		return idEntry{}, false, err
	}
	return found, isFound, nil
}

// searchIDMemory returns the entry from a memtable, or else appends the runs
// whose filters match to candidates, newest first and retained.
func (h *History) searchIDMemory(key idKey, candidates []*idRun) (idEntry, bool, []*idRun) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	hash := key.getHash()
	for _, source := range slices.Backward(h.ids.memtables) {
		if found := source.findEntry(key, hash); found != nil {
			return *found, true, nil
		}
	}
	// Most filters are ruled out by three words. This loop has no branch on them, so its cache misses overlap.
	keyProbe, runs := key.getProbe(), h.ids.runs
	for len(runs) > 0 {
		batch := runs[max(len(runs)-64, 0):]
		runs = runs[:len(runs)-len(batch)]
		var matches uint64
		for _, source := range batch {
			matches = matches<<1 | source.filter.testFirstWords(keyProbe)
		}
		for index := len(batch) - 1; matches != 0; index, matches = index-1, matches>>1 {
			if source := batch[index]; matches&1 != 0 && source.filter.mayContain(keyProbe) {
				source.file.Retain()
				candidates = append(candidates, source)
			}
		}
	}
	return idEntry{}, false, candidates
}
