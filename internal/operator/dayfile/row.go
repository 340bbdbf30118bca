package dayfile

import (
	"errors"
	"fmt"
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
	// text is the record as the file has it, after any empty rows that precede it.
	text   []byte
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
		if errors.Is(err, money.ErrAmbiguous) {
			err = fmt.Errorf("%w, or pass --decimal-mark", err)
		}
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

func (r *row) getAtMS() int64 {
	if r.getCell("at_ms") == "" {
		return 0
	}
	return r.getInteger("at_ms", 0, MaxAtMS)
}
