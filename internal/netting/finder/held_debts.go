package finder

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// obligationHolds describes the holds of a due obligation. Only explanations use them.
type obligationHolds struct {
	sequence                         uint64
	isHeldByDebtor, isHeldByCreditor bool
}

// holdChange is the state of an obligation after one of its records.
type holdChange struct {
	obligationHolds
	idHash uint64
	// isReserved is true if legs have reserved all that is left of the obligation.
	isReserved bool
}

// reservedKey identifies an obligation as the record of a leg does.
type reservedKey struct {
	debt
	idHash uint64
}

// readHolds only identifies an obligation that is not due at timeMS, or can have no free part any more.
func readHolds(source *journal.ObligationChange, timeMS int64) (change holdChange) {
	state := &source.Obligation
	change.sequence, change.idHash = state.Sequence, compact.HashString(state.ID)
	isDue := state.DueAtMS <= timeMS || source.Action == pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED
	if isDue && !state.CancelRequested && state.Amount != state.Settled {
		change.isReserved = state.Amount == state.Pending+state.Settled
		change.isHeldByDebtor, change.isHeldByCreditor = state.IsHeldByDebtor, state.IsHeldByCreditor
	}
	return change
}

func (h *obligationHolds) isHeld() bool { return h.isHeldByDebtor || h.isHeldByCreditor }

type heldRecord struct {
	obligationHolds
	debt
	// previous and next link the records of the debtor for pairgraph.Forward, and of the creditor for Backward.
	previous, next [2]int32
}

// heldTable has the obligations that are due and held.
type heldTable struct {
	records compact.Slab[heldRecord]
	// indexes maps a sequence and a ledger to the index of a record.
	indexes compact.Map[int32]
	// firstIndexes has one element for each participant.
	firstIndexes [][2]int32
	// reserved has, in place of records, those without a free part. Legs close or free them without a record
	// of the obligation.
	reserved map[reservedKey]obligationHolds
}

func getObligationKey(sequence uint64, ledger graph.Ledger) uint64 {
	const ledgerBitCount = 6
	return sequence<<ledgerBitCount | uint64(ledger)
}

// setHolds follows a change of one obligation of changed.
func (t *heldTable) setHolds(changed debt, state holdChange) {
	key := getObligationKey(state.sequence, changed.ledger)
	if index := t.indexes.Find(key); index != nil {
		t.removeRecord(*index)
	}
	delete(t.reserved, reservedKey{changed, state.idHash})
	switch {
	case !state.isHeld():
	case state.isReserved:
		t.reserved[reservedKey{changed, state.idHash}] = state.obligationHolds
	default:
		t.addRecord(key, heldRecord{obligationHolds: state.obligationHolds, debt: changed})
	}
}

// followReserved applies e, the end of a leg for one obligation of paid.
func (t *heldTable) followReserved(paid debt, e *event) {
	key := reservedKey{paid, e.number}
	state, isReserved := t.reserved[key]
	delete(t.reserved, key)
	if isReserved && e.kind == kindObligationFreed {
		t.setHolds(paid, holdChange{obligationHolds: state, idHash: key.idHash})
	}
}

func (t *heldTable) addRecord(key uint64, record heldRecord) {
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

func (t *heldTable) removeRecord(index int32) {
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

// listRecords yields what participant owes for pairgraph.Forward, and what it is owed for Backward.
func (t *heldTable) listRecords(participant int32, direction pairgraph.Direction) iter.Seq[*heldRecord] {
	return func(yield func(*heldRecord) bool) {
		for index := t.firstIndexes[participant][direction]; index != compact.None; {
			record := t.records.Get(index)
			if !yield(record) {
				return
			}
			index = record.next[direction]
		}
	}
}
