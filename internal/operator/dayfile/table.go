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
	// getStatistics reads every row on its first call. Only ambiguous cells and unused columns need it.
	getStatistics func() *statistics
	format        Format
	options       *ReadOptions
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
	headerCurrencies []string
	// ignoredNames names the ignored columns that have a value.
	ignoredNames []string
}

func (r *Reader) openTable(path string, layout schema) (*table, error) {
	if err := errors.Join(r.checkLedgerOptions(), r.checkDefaultValueDate()); err != nil {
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
	input.getStatistics = sync.OnceValue(input.collectStatistics)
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
	input.headerCurrencies = input.listHeaderCurrencies()
	titles, err := input.listTitleRows()
	if err == nil {
		err = input.resolveUnusedColumns()
	}
	r.SkippedRows, r.UnusedColumns = append(r.SkippedRows, titles...), append(r.UnusedColumns, input.ignoredNames...)
	return input, err
}

// findHeader finds the first line that names every required or mapped column.
func (t *table) findHeader(text []byte) error {
	fewestMissing := t.matchHeader(nil, ',')
	searched, lineStart := text[:min(len(text), maxPreambleBytes)], 0
	for line := range bytes.Lines(searched) {
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return fmt.Errorf(
				"%s: the line endings mix a bare carriage return with LF; save the file with LF or CRLF line endings",
				t.fileName,
			)
		}
		for _, separator := range separators {
			record := extendToRecord(line, searched[lineStart:], separator)
			missing := t.matchHeader(record, separator)
			if len(missing) == 0 {
				t.preamble, t.body, t.separator = text[:lineStart], text[lineStart+len(record):], separator
				t.headerRow += 1 + bytes.Count(bytes.TrimSpace(record), []byte{'\n'})
				t.isHeaderPadded = bytes.Contains(line, []byte{byte(separator), ' '})
				return errors.Join(t.checkHeader(), t.removeClosingFence())
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
		t.headerRow++
		lineStart += len(line)
	}
	return &MissingColumnsError{File: t.fileName, Columns: fewestMissing, RequiredColumns: t.schema.requiredColumns}
}

// extendToRecord returns line, which begins text, with the further lines that a quoted cell of it spans.
func extendToRecord(line, text []byte, separator rune) []byte {
	if bytes.Count(line, []byte{'"'})%2 == 0 {
		return line
	}
	reader := newCSVReader(text, separator)
	if _, err := reader.Read(); err != nil {
		return line
	}
	return text[:reader.InputOffset()]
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

// recordReader is one pass over the rows of a table.
type recordReader struct {
	table  *table
	reader *csv.Reader
	// onHeader, if not nil, receives the number of each row that repeats the header.
	onHeader func(rowNumber int)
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
		line, _ := r.reader.FieldPos(0)
		if slices.EqualFunc(cells, r.table.header, strings.EqualFold) {
			if r.onHeader != nil {
				r.onHeader(r.table.headerRow + line)
			}
			continue
		}
		for index, cell := range cells {
			cells[index] = strings.TrimSpace(cell)
		}
		if slices.ContainsFunc(cells, isNotEmpty) && !isMarkdownRule(cells) {
			return cells, r.table.headerRow + line, nil
		}
	}
}

func isNotEmpty(cell string) bool { return cell != "" }
