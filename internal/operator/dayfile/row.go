package dayfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// row converts the cells of one record. It keeps the first error, so that a
// parser reads as a list of columns.
type row struct {
	source *Reader
	table  *table
	cells  []string
	number int
	err    *RowError
}

func (r *row) hasColumn(column string) bool { return r.table.getCellIndex(column) >= 0 }

func (r *row) getCell(column string) string { return r.table.getCell(r.cells, column) }

// rejectColumn rejects the whole row if column is empty.
func (r *row) rejectColumn(column string, cause error) {
	if r.err == nil {
		r.err = &RowError{
			File:   r.table.fileName,
			Row:    r.number,
			Column: column,
			Value:  r.getCell(column),
			Cause:  cause,
		}
	}
}

var totalsLabel = regexp.MustCompile(`(?i)^((grand |sub-? ?)?totals?|sum|summe|gesamt)\b`)

// explainError returns the row's error, or says that it is a totals row.
func (r *row) explainError() *RowError {
	number := r.getCell(r.table.schema.numberColumn)
	hasOnlyNumber := strings.ContainsAny(number, "0123456789") &&
		!slices.ContainsFunc(r.cells, func(cell string) bool { return cell != "" && cell != number })
	isIncomplete := slices.ContainsFunc(
		r.table.schema.requiredColumns,
		func(name string) bool { return r.getCell(name) == "" },
	)
	// A label in a party's column may be a firm's name, such as "Total SA", so one of the parties must be missing.
	hasBothParties := r.getCell("debtor") != "" && r.getCell("creditor") != ""
	if isIncomplete && !hasBothParties && (hasOnlyNumber || slices.ContainsFunc(r.cells, totalsLabel.MatchString)) {
		return &RowError{
			File:  r.err.File,
			Row:   r.number,
			Cause: errors.New("is a totals row; delete it from the file"),
		}
	}
	return r.err
}

// checkCellCount refuses a row in which an unquoted separator may have shifted the cells.
func (r *row) checkCellCount() {
	t := r.table
	numberIndex := t.getCellIndex(t.schema.numberColumn)
	if len(r.cells) > len(t.header) {
		// Trailing separators are harmless unless a value may have moved into the next column.
		lastIndex := numberIndex
		for _, column := range t.schema.requiredColumns {
			lastIndex = max(lastIndex, t.getCellIndex(column))
		}
		mayBeShifted := r.isSplitNumber(numberIndex) || (lastIndex != numberIndex && r.cells[lastIndex+1] != "")
		if mayBeShifted || slices.ContainsFunc(r.cells[len(t.header):], isNotEmpty) {
			r.rejectColumn(
				"",
				fmt.Errorf("has %d cells, expected the header's %d; quote a value that contains the separator %q",
					len(r.cells), len(t.header), t.separator),
			)
		}
	} else if !slices.Contains(t.cellIndexes, numberIndex+1) && r.isSplitNumber(numberIndex) && t.getSurvey().hasShortRows {
		r.rejectColumn(t.schema.numberColumn, fmt.Errorf(
			"the number may continue in the next cell, %q, because rows differ in length; quote it, or give each row %d cells",
			r.cells[numberIndex+1],
			len(t.header),
		))
	}
}

// isSplitNumber reports whether the cell at index, the separator and the next cell form one number.
func (r *row) isSplitNumber(index int) bool {
	if r.table.separator != ',' || index < 0 || index+1 >= len(r.cells) || r.cells[index] == "" ||
		r.cells[index+1] == "" {
		return false
	}
	_, err := money.ParseWithMark(r.cells[index]+","+r.cells[index+1], 0, money.MarkUnknown)
	return !errors.Is(err, money.ErrSyntax)
}

func (r *row) getRequiredCell(column string) string {
	cell := r.getCell(column)
	if cell == "" {
		r.rejectColumn(column, errors.New("a value is required"))
	}
	return cell
}

