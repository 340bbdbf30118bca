package closing

import (
	"fmt"
	"slices"
	"time"
	_ "time/tzdata" // Every gateway must know the schedule's zone, whatever its machine has installed.
	"unicode"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	daysPerWeek = 7
	// maxOpenDayMS after the latest cut-off, a date is closed even without a schedule, because no history expires
	// until then. It is one day more than the default history_retention, so that a weekly command comes first.
	maxOpenDayMS = 8 * swap.DayMS
	// endedDateAge days before the date in UTC, a date has ended in every time zone.
	endedDateAge = 2
)

// timeOfDay is a parsed CloseSchedule.
type timeOfDay struct {
	hour, minute int
	location     *time.Location
}

// ValidateSchedule accepts nil, which closes no date.
func ValidateSchedule(schedule *pb.CloseSchedule) *pb.Error {
	if schedule == nil {
		return nil
	}
	_, err := parseSchedule(schedule)
	// A host's database also has names such as localtime and posix/UTC, which differ between machines.
	if zone := schedule.TimeZone; err == nil && zone != "" && !unicode.IsUpper(rune(zone[0])) {
		return newTimeZoneError(zone)
	}
	return err
}

func newTimeZoneError(zone string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"time_zone=%.64q, expected a name such as Europe/London", zone)
}

func parseSchedule(schedule *pb.CloseSchedule) (parsed timeOfDay, rejection *pb.Error) {
	const codeInvalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if clock, err := time.Parse("15:04", schedule.Time); err == nil {
		parsed.hour, parsed.minute = clock.Hour(), clock.Minute()
	} else if schedule.Time == "24:00" {
		parsed.hour = 24
	}
	// 00:00 would close a date as it begins.
	if parsed.hour == 0 && parsed.minute == 0 {
		return parsed, pb.NewError(codeInvalid, "time=%.16q, expected HH:MM from 00:01 to 24:00", schedule.Time)
	}
	var err error
	parsed.location, err = time.LoadLocation(schedule.TimeZone)
	if err != nil || schedule.TimeZone == "Local" {
		return parsed, newTimeZoneError(schedule.TimeZone)
	}
	isInvalid := func(weekday uint32) bool { return weekday < 1 || weekday > daysPerWeek }
	if len(schedule.Weekdays) > daysPerWeek || slices.ContainsFunc(schedule.Weekdays, isInvalid) {
		return parsed, pb.NewError(codeInvalid,
			"weekdays=%.64s, expected up to 7 numbers from 1 for Monday to 7 for Sunday", fmt.Sprint(schedule.Weekdays))
	}
	return parsed, nil
}

// findDueDate returns the date to close without a command, or 0. A schedule that this machine cannot read is an error,
// and counts as none.
func findDueDate(state *pb.DayState, nowMS int64) (date uint32, err *pb.Error) {
	if schedule := state.GetSchedule(); schedule != nil {
		parsed, err := parseSchedule(schedule)
		if err == nil {
			return findScheduledDate(state, parsed, nowMS), nil
		}
		return findOverdueDate(state, nowMS), pb.NewError(err.Code, "the schedule closes no date: %s", err.Message)
	}
	return findOverdueDate(state, nowMS), nil
}

func findOverdueDate(state *pb.DayState, nowMS int64) uint32 {
	if last := state.GetLastDay(); last.GetPhase() == pb.DayClosed && nowMS >= last.CutOffAtMs+maxOpenDayMS {
		return uint32(nowMS/swap.DayMS) - endedDateAge
	}
	return 0
}

// findScheduledDate returns the latest date whose cut-off has passed since the schedule was set, or 0.
func findScheduledDate(state *pb.DayState, parsed timeOfDay, nowMS int64) uint32 {
	schedule := state.Schedule
	for date := uint32(nowMS/swap.DayMS) + 1; ; date-- {
		day := time.UnixMilli(int64(date) * swap.DayMS).UTC()
		cutOff := time.Date(day.Year(), day.Month(), day.Day(), parsed.hour, parsed.minute, 0, 0, parsed.location)
		weekday := uint32(day.Weekday()+daysPerWeek-1)%daysPerWeek + 1
		switch {
		case cutOff.UnixMilli() < state.ScheduleSetAtMs:
			return 0
		case cutOff.UnixMilli() <= nowMS &&
			(len(schedule.Weekdays) == 0 || slices.Contains(schedule.Weekdays, weekday)):
			return date
		}
	}
}
