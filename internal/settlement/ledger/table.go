package ledger

import "github.com/cervane/cervane/internal/base/compact"

// table is a list with a hash index. Unlike a map, it keeps insertion order
// and can load the entries for a batch of keys ahead of their use.
type table[T any] struct {
	ordered []*T
	index   compact.HashIndex
}

func (t *table[T]) addEntry(hash uint64, entry *T) {
	t.index.Insert(hash, int32(len(t.ordered)))
	t.ordered = append(t.ordered, entry)
}

// prefetchEntries loads the likely entry of each hash, and appends it to entries.
// Each level of indirection is loaded for all hashes at once.
func (t *table[T]) prefetchEntries(prefetcher *compact.Prefetcher, hashes []uint64, entries []*T) []*T {
	for _, hash := range hashes {
		t.index.Prefetch(prefetcher, hash)
	}
	prefetcher.Flush()
	for _, hash := range hashes {
		if position := t.index.FindFirst(hash); position != compact.None {
			entries = append(entries, t.ordered[position])
		}
	}
	return entries
}
