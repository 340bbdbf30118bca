package dayfile

import (
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// survey is what all the rows of a table show about a cell that is ambiguous by itself.
type survey struct {
	// marks holds the decimal marks that the number column proves.
	marks map[money.DecimalMark]bool
	// dateOrders holds, for each shape, the orders under which every value date of that shape has a reading.
	dateOrders map[dateShape]DateOrder
	// hasShortRows is true if a row has fewer cells than the header.
	hasShortRows bool
	neighbor     neighborSurvey
	// columns is indexed like the header. It counts only the cells of unused columns.
	columns []columnSurvey
}

type columnSurvey struct {
	// debtorCount counts the cells that equal ReadOptions.Debtor.
	valueCount, currencyCount, debtorCount, dateCount int
	// futureDate is a cell that is after today in every reading, or "".
	futureDate string
}

// surveyRows stops at a syntax error, which the main pass reports.
func (t *table) surveyRows() *survey {
	result := &survey{
		marks: map[money.DecimalMark]bool{}, dateOrders: map[dateShape]DateOrder{},
		columns: make([]columnSurvey, len(t.header)),
	}
	unusedIndexes := t.listUnusedIndexes()
	for records := t.newRecordReader(); ; {
		cells, _, err := records.readRecord()
		if err != nil {
			return result
		}
		if mark := money.DetectMark(t.getCell(cells, t.schema.numberColumn)); mark != money.MarkUnknown {
			result.marks[mark] = true
		}
		result.addDate(parseDate(t.getCell(cells, "value_date"), t.options.Now))
		result.hasShortRows = result.hasShortRows || len(cells) < len(t.header)
		result.neighbor.addRow(t, cells)
		for _, index := range unusedIndexes {
			if index < len(cells) && cells[index] != "" {
				result.columns[index].addValue(t, cells[index])
			}
		}
	}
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

func (s *columnSurvey) addValue(t *table, value string) {
	s.valueCount++
	if value == t.options.Debtor {
		s.debtorCount++
	} else if t.format.isCurrency(value) {
		s.currencyCount++
	}
	// Digits alone may be any number. The limit keeps the date parser off a column of text.
	const maxNonDateCount = 100
	if s.valueCount-s.dateCount > maxNonDateCount || strings.Trim(value, "0123456789") == "" ||
		serialDate.MatchString(value) {
		return
	}
	if readings := parseDate(value, t.options.Now).readings; len(readings) > 0 {
		s.dateCount++
		if !slices.ContainsFunc(readings, func(reading dateReading) bool { return reading.text <= t.today }) {
			s.futureDate = value
		}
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
