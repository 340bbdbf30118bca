package dayfile

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// Every column with a value is recognised by its header, mapped or explicitly ignored, so no cell is
// interpreted by its content. See journal/decisions/explicit-columns.md.

// DueNow is the ReadOptions.DefaultValueDate of debts that are due at once.
const DueNow = "now"

// columnAliases lists other header names of the columns that restrict a row.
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
	// hasDirections is true if an unused column may tell debits from credits.
	hasDirections bool
	// hasControlTotal is true if ReadOptions.ExpectedTotals covers the file.
	hasControlTotal bool
}

// listStandardNames returns the header names under which column is recognised, in order of preference.
func listStandardNames(column string) []string {
	return append([]string{column}, columnAliases[column]...)
}

var nameSeparatorRemover = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "", "\n", "")

// isSameName ignores letter case and word separators, so "At MS" names at_ms.
func isSameName(cell, column string) bool {
	return strings.EqualFold(
		nameSeparatorRemover.Replace(strings.TrimSpace(cell)),
		nameSeparatorRemover.Replace(column),
	)
}

func formatPosition(cellIndex int) string { return "#" + strconv.Itoa(cellIndex+1) }

// hasName reports whether name selects the column at cellIndex. A position selects only a column
// without a usable header, so that a saved mapping does not hide a new column at that position.
func (t *table) hasName(cellIndex int, name string) bool {
	header := t.header[cellIndex]
	if strings.HasPrefix(name, "#") && name == formatPosition(cellIndex) && t.getHeaderName(cellIndex) == name {
		return true
	}
	return strings.TrimSpace(header) != "" && isSameName(header, name)
}

// getHeaderName returns the name by which an option selects the column at cellIndex.
func (t *table) getHeaderName(cellIndex int) string {
	name := strings.TrimSpace(t.header[cellIndex])
	isEqual := func(header string) bool { return isSameName(header, name) }
	if name == "" || !isPrintable(name) ||
		slices.ContainsFunc(t.header[:cellIndex], isEqual) || slices.ContainsFunc(t.header[cellIndex+1:], isEqual) {
		return formatPosition(cellIndex)
	}
	return name
}

func isPrintable(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool {
		return character == '\ufffd' || !strconv.IsGraphic(character)
	})
}

// findNamedIndex returns the index of the first column with name, or -1.
func (t *table) findNamedIndex(name string, skipsIgnored bool) int {
	for cellIndex := range t.header {
		if t.hasName(cellIndex, name) && (!skipsIgnored || !t.isIgnored(cellIndex)) {
			return cellIndex
		}
	}
	return -1
}

// findColumnIndex returns the index of column in the header, or -1. A mapping overrides ReadOptions.IgnoredHeaders.
func (t *table) findColumnIndex(column string) int {
	if name, isMapped := t.schema.headerNames[column]; isMapped {
		if cellIndex := t.findNamedIndex(name, true); cellIndex >= 0 {
			return cellIndex
		}
		return t.findNamedIndex(name, false)
	}
	for _, name := range listStandardNames(column) {
		if cellIndex := t.findNamedIndex(name, true); cellIndex >= 0 && !t.isMappedUrgency(column, cellIndex) {
			return cellIndex
		}
	}
	return -1
}

// isIgnored reports whether the options exclude the column at cellIndex, by its name or by an empty mapping.
func (t *table) isIgnored(cellIndex int) bool {
	hasName := func(name string) bool { return t.hasName(cellIndex, name) }
	for column, name := range t.schema.headerNames {
		if name == "" && slices.ContainsFunc(listStandardNames(column), hasName) {
			return true
		}
	}
	return slices.ContainsFunc(t.options.IgnoredHeaders, hasName)
}

