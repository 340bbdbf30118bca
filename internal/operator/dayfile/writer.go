package dayfile

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/cervane/cervane/internal/base/csvcell"
	"github.com/cervane/cervane/internal/base/money"
)

// Writer writes CSV cell by cell without allocating. Errors are reported by Flush.
type Writer struct {
	output io.Writer
	// buffer is written only after a whole row.
	buffer []byte
	err    error
}

const flushBytes = 256 << 10

// NewWriter returns a Writer that has written the header columns.
func NewWriter(output io.Writer, columns ...string) *Writer {
	writer := &Writer{output: output}
	for _, column := range columns {
		writer.AddText(column)
	}
	writer.EndRow()
	return writer
}

// AddText adds a cell. Text that a spreadsheet would run as a formula gets a leading apostrophe.
func (w *Writer) AddText(text string) *Writer {
	w.buffer = csvcell.AppendText(w.buffer, text)
	return w
}

// AddInteger adds a cell.
func (w *Writer) AddInteger(value int64) *Writer {
	w.buffer = append(strconv.AppendInt(w.buffer, value, 10), ',')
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
	w.buffer = append(money.Append(w.buffer, minorUnits, decimalPlaces), ',')
	return w
}

// EndRow ends a row of at least one cell.
func (w *Writer) EndRow() {
	w.buffer[len(w.buffer)-1] = '\n'
	if len(w.buffer) >= flushBytes {
		_ = w.Flush() // The next call returns the error again.
	}
}

// Flush writes the buffered rows and returns the first error of any write.
func (w *Writer) Flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
	return w.err
}

// FilePart is a buffer of rows of type T. It is not safe for concurrent use, but the parts of one file are independent.
type FilePart[T any] struct {
	writer *Writer
	encode func(*Writer, T)
}

// Write adds a row. Errors are reported by Flush.
func (p *FilePart[T]) Write(value T) {
	p.encode(p.writer, value)
	p.writer.EndRow()
}

// Flush writes the buffered rows and returns the first error of any write.
func (p *FilePart[T]) Flush() error {
	return p.writer.Flush()
}

// File is a CSV file with rows of type T. It is not safe for concurrent use.
type File[T any] struct {
	FilePart[T]
	file *os.File
}

func createFile[T any](path string, columns []string, encode func(*Writer, T)) (*File[T], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &File[T]{file: file, FilePart: FilePart[T]{writer: NewWriter(file, columns...), encode: encode}}, nil
}

// NewPart returns another part of the file, which the caller flushes before Close.
func (f *File[T]) NewPart() *FilePart[T] {
	_ = f.Flush() // The header comes first. Close reports an error.
	return &FilePart[T]{writer: &Writer{output: f.file}, encode: f.encode}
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
