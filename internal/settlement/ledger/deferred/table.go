// Package deferred holds the open obligations of one ledger that are not due yet, as rows of its history. Only their
// totals for each account are in memory. Like package debts it decides nothing.
//
// The release follows the order of due time and rank, and writes no row: an obligation before Table.next has left, and
// its rows expire with their due time. See journal/decisions/deferred-debts.md.
package deferred

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// position is that of an obligation in the order of release.
type position struct {
	dueAtMS int64
	// sequence may have urgentBit. It is 0 before the first obligation of dueAtMS.
	sequence uint64
}

// urgentBit marks an obligation that is released before the routine ones of its due time.
const urgentBit = 1 << 63

func buildPosition(dueAtMS int64, sequence uint64, isUrgent bool) position {
	if isUrgent {
		sequence |= urgentBit
	}
	return position{dueAtMS, sequence}
}

func (p position) getSequence() uint64 { return p.sequence &^ urgentBit }

func (p position) precedesRoutine() bool { return p.sequence == 0 || p.sequence&urgentBit != 0 }

func (p position) getRank() uint64 { return debts.ComputeRank(p.getSequence(), p.precedesRoutine()) }

func (p position) isBefore(other position) bool {
	return p.dueAtMS < other.dueAtMS || p.dueAtMS == other.dueAtMS && p.getRank() < other.getRank()
}

// Table holds every deferred obligation. The zero value is empty, and needs AttachRows.
type Table struct {
	// next is after every obligation that has been released, and not after any that is deferred.
	next position
	// unranked is zero, or where the scan of FindUnranked continues.
	unranked position
	// totals is indexed by account number, up to the last account that has had a deferred obligation.
	totals compact.SharedArray[Totals]
	count  int
	days   dayCounts
	// maxDebtCount is at least the count of any debtor. It differs between replicas.
	maxDebtCount int
	buffers
}

// buffers is no part of the state.
type buffers struct {
	rows machine.RowStore
	// additions has nil for a partition without an unfinished call of AddObligation.
	additions  [debts.PartitionCount]*addition
	prefetcher compact.Prefetcher
}

// addition is what AddObligation has collected. values holds the values of rows.
type addition struct {
	rows   []machine.Row
	values []byte
	shares []share
}

// removal is what TakeDue has collected. obligations alias values.
type removal struct {
	obligations []debts.Stored
	values      []byte
	shares      []share
}

var (
	additionPool = sync.Pool{New: func() any { return new(addition) }}
	removalPool  = sync.Pool{New: func() any { return new(removal) }}
)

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

// AddObligation stores source, whose due time is after that of every released obligation. Unless isUrgent, it is
// released by sequence. Calls for different partitions may run concurrently. FinishAdding must follow before any other
// method.
func (t *Table) AddObligation(partition int, source debts.Ref, isUrgent bool) {
	if t.additions[partition] == nil {
		t.additions[partition] = additionPool.Get().(*addition)
	}
	target, record, attributes := t.additions[partition], source.GetRecord(), source.GetAttributes()
	stored := buildPosition(attributes.DueAtMS, record.GetSequence(), isUrgent)
	keys := listRowKeys(source.GetKey(), record, stored)
	addRow := func(key machine.RowKey, values []byte) {
		target.rows = append(target.rows, machine.Row{Key: key, ExpiryMS: attributes.DueAtMS, Value: values[len(target.values):]})
		target.values = values
	}
	addRow(keys.record, source.AppendStored(target.values))
	target.shares = append(target.shares, describeShare(record, attributes.DueAtMS, len(target.rows[len(target.rows)-1].Value)))
	addRow(keys.id, binary.AppendUvarint(target.values, stored.sequence))
	added := &target.shares[len(target.shares)-1]
	entry := Entry{
		IsHeld: added.isHeld, isUrgent: isUrgent, Unsettled: added.unsettled,
		idHint: computeHint(source.GetID()), counterpartyIDHint: computeHint(attributes.CounterpartyID),
	}
	addRow(keys.ledgerList, entry.appendCommonFields(target.values))
	for side, key := range keys.partyLists {
		entry.Side, entry.Counterparty = side, added.parties[1-side]
		addRow(key, entry.appendPartyFields(entry.appendCommonFields(target.values)))
	}
}

// FinishAdding completes the earlier calls of AddObligation. The result does not depend on their order.
// With countsDays, the obligations enter GetDayCount.
func (t *Table) FinishAdding(countsDays bool) {
	for partition, source := range t.additions {
		if source == nil {
			continue
		}
		earliestMS := slices.MinFunc(source.rows, func(left, right machine.Row) int { return cmp.Compare(left.ExpiryMS, right.ExpiryMS) }).ExpiryMS
		if t.count == 0 || earliestMS <= t.next.dueAtMS {
			t.next = position{dueAtMS: earliestMS}
		}
		t.changeTotals(source.shares, 1)
		if countsDays {
			t.days.addShares(source.shares)
		}
		t.rows.PutRows(source.rows)
		source.rows, source.values, source.shares = source.rows[:0], source.values[:0], source.shares[:0]
		additionPool.Put(source)
		t.additions[partition] = nil
	}
}

// RemoveObligation deletes a result of Reader.FindObligation with key.
func (t *Table) RemoveObligation(key machine.IDKey, found *Obligation) {
	t.removeShares([]share{describeShare(&found.Obligation, found.DueAtMS, found.recordBytes)})
	keys := listRowKeys(key, &found.Obligation, buildPosition(found.DueAtMS, found.GetSequence(), found.isUrgent))
	var deletions []machine.Row
	for _, deleted := range [...]machine.RowKey{keys.record, keys.id, keys.ledgerList, keys.partyLists[0], keys.partyLists[1]} {
		deletions = append(deletions, machine.Row{Key: deleted, ExpiryMS: found.DueAtMS})
	}
	t.rows.PutRows(deletions)
}

// TakeDue removes up to maxCount obligations that are due at timeMS, and passes them to release, in the order of release.
// They are valid during that call. An error of the store stops the replica by itself, so err is only one of decoding.
func (t *Table) TakeDue(timeMS int64, maxCount int, release func([]debts.Stored)) (err error) {
	taken := removalPool.Get().(*removal)
	defer removalPool.Put(taken)
	taken.obligations, taken.values, taken.shares = taken.obligations[:0], taken.values[:0], taken.shares[:0]
	first, notDue := t.next, position{dueAtMS: timeMS + 1}
	t.next = notDue
	_ = t.rows.ScanRows(buildRecordKey(first), buildRecordKey(position{timeMS, math.MaxInt64}), func(row *machine.Row) bool {
		if len(taken.obligations) == maxCount {
			t.next = position{dueAtMS: row.ExpiryMS, sequence: row.Key.Low}
			return false
		}
		taken.values = append(taken.values, row.Value...)
		added := compact.ExtendList(&taken.obligations)
		*added, err = debts.DecodeStored(taken.values[len(taken.values)-len(row.Value):], row.Key.Low&^urgentBit)
		taken.shares = append(taken.shares, describeShare(&added.Obligation, row.ExpiryMS, len(row.Value)))
		return err == nil
	})
	if err != nil {
		return err
	}
	t.rows.ExpireRows(t.next.dueAtMS)
	if t.next == notDue {
		_ = t.rows.ScanRows(buildRecordKey(notDue), buildRecordKey(position{maxDueAtMS, math.MaxInt64}), func(row *machine.Row) bool {
			t.next = position{dueAtMS: row.ExpiryMS}
			return false
		})
	}
	t.removeShares(taken.shares)
	release(taken.obligations)
	return nil
}
