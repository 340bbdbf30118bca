package dayfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// Every line with a value is a row, a part of a row's quoted cell, or listed as skipped. These checks
// keep a row from passing as a title, or as a part of another row's cell.

// resemblesRow reports whether cells fill every required column, and have no text in the number column.
func (t *table) resemblesRow(cells []string) bool {
	getValue := func(column string) string { return strings.TrimSpace(t.getCell(cells, column)) }
	if slices.ContainsFunc(t.schema.requiredColumns, func(column string) bool { return getValue(column) == "" }) {
		return false
	}
	number := getValue(t.schema.numberColumn)
	_, err := money.Parse(number, t.maxDecimalPlaces)
	return number == "" || !errors.Is(err, money.ErrSyntax) || negativeAmount.MatchString(number)
}

// listTitleRows returns the lines above the header that have a value. It fails if one of them resembles a row.
func (t *table) listTitleRows() (titles []SkippedRow, err error) {
	rowNumber := 0
	for line := range bytes.Lines(t.preamble) {
		rowNumber++
		// A title that is not valid CSV has no cells.
		cells, _ := newCSVReader(line, t.separator).Read()
		// Without a number, a member's name cannot be told from a title.
		if t.options.IsEnabled(CheckTitleRows) && t.resemblesRow(cells) &&
			strings.TrimSpace(t.getCell(cells, t.schema.numberColumn)) != "" {
			return nil, CheckTitleRows.Wrap(fmt.Errorf(
				"%s: row %d has the values of a row, but precedes the header in row %d; "+
					"move the header to the top", t.fileName, rowNumber, t.headerRow))
		}
		if text := bytes.Trim(line, "\" \r\n"+separators); len(text) > 0 {
			titles = append(titles, SkippedRow{Row: rowNumber, Kind: "title row", Text: string(text)})
		}
	}
	return titles, nil
}

// checkQuotedLines refuses a row in which two stray quotes have joined several rows. The quoted
// cell then holds about one row's separators, and a later line resembles a row by itself.
func (r *row) checkQuotedLines() {
	if bytes.IndexByte(r.text, '"') < 0 {
		return
	}
	t, separator := r.table, string(r.table.separator)
	lines := strings.Split(strings.TrimSpace(string(r.text)), "\n")
	// text begins with the empty rows and repeated headers that precede the record.
	openingIndex := slices.IndexFunc(lines, func(line string) bool { return strings.Count(line, `"`)%2 == 1 })
	hasLaterRow := openingIndex >= 0 && slices.ContainsFunc(lines[openingIndex+1:], func(line string) bool {
		// A ditto mark stands for a value.
		return t.resemblesRow(strings.Split(strings.ReplaceAll(line, `"`, "0"), separator))
	})
	if hasLaterRow && slices.ContainsFunc(r.cells, func(cell string) bool {
		separatorCount := strings.Count(cell, separator)
		if unquoted, _, _ := strings.Cut(lines[openingIndex], `"`); !strings.Contains(unquoted, separator+" ") {
			separatorCount -= strings.Count(cell, separator+" ") // These are punctuation.
		}
		return separatorCount >= max(min(len(r.cells), len(t.header))-2, 1)
	}) {
		r.failCheck(CheckQuotedLines, "", errors.New(
			`a quoted cell spans lines that look like rows; remove the stray quotes, or write a quote in a cell as ""`))
	}
}
