package machine

import "cmp"

// RowKey orders rows by High, and then by Low.
type RowKey struct{ High, Low uint64 }

// RowKeyIndexed is the bit of RowKey.High that GetRow and ScreenRows require. Such a row costs 2.5 bytes of memory.
const RowKeyIndexed = 1 << 63

// CompareTo returns -1, 0 or 1.
func (k RowKey) CompareTo(other RowKey) int {
	if k.High != other.High {
		return cmp.Compare(k.High, other.High)
	}
	return cmp.Compare(k.Low, other.Low)
}

// IsIndexed reports whether k has RowKeyIndexed.
func (k RowKey) IsIndexed() bool { return k.High&RowKeyIndexed != 0 }

// Row is open state that a state machine keeps on disk. No retention period applies to it: it exists until it is
// deleted, or until the horizon of RowStore.ExpireRows passes ExpiryMS. Key and ExpiryMS together identify it.
type Row struct {
	Key      RowKey
	ExpiryMS int64
	Value    []byte
}

// CompareTo orders rows by Key, and then by ExpiryMS.
func (r *Row) CompareTo(other *Row) int {
	if order := r.Key.CompareTo(other.Key); order != 0 {
		return order
	}
	return cmp.Compare(r.ExpiryMS, other.ExpiryMS)
}

// RowReader reads the rows that exist.
type RowReader interface {
	// GetRow returns the row with an indexed key that expires last. Its Value is nil if there is none, and belongs to
	// the caller.
	GetRow(key RowKey) (Row, error)
	// ScanRows visits the rows with keys from first to last, in order, until visit returns false. The argument of visit
	// is valid only during the call.
	ScanRows(first, last RowKey, visit func(row *Row) bool) error
}

// RowView is the rows as they were between two entries. Any one goroutine may read it while later entries apply.
type RowView interface {
	RowReader
	// ReleaseView ends the use of the view.
	ReleaseView()
}

// RowStore is the part of History that holds rows. Its errors also stop the replica, so Apply may ignore them. It may
// be read between entries as well.
type RowStore interface {
	RowReader
	// PutRows stores copies of rows, in order. A row with an empty Value deletes the one that it identifies.
	PutRows(rows []Row)
	// ExpireRows removes the rows whose ExpiryMS is below horizonMS, at no cost for each. The horizon never moves back.
	ExpireRows(horizonMS int64)
	// ScreenRows sets mayExist[i] if an earlier entry has left a row with keys[i], and clears no element. It may set
	// others, differently on each replica. It may run on another goroutine during Apply.
	ScreenRows(keys []RowKey, mayExist []bool)
	// CaptureRows copies no row.
	CaptureRows() RowView
}

// RowUser is implemented by a StateMachine whose queries read rows, which they may do before the first Apply.
type RowUser interface {
	// AttachRows takes the store of the history, which stays the same across Restore.
	AttachRows(rows RowStore)
}
