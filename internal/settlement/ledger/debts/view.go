package debts

import (
	"iter"
	"math"
	"sort"

	"github.com/google/btree"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/journal"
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

// Filter passes every obligation that matches, and about 0.1% of the others. The zero value passes all.
type Filter struct{ hints, debtorMask, creditorMask uint32 }

// NewFilter selects the obligations of party, unless that is compact.None, that have id, unless that is empty.
func NewFilter(party int32, id string) Filter {
	filter := Filter{hints: buildHints(party, party, compact.HashString(id))}
	if party != compact.None {
		filter.debtorMask, filter.creditorMask = partyHintMask, partyHintMask<<partyHintBits
	}
	if id != "" {
		filter.debtorMask, filter.creditorMask = filter.debtorMask|idHintMask, filter.creditorMask|idHintMask
	}
	return filter
}

func (f Filter) isPassedBy(entry orderEntry) bool {
	difference := entry.hints ^ f.hints
	return min(difference&f.debtorMask, difference&f.creditorMask) == 0
}

// View is the obligations of a Table as they were between two entries.
type View [PartitionCount]partitionView

type partitionView struct {
	records *compact.View[Obligation]
	texts   compact.TextView
	order   *compact.View[orderEntry]
	gap     orderGap
	// reloadedOrder is nil if it would be empty.
	reloadedOrder *btree.BTreeG[orderEntry]
}

// CaptureView copies no record. The caller calls ReleaseViews.
func (t *Table) CaptureView() (view View) {
	for number := range view {
		source := &t.partitions[number].obligations
		view[number] = partitionView{
			records: source.records.Capture(), texts: source.texts.Capture(), order: source.order.Capture(),
			gap: source.gap,
		}
		if source.reloadedOrder != nil {
			view[number].reloadedOrder = source.reloadedOrder.Clone()
		}
	}
	return view
}

// ReleaseViews ends the use of v.
func (v *View) ReleaseViews() {
	for _, partition := range v {
		partition.records.Release()
		partition.texts.Release()
		partition.order.Release()
	}
}

// loadRun copies consecutive entries of the order from position on to buffer. Positions leave out the gap.
func (v *partitionView) loadRun(position int, buffer []orderEntry) []orderEntry {
	if position >= int(v.gap.start) {
		return v.order.LoadRun(int32(position)+v.gap.end-v.gap.start, buffer)
	}
	return v.order.LoadRun(int32(position), buffer[:min(len(buffer), int(v.gap.start)-position)])
}

// ListFrom yields the open obligations from firstSequence on that pass filter, in sequence order. Each is valid until
// the next.
func (v *View) ListFrom(firstSequence uint64, filter Filter) iter.Seq[*Obligation] {
	return func(yield func(*Obligation) bool) {
		var scans []*partitionScan
		for number := range v {
			scans = append(scans, v[number].startScan(firstSequence, filter))
			if v[number].reloadedOrder != nil {
				scans = append(scans, &partitionScan{view: &v[number], filter: filter, isReloaded: true, nextSequence: firstSequence})
			}
		}
		sequences := make([]uint64, len(scans))
		for number, scan := range scans {
			sequences[number] = scan.advance()
		}
		for {
			oldest := 0
			for number, sequence := range sequences {
				if sequence < sequences[oldest] {
					oldest = number
				}
			}
			scan := scans[oldest]
			if sequences[oldest] == math.MaxUint64 || !yield(&scan.records[scan.offset]) {
				return
			}
			sequences[oldest] = scan.advance()
		}
	}
}

// partitionScan reads the obligations of one partition that pass filter, a batch at a time.
type partitionScan struct {
	view   *partitionView
	filter Filter
	// position is that of the order's first entry after the batch, and count the number of its entries.
	position, count int
	// If isReloaded, the scan reads reloadedOrder instead, from nextSequence on. That is math.MaxUint64 at its end.
	isReloaded   bool
	nextSequence uint64
	// The batch has entries of the order, and a copy of the record at each index. An entry whose record has another
	// sequence is of a closed obligation. offset selects the current one.
	sequences  []uint64
	indexes    []int32
	records    [prefetchBatchSize + orderRunSize]Obligation
	offset     int
	prefetcher compact.Prefetcher
}

func (v *partitionView) startScan(firstSequence uint64, filter Filter) *partitionScan {
	scan := &partitionScan{view: v, filter: filter, count: int(v.order.GetLength() - (v.gap.end - v.gap.start))}
	var buffer [1]orderEntry
	scan.position = sort.Search(scan.count, func(position int) bool {
		return v.loadRun(position, buffer[:])[0].sequence >= firstSequence
	})
	return scan
}

// advance moves to the next open obligation and returns its sequence, or math.MaxUint64 after the last.
func (s *partitionScan) advance() uint64 {
	for s.offset++; ; s.offset++ {
		for s.offset >= len(s.sequences) {
			switch {
			case s.isReloaded && s.nextSequence != math.MaxUint64:
				s.selectReloadedBatch()
			case s.position < s.count:
				s.selectBatch()
			default:
				return math.MaxUint64
			}
			s.loadBatch()
		}
		if sequence := s.sequences[s.offset]; s.records[s.offset].hasOrderEntry(sequence, s.isReloaded) {
			return sequence
		}
	}
}

func (s *partitionScan) selectBatch() {
	var buffer [orderRunSize]orderEntry
	s.sequences, s.indexes, s.offset = s.sequences[:0], s.indexes[:0], 0
	for filter := s.filter; s.position < s.count && len(s.indexes) < prefetchBatchSize; {
		run := s.view.loadRun(s.position, buffer[:])
		for _, entry := range run {
			if filter.isPassedBy(entry) {
				s.sequences, s.indexes = append(s.sequences, entry.sequence), append(s.indexes, entry.index)
			}
		}
		s.position += len(run)
	}
}

func (s *partitionScan) selectReloadedBatch() {
	first := orderEntry{sequence: s.nextSequence}
	s.sequences, s.indexes, s.offset, s.nextSequence = s.sequences[:0], s.indexes[:0], 0, math.MaxUint64
	s.view.reloadedOrder.AscendGreaterOrEqual(first, func(entry orderEntry) bool {
		if len(s.indexes) == orderRunSize {
			s.nextSequence = entry.sequence
			return false
		}
		if s.filter.isPassedBy(entry) {
			s.sequences, s.indexes = append(s.sequences, entry.sequence), append(s.indexes, entry.index)
		}
		return true
	})
}

// loadBatch fills records, and prefetches the texts of the open ones.
func (s *partitionScan) loadBatch() {
	for _, index := range s.indexes {
		s.view.records.Prefetch(&s.prefetcher, index)
	}
	s.prefetcher.Flush()
	s.view.records.LoadElements(s.indexes, s.records[:])
	for offset, sequence := range s.sequences {
		if record := &s.records[offset]; record.sequence == sequence {
			compact.PrefetchEnds(&s.prefetcher, s.view.texts.Get(record.text)[idOffset:])
		}
	}
	s.prefetcher.Flush()
}

// GetText returns the text of an obligation of the view.
func (v *View) GetText(source *Obligation) []byte {
	return v[GetPartitionNumber(source.debtor)].texts.Get(source.text)
}

// ListHeldObligations yields a record of each that is held and due, in no fixed order. It is valid until the next.
func (v *View) ListHeldObligations() iter.Seq[*journal.ObligationChange] {
	return func(yield func(*journal.ObligationChange) bool) {
		for _, partition := range v {
			for _, source := range partition.records.ListElements() {
				if !source.HasFlag(FlagHeldByDebtor|FlagHeldByCreditor) || source.HasFlag(FlagNotDue) {
					continue
				}
				change := journal.ObligationChange{Debtor: uint32(source.debtor), Creditor: uint32(source.creditor)}
				if source.fillRecord(&change.Obligation, v.GetText(source), true); !yield(&change) {
					return
				}
			}
		}
	}
}
