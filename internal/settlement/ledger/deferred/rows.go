package deferred

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// An obligation has five rows, which expire at its due time. Their layout is stored.
//
//	Row     Key.High                      Key.Low              Value
//	record  tagRecord | due time          sequence             debts.Ref.AppendStored
//	ID      tagID | 62 bits of its IDKey  56 more bits of it   sequence
//	list    0                             sequence             an Entry without the party's fields
//	list    1 + a party's account number  sequence             an Entry
//
// The record and the ID row of an urgent obligation have urgentBit in the sequence, and the record's key has the
// millisecond before the due time.
const (
	tagRecord  = machine.RowKeyIndexed
	tagID      = machine.RowKeyIndexed | 1<<62
	maxDueAtMS = 1<<62 - 1
)

// The flags of an Entry.
const (
	entryOfCreditor = 1 << iota
	entryHeld
	entryUrgent
)

type rowKeys struct {
	record, id, ledgerList machine.RowKey
	partyLists             [debts.SideCount]machine.RowKey
}

func listRowKeys(key machine.IDKey, source *debts.Obligation, stored position) rowKeys {
	sequence := source.GetSequence()
	return rowKeys{
		record: buildRecordKey(stored), id: BuildIDRowKey(key), ledgerList: buildListKey(compact.None, sequence),
		partyLists: [...]machine.RowKey{buildListKey(source.GetDebtor(), sequence), buildListKey(source.GetCreditor(), sequence)},
	}
}

func buildRecordKey(source position) machine.RowKey {
	if source.precedesRoutine() {
		return machine.RowKey{High: tagRecord | uint64(source.dueAtMS-1), Low: source.sequence | urgentBit}
	}
	return machine.RowKey{High: tagRecord | uint64(source.dueAtMS), Low: source.sequence}
}

// BuildIDRowKey takes the result of debts.ComputeKey. No deferred obligation has that key unless the row exists.
func BuildIDRowKey(key machine.IDKey) machine.RowKey {
	return machine.RowKey{High: tagID | binary.BigEndian.Uint64(key[:])>>2, Low: binary.BigEndian.Uint64(key[8:]) >> 8}
}

// buildListKey takes compact.None for the list of the whole ledger.
func buildListKey(party int32, sequence uint64) machine.RowKey {
	return machine.RowKey{High: uint64(party + 1), Low: sequence}
}

// Entry is what a list has of an obligation, so that a filter or a sum seldom reads its record.
type Entry struct {
	Sequence uint64
	DueAtMS  int64
	IsHeld   bool
	isUrgent bool
	// The hints are results of computeHint.
	idHint, counterpartyIDHint uint16

	// Only a party's list has the remaining fields. Side is that party's.
	Side         int
	Counterparty int32
	Unsettled    int64
}

func (e *Entry) getPosition() position { return buildPosition(e.DueAtMS, e.Sequence, e.isUrgent) }

// computeHint is 0 only for the empty string.
func computeHint(id string) uint16 {
	if id == "" {
		return 0
	}
	return max(uint16(xxhash.Sum64String(id)), 1)
}

// IDFilter selects entries by the IDs of their obligations, and about 0.002% of the others.
type IDFilter struct{ idHint, counterpartyIDHint uint16 }

// NewIDFilter ignores an empty argument.
func NewIDFilter(id, counterpartyID string) IDFilter {
	return IDFilter{idHint: computeHint(id), counterpartyIDHint: computeHint(counterpartyID)}
}

// MayMatch is true for the entry of each obligation that has the filter's IDs.
func (f IDFilter) MayMatch(entry *Entry) bool {
	return (f.idHint == 0 || f.idHint == entry.idHint) &&
		(f.counterpartyIDHint == 0 || f.counterpartyIDHint == entry.counterpartyIDHint)
}

func (e *Entry) appendCommonFields(buffer []byte) []byte {
	buffer = append(buffer, flat.SelectFlag(e.Side == debts.SideCreditor, entryOfCreditor)|flat.SelectFlag(e.IsHeld, entryHeld)|
		flat.SelectFlag(e.isUrgent, entryUrgent))
	return binary.AppendUvarint(binary.LittleEndian.AppendUint16(buffer, e.idHint), uint64(e.counterpartyIDHint))
}

func (e *Entry) appendPartyFields(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Counterparty)), uint64(e.Unsettled))
}

// decodeRow overwrites e, and reports whether row is well formed.
func (e *Entry) decodeRow(row *machine.Row) bool {
	fields := flat.Decoder{Data: row.Value}
	flags := fields.ReadUint8()
	*e = Entry{
		Sequence: row.Key.Low, DueAtMS: row.ExpiryMS, IsHeld: flags&entryHeld != 0, Side: int(flags & entryOfCreditor),
		isUrgent: flags&entryUrgent != 0,
		idHint:   uint16(fields.ReadUint8()) | uint16(fields.ReadUint8())<<8, counterpartyIDHint: uint16(fields.ReadUint()),
	}
	if fields.HasMore() {
		e.Counterparty, e.Unsettled = int32(fields.ReadUint()), fields.ReadInt()
	}
	return !fields.IsMalformed()
}
