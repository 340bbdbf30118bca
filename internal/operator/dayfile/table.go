package dayfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxPreambleBytes bounds the search for the header below title rows.
	maxPreambleBytes = 64 << 10
	separators       = ",;\t|"
)

// columnAliases lists other header names of the columns that restrict a row, which must not go unnoticed.
var columnAliases = map[string][]string{
	"currency": {"ccy", "currency_code"}, "value_date": {"due_date"}, "cap": {"escrow_cap"},
}

// schema lists a file's columns.
type schema struct {
	columns, requiredColumns []string
	// headerNames is ReadOptions.HeaderNames.
	headerNames map[string]string
	// numberColumn is the column that holds money.
	numberColumn string
}

// listHeaderNames returns the names that column may have in the header, in order of preference.
func (s schema) listHeaderNames(column string) []string {
	if name, isMapped := s.headerNames[column]; isMapped {
		return slices.DeleteFunc([]string{name}, func(name string) bool { return name == "" })
	}
	return append([]string{column}, columnAliases[column]...)
}

// table is a CSV file whose header has been found.
type table struct {
	fileName  string
	schema    schema
	separator rune
	header    []string
	// cellIndexes holds each schema column's index in a record, or -1.
	cellIndexes []int
	// headerRow is the number of lines that precede body.
	headerRow int
	// preamble and body are the text before and after the header.
	preamble, body []byte
	// getSurvey reads every row on its first call. Only ambiguous cells and unused columns need it.
	getSurvey func() *survey
	format    Format
	options   *ReadOptions
	// today is the date of ReadOptions.Now as YYYY-MM-DD.
	today string
	// numberIndex is the number column's index in a record, or -1.
	// lastRequiredIndex is the greatest index of that column and the required ones.
	numberIndex, lastRequiredIndex int
	maxDecimalPlaces               int
	// minCellCount cells cover the required columns. splittableIndexes is the result of listSplittableIndexes.
	minCellCount      int
	splittableIndexes []int
	isHeaderPadded    bool
	// headerCurrencies holds the codes and symbols in a header name such as "Amount (JPY)".
	headerCurrencies   []string
	isCurrencyInferred bool
}

func (r *Reader) openTable(path string, layout schema) (*table, error) {
	if err := r.checkLedgerOptions(); err != nil {
		return nil, err
	}
	for _, column := range slices.Sorted(maps.Keys(layout.headerNames)) {
		if !slices.Contains(layout.columns, column) {
			return nil, fmt.Errorf("--column %s: expected one of %s", column, strings.Join(layout.columns, ", "))
		}
		if layout.headerNames[column] == "" && slices.Contains(layout.requiredColumns, column) {
			return nil, fmt.Errorf("--column %s=: the column is required", column)
		}
	}
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	// These signatures begin a ZIP archive (.xlsx, .ods) and an OLE container (.xls).
	if bytes.HasPrefix(text, []byte("PK\x03\x04")) || bytes.HasPrefix(text, []byte("\xd0\xcf\x11\xe0")) {
		return nil, fmt.Errorf(
			"%s is a spreadsheet workbook or another archive, expected CSV; save the sheet as CSV",
			path,
		)
	}
	input := &table{
		fileName: path, schema: layout, format: r.format, options: &r.options,
		today:            r.options.Now.Format(time.DateOnly),
		maxDecimalPlaces: slices.Max(append([]int{0}, r.format.DecimalPlaces...)),
	}
	input.getSurvey = sync.OnceValue(input.surveyRows)
	if err := input.findHeader(text); err != nil {
		return nil, err
	}
	input.numberIndex = input.getCellIndex(layout.numberColumn)
	input.lastRequiredIndex = input.numberIndex
	for _, column := range layout.requiredColumns {
		input.lastRequiredIndex = max(input.lastRequiredIndex, input.getCellIndex(column))
		input.minCellCount = max(input.minCellCount, input.getCellIndex(column)+1)
	}
	input.splittableIndexes = input.listSplittableIndexes()
	titles, err := input.listTitleRows()
	r.SkippedRows = append(r.SkippedRows, titles...)
	return input, errors.Join(err, input.inferCurrency(), input.checkDefaultDebtor(), input.checkUnusedDates())
}

