package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// DateOrder is a set of orders in which the fields of a date such as 01/02/27 may be written.
type DateOrder uint8

// The date orders.
const (
	OrderDayFirst DateOrder = 1 << iota
	OrderMonthFirst
	OrderYearFirst

	allDateOrders = OrderDayFirst | OrderMonthFirst | OrderYearFirst
)

var errInvalidDate = errors.New("expected a date such as 2027-01-31")

const (
	// maxShortYear is the last two-digit year that POSIX reads in this century. A later one is refused.
	maxShortYear = 68
	// maxSerialAgeYears detects the 1904 date system, whose serial numbers read as 4 years too early.
	maxSerialAgeYears = 3
	serialEpochDays   = 1462 // From the 1900 date system to that of 1904.
)

// explicitLayouts have one reading. They apply after each run of datePunctuation has become one space.
var explicitLayouts = []string{
	"2006 1 2", "20060102", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "02Jan2006", "2006 Jan 2",
}

// fieldIndexes holds the indexes of the year, the month and the day under each order.
var fieldIndexes = []struct {
	order            DateOrder
	year, month, day int
}{{OrderDayFirst, 2, 1, 0}, {OrderMonthFirst, 2, 0, 1}, {OrderYearFirst, 0, 1, 2}}

var (
	datePunctuation = regexp.MustCompile(`[-/., \x{a0}]+`)
	// dateExtras matches a weekday before a date, and a time of day after it.
	dateExtras    = regexp.MustCompile(`(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? |,?[T ]\d{1,2}:\d\d.*$`)
	ordinalSuffix = regexp.MustCompile(`(\d)(st|nd|rd|th)\b`)
	numericDate   = regexp.MustCompile(`^(\d\d?)([-/. ]) ?(\d\d?)[-/. ] ?(\d{4}|\d\d?)\.?$`)
	// serialDate matches a spreadsheet's count of days, whose fraction is a time of day.
	serialDate = regexp.MustCompile(`^(\d{5})([.,]\d+)?$`)
)

// dateShape is the spelling of a numeric date. Dates of different shapes may come from
// different sources, so one proves nothing about the order of another.
type dateShape struct {
	separator                 string
	hasLongYear, hasMonthName bool
}

// dateCell is a parsed cell. It has no readings if it is no date.
type dateCell struct {
	readings []dateReading
	shape    dateShape
}

type dateReading struct {
	// text is YYYY-MM-DD. Its day may be past the end of its month, so that 31/02/27 is not taken for 2031-02-27.
	text string
	// order is 0 if the cell names its order itself.
	order DateOrder
}

// getOrders returns the orders under which the cell has a reading.
func (c dateCell) getOrders() (orders DateOrder) {
	for _, reading := range c.readings {
		orders |= reading.order
	}
	if c.shape.separator == "." && orders != OrderMonthFirst {
		return orders &^ OrderMonthFirst // No locale writes MM.DD.YYYY.
	}
	if c.shape.hasMonthName {
		return orders &^ OrderYearFirst // Spreadsheets write DD-Mon-YY.
	}
	return orders
}

func (t *table) parseDate(text string) (cell dateCell) {
	if _, err := time.Parse(time.DateOnly, text); err == nil {
		return dateCell{readings: []dateReading{{text: text}}}
	} else if text == "" {
		return cell
	}
	if match := serialDate.FindStringSubmatch(text); match != nil {
		return t.parseSerialDate(match[1])
	}
	text = removeDateExtras(text)
	if match := numericDate.FindStringSubmatch(text); match != nil {
		return parseNumericDate([3]string{match[1], match[3], match[4]}, match[2])
	}
	normalized := strings.TrimSpace(datePunctuation.ReplaceAllString(text, " "))
	normalized = strings.Replace(strings.ToLower(normalized), "sept ", "sep ", 1)
	for _, layout := range explicitLayouts {
		if date, err := time.Parse(layout, normalized); err == nil {
			return dateCell{readings: []dateReading{{text: date.Format(time.DateOnly)}}}
		}
	}
	if date, err := time.Parse("2 Jan 06", normalized); err == nil {
		cell.readings = []dateReading{{date.Format(time.DateOnly), OrderDayFirst | OrderMonthFirst}}
	}
	if date, err := time.Parse("06 Jan 2", normalized); err == nil {
		cell.readings = append(cell.readings, dateReading{date.Format(time.DateOnly), OrderYearFirst})
	}
	cell.shape.hasMonthName = true
	return cell
}

