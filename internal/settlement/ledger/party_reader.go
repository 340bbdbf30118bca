package ledger

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

// maxInlineObligations bounds a read between two entries to a fraction of a millisecond.
const maxInlineObligations = 1000

// obligationReader is a table of obligations, or a view of it.
type obligationReader interface {
	Get(index int32) *obligation
	Prefetch(prefetcher *compact.Prefetcher, index int32)
}

// partyReader reads the open obligations of one account through its pairs.
type partyReader struct {
	ledger     uint32
	number     int32
	partitions [partitionCount]partitionReader
	accounts   interface{ getName(int32) string }
}

// partitionReader is the part of a partyReader for one partition.
type partitionReader struct {
	firstPairs  [sideCount]int32
	pairs       interface{ Get(int32) *pair }
	obligations obligationReader
	texts       interface{ Get(compact.Text) []byte }
}

// readParty calls read for the account with number: at once if that has few open
// obligations, and otherwise in the returned step, on a capture of the present state.
func (l *Ledger) readParty(number int32, read func(*partyReader)) historyStep {
	reader := &partyReader{ledger: l.config.ID, number: number, accounts: &l.accounts}
	for partition := range reader.partitions {
		debts := &l.debts.partitions[partition]
		firstPairs := [sideCount]int32{compact.None, debts.getPairList(number, sideCreditor).getFirst()}
		if partition == getPartitionNumber(number) {
			firstPairs[sideDebtor] = debts.getPairList(number, sideDebtor).getFirst()
		}
		reader.partitions[partition] = partitionReader{
			firstPairs, &debts.pairs.records, &debts.obligations.records, &debts.obligations.texts,
		}
	}
	if !reader.hasMoreThan(maxInlineObligations) {
		read(reader)
		return func(machine.HistoryReader) error { return nil }
	}
	state, pairs := l.captureOpenState(), l.debts.capturePairs()
	reader.accounts = state.accounts
	for partition, view := range state.obligations {
		firstPairs := reader.partitions[partition].firstPairs
		reader.partitions[partition] = partitionReader{firstPairs, pairs[partition], view.records, view.texts}
	}
	return func(history machine.HistoryReader) error {
		defer state.releaseViews()
		defer pairs.releaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		read(reader)
		return nil
	}
}

// getPartition takes the debtor of a pair.
func (r *partyReader) getPartition(debtor int32) *partitionReader {
	return &r.partitions[getPartitionNumber(debtor)]
}

func (r *partyReader) hasMoreThan(limit int) bool {
	for side := range sideCount {
		for range r.listObligations(side) {
			limit--
			if limit < 0 {
				return true
			}
		}
	}
	return false
}

// listObligations yields the obligations in which the account is on side, in no fixed order.
func (r *partyReader) listObligations(side int) iter.Seq[*obligation] {
	return func(yield func(*obligation) bool) {
		for number := range r.partitions {
			for source := range r.partitions[number].listObligations(side) {
				if !yield(source) {
					return
				}
			}
		}
	}
}

func (r *partitionReader) listObligations(side int) iter.Seq[*obligation] {
	return func(yield func(*obligation) bool) {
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
