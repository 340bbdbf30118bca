package closing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/calendar"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxOpenDayMS after the latest cut-off, a date is closed even without a schedule, because no history expires
	// until then. It is one day more than the default history_retention, so that a weekly command comes first.
	maxOpenDayMS = 8 * swap.DayMS
	// endedDateAge days before the date in UTC, a date has ended in every time zone.
	endedDateAge = 2
)

// ValidateScheduleRequest does not check the request's ID.
func ValidateScheduleRequest(request *pb.SetCloseScheduleRequest) *pb.Error {
	switch schedule := request.Schedule; {
	case schedule == nil:
		return validateTimeZone(request.TimeZone)
	case request.TimeZone != "":
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"time_zone=%.64q, expected none beside a schedule, which has its own", request.TimeZone)
	default:
		return cmp.Or(validateSchedule(schedule), validateTimeZone(schedule.TimeZone))
	}
}

// validateSchedule checks all but the zone.
func validateSchedule(schedule *pb.CloseSchedule) *pb.Error {
	const codeInvalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	// 00:00 would close a date as it begins.
	if calendar.ParseTimeOfDay(schedule.Time) == 0 {
		return pb.NewError(codeInvalid, "time=%.16q, expected HH:MM from 00:01 to 24:00", schedule.Time)
	}
	isInvalid := func(weekday uint32) bool { return weekday < 1 || weekday > calendar.DaysPerWeek }
	if len(schedule.Weekdays) > calendar.DaysPerWeek || slices.ContainsFunc(schedule.Weekdays, isInvalid) {
		return pb.NewError(codeInvalid,
			"weekdays=%.64s, expected up to 7 numbers from 1 for Monday to 7 for Sunday", fmt.Sprint(schedule.Weekdays))
	}
	return nil
}

// findDueDate returns the date to close without a command, or 0. A schedule that this machine cannot read is an error,
// and counts as none.
func findDueDate(state *pb.DayState, nowMS int64) (date uint32, err *pb.Error) {
	if state.GetSchedule() == nil {
		return findOverdueDate(state, nowMS), nil
	}
	zone, zoneErr := getTimeZone(state)
	if err := cmp.Or(validateSchedule(state.Schedule), zoneErr); err != nil {
		return findOverdueDate(state, nowMS), pb.NewError(err.Code, "the schedule closes no date: %s", err.Message)
	}
	return calendar.FindScheduledDate(state.Schedule, zone, state.ScheduleSetAtMs, nowMS), nil
}

func findOverdueDate(state *pb.DayState, nowMS int64) uint32 {
	if last := state.GetLastDay(); last.GetPhase() == pb.DayClosed && nowMS >= last.CutOffAtMs+maxOpenDayMS {
		return uint32(nowMS/swap.DayMS) - endedDateAge
	}
	return 0
}

func newTimeGapError(date, ledger uint32, gap *pb.TimeGap) *pb.Error {
	formatTime := func(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339) }
	return newUnavailableError("date=%s is not closed, because the time of ledger %d "+
		"has moved from %s to %s at once; if that is the right time, run \"cervane day confirm-time\"",
		swap.FormatDate(date), ledger, formatTime(gap.FromMs), formatTime(gap.UntilMs))
}
