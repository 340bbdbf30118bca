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
	"github.com/cervane/cervane/internal/settlement/lookalike"
)

// ReadOptions says how input files differ from the specified ones. The zero value reads those.
type ReadOptions struct {
	// HeaderNames maps a column of an obligations file to its name in the header, or to "" to leave it unused.
	HeaderNames map[string]string
	// IgnoredHeaders names the columns to leave unused, by header or by a position such as #7. A file may lack them.
	IgnoredHeaders []string
	// DefaultValueDate is the value date of a row without one: YYYY-MM-DD, or DueNow.
	// A file with ignored columns and no value dates requires it.
	DefaultValueDate string
	// RepeatedIDs, if not empty, decides what rows with one ID mean.
	RepeatedIDs    RepeatedIDPolicy
	DisabledChecks []Check
	// ExpectedRowCount, if not nil, is the number of rows that are not skipped, in a file of obligations or members.
	ExpectedRowCount *int
	// ExpectedTotals holds CODE=AMOUNT for each currency of a file of obligations, or AMOUNT if it has only one.
	ExpectedTotals []string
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
	// IsImport says that the rows are sent to a ledger. The spellings of an ID are then one ID.
	IsImport bool
	// ChecksDamage, like IsImport, makes a file that may be damaged need ExpectedTotals. A generated file does without.
	ChecksDamage bool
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
	// UnusedColumns names the ignored columns of the files read so far.
	UnusedColumns []string
	SkippedRows   []SkippedRow
	// ExceptionNames has, by row number, the participant of each valid or invalid row of LoadMembers that may be for one
	// ledger. It is "" if the participant is unknown.
	ExceptionNames map[int]string

	format  Format
	options ReadOptions
	// names keeps one copy of each accepted name, and firstNames the first name with each look-alike key.
	names, firstNames map[string]string
	wildcardIndex     lookalike.WildcardIndex
	invalidRowCount   int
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
	keys, isMember := lookalike.GetKeys(name), r.options.IsMember
	for _, key := range r.wildcardIndex.ExpandKeys(keys) {
		if first, found := r.firstNames[key]; found && (isMember == nil || !isMember(first) || !isMember(name)) {
			return name, fmt.Errorf("%+q is a look-alike of %+q in an earlier row; use one spelling", name, first)
		}
	}
	if r.wildcardIndex.ExceedsLimit(keys) && (isMember == nil || !isMember(name)) {
		return name, errors.New(lookalike.NewWildcardLimitError("name", name).Message)
	}
	for _, key := range keys {
		r.firstNames[key] = cmp.Or(r.firstNames[key], name)
		r.wildcardIndex.AddKey(key)
	}
	r.names[name] = name
	return name, nil
}

// FindLookalikes maps each name of the files read so far that looks like another one of members to that member.
func (r *Reader) FindLookalikes(members iter.Seq[string]) map[string]string {
	lookalikes := map[string]string{}
	for member := range members {
		for _, key := range r.wildcardIndex.ExpandKeys(lookalike.GetKeys(member)) {
			if name, isFound := r.firstNames[key]; isFound && name != member {
				lookalikes[name] = member
			}
		}
	}
	return lookalikes
}

// reportRowError returns nil if reading continues after rowError.
func (r *Reader) reportRowError(rowError *RowError) error {
	r.invalidRowCount++
	if r.options.OnRowError == nil {
		return rowError
	}
	r.options.OnRowError(rowError)
	return nil
}

// scanRows yields parse's result for each valid row of input. An error is the last item.
func scanRows[T any](source *Reader, input *table, parse func(*row) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		var err error
		records, current := input.newRecordReader(), row{source: source, table: input}
		records.onHeader = func(rowNumber int) {
			source.SkippedRows = append(source.SkippedRows, SkippedRow{
				Row: rowNumber, Kind: "repeated header", Text: strings.Join(input.header, " | "),
			})
		}
		for err == nil {
			startOffset := records.reader.InputOffset()
			current.cells, current.number, err = records.readRecord()
			if err != nil {
				break
			}
			current.text, current.err = input.body[startOffset:records.reader.InputOffset()], nil
			current.checkQuotedLines()
			current.checkCellCount()
			current.checkSplitAmount()
			current.checkSplitText()
			value := parse(&current)
			current.checkDamage()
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
		}
	}
}

// loadRows returns every valid row of the file at path, or the first error.
func loadRows[T any](source *Reader, path string, layout schema, parse func(*row) T) ([]T, error) {
	input, err := source.openTable(path, layout)
	if err != nil {
		return nil, err
	}
	var values []T
	for value, err := range scanRows(source, input, parse) {
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
