package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxPossibleDateYears is the distance from today beyond which a number, or text with numbers, is no date.
const maxPossibleDateYears = 10

// futureDate is a cell that is after today once term is added.
type futureDate struct {
	cell string
	term paymentTerm
}

// addDate counts value, a cell of an unused column, if it may be a date. term is added to it.
func (s *columnSurvey) addDate(t *table, value string, term paymentTerm) {
	// Exports write zeros for no date.
	if value == "00000000" || !strings.ContainsAny(value, "0123456789") {
		return
	}
	s.numberCount++
	lastDueDate := t.today
	if term != (paymentTerm{}) {
		lastDueDate = term.getLastDueInvoiceDate(t.options.Now)
	}
	var cell dateCell
	if !isTextWithOneNumber(value) {
		cell = parseDate(value, t.options.Now)
	}
	isNumber := strings.Trim(value, "0123456789") == "" || serialDate.MatchString(value)
	if len(cell.readings) > 0 && !isNumber {
		s.hasCertainDate = true
		s.excludedOrders |= allDateOrders &^ cmp.Or(cell.getOrders(), allDateOrders)
	} else {
		if len(cell.readings) == 0 {
			cell = parsePossibleDate(value, s.hasDateHeader, t.options.Now)
		}
		cell.readings = slices.DeleteFunc(cell.readings, t.isDistantDate)
		isFuture := func(reading dateReading) bool { return reading.text > lastDueDate }
		s.hasCertainDate = s.hasCertainDate || !isNumber && slices.ContainsFunc(cell.readings, isFuture)
	}
	s.dateCount += min(len(cell.readings), 1)
	statedOrder := cmp.Or(t.options.DateOrder, allDateOrders)
	hasStatedOrder := slices.ContainsFunc(cell.readings, func(r dateReading) bool { return r.order&statedOrder != 0 })
	for _, reading := range cell.readings {
		if reading.text <= lastDueDate {
			continue
		}
		if s.futureDates == nil {
			s.futureDates = map[DateOrder]futureDate{}
		}
		if reading.order == 0 || !hasStatedOrder {
			reading.order = allDateOrders
		}
		s.futureDates[reading.order] = futureDate{value, term}
	}
}

// isTextWithOneNumber keeps parseDate, which takes 20 µs a cell, off descriptions and order numbers.
func isTextWithOneNumber(text string) bool {
	number := strings.TrimFunc(text, func(character rune) bool { return character < '0' || character > '9' })
	return number != text && strings.Trim(number, "0123456789") == "" &&
		(len(number) > len("20270915") || len(text) > len("September, 2027"))
}

func (t *table) isDistantDate(reading dateReading) bool {
	getDate := func(years int) string { return t.options.Now.AddDate(years, 0, 0).Format(time.DateOnly) }
	return reading.text < getDate(-maxPossibleDateYears) || reading.text > getDate(maxPossibleDateYears)
}

// findFutureDate describes a cell that is after today under statedOrder or, without one, under an order that the
// column permits. It returns "" if there is none, or the column holds no dates.
func (s *columnSurvey) findFutureDate(statedOrder DateOrder) string {
	// A plain number counts only if most cells with a digit may be dates.
	if !s.hasCertainDate && 2*s.dateCount <= s.numberCount {
		return ""
	}
	permittedOrders := cmp.Or(statedOrder, allDateOrders&^s.excludedOrders, allDateOrders)
	for _, orders := range slices.Sorted(maps.Keys(s.futureDates)) {
		switch date := s.futureDates[orders]; {
		case orders&permittedOrders == 0:
		case date.term.hasMonthEnd:
			return fmt.Sprintf("%q plus %d days and the rest of a month of its payment term", date.cell, date.term.dayCount)
		case date.term.dayCount > 0:
			return fmt.Sprintf("%q plus %d days of its payment term", date.cell, date.term.dayCount)
		default:
			return strconv.Quote(date.cell)
		}
	}
	return ""
}

func (t *table) needsUnusedDates() bool {
	return t.options.HasAttributes && t.lacksColumn("value_date")
}

// checkUnusedDates refuses to post debts as due at once if an unused column of dates may hold their value dates.
func (t *table) checkUnusedDates() (err error) {
	if !t.needsUnusedDates() {
		return nil
	}
	for _, cellIndex := range t.listUnusedIndexes() {
		if date := t.getSurvey().columns[cellIndex].findFutureDate(t.options.DateOrder); date != "" {
			err = errors.Join(err, fmt.Errorf("%s: the column %q has the future date %s, in at least one reading; "+
				"pass --column value_date=HEADER if it holds the due dates, "+
				"or --column value_date= if the debts are due now", t.fileName, t.header[cellIndex], date))
		}
	}
	return err
}
