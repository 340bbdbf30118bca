package dayfile

import (
	"cmp"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/cervane/cervane/internal/base/money"
)

// survey is what all the rows of a table show about a cell that is ambiguous by itself.
type survey struct {
	// marks holds the decimal marks that the number column proves.
	marks map[money.DecimalMark]bool
	// dateOrders holds, for each shape, the orders under which every value date of that shape has a reading.
	dateOrders map[dateShape]DateOrder
	// These describe the rows that have a cell for every required column, unlike a short total or footer.
	rowCount, minCellCount, maxCellCount int
	// hasUnsplitRow is true if the cell after some row's number cannot be the rest of that number.
	hasUnsplitRow bool
	// columns is indexed like the header. It counts only the cells of unused columns.
	columns []columnSurvey
}

type columnSurvey struct {
	// debtorCount counts the cells that equal ReadOptions.Debtor.
	valueCount, currencyCount, debtorCount int
	// numberCount counts the cells with a digit, and dateCount those of them that may be dates.
	numberCount, dateCount int
	// hasCertainDate is true if some date is not a plain number, and hasDateHeader if the header matches dateHeader.
	hasCertainDate, hasDateHeader bool
	// These are true if the header matches termsHeader or invoiceDateHeader.
	hasTermsHeader, hasInvoiceDateHeader bool
	// excludedOrders holds the orders under which some date has no reading.
	excludedOrders DateOrder
	// futureDates holds a cell that is after today, for each order that reads one so.
	futureDates map[DateOrder]futureDate
}

// surveyRows stops at a syntax error, which the main pass reports.
func (t *table) surveyRows() *survey {
	result := &survey{
		marks: map[money.DecimalMark]bool{}, dateOrders: map[dateShape]DateOrder{},
		columns: make([]columnSurvey, len(t.header)),
	}
	unusedIndexes := t.listUnusedIndexes()
	for _, index := range unusedIndexes {
		column, header := &result.columns[index], norm.NFC.String(t.header[index])
		column.hasDateHeader, column.hasTermsHeader = dateHeader.MatchString(header), termsHeader.MatchString(header)
		column.hasInvoiceDateHeader = invoiceDateHeader.MatchString(header)
	}
	for records := t.newRecordReader(); ; {
		cells, _, err := records.readRecord()
		if err != nil {
			return result
		}
		if mark := money.DetectMark(t.getCell(cells, t.schema.numberColumn)); mark != money.MarkUnknown {
			result.marks[mark] = true
		}
		result.addDate(parseDate(t.getCell(cells, "value_date"), t.options.Now))
		if len(cells) >= t.minCellCount {
			result.rowCount++
			result.hasUnsplitRow = result.hasUnsplitRow || !t.isSplitNumber(cells, money.MarkUnknown)
			result.minCellCount = min(cmp.Or(result.minCellCount, len(cells)), len(cells))
			result.maxCellCount = max(result.maxCellCount, len(cells))
		}
		term, hasInvoiceDate := t.findPaymentTerm(cells, unusedIndexes, result.columns)
		for _, index := range unusedIndexes {
			switch column := &result.columns[index]; {
			case index >= len(cells) || cells[index] == "":
			case hasInvoiceDate && !column.hasInvoiceDateHeader:
				column.addValue(t, cells[index], paymentTerm{})
			default:
				column.addValue(t, cells[index], term)
			}
		}
	}
}

// getOtherCellCount returns a number of cells other than cellCount that some row has.
func (s *survey) getOtherCellCount(cellCount int) int {
	if cellCount == s.maxCellCount {
		return s.minCellCount
	}
	return s.maxCellCount
}

func (s *survey) addDate(cell dateCell) {
	orders := cell.getOrders()
	if orders == 0 {
		return
	}
	if earlierOrders, found := s.dateOrders[cell.shape]; found {
		orders &= earlierOrders
	}
	s.dateOrders[cell.shape] = orders
}

func (s *columnSurvey) addValue(t *table, value string, term paymentTerm) {
	s.valueCount++
	if value == t.options.Debtor {
		s.debtorCount++
	} else if t.format.isCurrency(value) {
		s.currencyCount++
	}
	if t.needsUnusedDates() {
		s.addDate(t, value, term)
	}
}

// inferDecimalMark returns the mark under which to read text, a number with two readings.
func (t *table) inferDecimalMark(text string, decimalPlaces int) money.DecimalMark {
	if t.options.DecimalMark != money.MarkUnknown {
		return t.options.DecimalMark
	}
	switch marks := t.getSurvey().marks; {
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
