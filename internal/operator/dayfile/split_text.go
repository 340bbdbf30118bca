package dayfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

var (
	nameColumns = []string{"id", "debtor", "creditor", "participant", "counterparty"}
	// textColumns accept the second part of a name. Any other column of a schema would reject it.
	textColumns = append([]string{"reference", "counterparty_id"}, nameColumns...)
	legalForm   = regexp.MustCompile(`(?i)^(inc|ltd|llc|llp|l\.?p|plc|corp|co|gmbh|n\.a|s\.a|n\.v|b\.v)\.?$`)
)

// checkSplitText refuses a row in which unquoted text such as "Acme, Inc" may fill two cells.
// The row's cell count does not show that if the row also omits its last cell.
func (r *row) checkSplitText() {
	t := r.table
	// With one cell fewer, the row must still have every required column.
	if t.separator != ',' || len(r.cells) <= t.minCellCount {
		return
	}
	for _, cellIndex := range t.splittableIndexes {
		if cellIndex+1 >= len(r.cells) || r.cells[cellIndex] == "" || r.cells[cellIndex+1] == "" {
			continue
		}
		text, next := r.cells[cellIndex], r.cells[cellIndex+1]
		column, kind := "", "text"
		if columnIndex := slices.Index(t.cellIndexes, cellIndex); columnIndex >= 0 {
			column = t.schema.columns[columnIndex]
		}
		if slices.Contains(nameColumns, column) {
			kind = "name"
		}
		if r.hasSpacedComma(text, next) ||
			kind == "name" && legalForm.MatchString(next) && bytes.Contains(r.text, []byte(text+","+next)) {
			r.failCheck(CheckSplitText, column, fmt.Errorf(
				`the %s may continue in the next cell; write "%s, %s" in quotes if it does`, kind, text, next))
		}
	}
}

// hasSpacedComma reports whether a comma and a space separate name from next in a row that is not padded throughout.
func (r *row) hasSpacedComma(name, next string) bool {
	if !bytes.Contains(r.text, []byte(", ")) || !bytes.Contains(r.text, []byte(name+", "+next)) {
		return false
	}
	text := bytes.Trim(r.text, ", \r\n")
	if r.table.isHeaderPadded {
		// A padded file may have no space before a quote, and a comma within quotes separates nothing.
		text = quotedText.ReplaceAll(text, []byte(` ""`))
	}
	if commaCount := bytes.Count(text, []byte(",")); commaCount > 1 {
		return bytes.Count(text, []byte(", ")) < commaCount || legalForm.MatchString(next)
	}
	return !r.table.isHeaderPadded || legalForm.MatchString(next)
}

// listSplittableIndexes returns the index in a record of each name that precedes a text column or an unused one,
// and of all free text that precedes a used column.
func (t *table) listSplittableIndexes() (cellIndexes []int) {
	for _, column := range nameColumns {
		cellIndex := t.getCellIndex(column)
		nextColumnIndex := slices.Index(t.cellIndexes, cellIndex+1)
		if cellIndex >= 0 && (nextColumnIndex < 0 || slices.Contains(textColumns, t.schema.columns[nextColumnIndex])) {
			cellIndexes = append(cellIndexes, cellIndex)
		}
	}
	return append(cellIndexes, t.listShiftingIndexes()...)
}
