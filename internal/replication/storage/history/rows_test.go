package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var lastRowKey = machine.RowKey{High: math.MaxUint64, Low: math.MaxUint64}

func listRows(t *testing.T, reader machine.RowReader, first, last machine.RowKey) (rows []string) {
	requireNoError(t, reader.ScanRows(first, last, func(row *machine.Row) bool {
		rows = append(rows, fmt.Sprint(row.Key, row.ExpiryMS, string(row.Value)))
		return true
	}))
	return rows
}

func drawRowKey(random *rand.Rand) machine.RowKey {
	return machine.RowKey{High: random.Uint64N(2)*machine.RowKeyIndexed | random.Uint64N(8), Low: random.Uint64N(40) << 58}
}

func compareRows(t *testing.T, random *rand.Rand, actual, expected machine.RowReader) {
	t.Helper()
	first, last := drawRowKey(random), drawRowKey(random)
	if random.IntN(8) == 0 {
		first, last = machine.RowKey{}, lastRowKey
	}
	if actualRows, expectedRows := listRows(t, actual, first, last), listRows(t, expected, first, last); !reflect.DeepEqual(actualRows, expectedRows) {
		t.Fatalf("ScanRows(%v, %v) has row_count=%d, expected the model's %d rows", first, last, len(actualRows), len(expectedRows))
	}
	first.High |= machine.RowKeyIndexed
	actualRow, err := actual.GetRow(first)
	requireNoError(t, err)
	if expectedRow, _ := expected.GetRow(first); !reflect.DeepEqual(actualRow, expectedRow) {
		t.Fatalf("GetRow(%v) = %v, expected %v", first, actualRow, expectedRow)
	}
	if store, isStore := actual.(machine.RowStore); isStore && actualRow.Value != nil {
		mayExist := []bool{false}
		if store.ScreenRows([]machine.RowKey{first}, mayExist); !mayExist[0] {
			t.Fatalf("ScreenRows(%v) = false, expected true for an existing row", first)
		}
	}
}

func TestRowsAndTheirViewsMatchTheModel(t *testing.T) {
	t.Parallel()
	for _, isSynchronous := range []bool{true, false} {
		history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 2 << 10, SegmentBytes: 1, Synchronous: isSynchronous})
		actual, expected, random := history.GetRows(), memory.NewHistory().GetRows(), rand.New(rand.NewPCG(1, 2))
		actualView, expectedView := actual.CaptureRows(), expected.CaptureRows()
		for index := range int64(400) {
			history.BeginEntry(uint64(index+1), index, index)
			horizonMS, rows := index/30, make([]machine.Row, random.IntN(30))
			for position := range rows {
				rows[position] = machine.Row{Key: drawRowKey(random), ExpiryMS: horizonMS + random.Int64N(4)}
				if random.IntN(3) > 0 {
					rows[position].Value = fmt.Appendf(nil, "%0*d", random.IntN(60), index)
				}
			}
			for _, store := range []machine.RowStore{actual, expected} {
				store.PutRows(rows)
				store.ExpireRows(horizonMS)
			}
			requireNoError(t, history.EndEntry())
			compareRows(t, random, actual, expected)
			compareRows(t, random, actualView, expectedView)
			if random.IntN(20) == 0 {
				actualView.ReleaseView()
				actualView, expectedView = actual.CaptureRows(), expected.CaptureRows()
			}
			if random.IntN(100) == 0 {
				reloadHistory(t, history)
			}
		}
		actualView.ReleaseView()
	}
}

func TestExpiredRowsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const rowsPerDay, termDayCount = 500, 20
	history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 1 << 10, SegmentBytes: 1, Synchronous: true})
	for day := range int64(5 * termDayCount) {
		history.BeginEntry(uint64(day+1), day, 0)
		rows := make([]machine.Row, rowsPerDay)
		for index := range rows {
			rows[index] = machine.Row{Key: machine.RowKey{High: uint64(day), Low: uint64(index)}, ExpiryMS: day + termDayCount, Value: []byte{1}}
		}
		// A row that outlives the test must not keep its run's other rows.
		rows[1].ExpiryMS = math.MaxInt64
		history.GetRows().PutRows(rows)
		history.GetRows().ExpireRows(day + 1)
		requireNoError(t, history.EndEntry())
		storedCount := uint64(0)
		for _, run := range history.rows.runs {
			storedCount += run.stored.RowCount
		}
		if maxCount := uint64(rowsPerDay * termDayCount * 8 / 5); storedCount > maxCount {
			t.Fatalf("day=%d has stored_row_count=%d, expected at most %d", day, storedCount, maxCount)
		}
	}
}

func TestSortedMemtableServesEarlierAndLaterViews(t *testing.T) {
	t.Parallel()
	history := createHistory(t, vfs.NewMem(), "/files", Options{MemtableBytes: 1 << 20})
	actual, expected, random := history.GetRows(), memory.NewHistory().GetRows(), rand.New(rand.NewPCG(3, 4))
	var actualViews, expectedViews []machine.RowView
	for index := range 200 {
		rows := []machine.Row{{Key: drawRowKey(random), Value: make([]byte, index%4)}, {Key: machine.RowKey{Low: 1}, Value: []byte{byte(index)}}}
		actual.PutRows(rows)
		expected.PutRows(rows)
		actualViews, expectedViews = append(actualViews, actual.CaptureRows()), append(expectedViews, expected.CaptureRows())
		earlier := random.IntN(index + 1)
		compareRows(t, random, actual, expected)
		compareRows(t, random, actualViews[earlier], expectedViews[earlier])
	}
	if history.rows.memtables[0].sorted.Load() == nil {
		t.Errorf("the memtable has no sorted slots after 400 scans, expected some")
	}
}
