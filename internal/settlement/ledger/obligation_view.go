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

// getRun returns consecutive entries of the order from position on, where positions leave out the gap.
func (v *obligationView) getRun(position int) []orderEntry {
	if position >= int(v.gap.start) {
		return v.order.GetRun(int32(position) + v.gap.end - v.gap.start)
	}
	run := v.order.GetRun(int32(position))
	return run[:min(len(run), int(v.gap.start)-position)]
}

// listFrom yields the open obligations from firstSequence on that pass filter, in sequence order.
func (v *obligationView) listFrom(firstSequence uint64, filter hintFilter) iter.Seq[*obligation] {
	return func(yield func(*obligation) bool) {
		count := int(v.order.GetLength() - (v.gap.end - v.gap.start))
		position := sort.Search(count, func(position int) bool {
			return v.getRun(position)[0].sequence >= firstSequence
		})
		var prefetcher compact.Prefetcher
		var entries []orderEntry
		var batch []*obligation
		for position < count {
			for entries = entries[:0]; position < count && len(entries) < prefetchBatchSize; {
				run := v.getRun(position)
				for _, entry := range run {
					difference := entry.hints ^ filter.hints
					if min(difference&filter.debtorMask, difference&filter.creditorMask) == 0 {
						entries = append(entries, entry)
					}
				}
				position += len(run)
			}
			batch = v.loadBatch(batch[:0], entries, &prefetcher)
			for _, record := range batch {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// loadBatch appends the obligations of entries that are open, and prefetches their texts.
func (v *obligationView) loadBatch(
	batch []*obligation,
	entries []orderEntry,
	prefetcher *compact.Prefetcher,
) []*obligation {
	for _, entry := range entries {
		compact.PrefetchWhole(prefetcher, v.records.Get(entry.index))
	}
	prefetcher.Flush()
	for _, entry := range entries {
		if record := v.records.Get(entry.index); record.sequence == entry.sequence {
			batch = append(batch, record)
			compact.PrefetchEnds(prefetcher, v.texts.Get(record.text)[idOffset:])
		}
	}
	prefetcher.Flush()
	return batch
}