// getName returns an ID or a participant, checked by the API's own rule.
func (r *row) getName(column string, validate func(field, value string) *pb.Error) string {
	name := r.getRequiredCell(column)
	if !utf8.ValidString(name) {
		r.rejectColumn(column, errors.New("not valid UTF-8; save the file as UTF-8"))
	} else if err := validate(column, name); err != nil {
		r.rejectColumn(column, errors.New(err.GetMessage()))
	}
	return name
}

// getParticipant returns the reader's shared copy of the name in column.
func (r *row) getParticipant(column string) string {
	if name, found := r.source.names[r.getCell(column)]; found {
		return name
	}
	name := r.getName(column, swap.ValidateParticipant)
	if r.err != nil {
		return name
	}
	name, err := r.source.addName(name)
	if err != nil {
		r.rejectColumn(column, err)
	}
	return name
}

// getCounterparty returns the participant in column, which must differ from participant.
func (r *row) getCounterparty(column, participant string) string {
	counterparty := r.getParticipant(column)
	if counterparty == participant {
		r.rejectColumn(column, errors.New("a participant cannot owe or pay itself"))
	}
	return counterparty
}

// getInteger returns the value of column, which must be in [minimum, maximum].
func (r *row) getInteger(column string, minimum, maximum int64) int64 {
	number, err := money.Parse(r.getRequiredCell(column), 0)
	if err != nil || number < minimum || number > maximum {
		r.rejectColumn(column, fmt.Errorf("expected a whole number from %d to %d", minimum, maximum))
		return minimum
	}
	return number
}

// getMoney returns the number column in minor units of ledger, which must be in [minimum, maximum].
func (r *row) getMoney(ledger uint32, minimum, maximum int64) int64 {
	column, decimalPlaces := r.table.schema.numberColumn, r.source.format.GetDecimalPlaces(ledger)
	text := r.getRequiredCell(column)
	// With at least one decimal place, every text with two readings is reported as ambiguous.
	number, err := money.ParseWithMark(text, max(decimalPlaces, 1), money.MarkUnknown)
	if errors.Is(err, money.ErrAmbiguous) {
		number, err = money.ParseWithMark(text, decimalPlaces, r.table.inferDecimalMark(text, decimalPlaces))
	} else if decimalPlaces == 0 {
		number, err = money.Parse(text, 0)
	}
	if err == nil && (number < minimum || number > maximum) {
		err = fmt.Errorf("expected a number from %s to %s",
			money.Format(minimum, decimalPlaces), money.Format(maximum, decimalPlaces))
	}
	if err != nil {
		r.rejectColumn(column, err)
		return minimum
	}
	return number
}

// getLedger returns the row's ledger, which must have the row's currency.
func (r *row) getLedger() uint32 {
	format, options, currency := r.source.format, r.source.options, r.getCell("currency")
	ledger := options.Ledger
	if r.getCell("ledger") != "" || (ledger == 0 && (r.hasColumn("ledger") || !options.IsOffline)) {
		ledger = uint32(r.getInteger("ledger", 1, int64(len(format.DecimalPlaces))))
		if options.Ledger != 0 && ledger != options.Ledger {
			r.rejectColumn("ledger", fmt.Errorf("differs from --ledger %d", options.Ledger))
		}
	} else if ledger == 0 {
		index := slices.IndexFunc(
			format.Currencies,
			func(code string) bool { return strings.EqualFold(code, currency) },
		)
		ledger = uint32(max(index, 0) + 1)
	}
	if currency != "" && swap.ValidateCurrency(currency, ledger, format.Currencies[ledger-1]) != nil {
		cause := fmt.Errorf("ledger %d is in %s", ledger, format.Currencies[ledger-1])
		if options.IsOffline {
			cause = fmt.Errorf(
				"%w; change that with --set ledger.N.currency=CODE and --set ledger.N.decimals=COUNT",
				cause,
			)
		}
		r.rejectColumn("currency", cause)
	}
	return ledger
}

func (r *row) getAtMS() int64 {
	if r.getCell("at_ms") == "" {
		return 0
	}
	return r.getInteger("at_ms", 0, MaxAtMS)
}
