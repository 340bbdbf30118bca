package dayfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

var urgencyValues = map[string]bool{
	"yes": true, "y": true, "true": true, "1": true, "x": true, "urgent": true,
	"no": false, "n": false, "false": false, "0": false, "": false,
}

// zonedTime matches a time of day at the end of a cell. Its groups are the clock, AM or PM, and the zone.
var zonedTime = regexp.MustCompile(`[T ](\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?) ?([AP]M)? ?(Z|UTC|GMT|[+-]\d\d:?\d\d)$`)

// isMappedUrgency reports whether column is urgent or deadline, and a mapping gives the header at cellIndex to another
// column. "Deadline" is also a usual header of value dates.
func (t *table) isMappedUrgency(column string, cellIndex int) bool {
	for _, name := range t.schema.headerNames {
		if (column == "urgent" || column == "deadline") && name != "" && t.hasName(cellIndex, name) {
			return true
		}
	}
	return false
}

func (r *row) isUrgent() bool {
	isUrgent, isKnown := urgencyValues[strings.ToLower(r.getCell("urgent"))]
	if !isKnown {
		r.rejectColumn("urgent", errors.New("expected yes or no"))
	}
	return isUrgent
}

// getDeadlineMS returns Unix milliseconds, or 0. The cell must name its zone, because the file may come from any.
func (r *row) getDeadlineMS() int64 {
	// Spreadsheets also write no-break spaces.
	cell := strings.Join(strings.Fields(r.getCell("deadline")), " ")
	if cell == "" {
		return 0
	}
	match, dates := zonedTime.FindStringSubmatch(strings.ToUpper(cell)), r.table.listDates(cell)
	if match != nil && len(dates) > 1 {
		r.rejectColumn("deadline", fmt.Errorf("the date is ambiguous; write %s, or pass --date-order", strings.Join(dates, " or ")))
		return 0
	}
	if match != nil && len(dates) == 1 {
		zone := strings.NewReplacer("UTC", "Z", "GMT", "Z", ":", "").Replace(match[3])
		for _, clock := range []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM"} {
			if deadline, err := time.Parse(time.DateOnly+" "+clock+" Z0700", dates[0]+" "+match[1]+match[2]+" "+zone); err == nil {
				return deadline.UnixMilli()
			}
		}
	}
	r.rejectColumn("deadline", errors.New("expected a date, a time and its zone, such as 2027-01-31 14:00Z or "+
		"2027-01-31T14:00:00+01:00; for a column of due dates, pass --column value_date=HEADER"))
	return 0
}