func removeDateExtras(text string) string {
	return ordinalSuffix.ReplaceAllString(dateExtras.ReplaceAllString(text, ""), "$1")
}

func (t *table) parseSerialDate(digits string) dateCell {
	dayCount, _ := strconv.Atoi(digits)
	date := time.Date(1899, time.December, 30+dayCount, 0, 0, 0, 0, time.UTC)
	readings := []dateReading{{text: date.Format(time.DateOnly)}}
	if t.options.IsEnabled(CheckSerialDate) && date.Before(t.options.Now.AddDate(-maxSerialAgeYears, 0, 0)) {
		readings = append(readings, dateReading{text: date.AddDate(0, 0, serialEpochDays).Format(time.DateOnly)})
	}
	return dateCell{readings: readings}
}

func parseNumericDate(fields [3]string, separator string) dateCell {
	cell := dateCell{shape: dateShape{separator: separator, hasLongYear: len(fields[2]) == 4}}
	var values [3]int
	for index, field := range fields {
		values[index], _ = strconv.Atoi(field)
	}
	for _, indexes := range fieldIndexes {
		year, month, day := values[indexes.year], values[indexes.month], values[indexes.day]
		if len(fields[indexes.year]) == 2 && year <= maxShortYear {
			year += 2000
		} else if len(fields[indexes.year]) != 4 {
			continue
		}
		if month >= 1 && month <= 12 && day >= 1 && day <= 31 {
			text := fmt.Sprintf("%04d-%02d-%02d", year, month, day)
			cell.readings = append(cell.readings, dateReading{text, indexes.order})
		}
	}
	return cell
}

// listDates returns the distinct dates that text can mean, given the options and the other rows.
func (t *table) listDates(text string) (dates []string) {
	cell := t.parseDate(text)
	orders := t.options.DateOrder
	if orders == 0 {
		orders = cell.getOrders()
		// Rows that contradict each other decide nothing, and refute the usual order of their spelling.
		if len(cell.readings) > 1 && orders != 0 {
			orders = cmp.Or(t.getStatistics().dateOrders[cell.shape], allDateOrders)
		}
	}
	for _, reading := range cell.readings {
		if (reading.order == 0 || reading.order&orders != 0) && !slices.Contains(dates, reading.text) {
			dates = append(dates, reading.text)
		}
	}
	return dates
}

// checkDefaultValueDate checks ReadOptions.DefaultValueDate.
func (r *Reader) checkDefaultValueDate() error {
	date, today := r.options.DefaultValueDate, r.options.Now.Format(time.DateOnly)
	if date == "" || date == DueNow {
		return nil
	}
	if _, err := swap.ParseDate("--due", date); err != nil {
		return fmt.Errorf("%s, or %s", err.Message, DueNow)
	}
	if date > today && !r.options.HasAttributes {
		return fmt.Errorf("--due %s: the date is after today (%s), but this command nets every debt at once", date, today)
	}
	return nil
}

// getValueDate returns YYYY-MM-DD or "". Without ReadOptions.HasAttributes, it only checks that the debt is due.
func (r *row) getValueDate() string {
	cell, options := r.getCell("value_date"), &r.source.options
	if cell == "" && options.HasAttributes && options.DefaultValueDate != DueNow {
		return options.DefaultValueDate
	} else if cell == "" {
		return ""
	}
	dates, today := r.table.listDates(cell), r.table.today
	isFuture := func(date string) bool { return date > today }
	isValid := func(date string) bool {
		_, err := time.Parse(time.DateOnly, date)
		return err == nil
	}
	switch {
	case !slices.ContainsFunc(dates, isValid) && options.DateOrder != 0:
		r.rejectColumn("value_date", fmt.Errorf("%w, or one in the order of --date-order", errInvalidDate))
	case !slices.ContainsFunc(dates, isValid):
		r.rejectColumn("value_date", errInvalidDate)
	case len(dates) > 1 && (options.HasAttributes || slices.ContainsFunc(dates, isFuture)):
		cause := fmt.Errorf("the date is ambiguous; write %s", strings.Join(dates, " or "))
		if serialDate.MatchString(cell) {
			r.failCheck(CheckSerialDate, "value_date", cause)
		}
		r.rejectColumn("value_date", fmt.Errorf("%w, or pass --date-order", cause))
	case options.HasAttributes:
		return strings.Clone(dates[0])
	case isFuture(dates[0]):
		r.rejectColumn("value_date",
			fmt.Errorf("the date is after today (%s) in UTC, but this command nets every debt at once", today))
	}
	return ""
}