// matchHeader takes line as the header and returns the required or mapped columns that it lacks.
func (t *table) matchHeader(line []byte, separator rune) (missing []string) {
	// A title that is not valid CSV has no cells, so it lacks every column.
	t.header, _ = newCSVReader(line, separator).Read()
	t.cellIndexes = t.cellIndexes[:0]
	for _, column := range t.schema.columns {
		cellIndex := t.findColumnIndex(column)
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
		for otherIndex := cellIndex + 1; otherIndex < len(t.header); otherIndex++ {
			if t.hasName(otherIndex, name) && !t.isIgnored(otherIndex) && !slices.Contains(t.cellIndexes, otherIndex) {
				return fmt.Errorf("%s: row %d: the header has column %s twice; pass --ignore '%s' or --ignore '%s'",
					t.fileName, t.headerRow, column, formatPosition(cellIndex), formatPosition(otherIndex))
			}
		}
		if otherIndex := slices.Index(t.cellIndexes, cellIndex); otherIndex != columnIndex {
			return fmt.Errorf("%s: row %d: column %q is mapped to both %s and %s",
				t.fileName, t.headerRow, name, t.schema.columns[otherIndex], column)
		}
	}
	return nil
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

// UnknownColumn is a column with values that is neither recognised, mapped nor ignored.
type UnknownColumn struct {
	// Name is the header, or a position such as #7 if that is empty, repeated or not printable.
	Name string
	// Sample is the first value.
	Sample string
	// IsCurrency is true if the file lacks a currency column, and most values are currency codes or symbols.
	IsCurrency bool
	// IsValueDate is true if the header is a standard name of value_date, or says that its dates are due, or if any
	// value can be a date after today.
	IsValueDate bool
}

// UnresolvedColumnsError reports a file that needs further options before any row is read.
type UnresolvedColumnsError struct {
	File    string
	Columns []UnknownColumn
	// AvailableColumns lists the optional columns that the file lacks.
	AvailableColumns []string
	// NeedsValueDate is true if an unused column could hold the value dates, and no option states them.
	NeedsValueDate bool
}

func (e *UnresolvedColumnsError) Error() string {
	var lines []string
	if len(e.Columns) > 0 {
		lines = append(lines, "these columns are not recognised:")
		for _, column := range e.Columns {
			lines = append(lines, fmt.Sprintf("  %q, with the first value %.60q", column.Name, column.Sample))
		}
		lines = append(lines, "Exclude each with --ignore HEADER, or map it with --column COLUMN=HEADER.")
		if len(e.AvailableColumns) > 0 {
			lines[len(lines)-1] += " The unmapped columns are " + strings.Join(e.AvailableColumns, ", ") + "."
		}
	} else {
		lines = append(lines, "the file has ignored columns, and no value_date.")
	}
	if e.NeedsValueDate {
		lines = append(lines, "If a column holds the due dates, pass --column value_date=HEADER. "+
			"Otherwise pass --due YYYY-MM-DD, or --due now if every debt is due at once.")
	}
	return e.File + ": " + strings.Join(lines, "\n")
}

// resolveUnusedColumns sets t.ignoredNames, and fails if the options leave a column or the value dates undecided.
func (t *table) resolveUnusedColumns() error {
	unresolved := &UnresolvedColumnsError{File: t.fileName}
	for _, cellIndex := range t.listUnusedIndexes() {
		sample := t.getStatistics().samples[cellIndex]
		if sample == "" {
			continue
		}
		if t.isIgnored(cellIndex) {
			t.ignoredNames = append(t.ignoredNames, t.getHeaderName(cellIndex))
			continue
		}
		unresolved.Columns = append(unresolved.Columns, UnknownColumn{
			Name: t.getHeaderName(cellIndex), Sample: sample,
			IsCurrency:  t.lacksColumn("currency") && t.holdsCurrencies(cellIndex),
			IsValueDate: t.mayHoldValueDates(cellIndex),
		})
	}
	// A recognised value_date without any value says nothing about an unused column.
	_, isMapped := t.schema.headerNames["value_date"]
	unresolved.NeedsValueDate = len(t.ignoredNames)+len(unresolved.Columns) > 0 && t.options.DefaultValueDate == "" &&
		!isMapped && slices.Contains(t.schema.columns, "value_date") &&
		t.getCell(t.getStatistics().samples, "value_date") == ""
	if len(unresolved.Columns) == 0 && !unresolved.NeedsValueDate {
		return nil
	}
	for _, column := range t.schema.columns {
		if t.lacksColumn(column) {
			unresolved.AvailableColumns = append(unresolved.AvailableColumns, column)
		}
	}
	return unresolved
}

// iterateValues yields the cells at cellIndex that are not empty. It stops at a syntax error, which the main pass reports.
func (t *table) iterateValues(cellIndex int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for records := t.newRecordReader(); ; {
			cells, _, err := records.readRecord()
			if err != nil || cellIndex < len(cells) && cells[cellIndex] != "" && !yield(cells[cellIndex]) {
				return
			}
		}
	}
}

// holdsCurrencies decides only which flag an error proposes.
func (t *table) holdsCurrencies(cellIndex int) bool {
	valueCount, currencyCount := 0, 0
	for value := range t.iterateValues(cellIndex) {
		if valueCount++; t.format.isCurrency(value) {
			currencyCount++
		}
	}
	return 2*currencyCount >= valueCount
}

// mayHoldValueDates decides only which flag an error proposes. It takes a plain number for a date only under "due".
func (t *table) mayHoldValueDates(cellIndex int) bool {
	if slices.ContainsFunc(listStandardNames("value_date"), func(name string) bool { return t.hasName(cellIndex, name) }) {
		return true
	}
	isNamedDue := strings.Contains(strings.ToLower(t.getHeaderName(cellIndex)), "due")
	for value := range t.iterateValues(cellIndex) {
		isSerial := serialDate.MatchString(value)
		isDueDate := func(reading dateReading) bool { return reading.text > t.today || isNamedDue && !isSerial }
		if (isNamedDue || !isSerial) && slices.ContainsFunc(t.parseDate(value).readings, isDueDate) {
			return true
		}
	}
	return false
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
