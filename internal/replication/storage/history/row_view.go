package history

import (
	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
)

// rowIterator visits distinct rows in order, and then returns nil. A row is valid until the next call.
type rowIterator interface {
	readNext() (*machine.Row, error)
}

// rowMerger has iterators from the oldest source to the newest.
type rowMerger []rowIterator

// visitRows visits the newest version of each row, which may be a deletion, until visit returns false. It ends the use
// of the iterators.
func (m rowMerger) visitRows(visit func(*machine.Row) bool) (err error) {
	defer m.releaseBuffers()
	heads := make([]*machine.Row, len(m))
	for index, source := range m {
		if heads[index], err = source.readNext(); err != nil {
			return err
		}
	}
	for {
		lowest := -1
		for index, head := range heads {
			if head == nil {
				continue
			}
			order := -1
			if lowest >= 0 {
				order = head.CompareTo(heads[lowest])
			}
			// A shadowed version may be skipped before its row's turn.
			if order == 0 {
				if heads[lowest], err = m[lowest].readNext(); err != nil {
					return err
				}
			}
			if order <= 0 {
				lowest = index
			}
		}
		if lowest < 0 || !visit(heads[lowest]) {
			return nil
		}
		if heads[lowest], err = m[lowest].readNext(); err != nil {
			return err
		}
	}
}

func (m rowMerger) releaseBuffers() {
	for _, source := range m {
		if iterator, isRun := source.(*rowRunIterator); isRun {
			blockReaderPool.Put(iterator.buffers)
		}
	}
}

// rowView implements machine.RowView.
type rowView struct {
	history *History
	// runs are retained. They and memtables are ordered from the oldest to the newest.
	runs      []*rowRun
	memtables []capturedMemtable
	horizonMS int64
}

type capturedMemtable struct {
	rowVersions
	source *rowMemtable
}

// captureRows takes only the runs that isSelected accepts.
func (h *History) captureRows(isSelected func(*rowRun) bool) *rowView {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	view := &rowView{history: h, horizonMS: h.rows.horizonMS}
	for _, run := range h.rows.runs {
		if isSelected(run) {
			run.file.Retain()
			view.runs = append(view.runs, run)
		}
	}
	for _, source := range h.rows.memtables {
		view.memtables = append(view.memtables, capturedMemtable{source.rowVersions, source})
	}
	return view
}

func (v *rowView) ReleaseView() { releaseRowRuns(v.runs) }

func (v *rowView) GetRow(key machine.RowKey) (found machine.Row, err error) {
	var sources rowMerger
	keyProbe := getRowProbe(key)
	for _, run := range v.runs {
		if run.filter.mayContain(keyProbe) {
			sources = append(sources, run.newIterator(key))
		}
	}
	v.history.mutex.RLock()
	for _, captured := range v.memtables {
		if slots := captured.source.findSlots(key, len(captured.slots)); slots != nil {
			sources = append(sources, captured.newIterator(sortSlots(slots)))
		}
	}
	v.history.mutex.RUnlock()
	err = v.visitExisting(sources, key, func(row *machine.Row) bool {
		found = machine.Row{Key: key, ExpiryMS: row.ExpiryMS, Value: bytes.Clone(row.Value)}
		return true
	})
	return found, err
}

func (v *rowView) ScanRows(first, last machine.RowKey, visit func(*machine.Row) bool) error {
	sources := slices.Grow(rowMerger(nil), len(v.runs)+2*len(v.memtables))
	for _, run := range v.runs {
		sources = append(sources, run.newIterator(first))
	}
	for _, captured := range v.memtables {
		sources = append(sources, captured.source.listScanSources(captured.rowVersions, first, last)...)
	}
	return v.visitExisting(sources, last, visit)
}

func (v *rowView) visitExisting(sources rowMerger, last machine.RowKey, visit func(*machine.Row) bool) error {
	if err := v.history.getFailure(); err != nil {
		return err
	}
	return v.history.recordReadFailure(sources.visitRows(func(row *machine.Row) bool {
		return row.Key.CompareTo(last) <= 0 && (len(row.Value) == 0 || row.ExpiryMS < v.horizonMS || visit(row))
	}))
}
