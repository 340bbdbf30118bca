package dayfile

import "path/filepath"

// WritesFile lists the writes that a restore undoes.
const WritesFile = "writes.csv"

// WriteRow is a row of writes.csv.
type WriteRow struct {
	Ledger       uint32
	Cursor       uint64
	TimeMS       int64
	Kind         string
	ID           string
	Participant  string
	Counterparty string
	// Amount is nil if the write has none.
	Amount *int64
	// Event is the whole event as JSON.
	Event string
}

// CreateWriteFile creates writes.csv in directory.
func (f Format) CreateWriteFile(directory string) (*File[WriteRow], error) {
	columns := []string{"ledger", "cursor", "time_ms", "kind", "id", "participant", "counterparty", "amount", "event"}
	return createFile(filepath.Join(directory, WritesFile), columns, func(w *Writer, row WriteRow) {
		w.AddInteger(int64(row.Ledger)).AddInteger(int64(row.Cursor)).AddInteger(row.TimeMS)
		w.AddText(row.Kind).AddText(row.ID).AddText(row.Participant).AddText(row.Counterparty)
		if row.Amount == nil {
			w.AddText("")
		} else {
			w.AddAmount(*row.Amount, f.GetDecimalPlaces(row.Ledger))
		}
		w.AddText(row.Event)
	})
}
