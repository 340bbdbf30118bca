package dayfile

import (
	"cmp"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// statistics is what all the rows of a table show about a cell that is ambiguous by itself.
type statistics struct {
	// marks holds the decimal marks that the number column proves.
	marks map[money.DecimalMark]bool
	// dateOrders holds, for each shape, the orders under which every value date of that shape has a reading.
	dateOrders map[dateShape]DateOrder
	// These describe the rows that have a cell for every required column, unlike a short total or footer.
	rowCount, minCellCount, maxCellCount int
	// hasUnsplitRow is true if the cell after some row's number cannot be the rest of that number.
	// hasTextAfterNumber is true if that cell is no number in some row.
	hasUnsplitRow, hasTextAfterNumber bool
	// numberAfterNumberCount is the number of rows in which that cell is a number.
	numberAfterNumberCount int
	// directionLabels has an element for each column of the header. It and hasDebitAmount are collected only for deposits.
	directionLabels []directionLabels
	hasDebitAmount  bool
	// samples holds the first value of each column of the header, or "".
	samples []string
}

// collectStatistics stops at a syntax error, which the main pass reports.
func (t *table) collectStatistics() *statistics {
	result := &statistics{
		marks: map[money.DecimalMark]bool{}, dateOrders: map[dateShape]DateOrder{},
		samples: make([]string, len(t.header)), directionLabels: make([]directionLabels, len(t.header)),
	}
	for index, name := range t.header {
		result.directionLabels[index].hasDirectionHeader = t.schema.hasDirections && directionHeader.MatchString(name)
		result.directionLabels[index].hasBalanceHeader = balanceHeader.MatchString(name)
	}
	for records := t.newRecordReader(); ; {
		cells, _, err := records.readRecord()
		if err != nil {
			return result
		}
		if mark := money.DetectMark(t.getCell(cells, t.schema.numberColumn)); mark != money.MarkUnknown {
			result.marks[mark] = true
		}
		result.addDate(t.parseDate(t.getCell(cells, "value_date")))
		if len(cells) >= t.minCellCount {
			result.rowCount++
			result.hasUnsplitRow = result.hasUnsplitRow || !t.isSplitNumber(cells, money.MarkUnknown)
			result.hasTextAfterNumber = result.hasTextAfterNumber ||
				t.numberIndex+1 < len(cells) && !isNumeric(cells[t.numberIndex+1])
			if t.numberIndex+1 < len(cells) && isNumeric(cells[t.numberIndex+1]) {
				result.numberAfterNumberCount++
			}
			result.minCellCount = min(cmp.Or(result.minCellCount, len(cells)), len(cells))
			result.maxCellCount = max(result.maxCellCount, len(cells))
		}
		for index, cell := range cells[:min(len(cells), len(t.header))] {
			result.samples[index] = cmp.Or(result.samples[index], cell)
			if t.schema.hasDirections {
				result.directionLabels[index].addCell(cell)
			}
		}
		result.hasDebitAmount = result.hasDebitAmount || t.schema.hasDirections && isDebitAmount(t.getCell(cells, "amount"))
	}
}

// getOtherCellCount returns a number of cells other than cellCount that some row has.
func (s *statistics) getOtherCellCount(cellCount int) int {
	if cellCount == s.maxCellCount {
		return s.minCellCount
	}
	return s.maxCellCount
}

func (s *statistics) addDate(cell dateCell) {
	orders := cell.getOrders()
	if orders == 0 {
		return
	}
	if earlierOrders, found := s.dateOrders[cell.shape]; found {
		orders &= earlierOrders
	}
	s.dateOrders[cell.shape] = orders
}

// inferDecimalMark returns the mark under which to read text, a number with two readings.
func (t *table) inferDecimalMark(text string, decimalPlaces int) money.DecimalMark {
	if t.options.DecimalMark != money.MarkUnknown {
		return t.options.DecimalMark
	}
	switch marks := t.getStatistics().marks; {
	case len(marks) > 1:
		return money.MarkUnknown
	case marks[money.MarkComma]:
		return money.MarkComma
	case marks[money.MarkPoint]:
		return money.MarkPoint
	}
	// Locales with a decimal comma do not separate cells by commas. The currency
	// must agree: it excludes the fraction in 125,000, or permits that in 1.234.
	if t.separator == ',' && strings.Contains(text, ",") == (decimalPlaces < 3) {
		return money.MarkPoint
	}
	return money.MarkUnknown
}