// findHeader finds the first line that names every required or mapped column.
func (t *table) findHeader(text []byte) error {
	fewestMissing := t.matchHeader(nil, ',')
	headerEnd := 0
	for line := range bytes.Lines(text[:min(len(text), maxPreambleBytes)]) {
		t.headerRow++
		headerEnd += len(line)
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return fmt.Errorf(
				"%s: the line endings mix a bare carriage return with LF; save the file with LF or CRLF line endings",
				t.fileName,
			)
		}
		for _, separator := range separators {
			missing := t.matchHeader(line, separator)
			if len(missing) == 0 {
				t.preamble, t.body, t.separator = text[:headerEnd-len(line)], text[headerEnd:], separator
				t.isHeaderPadded = bytes.Contains(line, []byte{byte(separator), ' '})
				return errors.Join(t.checkHeader(), t.removeClosingFence())
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
	}
	return &MissingColumnsError{File: t.fileName, Columns: fewestMissing, RequiredColumns: t.schema.requiredColumns}
}

// MissingColumnsError reports a file without a header row.
type MissingColumnsError struct {
	File string
	// Columns is what the most complete line lacks.
	Columns, RequiredColumns []string
}

func (e *MissingColumnsError) Error() string {
	return fmt.Sprintf("%s: no header row has the column %s; expected CSV with the columns %s",
		e.File, strings.Join(e.Columns, ", "), strings.Join(e.RequiredColumns, ","))
}

func newCSVReader(input []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(input))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// Trimming would drop the empty cells of a tab-separated row.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// matchHeader takes line as the header and returns the required or mapped columns that it lacks.
func (t *table) matchHeader(line []byte, separator rune) (missing []string) {
	// A title that is not valid CSV has no cells, so it lacks every column.
	t.header, _ = newCSVReader(line, separator).Read()
	t.cellIndexes = t.cellIndexes[:0]
	for _, column := range t.schema.columns {
		cellIndex := -1
		for _, name := range t.schema.listHeaderNames(column) {
			if cellIndex < 0 {
				cellIndex = slices.IndexFunc(t.header, func(cell string) bool { return isSameName(cell, name) })
			}
		}
		t.cellIndexes = append(t.cellIndexes, cellIndex)
		if mappedName := t.schema.headerNames[column]; cellIndex < 0 && mappedName != "" {
			missing = append(missing, fmt.Sprintf("%q", mappedName))
		} else if cellIndex < 0 && slices.Contains(t.schema.requiredColumns, column) {
			missing = append(missing, column)
		}
	}
	return missing
}

func (t *table) checkHeader() error {
	for columnIndex, cellIndex := range t.cellIndexes {
		if cellIndex < 0 {
			continue
		}
		column, name := t.schema.columns[columnIndex], t.header[cellIndex]
		if slices.ContainsFunc(t.header[cellIndex+1:], func(cell string) bool { return isSameName(cell, name) }) {
			return fmt.Errorf("%s: row %d: the header has column %s twice", t.fileName, t.headerRow, column)
		}
		if otherIndex := slices.Index(t.cellIndexes, cellIndex); otherIndex != columnIndex {
			return fmt.Errorf("%s: row %d: column %q is mapped to both %s and %s",
				t.fileName, t.headerRow, name, t.schema.columns[otherIndex], column)
		}
	}
	return nil
}

var nameSeparatorRemover = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "")

// isSameName ignores letter case and word separators, so "At MS" names at_ms.
func isSameName(cell, column string) bool {
	return strings.EqualFold(
		nameSeparatorRemover.Replace(strings.TrimSpace(cell)),
		nameSeparatorRemover.Replace(column),
	)
}

// getCellIndex returns the index of column in a record, or -1.
func (t *table) getCellIndex(column string) int {
	if columnIndex := slices.Index(t.schema.columns, column); columnIndex >= 0 {
		return t.cellIndexes[columnIndex]
	}
	return -1
}

// lacksColumn reports whether the schema has column, but neither the header nor ReadOptions.HeaderNames does.
func (t *table) lacksColumn(column string) bool {
	_, isMapped := t.schema.headerNames[column]
	return !isMapped && slices.Contains(t.schema.columns, column) && t.getCellIndex(column) < 0
}

// getCell returns the cell of column, or "" if the header or cells lacks it.
func (t *table) getCell(cells []string, column string) string {
	if cellIndex := t.getCellIndex(column); cellIndex >= 0 && cellIndex < len(cells) {
		return cells[cellIndex]
	}
	return ""
}

// listUnusedIndexes returns the indexes of the header's cells that name no column of the schema.
func (t *table) listUnusedIndexes() (cellIndexes []int) {
	for cellIndex := range t.header {
		if !slices.Contains(t.cellIndexes, cellIndex) {
			cellIndexes = append(cellIndexes, cellIndex)
		}
	}
	return cellIndexes
}

// listUnusedColumns includes a column without a name only if it has a value.
func (t *table) listUnusedColumns() (names []string) {
	for _, cellIndex := range t.listUnusedIndexes() {
		if name := strings.TrimSpace(t.header[cellIndex]); name != "" {
			names = append(names, name)
		} else if t.getSurvey().columns[cellIndex].valueCount > 0 {
			names = append(names, fmt.Sprintf("unnamed column %d", cellIndex+1))
		}
	}
	return names
}

// recordReader is one pass over the rows of a table.
type recordReader struct {
	table  *table
	reader *csv.Reader
}

func (t *table) newRecordReader() recordReader {
	return recordReader{table: t, reader: newCSVReader(t.body, t.separator)}
}

// readRecord returns the trimmed cells of the next row that is neither empty, a rule nor
// a repeated header, or io.EOF. The next call reuses cells.
func (r recordReader) readRecord() (cells []string, rowNumber int, err error) {
	for {
		cells, err := r.reader.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, 0, fmt.Errorf("%s: row %d: %w",
				r.table.fileName, r.table.headerRow+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return nil, 0, err
		}
		if slices.Equal(cells, r.table.header) {
			continue
		}
		for index, cell := range cells {
			cells[index] = strings.TrimSpace(cell)
		}
		if slices.ContainsFunc(cells, isNotEmpty) && !isMarkdownRule(cells) {
			line, _ := r.reader.FieldPos(0)
			return cells, r.table.headerRow + line, nil
		}
	}
}

func isNotEmpty(cell string) bool { return cell != "" }
