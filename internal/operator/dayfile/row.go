package dayfile

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// row converts the cells of one record. It keeps the first error, so that a
// parser reads as a list of columns.
type row struct {
	table  *table
	cells  []string
	number int
	err    error
}

// getCell returns the trimmed cell, or "" if the header or the record lacks column.
func (r *row) getCell(column string) string {
	cellIndex := r.table.cellIndexes[slices.Index(r.table.schema.columns, column)]
	if cellIndex < 0 || cellIndex >= len(r.cells) {
		return ""
	}
	return r.cells[cellIndex]
}

func (r *row) rejectColumn(column string, cause error) {
	if r.err == nil {
		r.err = &RowError{File: r.table.fileName, Row: r.number, Column: column, Value: r.getCell(column), Cause: cause}
	}
}

func (r *row) getRequiredCell(column string) string {
	cell := r.getCell(column)
	if cell == "" {
		r.rejectColumn(column, errors.New("a value is required"))
	}
	return cell
}

// getName returns an ID or a participant, checked by the ledger's own rule.
func (r *row) getName(column string, validate func(field, value string) *pb.Error) string {
	name := r.getRequiredCell(column)
	if !utf8.ValidString(name) {
		r.rejectColumn(column, errors.New("not valid UTF-8; save the file as UTF-8"))
	} else if err := validate(column, name); err != nil {
		r.rejectColumn(column, errors.New(err.GetMessage()))
	}
	return name
}

// getNumber returns the minor units of column, which must be in [minimum, maximum].
func (r *row) getNumber(column string, decimalPlaces int, minimum, maximum int64) int64 {
	number, err := money.Parse(r.getRequiredCell(column), decimalPlaces)
	if err == nil && number >= minimum && number <= maximum {
		return number
	}
	if err == nil || (decimalPlaces == 0 && !errors.Is(err, money.ErrAmbiguous)) {
		kind := "a number"
		if decimalPlaces == 0 {
			kind = "a whole number"
		}
		err = fmt.Errorf("expected %s from %s to %s", kind, money.Format(minimum, decimalPlaces), money.Format(maximum, decimalPlaces))
	}
	r.rejectColumn(column, err)
	return minimum
}

func (r *row) getLedger(format Format) uint32 {
	return uint32(r.getNumber("ledger", 0, 1, int64(len(format.DecimalPlaces))))
}

func (r *row) getAmount(format Format, ledger uint32) int64 {
	return r.getNumber("amount", format.GetDecimalPlaces(ledger), 1, swap.MaxAmount)
}

func (r *row) getAtMS() int64 {
	if r.getCell("at_ms") == "" {
		return 0
	}
	return r.getNumber("at_ms", 0, 0, MaxAtMS)
}

// getCounterparty returns the participant in column, which must differ from participant.
func (r *row) getCounterparty(column, participant string) string {
	counterparty := r.getName(column, swap.ValidateParticipant)
	if counterparty == participant {
		r.rejectColumn(column, errors.New("a participant cannot owe or pay itself"))
	}
	return counterparty
}
