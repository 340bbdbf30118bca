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
	ledger      uint32
	firstPairs  [sideCount]int32
	pairs       interface{ Get(int32) *pair }
	obligations obligationReader
	texts       interface{ Get(compact.Text) []byte }
	accounts    interface{ getName(int32) string }
}

// readParty calls read for the account with number: at once if that has few open
// obligations, and otherwise in the returned step, on a capture of the present state.
func (l *Ledger) readParty(number int32, read func(*partyReader)) historyStep {
	firstPairs := l.accounts.records.Get(number).firstPairs
	present := &partyReader{
		l.config.ID,
		firstPairs,
		&l.pairs.records,
		&l.obligations.records,
		&l.obligations.texts,
		&l.accounts,
	}
	if !present.hasMoreThan(maxInlineObligations) {
		read(present)
		return func(machine.HistoryReader) error { return nil }
	}
	state, pairs := l.captureOpenState(), l.pairs.records.Capture()
	return func(history machine.HistoryReader) error {
		defer state.releaseViews()
		defer pairs.Release()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		read(&partyReader{
			state.ledger, firstPairs, pairs, state.obligations.records, state.obligations.texts, state.accounts,
		})
		return nil
	}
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
