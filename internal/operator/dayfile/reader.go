package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// ReadOptions says how input files differ from the specified ones. The zero value reads those.
type ReadOptions struct {
	// HeaderNames maps a column of an obligations file to its name in the header, or to "" to leave it unused.
	HeaderNames map[string]string
	// Ledger, if not 0, is the ledger of every row.
	Ledger uint32
	// CurrencyLedgers holds, by currency code in upper case, the ledger of a row that names none.
	CurrencyLedgers map[string]uint32
	// Debtor, if not empty, is the debtor of every row, and makes that column optional.
	Debtor string
	// DateOrder, if not 0, decides how a date such as 01/02/27 is read.
	DateOrder DateOrder
	// SkippedCauses lists ErrTotalsRow or ErrCreditNote. Such rows go to Reader.SkippedRows and are no errors.
	SkippedCauses []error
	// DecimalMark, if known, decides how a number such as 1,234 is read.
	DecimalMark money.DecimalMark
	// IsOffline makes the columns id and ledger optional. An ID is then "row-N",
	// and a row's ledger is the first one with its currency.
	IsOffline bool
	// HasAttributes fills Obligation.Attributes, and so accepts a value date in the future.
	HasAttributes bool
	// Now decides which value dates are in the future, by its date in UTC as on a ledger. The default is the present.
	Now time.Time
	// IsMember, if not nil, permits names that look alike if it is true for both.
	IsMember func(name string) bool
	// OnRowError, if not nil, receives each invalid row, which is then skipped instead of ending the read.
	OnRowError func(*RowError)
}

// Reader reads the input files of one day, which share their participants' names.
type Reader struct {
	// UnusedColumns names the columns, of the files read so far, that had no effect.
	UnusedColumns []string
	SkippedRows   []SkippedRow

	format  Format
	options ReadOptions
	// names keeps one copy of each accepted name, and firstNames the first name with each look-alike key.
	names, firstNames map[string]string
	wildcardIndex     swap.WildcardIndex
}

// NewReader returns a reader of files in format f.
func (f Format) NewReader(options ReadOptions) *Reader {
	if options.Now.IsZero() {
		options.Now = time.Now()
	}
	options.Now = options.Now.UTC()
	return &Reader{
		UnusedColumns: []string{}, SkippedRows: []SkippedRow{}, format: f, options: options,
		names: map[string]string{}, firstNames: map[string]string{},
	}
}

// ListNames returns the participants of the files read so far, in ascending order.
func (r *Reader) ListNames() []string { return slices.Sorted(maps.Keys(r.names)) }

// addName returns the shared copy of a new name. It refuses a look-alike of an earlier one, which would split a firm.
func (r *Reader) addName(name string) (string, error) {
	name = strings.Clone(name)
	keys, isMember := swap.GetLookalikeKeys(name), r.options.IsMember
	for _, key := range r.wildcardIndex.ExpandKeys(keys) {
		if first, found := r.firstNames[key]; found && (isMember == nil || !isMember(first) || !isMember(name)) {
			return name, fmt.Errorf("%+q is a look-alike of %+q in an earlier row; use one spelling", name, first)
		}
	}
	if r.wildcardIndex.ExceedsLimit(keys) && (isMember == nil || !isMember(name)) {
		return name, errors.New(swap.NewWildcardLimitError("name", name).Message)
	}
	for _, key := range keys {
		r.firstNames[key] = cmp.Or(r.firstNames[key], name)
		r.wildcardIndex.AddKey(key)
	}
	r.names[name] = name
	return name, nil
}

// reportRowError returns nil if reading continues after rowError.
func (r *Reader) reportRowError(rowError *RowError) error {
	if r.options.OnRowError == nil {
		return rowError
	}
	r.options.OnRowError(rowError)
	return nil
}

// scanRows yields parse's result for each valid row of the file at path. An error is the last item.
func scanRows[T any](source *Reader, path string, layout schema, parse func(*row) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		input, err := source.openTable(path, layout)
		if err != nil {
			yield(zero, err)
			return
		}
		records, current := input.newRecordReader(), row{source: source, table: input}
		for err == nil {
			startOffset := records.reader.InputOffset()
			current.cells, current.number, err = records.readRecord()
			if err != nil {
				break
			}
			current.text, current.err = input.body[startOffset:records.reader.InputOffset()], nil
			current.checkQuotedLines()
			current.checkCellCount()
			current.checkSplitName()
			value := parse(&current)
			if current.err == nil {
				if !yield(value, nil) {
					return
				}
			} else if rowError := current.explainError(); !current.skipRow(rowError) {
				err = source.reportRowError(rowError)
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(zero, err)
			return
		}
		source.UnusedColumns = append(source.UnusedColumns, input.listUnusedColumns()...)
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
