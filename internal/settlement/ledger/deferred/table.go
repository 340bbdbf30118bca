// Package deferred holds the open obligations of one ledger that are not due yet, as rows of its history. Only their
// totals for each account are in memory. Like package debts it decides nothing.
//
// The release follows the order of due time and sequence, and writes no row: an obligation before Table.next has left,
// and its rows expire with their due time. See journal/decisions/deferred-debts.md.
package deferred

import (
	"encoding/binary"
	"math"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// maxUnwrittenRowCount rows fit the second-level cache.
const maxUnwrittenRowCount = 1024

// position is that of an obligation in the order of release.
type position struct {
	dueAtMS  int64
	sequence uint64
}

func (p position) isBefore(other position) bool {
	return p.dueAtMS < other.dueAtMS || p.dueAtMS == other.dueAtMS && p.sequence < other.sequence
}

// Table holds every deferred obligation. The zero value is empty, and needs AttachRows.
type Table struct {
	// next is after every obligation that has been released, and not after any that is deferred.
	next position
	// totals is indexed by account number, up to the last account that has had a deferred obligation.
	totals compact.SharedArray[Totals]
	count  int
	// maxDebtCount is at least the count of any debtor. It differs between replicas.
	maxDebtCount int
	buffers
}

// buffers is no part of the state.
type buffers struct {
	rows      machine.RowStore
	unwritten []machine.Row
	// values holds the values of unwritten, or the encodings of released.
	values     []byte
	released   []debts.Stored
	prefetcher compact.Prefetcher
}

// AttachRows sets the store, which has the rows of the table's state.
func (t *Table) AttachRows(rows machine.RowStore) { t.rows = rows }

// GetRows returns the last argument of AttachRows.
func (t *Table) GetRows() machine.RowStore { return t.rows }

// GetOccupiedRows is GetRows, or nil if the table is empty.
func (t *Table) GetOccupiedRows() machine.RowStore {
	if t.count == 0 {
		return nil
	}
	return t.rows
}

// GetCount returns the number of deferred obligations.
func (t *Table) GetCount() int { return t.count }

// MayHaveDue is false if no deferred obligation is due at timeMS. It is exact after TakeDue with that time.
func (t *Table) MayHaveDue(timeMS int64) bool { return t.count > 0 && t.next.dueAtMS <= timeMS }

// GetReader returns a reader of the present state, for use until the table changes.
func (t *Table) GetReader() Reader { return Reader{rows: t.rows, next: t.next} }

// AddObligation stores source, whose due time is after that of every released obligation. WriteRows must follow before
// the table is read.
func (t *Table) AddObligation(source debts.Ref) {
	record, attributes := source.GetRecord(), source.GetAttributes()
	if t.count == 0 || attributes.DueAtMS <= t.next.dueAtMS {
		t.next = position{dueAtMS: attributes.DueAtMS}
	}
	t.changeTotals(record, 1)
	keys := listRowKeys(source.GetKey(), record, attributes.DueAtMS)
	addRow := func(key machine.RowKey, values []byte) {
		t.unwritten = append(t.unwritten, machine.Row{Key: key, ExpiryMS: attributes.DueAtMS, Value: values[len(t.values):]})
		t.values = values
	}
	addRow(keys.record, source.AppendStored(t.values))
	addRow(keys.id, binary.AppendUvarint(t.values, record.GetSequence()))
	entry := Entry{
		IsHeld: isHeld(record), Unsettled: getUnsettled(record),
		idHint: computeHint(source.GetID()), counterpartyIDHint: computeHint(attributes.CounterpartyID),
	}
	addRow(keys.ledgerList, entry.appendCommonFields(t.values))
	for side, key := range keys.partyLists {
		entry.Side, entry.Counterparty = side, getParties(record)[1-side]
		addRow(key, entry.appendPartyFields(entry.appendCommonFields(t.values)))
	}
	if len(t.unwritten) >= maxUnwrittenRowCount {
		t.WriteRows()
	}
}

// WriteRows completes the earlier calls of AddObligation.
func (t *Table) WriteRows() {
	if len(t.unwritten) > 0 {
		t.rows.PutRows(t.unwritten)
	}
	t.unwritten, t.values = t.unwritten[:0], t.values[:0]
}

// RemoveObligation deletes a result of Reader.FindObligation with key.
func (t *Table) RemoveObligation(key machine.IDKey, found *Obligation) {
	t.changeTotals(&found.Obligation, -1)
	keys := listRowKeys(key, &found.Obligation, found.DueAtMS)
	for _, deleted := range [...]machine.RowKey{keys.record, keys.id, keys.ledgerList, keys.partyLists[0], keys.partyLists[1]} {
		t.unwritten = append(t.unwritten, machine.Row{Key: deleted, ExpiryMS: found.DueAtMS})
	}
	t.WriteRows()
}

// TakeDue removes and returns up to maxCount obligations that are due at timeMS, in the order of release. They are valid
// until the table changes. An error of the store stops the replica by itself, so err is only one of decoding.
func (t *Table) TakeDue(timeMS int64, maxCount int) (released []debts.Stored, err error) {
	first := buildRecordKey(t.next)
	t.released, t.next = t.released[:0], position{dueAtMS: timeMS + 1}
	_ = t.rows.ScanRows(first, buildRecordKey(position{dueAtMS: maxDueAtMS, sequence: math.MaxUint64}), func(row *machine.Row) bool {
		switch {
		case row.ExpiryMS > timeMS:
			t.next = position{dueAtMS: row.ExpiryMS}
			return false
		case len(t.released) == maxCount:
			t.next = position{dueAtMS: row.ExpiryMS, sequence: row.Key.Low}
			return false
		}
		t.values = append(t.values, row.Value...)
		*compact.ExtendList(&t.released), err = debts.DecodeStored(t.values[len(t.values)-len(row.Value):], row.Key.Low)
		return err == nil
	})
	t.values = t.values[:0]
	t.rows.ExpireRows(min(t.next.dueAtMS, timeMS+1))
	t.subtractReleased()
	return t.released, err
}

func (t *Table) subtractReleased() {
	const groupSize = 16
	for index := range t.released {
		if index%groupSize == 0 {
			for ahead := index + groupSize; ahead < min(index+2*groupSize, len(t.released)); ahead++ {
				for side, number := range getParties(&t.released[ahead].Obligation) {
					compact.PrefetchBounds(&t.prefetcher, &t.totals.Get(number)[side])
				}
			}
			t.prefetcher.Flush()
		}
		t.changeTotals(&t.released[index].Obligation, -1)
	}
}

func getParties(source *debts.Obligation) [debts.SideCount]int32 {
	return [debts.SideCount]int32{source.GetDebtor(), source.GetCreditor()}
}

func isHeld(source *debts.Obligation) bool {
	return source.HasFlag(debts.FlagHeldByDebtor | debts.FlagHeldByCreditor)
}

func getUnsettled(source *debts.Obligation) int64 { return source.GetAmount() - source.GetSettled() }
