package dayfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// checkCellCount refuses a row in which an unquoted separator may have shifted the cells.
func (r *row) checkCellCount() {
	t := r.table
	switch {
	case len(r.cells) > len(t.header):
		// Trailing separators are harmless unless a value may have moved into the next column.
		mayBeShifted := t.isSplitNumber(r.cells, money.MarkUnknown) ||
			(t.lastRequiredIndex != t.numberIndex && r.cells[t.lastRequiredIndex+1] != "")
		if mayBeShifted || slices.ContainsFunc(r.cells[len(t.header):], isNotEmpty) {
			r.rejectColumn("", fmt.Errorf(
				"has %d cells, expected the header's %d; quote a value that contains the separator %q",
				len(r.cells), len(t.header), t.separator))
		}
	// With one cell fewer, the row would still have every required column.
	case len(r.cells) > t.lastRequiredIndex+1 && t.isSplitNumber(r.cells, t.options.DecimalMark) &&
		!t.hasNumericNeighbor(r.cells):
		number, next := r.cells[t.numberIndex], r.cells[t.numberIndex+1]
		r.rejectColumn(t.schema.numberColumn, fmt.Errorf(
			"the number may continue in the next cell; write \"%s,%s\" in quotes, or %s.00 if it does not",
			number, next, number))
	}
}

// hasNumericNeighbor reports whether the file shows that the cell after the number cell is a number of its own.
func (t *table) hasNumericNeighbor(cells []string) bool {
	survey, shape, index := t.getSurvey(), t.getNeighborShape(cells), t.numberIndex+1
	// Only a replay needs at_ms, so an import's row may have left it out.
	isIntegerColumn := index == t.getCellIndex("ledger") ||
		index == t.getCellIndex("at_ms") && !t.options.HasAttributes && !shape.neighborIsZeroPadded
	return !survey.hasShortRows && ((isIntegerColumn && !shape.neighborHasPoint) ||
		(!survey.neighbor.hasText && slices.Contains(survey.neighbor.separateShapes, shape)))
}

// neighborShape describes the number cell and the next one.
type neighborShape struct{ numberHasPoint, neighborHasPoint, neighborIsZeroPadded bool }

func (t *table) getNeighborShape(cells []string) neighborShape {
	whole, _, neighborHasPoint := strings.Cut(cells[t.numberIndex+1], ".")
	return neighborShape{
		numberHasPoint: strings.Contains(cells[t.numberIndex], "."), neighborHasPoint: neighborHasPoint,
		neighborIsZeroPadded: len(whole) > 1 && whole[0] == '0',
	}
}

// isSplitNumber reports whether the number cell, the separator and the next cell form one amount with mark.
func (t *table) isSplitNumber(cells []string, mark money.DecimalMark) bool {
	if t.separator != ',' || t.numberIndex < 0 || t.numberIndex+1 >= len(cells) {
		return false
	}
	number, next := cells[t.numberIndex], cells[t.numberIndex+1]
	pointIndex := strings.LastIndexByte(number, '.')
	// Nobody splits an amount to append ",0", and that is the usual at_ms.
	if number == "" || next == "" || next == "0" || (pointIndex >= 0 && pointIndex != len(number)-len(".000")) {
		return false
	}
	if whole, _, _ := strings.Cut(next, "."); len(whole) > max(len("000"), t.maxDecimalPlaces) {
		return false
	}
	joined := number + "," + next
	if mark == money.MarkPoint && money.DetectMark(joined) == money.MarkComma {
		return false
	}
	_, err := money.ParseWithMark(joined, t.maxDecimalPlaces, money.MarkUnknown)
	return err == nil || errors.Is(err, money.ErrAmbiguous)
}

// neighborSurvey describes the column after the number column.
type neighborSurvey struct {
	// separateShapes holds the shapes of the rows in which it has a number that cannot be the rest of the amount.
	separateShapes []neighborShape
	hasText        bool
}

func (s *neighborSurvey) addRow(t *table, cells []string) {
	if s.hasText || t.numberIndex < 0 || t.numberIndex+1 >= len(cells) || cells[t.numberIndex+1] == "" {
		return
	}
	if _, err := money.Parse(cells[t.numberIndex+1], 0); errors.Is(err, money.ErrSyntax) {
		s.hasText = true
		return
	}
	shape := t.getNeighborShape(cells)
	if !slices.Contains(s.separateShapes, shape) && !t.isSplitNumber(cells, money.MarkUnknown) {
		s.separateShapes = append(s.separateShapes, shape)
	}
}
