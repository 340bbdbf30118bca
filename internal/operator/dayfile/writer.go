package dayfile

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// Writer writes CSV cell by cell without allocating. Errors are reported by Flush.
type Writer struct {
	output *bufio.Writer
	line   []byte
}

// NewWriter returns a Writer that has written the header columns.
func NewWriter(output io.Writer, columns ...string) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, 256<<10)}
	for _, column := range columns {
		writer.AddText(column)
	}
	writer.EndRow()
	return writer
}

// AddText adds a cell. Text that a spreadsheet would run as a formula gets a leading apostrophe.
func (w *Writer) AddText(text string) *Writer {
	if isFormula(text) {
		text = "'" + text
	}
	if strings.ContainsAny(text, "\"\r\n"+separators) {
		text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	w.line = append(append(w.line, text...), ',')
	return w
}

func isFormula(text string) bool {
	if text == "" || !strings.ContainsRune("=+-@\t\r", rune(text[0])) {
		return false
	}
	isSignedNumber := (text[0] == '+' || text[0] == '-') && strings.Trim(text[1:], "0123456789") == ""
	return !isSignedNumber
}

// AddInteger adds a cell.
func (w *Writer) AddInteger(value int64) *Writer {
	w.line = append(strconv.AppendInt(w.line, value, 10), ',')
	return w
}

// AddOptionalInteger adds a cell that is empty if value is 0.
func (w *Writer) AddOptionalInteger(value int64) *Writer {
	if value == 0 {
		return w.AddText("")
	}
	return w.AddInteger(value)
}

// AddAmount adds a cell with exactly decimalPlaces decimals.
func (w *Writer) AddAmount(minorUnits int64, decimalPlaces int) *Writer {
	w.line = append(money.Append(w.line, minorUnits, decimalPlaces), ',')
	return w
}

// EndRow ends a row of at least one cell.
func (w *Writer) EndRow() {
	w.line[len(w.line)-1] = '\n'
	_, _ = w.output.Write(w.line) // bufio.Writer keeps the error for Flush.
	w.line = w.line[:0]
}

// Flush writes the buffered rows and returns the first error of any write.
func (w *Writer) Flush() error {
	return w.output.Flush()
}

// File is a CSV file with rows of type T. It is not safe for concurrent use.
type File[T any] struct {
	file   *os.File
	writer *Writer
	encode func(*Writer, T)
}

func createFile[T any](path string, columns []string, encode func(*Writer, T)) (*File[T], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &File[T]{file: file, writer: NewWriter(file, columns...), encode: encode}, nil
}

// Write adds a row. Errors are reported by Close.
func (f *File[T]) Write(value T) {
	f.encode(f.writer, value)
	f.writer.EndRow()
}

// Close flushes and closes the file.
func (f *File[T]) Close() error {
	return errors.Join(f.writer.Flush(), f.file.Close())
}

// WriteJSON writes value to path as indented JSON.
func WriteJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o666)
}
