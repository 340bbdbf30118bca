package finder

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/journal"
)

// expiryStepCount slots are checked for each added obligation, so those that have fallen due never outnumber the rest.
const expiryStepCount = 2

// eligibility describes an obligation that is held or not yet due. Only explanations use these.
type eligibility struct {
	sequence uint64
	// dueAtMS is on the ledger's clock.
	dueAtMS                          int64
	isHeldByDebtor, isHeldByCreditor bool
}

// eligibilityChange is the state of an obligation after one of its records.
type eligibilityChange struct {
	eligibility
	idHash uint64
	// isReserved is true if legs have reserved all that is left of the obligation.
	isReserved bool
}

// reservedKey identifies an obligation as the record of a leg does.
type reservedKey struct {
	debt
	idHash uint64
}

// readEligibility only identifies an obligation that can have no free part any more.
func readEligibility(source *journal.Obligation) (change eligibilityChange) {
	change.sequence, change.idHash = source.Sequence, compact.HashString(source.ID)
	if !source.CancelRequested && source.Amount != source.Settled {
		change.dueAtMS, change.isReserved = source.DueAtMS, source.Amount == source.Pending+source.Settled
		change.isHeldByDebtor, change.isHeldByCreditor = source.IsHeldByDebtor, source.IsHeldByCreditor
	}
	return change
}

func (e *eligibility) isHeld() bool { return e.isHeldByDebtor || e.isHeldByCreditor }

func (e *eligibility) isEligibleAt(timeMS int64) bool { return !e.isHeld() && e.dueAtMS <= timeMS }

type ineligibleRecord struct {
	eligibility
	debt
	// previous and next link the records of the debtor for pairgraph.Forward, and of the creditor for Backward.
	previous, next [2]int32
}

// ineligibleTable holds the obligations that are held or not yet due.
type ineligibleTable struct {
	records compact.Slab[ineligibleRecord]
	// indexes maps a sequence and a ledger to the index of a record.
	indexes compact.Map[int32]
	// firstIndexes has one element for each participant.
	firstIndexes [][2]int32
	expiryIndex  int32
	// reserved holds, in place of records, those without a free part. Legs close or free them without a record
	// of the obligation.
	reserved map[reservedKey]eligibility
}

func getObligationKey(sequence uint64, ledger graph.Ledger) uint64 {
	const ledgerBitCount = 6
	return sequence<<ledgerBitCount | uint64(ledger)
}

// setEligibility follows a change of one obligation of changed.
func (f *Finder) setEligibility(changed debt, state eligibilityChange) {
	table, key := &f.ineligible, getObligationKey(state.sequence, changed.ledger)
	if index := table.indexes.Find(key); index != nil {
		table.removeRecord(*index)
	}
	delete(table.reserved, reservedKey{changed, state.idHash})
	if state.isEligibleAt(f.ledgers[changed.ledger].timeMS) {
		return
	}
	if state.isReserved {
		table.reserved[reservedKey{changed, state.idHash}] = state.eligibility
		return
	}
	table.addRecord(key, ineligibleRecord{eligibility: state.eligibility, debt: changed})
	for range expiryStepCount {
		table.expiryIndex = (table.expiryIndex + 1) % table.records.GetSlotCount()
		record := table.records.Get(table.expiryIndex)
		if record.sequence != 0 && record.isEligibleAt(f.ledgers[record.ledger].timeMS) {
			table.removeRecord(table.expiryIndex)
		}
	}
}

// followReserved applies e, the end of a leg for one obligation of paid.
func (f *Finder) followReserved(paid debt, e *event) {
	key := reservedKey{paid, e.number}
	state, isReserved := f.ineligible.reserved[key]
	delete(f.ineligible.reserved, key)
	if isReserved && e.kind == kindObligationFreed {
		f.setEligibility(paid, eligibilityChange{eligibility: state, idHash: key.idHash})
	}
}

func (t *ineligibleTable) addRecord(key uint64, record ineligibleRecord) {
	index := t.records.Add(record)
	*t.indexes.Insert(key) = index
	added := t.records.Get(index)
	for direction, party := range [2]int32{added.Debtor, added.Creditor} {
		first := &t.firstIndexes[party][direction]
		added.previous[direction], added.next[direction] = compact.None, *first
		if *first != compact.None {
			t.records.Get(*first).previous[direction] = index
		}
		*first = index
	}
}

func (t *ineligibleTable) removeRecord(index int32) {
	removed := t.records.Get(index)
	for direction, party := range [2]int32{removed.Debtor, removed.Creditor} {
		previous, next := removed.previous[direction], removed.next[direction]
		if previous == compact.None {
			t.firstIndexes[party][direction] = next
		} else {
			t.records.Get(previous).next[direction] = next
		}
		if next != compact.None {
			t.records.Get(next).previous[direction] = previous
		}
	}
	t.indexes.Remove(getObligationKey(removed.sequence, removed.ledger))
	t.records.Remove(index)
}

// listIneligible yields what participant owes for pairgraph.Forward, and what it is owed for Backward.
func (f *Finder) listIneligible(participant int32, direction pairgraph.Direction) iter.Seq[*ineligibleRecord] {
	return func(yield func(*ineligibleRecord) bool) {
		for index := f.ineligible.firstIndexes[participant][direction]; index != compact.None; {
			record := f.ineligible.records.Get(index)
			if !record.isEligibleAt(f.ledgers[record.ledger].timeMS) && !yield(record) {
				return
			}
			index = record.next[direction]
		}
	}
}
