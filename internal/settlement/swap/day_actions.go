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

// DescribeSchedule returns the action of setting schedule, which may be nil, without its time and actor.
func DescribeSchedule(schedule *pb.CloseSchedule) *pb.OperatorAction {
	action := &pb.OperatorAction{Kind: pb.ActionKind_ACTION_KIND_SCHEDULE_CLOSE, Details: "off"}
	if schedule != nil {
		action.Details = fmt.Sprintf("time=%s time_zone=%s weekdays=%v pay_due=%t",
			schedule.Time, cmp.Or(schedule.TimeZone, "UTC"), schedule.Weekdays, schedule.PayDue)
	}
	return action
}
