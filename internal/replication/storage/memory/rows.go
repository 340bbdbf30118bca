package memory

import (
	"bytes"
	"math"
	"sync"

	"github.com/google/btree"

	"github.com/cervane/cervane/internal/replication/machine"
)

const rowTreeDegree = 16

// rowStore implements machine.RowStore and machine.RowView.
type rowStore struct {
	// mutex guards the other fields against ScreenRows.
	mutex     sync.Mutex
	tree      *btree.BTreeG[*machine.Row]
	horizonMS int64
}

func newRowStore() *rowStore {
	return &rowStore{tree: btree.NewG(rowTreeDegree, func(left, right *machine.Row) bool { return left.CompareTo(right) < 0 })}
}

// GetRows implements machine.History.
func (h *History) GetRows() machine.RowStore { return h.rows }

func (s *rowStore) GetRow(key machine.RowKey) (found machine.Row, err error) {
	err = s.ScanRows(key, key, func(row *machine.Row) bool {
		found = machine.Row{Key: key, ExpiryMS: row.ExpiryMS, Value: bytes.Clone(row.Value)}
		return true
	})
	return found, err
}

func (s *rowStore) ScanRows(first, last machine.RowKey, visit func(*machine.Row) bool) error {
	s.tree.AscendGreaterOrEqual(&machine.Row{Key: first, ExpiryMS: math.MinInt64}, func(row *machine.Row) bool {
		return row.Key.CompareTo(last) <= 0 && (row.ExpiryMS < s.horizonMS || visit(row))
	})
	return nil
}

func (s *rowStore) PutRows(rows []machine.Row) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, row := range rows {
		if row.Value = bytes.Clone(row.Value); len(row.Value) == 0 {
			s.tree.Delete(&row)
		} else {
			s.tree.ReplaceOrInsert(&row)
		}
	}
}

func (s *rowStore) ExpireRows(horizonMS int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.horizonMS = max(s.horizonMS, horizonMS)
}

func (s *rowStore) ScreenRows(keys []machine.RowKey, mayExist []bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, key := range keys {
		row, _ := s.GetRow(key)
		mayExist[index] = mayExist[index] || row.Value != nil
	}
}

func (s *rowStore) CaptureRows() machine.RowView { return s.cloneStore() }

func (s *rowStore) cloneStore() *rowStore {
	return &rowStore{tree: s.tree.Clone(), horizonMS: s.horizonMS}
}

func (s *rowStore) ReleaseView() {}
