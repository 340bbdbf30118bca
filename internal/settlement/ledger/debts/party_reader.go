package debts

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
)

// obligationReader is a table of obligations, or a view of it.
type obligationReader interface {
	Get(index int32) *Obligation
	Prefetch(prefetcher *compact.Prefetcher, index int32)
}

// PartyReader reads the open obligations of one account through its pairs.
type PartyReader struct {
	number     int32
	partitions [PartitionCount]partitionReader
	accounts   accounts.NameSource
}

// partitionReader is the part of a PartyReader for one partition.
type partitionReader struct {
	firstPairs  [SideCount]int32
	pairs       interface{ Get(int32) *Pair }
	obligations obligationReader
}

// NewPartyReader returns a reader of the present state of the account with number.
func (t *Table) NewPartyReader(number int32, names accounts.NameSource) *PartyReader {
	reader := &PartyReader{number: number, accounts: names}
	for index := range t.partitions {
		source := &t.partitions[index]
		firstPairs := [SideCount]int32{compact.None, source.getPairList(number, SideCreditor).getFirst()}
		if index == GetPartitionNumber(number) {
			firstPairs[SideDebtor] = source.getPairList(number, SideDebtor).getFirst()
		}
		reader.partitions[index] = partitionReader{firstPairs, &source.pairs.records, &source.obligations.records}
	}
	return reader
}

// UseViews makes a new reader read captures of its state, so that the table may change.
func (r *PartyReader) UseViews(obligations *View, pairs PairView, names accounts.NameSource) {
	r.accounts = names
	for index := range r.partitions {
		r.partitions[index].pairs, r.partitions[index].obligations = pairs[index], obligations[index].records
	}
}

// GetName returns the name of an account.
func (r *PartyReader) GetName(number int32) string { return r.accounts.GetName(number) }

// VisitPair calls visit for each obligation with other in which the account is on side.
func (r *PartyReader) VisitPair(other Counterparty, side int, visit func(*Obligation)) {
	if other.Pairs[side] == compact.None {
		return
	}
	partition := r.getPartition([SideCount]int32{r.number, other.Number}[side])
	source := partition.pairs.Get(other.Pairs[side])
	partition.visitTree(source.nettableRoot, visit)
	partition.visitTree(source.otherRoot, visit)
}

func (r *partitionReader) visitTree(root int32, visit func(*Obligation)) {
	for root != compact.None {
		node := r.obligations.Get(root)
		visit(node)
		r.visitTree(node.children[childOlder], visit)
		root = node.children[childNewer]
	}
}

// getPartition takes the debtor of a pair.
func (r *PartyReader) getPartition(debtor int32) *partitionReader {
	return &r.partitions[GetPartitionNumber(debtor)]
}

// HasMoreThan reports whether the account has more than limit open obligations. It reads at most that many.
func (r *PartyReader) HasMoreThan(limit int) bool {
	for side := range SideCount {
		for range r.ListObligations(side) {
			limit--
			if limit < 0 {
				return true
			}
		}
	}
	return false
}

// ListObligations yields the obligations in which the account is on side, in no fixed order.
func (r *PartyReader) ListObligations(side int) iter.Seq[*Obligation] {
	return func(yield func(*Obligation) bool) {
		for number := range r.partitions {
			for source := range r.partitions[number].listObligations(side) {
				if !yield(source) {
					return
				}
			}
		}
	}
}

func (r *partitionReader) listObligations(side int) iter.Seq[*Obligation] {
	return func(yield func(*Obligation) bool) {
		// A queue of the trees' nodes, filled a batch at a time, lets their cache misses overlap.
		var prefetcher compact.Prefetcher
		var queue compact.Queue[int32]
		pushNodes := func(indexes ...int32) {
			for _, index := range indexes {
				if index != compact.None {
					queue.Push(index)
					r.obligations.Prefetch(&prefetcher, index)
				}
			}
		}
		for next := r.firstPairs[side]; next != compact.None || queue.GetLength() > 0; {
			for next != compact.None && queue.GetLength() < prefetchBatchSize {
				source := r.pairs.Get(next)
				pushNodes(source.nettableRoot, source.otherRoot)
				next = source.links[side].next
			}
			prefetcher.Flush()
			for range min(queue.GetLength(), prefetchBatchSize) {
				node := r.obligations.Get(queue.Pop())
				pushNodes(node.children[:]...)
				if !yield(node) {
					return
				}
			}
		}
	}
}
