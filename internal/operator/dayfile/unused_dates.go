package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxDigitDateYears is the distance from today beyond which a number is no date.
const maxDigitDateYears = 10

// addDate counts value, a cell of an unused column, if it is a date.
func (s *columnSurvey) addDate(t *table, value string) {
	// Exports write zeros for no date.
	if value == "00000000" {
		s.zeroCount++
	}
	cell := parseDate(value, t.options.Now)
	if len(cell.readings) == 0 {
		return
	}
	if strings.Trim(value, "0123456789") == "" || serialDate.MatchString(value) {
		getDate := func(years int) string { return t.options.Now.AddDate(years, 0, 0).Format(time.DateOnly) }
		if date := cell.readings[0].text; date < getDate(-maxDigitDateYears) || date > getDate(maxDigitDateYears) {
			return
		}
		s.digitDateCount++
	}
	s.dateCount++
	if orders := cell.getOrders(); orders != 0 {
		s.excludedOrders |= allDateOrders &^ orders
	}
	for _, reading := range cell.readings {
		if reading.text > t.today {
			if s.futureDates == nil {
				s.futureDates = map[DateOrder]string{}
			}
			s.futureDates[cmp.Or(reading.order, allDateOrders)] = value
		}
	}
}

// findFutureDate returns a cell that is after today under statedOrder or, without one, under an order that the
// column permits. It returns "" if there is none, or the column holds no dates.
func (s *columnSurvey) findFutureDate(statedOrder DateOrder) string {
	// Digits alone may be any number, so they count only in a column of mostly dates.
	if s.dateCount == s.digitDateCount && 2*s.dateCount <= s.valueCount-s.zeroCount {
		return ""
	}
	permittedOrders := cmp.Or(statedOrder, allDateOrders&^s.excludedOrders, allDateOrders)
	for _, orders := range slices.Sorted(maps.Keys(s.futureDates)) {
		if orders&permittedOrders != 0 {
			return s.futureDates[orders]
		}
	}
	return ""
}

// checkUnusedDates refuses to post debts as due at once if an unused column of dates may hold their value dates.
func (t *table) checkUnusedDates() (err error) {
	if !t.options.HasAttributes || !t.lacksColumn("value_date") {
		return nil
	}
	for _, cellIndex := range t.listUnusedIndexes() {
		if date := t.getSurvey().columns[cellIndex].findFutureDate(t.options.DateOrder); date != "" {
			err = errors.Join(err, fmt.Errorf("%s: the column %q has the future date %q, in at least one reading; "+
				"pass --column value_date=HEADER if it holds the due dates, "+
				"or --column value_date= if the debts are due now", t.fileName, t.header[cellIndex], date))
		}
	}
	return err
}
