package dayfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// dateOrder is the assumption under which a date such as 01/02/2027 is read.
type dateOrder int

const (
	orderExplicit dateOrder = iota
	orderDayFirst
	orderMonthFirst
)

type dateReading struct {
	// date is midnight UTC of the calendar date.
	date  time.Time
	order dateOrder
}

// dateLayouts applies after each run of datePunctuation has become one space.
var dateLayouts = [][]string{
	orderExplicit: {
		"2006 1 2", "20060102", "2 Jan 2006", "2 January 2006", "2 Jan 06", "Jan 2 2006", "January 2 2006", "02Jan2006",
	},
	orderDayFirst:   {"2 1 2006", "2 1 06"},
	orderMonthFirst: {"1 2 2006", "1 2 06"},
}

var (
	datePunctuation = regexp.MustCompile(`[-/., ]+`)
	// dateExtras matches a weekday before a date, and a time of day after it.
	dateExtras    = regexp.MustCompile(`(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? |,?[T ]\d{1,2}:\d\d.*$`)
	ordinalSuffix = regexp.MustCompile(`(\d)(st|nd|rd|th)\b`)
)

// parseDate returns the distinct readings of text, which are none if it is no date.
func parseDate(text string) (readings []dateReading) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return []dateReading{{date: date}}
	} else if text == "" {
		return nil
	}
	text = ordinalSuffix.ReplaceAllString(dateExtras.ReplaceAllString(text, ""), "$1")
	normalized := datePunctuation.ReplaceAllString(text, " ")
	for order, layouts := range dateLayouts {
		if dateOrder(order) == orderMonthFirst && strings.Contains(text, ".") {
			continue // No locale writes MM.DD.YYYY.
		}
		for _, layout := range layouts {
			if date, err := time.Parse(layout, normalized); err == nil {
				readings = append(readings, dateReading{date, dateOrder(order)})
				break
			}
		}
	}
	if len(readings) == 2 && readings[0].date.Equal(readings[1].date) {
		return []dateReading{{date: readings[0].date}}
	}
	return readings
}

// getValueDate returns YYYY-MM-DD, or "" for a debt that is due whichever way its cell is read.
func (r *row) getValueDate() string {
	cell := r.getCell("value_date")
	if cell == "" {
		return ""
	}
	readings := parseDate(cell)
	if len(readings) == 2 {
		if orders := r.table.getSurvey().dateOrders; len(orders) == 1 {
			readings = slices.DeleteFunc(readings, func(reading dateReading) bool { return !orders[reading.order] })
		}
	}
	year, month, day := r.source.options.Now.Date()
	today := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	isFuture := func(reading dateReading) bool { return reading.date.After(today) }
	switch {
	case len(readings) == 0:
		r.rejectColumn("value_date", errors.New("expected a date such as 2027-01-31"))
	case len(readings) == 2 && slices.ContainsFunc(readings, isFuture):
		r.rejectColumn("value_date", fmt.Errorf("the date is ambiguous; write %s or %s",
			readings[0].date.Format(time.DateOnly), readings[1].date.Format(time.DateOnly)))
	case isFuture(readings[0]) && !r.source.options.HasAttributes:
		r.rejectColumn("value_date", fmt.Errorf(
			"the date is after today (%s), but this command nets every debt at once",
			today.Format(time.DateOnly)))
	case len(readings) == 1:
		return readings[0].date.Format(time.DateOnly)
	}
	return ""
}
