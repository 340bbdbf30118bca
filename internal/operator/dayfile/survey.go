package dayfile

import (
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// survey is what all the rows of a table show about a cell that is ambiguous by itself.
type survey struct {
	// marks holds the decimal marks that the number column proves.
	marks map[money.DecimalMark]bool
	// dateOrders holds the orders that the value dates prove.
	dateOrders map[dateOrder]bool
	// hasShortRows is true if a row has fewer cells than the header.
	hasShortRows bool
	// hasValues is indexed like the header.
	hasValues []bool
}

// surveyRows stops at a syntax error, which the main pass reports.
func (t *table) surveyRows() survey {
	result := survey{
		marks: map[money.DecimalMark]bool{}, dateOrders: map[dateOrder]bool{}, hasValues: make([]bool, len(t.header)),
	}
	for records := t.newRecordReader(); ; {
		cells, _, err := records.readRecord()
		if err != nil {
			return result
		}
		if mark := money.DetectMark(t.getCell(cells, t.schema.numberColumn)); mark != money.MarkUnknown {
			result.marks[mark] = true
		}
		if readings := parseDate(
			t.getCell(cells, "value_date"),
		); len(readings) == 1 &&
			readings[0].order != orderExplicit {
			result.dateOrders[readings[0].order] = true
		}
		result.hasShortRows = result.hasShortRows || len(cells) < len(t.header)
		for index, cell := range cells[:min(len(cells), len(t.header))] {
			result.hasValues[index] = result.hasValues[index] || cell != ""
		}
	}
}

// inferDecimalMark returns the mark under which to read text, a number with two readings.
func (t *table) inferDecimalMark(text string, decimalPlaces int) money.DecimalMark {
	if t.decimalMark != money.MarkUnknown {
		return t.decimalMark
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
