package deferred

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// Obligation is a deferred obligation that has been read.
type Obligation struct {
	debts.Stored
	DueAtMS int64
	// isUrgent is the argument of AddObligation.
	isUrgent    bool
	recordBytes int
}

// Reader reads one state of a Table. The zero value is empty.
type Reader struct {
	rows machine.RowReader
	next position
}

// View is a Reader that stays valid while later entries apply.
type View struct {
	Reader
	captured machine.RowView
}

// CaptureView copies no row. The caller calls ReleaseView.
func (t *Table) CaptureView() View {
	if t.count == 0 {
		return View{}
	}
	captured := t.rows.CaptureRows()
	return View{Reader: Reader{rows: captured, next: t.next}, captured: captured}
}

// ReleaseView ends the use of v.
func (v View) ReleaseView() {
	if v.captured != nil {
		v.captured.ReleaseView()
	}
}

// FindObligation takes the result of debts.ComputeKey, and returns nil unless that obligation is deferred.
func (r Reader) FindObligation(key machine.IDKey) (*Obligation, error) {
	if r.rows == nil {
		return nil, nil
	}
	row, err := r.rows.GetRow(BuildIDRowKey(key))
	sequence, _ := binary.Uvarint(row.Value)
	if found := (position{row.ExpiryMS, sequence}); row.Value != nil && !found.isBefore(r.next) {
		return r.readObligation(found)
	}
	return nil, err
}

// GetObligation takes an entry of VisitList.
func (r Reader) GetObligation(entry *Entry) (*Obligation, error) {
	return r.readObligation(entry.getPosition())
}

func (r Reader) readObligation(source position) (*Obligation, error) {
	row, err := r.rows.GetRow(buildRecordKey(source))
	if err != nil {
		return nil, err
	}
	stored, err := debts.DecodeStored(row.Value, source.getSequence())
	if err != nil {
		return nil, &DecodingError{err}
	}
	return &Obligation{Stored: stored, DueAtMS: source.dueAtMS, isUrgent: source.precedesRoutine(), recordBytes: len(row.Value)}, nil
}

// DecodingError reports a row that the store has returned as it was written, and that cannot be decoded.
type DecodingError struct{ error }

// VisitList visits the obligations of party, or all if that is compact.None, from firstSequence on and in sequence
// order, until visit returns false. Each entry is valid during its call.
func (r Reader) VisitList(party int32, firstSequence uint64, visit func(*Entry) bool) error {
	if r.rows == nil {
		return nil
	}
	var entry Entry
	var decodingError error
	err := r.rows.ScanRows(buildListKey(party, firstSequence), buildListKey(party, math.MaxUint64), func(row *machine.Row) bool {
		if !entry.decodeRow(row) {
			decodingError = &DecodingError{fmt.Errorf("the list of account=%d has a truncated entry with sequence=%d", party, row.Key.Low)}
			return false
		}
		return entry.getPosition().isBefore(r.next) || visit(&entry)
	})
	return cmp.Or(err, decodingError)
}
