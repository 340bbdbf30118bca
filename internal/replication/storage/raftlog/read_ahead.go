package raftlog

import "go.etcd.io/raft/v3/raftpb"

// ReadAhead caches about maxBytes of the entries after afterIndex, so that Entries reads no file for them. It evicts
// those up to afterIndex that earlier calls have cached. Writers wait for one of its reads at a time.
func (l *Log) ReadAhead(afterIndex uint64, maxBytes int64) error {
	var reader entryReader
	for index := afterIndex + 1; maxBytes > 0; index++ {
		entry, batch, err := l.readEarlierEntry(&reader, index)
		if entry == nil {
			return err
		}
		maxBytes -= getChargedBytes(entry.Data)
		if batch.segment != nil {
			l.cacheEarlierEntry(entry, batch, afterIndex)
		}
	}
	return nil
}

// precedesCache reports whether the log has an entry at index that is older than the cache of the last entries.
func (x *entryIndex) precedesCache(index uint64) bool {
	return index > x.baseIndex && index <= x.baseIndex+uint64(x.uncachedCount)
}

// readEarlierEntry returns nil unless index precedes the cache, and the zero extent for an entry that is cached.
func (l *Log) readEarlierEntry(reader *entryReader, index uint64) (*raftpb.Entry, extent, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if !l.index.precedesCache(index) {
		return nil, extent{}, nil
	}
	if cached := l.index.cached[index]; cached != nil {
		return cached, extent{}, nil
	}
	entry, err := reader.readEntry(&l.index, index)
	return entry, l.index.getBatch(index), err
}

// cacheEarlierEntry drops an entry that has been compacted or replaced since it was read from batch.
func (l *Log) cacheEarlierEntry(entry *raftpb.Entry, batch extent, lastEvictedIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	x := &l.index
	if index := entry.GetIndex(); x.precedesCache(index) && x.getBatch(index) == batch {
		x.cacheEntry(entry)
	}
	for index := lastEvictedIndex; x.precedesCache(index) && x.cached[index] != nil; index-- {
		delete(x.cached, index)
	}
}
