package ledger

import (
	"iter"
	"sort"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	partyHintBits = 11
	partyHintMask = 1<<partyHintBits - 1
	idHintMask    = ^uint32(1<<(2*partyHintBits) - 1)
	// orderRunSize entries of the order are copied at once.
	orderRunSize = 128
)

// buildHints packs the low bits of the parties' numbers and of the ID's hash.
func buildHints(debtor, creditor int32, idHash uint64) uint32 {
	return uint32(debtor)&partyHintMask | uint32(creditor)&partyHintMask<<partyHintBits |
		uint32(idHash)<<(2*partyHintBits)
}

// hintFilter passes every obligation that matches, and about 0.1% of the others. The zero value passes all.
type hintFilter struct{ hints, debtorMask, creditorMask uint32 }

// newHintFilter selects the obligations of party, unless that is compact.None, that have id, unless that is empty.
func newHintFilter(party int32, id string) hintFilter {
	filter := hintFilter{hints: buildHints(party, party, compact.HashString(id))}
	if party != compact.None {
		filter.debtorMask, filter.creditorMask = partyHintMask, partyHintMask<<partyHintBits
	}
	if id != "" {
		filter.debtorMask, filter.creditorMask = filter.debtorMask|idHintMask, filter.creditorMask|idHintMask
	}
	return filter
}

// obligationView is an obligationTable as it was between two entries.
type obligationView struct {
	records *compact.View[obligation]
	texts   compact.TextView
	order   *compact.View[orderEntry]
	gap     orderGap
}

func (t *obligationTable) captureView() obligationView {
	return obligationView{records: t.records.Capture(), texts: t.texts.Capture(), order: t.order.Capture(), gap: t.gap}
}

func (v *obligationView) releaseViews() {
	v.records.Release()
	v.texts.Release()
	v.order.Release()
}

// loadRun copies consecutive entries of the order from position on to buffer. Positions leave out the gap.
func (v *obligationView) loadRun(position int, buffer []orderEntry) []orderEntry {
	if position >= int(v.gap.start) {
		return v.order.LoadRun(int32(position)+v.gap.end-v.gap.start, buffer)
	}
	return v.order.LoadRun(int32(position), buffer[:min(len(buffer), int(v.gap.start)-position)])
}

// listFrom yields the open obligations from firstSequence on that pass filter, in sequence order. Each is valid until
// the next.
func (v *obligationView) listFrom(firstSequence uint64, filter hintFilter) iter.Seq[*obligation] {
	return func(yield func(*obligation) bool) {
		var buffer [orderRunSize]orderEntry
		count := int(v.order.GetLength() - (v.gap.end - v.gap.start))
		position := sort.Search(count, func(position int) bool {
			return v.loadRun(position, buffer[:1])[0].sequence >= firstSequence
		})
		var batch obligationBatch
		for position < count {
			batch.sequences, batch.indexes = batch.sequences[:0], batch.indexes[:0]
			for position < count && len(batch.indexes) < prefetchBatchSize {
				run := v.loadRun(position, buffer[:])
				for _, entry := range run {
					difference := entry.hints ^ filter.hints
					if min(difference&filter.debtorMask, difference&filter.creditorMask) == 0 {
						batch.sequences = append(batch.sequences, entry.sequence)
						batch.indexes = append(batch.indexes, entry.index)
					}
				}
				position += len(run)
			}
			v.loadBatch(&batch)
			for offset, sequence := range batch.sequences {
				if record := &batch.records[offset]; record.sequence == sequence && !yield(record) {
					return
				}
			}
		}
	}
}

// obligationBatch has entries of the order, and a copy of the record at each index. An entry whose record has another
// sequence is of a closed obligation.
type obligationBatch struct {
	sequences  []uint64
	indexes    []int32
	records    [prefetchBatchSize + orderRunSize]obligation
	prefetcher compact.Prefetcher
}

// loadBatch fills batch.records, and prefetches the texts of the open ones.
func (v *obligationView) loadBatch(batch *obligationBatch) {
	for _, index := range batch.indexes {
		v.records.Prefetch(&batch.prefetcher, index)
	}
	batch.prefetcher.Flush()
	v.records.LoadElements(batch.indexes, batch.records[:])
	for offset, sequence := range batch.sequences {
		if record := &batch.records[offset]; record.sequence == sequence {
			compact.PrefetchEnds(&batch.prefetcher, v.texts.Get(record.text)[idOffset:])
		}
	}
	batch.prefetcher.Flush()
}
