package dayfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Some damage leaves a valid file with other amounts. Only the file's source can tell which reading is right, so a file
// that has both needs a control total.

const cutCellCause = "the row has no line ending, so the file may be cut off in this cell; add one if it is whole"

func (r *Reader) refusesDamage(hasControlTotal bool) bool {
	isTotalChecked := hasControlTotal && len(r.options.ExpectedTotals) > 0
	return (r.options.IsImport || r.options.ChecksDamage) && !isTotalChecked && r.options.IsEnabled(CheckControlTotal)
}

func newDamageError(cause string, hasControlTotal bool) error {
	if hasControlTotal {
		cause += ", or pass --expect-total with the total of the file's source"
	}
	return CheckControlTotal.Wrap(errors.New(cause))
}

// checkDamage refuses a valid row that may be cut off or shifted.
func (r *row) checkDamage() {
	hasControlTotal := r.table.schema.hasControlTotal
	if r.err != nil || !r.source.refusesDamage(false) {
		return
	}
	// A total covers only the amounts.
	column := r.findCutColumn(r.getLedger)
	if isCovered := hasControlTotal && column == r.table.schema.numberColumn; column != "" && r.source.refusesDamage(isCovered) {
		r.rejectColumn(column, newDamageError(cutCellCause, isCovered))
	}
	if r.source.refusesDamage(hasControlTotal) && r.mayBeShifted() {
		r.rejectColumn(r.table.schema.numberColumn, newDamageError(fmt.Sprintf(
			"the next cell %q is the amount if an earlier text has an unquoted %q; quote that text", r.cells[r.table.numberIndex+1], r.table.separator),
			hasControlTotal))
	}
}

// findCutColumn returns the column of the file's last cell, if further characters could change who pays how much, or when.
// getLedger returns 0 for a row that applies to all ledgers.
func (r *row) findCutColumn(getLedger func() uint32) string {
	if bytes.HasSuffix(r.text, []byte("\n")) || bytes.HasSuffix(r.text, []byte(`"`)) || bytes.HasSuffix(r.text, []byte("\r")) {
		return ""
	}
	t, lastCell := r.table, r.cells[len(r.cells)-1]
	for index, column := range t.schema.columns {
		if t.cellIndexes[index] != len(r.cells)-1 {
			continue
		}
		isWhole := false
		switch column {
		case t.schema.numberColumn:
			decimalPlaces := t.format.GetDecimalPlaces(max(getLedger(), 1))
			isWhole = decimalPlaces > 0 && decimalPlaces != len("000") && len(lastCell) > decimalPlaces &&
				strings.LastIndexAny(lastCell, ".,") == len(lastCell)-decimalPlaces-1
		case "ledger":
			isWhole = int(getLedger())*10 > len(t.format.DecimalPlaces)
		case "value_date":
			isWhole = len(lastCell) >= len(time.DateOnly)
		case "urgent", "deadline", "mandate":
			isWhole = lastCell != ""
		case "at_ms", "currency", "reference", "counterparty_id":
			isWhole = true
		}
		if !isWhole {
			return column
		}
	}
	return ""
}

// mayBeShifted reports whether the row also reads as one with a separator in a text before its amount, and without its last cell.
func (r *row) mayBeShifted() bool {
	t, nextIndex := r.table, r.table.numberIndex+1
	if nextIndex >= len(r.cells) || len(r.cells) == t.minCellCount || !isNumeric(r.cells[nextIndex]) || !t.hasTextBeforeNumber() {
		return false
	}
	// A column that has a number in most rows is numeric.
	statistics := t.getStatistics()
	amount, err := money.Parse(r.cells[nextIndex], t.maxDecimalPlaces)
	return 2*statistics.numberAfterNumberCount <= statistics.rowCount+1 && nextIndex != t.getCellIndex("ledger") &&
		(amount > 0 || errors.Is(err, money.ErrAmbiguous))
}

func (t *table) hasTextBeforeNumber() bool {
	for _, index := range t.listShiftingIndexes() {
		if index < t.numberIndex {
			return true
		}
	}
	return false
}

// checkGroupSums reports the first or last of three or more consecutive rows with the same parties and ledger, if it is the sum
// of the others. obligations is ordered by row.
func (r *Reader) checkGroupSums(path string, obligations []Obligation) error {
	if !r.refusesDamage(true) || !r.options.IsEnabled(CheckTotals) || r.invalidRowCount > 0 {
		return nil
	}
	for start, end := 0, 0; start < len(obligations); start = end {
		first, sum := &obligations[start], int64(0)
		for ; end < len(obligations); end++ {
			item := &obligations[end]
			if item.Debtor != first.Debtor || item.Creditor != first.Creditor || item.Ledger != first.Ledger {
				break
			}
			sum = min(sum+item.Amount, 2*swap.MaxAmount+1)
		}
		for _, total := range []*Obligation{first, &obligations[end-1]} {
			if end-start < 3 || sum != 2*total.Amount {
				continue
			}
			cause := newDamageError(fmt.Sprintf("is the sum of the %d adjacent rows of %q; delete the row if it is their total", end-start-1, total.Creditor), true)
			if err := r.reportRowError(&RowError{File: path, Row: total.Row, Column: "id", Value: total.ID, Cause: cause}); err != nil {
				return err
			}
		}
	}
	return nil
}
