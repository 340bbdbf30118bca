package dayfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
)

const (
	// maxPreambleBytes bounds the search for the header below title rows.
	maxPreambleBytes = 64 << 10
	separators       = ",;\t|"
)

// schema lists a file's columns. The first requiredCount must be in the header.
type schema struct {
	columns       []string
	requiredCount int
}

// table reads the rows of a CSV file by column name.
type table struct {
	fileName string
	schema   schema
	reader   *csv.Reader
	header   []string
	// cellIndexes holds each schema column's position in a record, or -1.
	cellIndexes []int
	// headerRow is the number of lines that precede the input of reader.
	headerRow int
}

// scanRows yields parse's result for each row of input. It continues after a
// *RowError and stops after any other error.
func scanRows[T any](fileName string, input io.Reader, layout schema, parse func(*row) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		source, err := openTable(fileName, input, layout)
		if err != nil {
			yield(zero, err)
			return
		}
		current := row{table: source}
		for {
			if err := source.readRow(&current); err != nil {
				if !errors.Is(err, io.EOF) {
					yield(zero, err)
				}
				return
			}
			if value := parse(&current); !yield(value, current.err) {
				return
			}
		}
	}
}

// openTable finds the header: the first line that names every required column.
func openTable(fileName string, input io.Reader, layout schema) (*table, error) {
	text := bufio.NewReaderSize(decodeText(input), maxPreambleBytes)
	preamble, err := text.Peek(maxPreambleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %s: %w", fileName, err)
	}
	source := &table{fileName: fileName, schema: layout}
	fewestMissing := layout.columns[:layout.requiredCount]
	headerEnd := 0
	for line := range bytes.Lines(preamble) {
		source.headerRow++
		headerEnd += len(line)
		if bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return nil, fmt.Errorf("%s: lines end in a bare carriage return; save the file with LF or CRLF line endings", fileName)
		}
		for _, separator := range separators {
			missing := source.matchHeader(line, separator)
			if len(missing) == 0 {
				_, _ = text.Discard(headerEnd) // Cannot fail: the bytes are buffered.
				source.reader = newCSVReader(text, separator)
				return source, source.checkHeader()
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
	}
	return nil, fmt.Errorf("%s: no header row has the column %s; expected CSV with the header %s",
		fileName, strings.Join(fewestMissing, ", "), strings.Join(layout.columns, ","))
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// Trimming would swallow the empty cells of a tab-separated row.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// matchHeader takes line as the header and returns the required columns that it lacks.
func (t *table) matchHeader(line []byte, separator rune) (missing []string) {
	// A title that is not valid CSV has no cells, so it lacks every column.
	t.header, _ = newCSVReader(bytes.NewReader(line), separator).Read()
	t.cellIndexes = t.cellIndexes[:0]
	for columnIndex, column := range t.schema.columns {
		cellIndex := slices.IndexFunc(t.header, func(cell string) bool { return isSameName(cell, column) })
		t.cellIndexes = append(t.cellIndexes, cellIndex)
		if cellIndex < 0 && columnIndex < t.schema.requiredCount {
			missing = append(missing, column)
		}
	}
	return missing
}

func (t *table) checkHeader() error {
	for columnIndex, column := range t.schema.columns {
		for _, cell := range t.header[t.cellIndexes[columnIndex]+1:] {
			if isSameName(cell, column) {
				return fmt.Errorf("%s: row %d: the header has column %s twice", t.fileName, t.headerRow, column)
			}
		}
	}
	return nil
}

var nameSeparatorRemover = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "")

// isSameName ignores letter case and word separators, so "At MS" names at_ms.
func isSameName(cell, column string) bool {
	return strings.EqualFold(nameSeparatorRemover.Replace(strings.TrimSpace(cell)), nameSeparatorRemover.Replace(column))
}

// readRow loads the next record that is neither empty nor a repeated header.
func (t *table) readRow(next *row) error {
	for {
		cells, err := t.reader.Read()
		if err != nil {
			if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
				return fmt.Errorf("%s: row %d: %w", t.fileName, t.headerRow+parseError.StartLine, parseError.Err)
			}
			return fmt.Errorf("read %s: %w", t.fileName, err)
		}
		if slices.Equal(cells, t.header) {
			continue
		}
		cellCount := 0
		for index, cell := range cells {
			if cells[index] = strings.TrimSpace(cell); cells[index] != "" {
				cellCount = index + 1
			}
		}
		if cellCount == 0 {
			continue
		}
		line, _ := t.reader.FieldPos(0)
		*next = row{table: t, cells: cells, number: t.headerRow + line}
		if cellCount > len(t.header) {
			next.err = &RowError{File: t.fileName, Row: next.number, Cause: fmt.Errorf(
				"has %d cells, expected at most the header's %d; quote a value that contains the separator %q",
				cellCount, len(t.header), t.reader.Comma)}
		}
		return nil
	}
}

// collectRows returns every row, or the first error.
func collectRows[T any](rows iter.Seq2[T, error]) ([]T, error) {
	var values []T
	for value, err := range rows {
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
