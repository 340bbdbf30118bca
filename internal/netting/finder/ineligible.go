package finder

import (
	"iter"
	"slices"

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
	// reservedAmount is positive if legs have reserved all that is left of the obligation.
	reservedAmount int64
}

// readEligibility returns only the sequence of an obligation that can have no free part any more.
func readEligibility(source *journal.Obligation) eligibilityChange {
	if source.CancelRequested || source.Amount == source.Settled {
		return eligibilityChange{eligibility: eligibility{sequence: source.Sequence}}
	}
	change := eligibilityChange{
		eligibility: eligibility{source.Sequence, source.DueAtMS, source.IsHeldByDebtor, source.IsHeldByCreditor},
	}
	if source.Amount == source.Pending+source.Settled {
		change.reservedAmount = source.Pending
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
	reserved map[debt][]eligibilityChange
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
	table.removeReserved(changed, func(other eligibilityChange) bool { return other.sequence == state.sequence })
	if state.isEligibleAt(f.ledgers[changed.ledger].timeMS) {
		return
	}
	if state.reservedAmount > 0 {
		table.reserved[changed] = append(table.reserved[changed], state)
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

// followReserved applies the end e of a leg to the reserved obligations of paid. The event names no obligation, so it
// counts for the first of them.
func (f *Finder) followReserved(paid debt, e *event) {
	amount := e.amount
	if e.kind == kindLegReturned {
		// The rest has returned to eligible obligations.
		amount -= e.debtChange
	}
	for table := &f.ineligible; amount > 0 && len(table.reserved[paid]) > 0; {
		first := &table.reserved[paid][0]
		part := min(amount, first.reservedAmount)
		amount, first.reservedAmount = amount-part, first.reservedAmount-part
		if e.kind == kindLegReturned {
			f.setEligibility(paid, eligibilityChange{eligibility: first.eligibility})
		} else {
			table.removeReserved(paid, func(other eligibilityChange) bool { return other.reservedAmount == 0 })
		}
	}
}

func (t *ineligibleTable) removeReserved(owed debt, isRemoved func(eligibilityChange) bool) {
	if rest := slices.DeleteFunc(t.reserved[owed], isRemoved); len(rest) > 0 {
		t.reserved[owed] = rest
	} else {
		delete(t.reserved, owed)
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
