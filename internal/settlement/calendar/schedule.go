package calendar

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// DaysPerWeek is the highest of pb.CloseSchedule.weekdays.
const DaysPerWeek = 7

// ParseTimeOfDay takes pb.CloseSchedule.time, and returns 0 if that is malformed.
func ParseTimeOfDay(text string) time.Duration {
	if clock, err := time.Parse("15:04", text); err == nil {
		return time.Duration(clock.Hour())*time.Hour + time.Duration(clock.Minute())*time.Minute
	} else if text == "24:00" {
		return 24 * time.Hour
	}
	return 0
}

// FindScheduledDate returns the latest date whose scheduled time is from fromMS to nowMS, or 0.
func FindScheduledDate(schedule *pb.CloseSchedule, zone *pb.TimeZone, fromMS, nowMS int64) uint32 {
	timeOfDayMS := ParseTimeOfDay(schedule.Time).Milliseconds()
	for date := uint32(nowMS/swap.DayMS) + 1; date > 0; date-- {
		cutOffMS := ConvertLocalTime(zone, date, timeOfDayMS)
		weekday := uint32(time.UnixMilli(int64(date)*swap.DayMS).UTC().Weekday()+DaysPerWeek-1)%DaysPerWeek + 1
		if cutOffMS < fromMS {
			break
		}
		if cutOffMS <= nowMS && (len(schedule.Weekdays) == 0 || slices.Contains(schedule.Weekdays, weekday)) {
			return date
		}
	}
	return 0
}
