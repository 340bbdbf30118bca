package swap

import (
	"cmp"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// DescribeClose returns the action of closing day, without its time and actor.
func DescribeClose(day *pb.LedgerDay) *pb.OperatorAction {
	return &pb.OperatorAction{
		Kind:    pb.ActionKind_ACTION_KIND_CLOSE_DAY,
		Details: fmt.Sprintf("date=%s pay_due=%t", FormatDate(day.Date), day.PayDue),
	}
}

// DescribeSchedule returns the action of request, without its time and actor.
func DescribeSchedule(request *pb.SetCloseScheduleRequest) *pb.OperatorAction {
	action := &pb.OperatorAction{Kind: pb.ActionKind_ACTION_KIND_SCHEDULE_CLOSE, Details: "off"}
	if schedule := request.Schedule; schedule != nil {
		action.Details = fmt.Sprintf("time=%s time_zone=%s weekdays=%v pay_due=%t",
			schedule.Time, cmp.Or(schedule.TimeZone, "UTC"), schedule.Weekdays, schedule.PayDue)
	} else if request.TimeZone != "" {
		action.Details += " time_zone=" + request.TimeZone
	}
	return action
}

// DescribeTimeConfirmation returns the action of confirming the time after gap, without its time and actor.
func DescribeTimeConfirmation(gap *pb.TimeGap) *pb.OperatorAction {
	return &pb.OperatorAction{
		Kind:    pb.ActionKind_ACTION_KIND_CONFIRM_TIME,
		Details: fmt.Sprintf("gap_from_ms=%d gap_until_ms=%d", gap.FromMs, gap.UntilMs),
	}
}
