package debts

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
)

// IDLookup finds the open obligations of several IDs, with overlapping cache misses. The zero value is ready.
type IDLookup struct {
	prefetcher compact.Prefetcher
	idHashes   []uint64
}

// FindObligations yields each of ids that debtor has open in partition, in order.
func (l *IDLookup) FindObligations(partition *Partition, debtor int32, ids []string) iter.Seq2[string, Ref] {
	l.idHashes = l.idHashes[:0]
	for index, id := range ids {
		l.idHashes = append(l.idHashes, compact.HashString(id))
		partition.obligations.index.Prefetch(&l.prefetcher, CombineIDHash(debtor, l.idHashes[index]))
	}
	l.prefetcher.Flush()
	return func(yield func(string, Ref) bool) {
		for index, id := range ids {
			if found, isFound := partition.FindHashedObligation(debtor, id, l.idHashes[index]); isFound && !yield(id, found) {
				return
			}
		}
	}
}
