package dayfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

var quotedText = regexp.MustCompile(`"[^"]*"`)

// checkCellCount refuses a row in which an unquoted separator may have shifted the cells, or that is cut off.
func (r *row) checkCellCount() {
	t, cellCount := r.table, len(r.cells)
	switch isShort := cellCount < len(t.header) && cellCount >= t.minCellCount; {
	case cellCount > len(t.header) && !r.hasTrailingSeparators():
		cause := fmt.Errorf("has %d cells, expected the header's %d; quote a value that contains the separator %q",
			cellCount, len(t.header), t.separator)
		if slices.ContainsFunc(r.cells[len(t.header):], isNotEmpty) {
			r.rejectColumn("", fmt.Errorf("%w, or give every column a header", cause))
		}
		r.failCheck(CheckCellCount, "", cause)
	case isShort && !bytes.HasSuffix(r.text, []byte("\n")) && !t.hasEqualRows(cellCount):
		r.failCheck(CheckCellCount, "", fmt.Errorf(
			"has %d of the header's %d cells and no line ending, so the file may be cut off",
			cellCount, len(t.header)))
	// In a file whose rows may omit their last cells, a row of the header's length may be a shifted one.
	case isShort && t.canShiftText() && t.getStatistics().minCellCount != t.getStatistics().maxCellCount:
		r.failCheck(CheckCellCount, "", fmt.Errorf(
			"has %d cells, but another row has %d; give every row the header's %d, "+
				"and quote a value that contains the separator %q",
			cellCount, t.getStatistics().getOtherCellCount(cellCount), len(t.header), t.separator))
	}
}

// checkSplitAmount refuses a row in which an unquoted number such as 1,250 may fill two cells.
// The row's cell count does not show that if the row also omits its last cell.
func (r *row) checkSplitAmount() {
	t := r.table
	// With one cell fewer, the row must still have every required column.
	if len(r.cells) <= t.lastRequiredIndex+1 || !t.isSplitNumber(r.cells, t.options.DecimalMark) ||
		t.hasNumericNeighbor(r.cells) {
		return
	}
	number, next := r.cells[t.numberIndex], r.cells[t.numberIndex+1]
	advice := fmt.Sprintf(`write "%s,%s" in quotes if it does`, number, next)
	if !t.isSplitNumber(r.cells, money.MarkPoint) {
		advice += ", or pass --decimal-mark point"
	}
	r.failCheck(CheckSplitAmount, t.schema.numberColumn,
		errors.New("the number may continue in the next cell; "+advice))
}

func isNumeric(cell string) bool { return cell != "" && strings.Trim(cell, "0123456789.-") == "" }

// hasEqualRows reports whether the file has several rows, all of cellCount cells.
func (t *table) hasEqualRows(cellCount int) bool {
	statistics := t.getStatistics()
	return statistics.rowCount > 1 && statistics.minCellCount == cellCount && statistics.maxCellCount == cellCount
}

// hasTrailingSeparators reports whether the cells beyond the header's cannot be the result of a shift.
func (r *row) hasTrailingSeparators() bool {
	t := r.table
	if slices.ContainsFunc(r.cells[len(t.header):], isNotEmpty) || t.isSplitNumber(r.cells, money.MarkUnknown) {
		return false
	}
	// A shift would have moved the value of a required last column beyond the header.
	if t.minCellCount == len(t.header) {
		return true
	}
	if t.lastRequiredIndex != t.numberIndex && r.cells[t.lastRequiredIndex+1] != "" {
		return false
	}
	hasSpacedSeparator := bytes.Contains(quotedText.ReplaceAll(r.text, nil), []byte{byte(t.separator), ' '})
	return !t.canShiftText() || t.hasEqualRows(len(r.cells)) && (t.isHeaderPadded || !hasSpacedSeparator)
}

// canShiftText reports whether a used column follows one of free text.
func (t *table) canShiftText() bool { return len(t.listShiftingIndexes()) > 0 }

// listShiftingIndexes returns the index in a record of each column of free text that precedes a used column.
func (t *table) listShiftingIndexes() []int {
	lastUsedIndex := slices.Max(t.cellIndexes)
	textIndexes := append(t.listUnusedIndexes(), t.getCellIndex("reference"), t.getCellIndex("counterparty_id"))
	return slices.DeleteFunc(textIndexes, func(index int) bool { return index < 0 || index >= lastUsedIndex })
}

// hasNumericNeighbor reports whether the cell after the number cell is a value of a column that no row omits.
func (t *table) hasNumericNeighbor(cells []string) bool {
	index, statistics := t.numberIndex+1, t.getStatistics()
	if statistics.minCellCount < len(t.header) {
		return false
	}
	// If the number were split, this row alone would have text in a numeric column.
	if statistics.hasUnsplitRow && !statistics.hasTextAfterNumber && index+1 < len(cells) &&
		cells[index+1] != "" && !isNumeric(cells[index+1]) {
		return true
	}
	if strings.Contains(cells[index], ".") {
		return false
	}
	// Only a replay needs at_ms, so an import's rows may all have left it out.
	return index == t.getCellIndex("ledger") || index == t.getCellIndex("at_ms") && cells[index][0] != '0' &&
		(!t.options.HasAttributes || statistics.hasUnsplitRow)
}

// isSplitNumber reports whether the number cell, the separator and the next cell form one amount with mark.
func (t *table) isSplitNumber(cells []string, mark money.DecimalMark) bool {
	if t.separator != ',' || t.numberIndex < 0 || t.numberIndex+1 >= len(cells) {
		return false
	}
	number, next := cells[t.numberIndex], cells[t.numberIndex+1]
	pointIndex := strings.LastIndexByte(number, '.')
	// Nobody splits an amount to append ",0", and that is the usual at_ms.
	if number == "" || next == "" || next == "0" || (pointIndex >= 0 && pointIndex != len(number)-len(".000")) {
		return false
	}
	hasExponent := strings.Contains(next, "E+")
	if whole, _, _ := strings.Cut(next, "."); len(whole) > max(len("000"), t.maxDecimalPlaces) && !hasExponent {
		return false
	}
	joined := number + "," + next
	if mark == money.MarkPoint && money.DetectMark(joined) == money.MarkComma {
		return false
	}
	_, err := money.ParseWithMark(joined, t.maxDecimalPlaces, money.MarkUnknown)
	return err == nil || errors.Is(err, money.ErrAmbiguous) || hasExponent && errors.Is(err, money.ErrScientific)
}
