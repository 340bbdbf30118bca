package debts

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/settlement/ledger/timers"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// routineRank is above every sequence.
const routineRank = 1 << 63

// IsUrgent returns pb.Obligation.urgent.
func (o *Obligation) IsUrgent() bool { return o.HasFlag(flagUrgent) }

// ComputeRank orders the debts of one debtor for pair legs, payment rounds and the release at a value date: the urgent
// ones first, and then by sequence.
func ComputeRank(sequence uint64, isUrgent bool) uint64 {
	if isUrgent {
		return sequence
	}
	return sequence | routineRank
}

// GetRank returns the result of ComputeRank.
func (o *Obligation) GetRank() uint64 { return ComputeRank(o.sequence, o.IsUrgent()) }

// getPairRank is GetRank from Table.RankUrgent on, and orders by sequence before.
func (o *Obligation) getPairRank() uint64 { return ComputeRank(o.sequence, o.HasFlag(flagRanked)) }

// RankUrgent makes each urgent obligation that is added from now on precede the routine ones of its pair. The caller
// applies Change.RanksUrgent to each earlier one before any other change.
func (t *Table) RankUrgent() {
	for number := range t.partitions {
		t.partitions[number].obligations.ranksUrgent = true
	}
}

// ListUrgent returns the urgent obligations of debtor, the oldest first.
func (d *Partition) ListUrgent(debtor int32) (urgent []Ref) {
	collectUrgent := func(index int32) {
		if d.obligations.records.Get(index).IsUrgent() {
			urgent = append(urgent, Ref{d, index})
		}
	}
	for owner := range d.ListPairs(debtor) {
		d.obligations.visitTree(owner.nettableRoot, collectUrgent)
		d.obligations.visitTree(owner.otherRoot, collectUrgent)
	}
	slices.SortFunc(urgent, func(left, right Ref) int { return cmp.Compare(left.GetRecord().sequence, right.GetRecord().sequence) })
	return urgent
}

// indexExtension is the part of storeObligation that reads the encoded attributes of the obligation at index.
func (t *obligationTable) indexExtension(index int32, attributes []byte) {
	fields := wire.DecodeAttributes(attributes).Extension.DecodeFields()
	added := t.records.Modify(index)
	if fields.GetUrgent() {
		added.flags |= flagUrgent
		if t.ranksUrgent {
			added.flags |= flagRanked
		}
	}
	if fields.GetDeadlineMs() == 0 || fields.DeadlineMissed {
		return
	}
	// The timer of an obligation that closes in time stays until such timers could be the majority.
	if len(t.deadlineTimers) > 2*t.openCount {
		t.deadlineTimers = slices.DeleteFunc(t.deadlineTimers, func(timer timers.Timer) bool { return !t.awaitsDeadline(timer) })
		// A sorted slice is a heap.
		sort.Sort(&t.deadlineTimers)
	}
	t.deadlineTimers.PushTimer(timers.Timer{AtMS: fields.DeadlineMs, Sequence: added.sequence, Index: index})
}

func (t *obligationTable) awaitsDeadline(timer timers.Timer) bool {
	source := t.records.Get(timer.Index)
	return source.sequence == timer.Sequence && !source.HasFlag(FlagClosed|FlagCancelRequested) &&
		!source.GetAttributes(t.texts.Get(source.text)).Extension.DecodeFields().GetDeadlineMissed()
}

// HasDeadlineBefore reports whether TakeLateObligation may find an obligation.
func (t *Table) HasDeadlineBefore(timeMS int64) bool {
	for number := range t.partitions {
		if heap := t.partitions[number].obligations.deadlineTimers; len(heap) > 0 && heap[0].AtMS < timeMS {
			return true
		}
	}
	return false
}

// TakeLateObligation returns the obligation with the earliest deadline before timeMS that is not marked as missed,
// which the caller does. No partition may have a task.
func (t *Table) TakeLateObligation(timeMS int64) (late Ref, isFound bool) {
	var earliest *timers.Timer
	for number := range t.partitions {
		table := &t.partitions[number].obligations
		heap := &table.deadlineTimers
		for heap.Len() > 0 && (*heap)[0].AtMS < timeMS && !table.awaitsDeadline((*heap)[0]) {
			heap.PopTimer()
		}
		if heap.Len() > 0 && (*heap)[0].AtMS < timeMS && (earliest == nil || (*heap)[0].IsBefore(earliest)) {
			earliest, late.partition = &(*heap)[0], &t.partitions[number]
		}
	}
	if earliest != nil {
		late.index = late.partition.obligations.deadlineTimers.PopTimer().Index
	}
	return late, earliest != nil
}

// changeExtension is the part of ApplyChange that replaces the extension of target.
func (d *Partition) changeExtension(target *Obligation, extension wire.Extension) {
	attributes := target.GetAttributes(d.obligations.texts.Get(target.text))
	attributes.Extension = extension
	d.replaceAttributes(target, &attributes)
}

// replaceAttributes gives target a new text, which keeps the value date of its post. attributes are not empty, and may
// alias the old text.
func (d *Partition) replaceAttributes(target *Obligation, attributes *wire.Attributes) {
	t := &d.obligations
	oldText := t.texts.Get(target.text)
	d.attributes = append(d.attributes[:0], oldText[:idOffset+int(target.idLength)]...)
	d.attributes = attributes.AppendAmendedFields(d.attributes, target.GetPostedAttributes(oldText).ValueDate)
	t.texts.Remove(target.text)
	var newText []byte
	target.text, newText = t.texts.Allocate(len(d.attributes))
	copy(newText, d.attributes)
}
