package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// weekdayNames is indexed by CloseSchedule.weekdays less one.
var weekdayNames = []string{"mon", "tue", "wed", "thu", "fri", "sat", "sun"}

func newDayScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule [HH:MM | off]",
		Short: "Show or set the time at which each date is closed, and the calendar's time zone",
		Long: `Value dates start at midnight in the calendar's time zone. A change affects only later posts and amendments.
"off" keeps the zone, unless --time-zone sets another.`,
		Example: "  cervane day schedule 17:00 --time-zone America/New_York --weekdays mon,tue,wed,thu,fri",
		Args:    cobra.MaximumNArgs(1),
	}
	schedule, weekdays := &pb.CloseSchedule{}, []string{}
	command.Flags().StringVar(&schedule.TimeZone, "time-zone", "", "an IANA `name` (default UTC with a time)")
	command.Flags().StringSliceVar(&weekdays, "weekdays", nil, "the `days` to close, such as mon,tue (default all)")
	command.Flags().BoolVar(&schedule.PayDue, "pay-due", false, payDueUsage)
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		schedule.Time = s.getArgument(0)
		if err := setCloseSchedule(s, schedule, weekdays); err != nil {
			return err
		}
		if schedule.Time == "" {
			return printCloseSchedule(s)
		}
		return reportAppliedWrite(sameArguments, func() error { return printCloseSchedule(s) })
	})
	return command
}

func printCloseSchedule(s *session) error {
	response, err := s.api.ListDays(s.ctx, &pb.ListDaysRequest{Limit: 1, AllowPartial: true})
	if slices.Contains(response.GetUnreachableLedgers(), 1) {
		// Only ledger 1 is certain to have the latest schedule.
		response, err = s.api.ListDays(s.ctx, &pb.ListDaysRequest{Limit: 1})
	}
	if err != nil {
		return err
	}
	warnOfWaitingCloses(s, response)
	current := cmp.Or(response.Schedule, &pb.CloseSchedule{TimeZone: response.TimeZone})
	return printResult(s.command, current, func(writer io.Writer) {
		fmt.Fprintf(writer, "%s Value dates start in %s.\n", describeSchedule(current), cmp.Or(response.TimeZone, "UTC"))
	})
}

// warnOfWaitingCloses names the command for which closes wait, if there is one.
func warnOfWaitingCloses(s *session, listed *pb.ListDaysResponse) {
	if gap := listed.UnconfirmedTimeGap; gap != nil {
		s.command.PrintErrf("No date closes by itself until \"cervane day confirm-time\" confirms %s.\n", describeTimeGap(gap))
	}
	if listed.AwaitsUpgrade {
		s.command.PrintErrln(`No close with --pay-due, scheduled or not, runs until "cervane cluster finish-upgrade".`)
	}
}

// setCloseSchedule does nothing if schedule has no time.
func setCloseSchedule(s *session, schedule *pb.CloseSchedule, weekdays []string) error {
	for _, name := range weekdays {
		index := slices.Index(weekdayNames, strings.ToLower(strings.TrimSpace(name)))
		if index < 0 {
			return fmt.Errorf("--weekdays %q: expected some of %s", name, strings.Join(weekdayNames, ","))
		}
		schedule.Weekdays = append(schedule.Weekdays, uint32(index+1))
	}
	request := &pb.SetCloseScheduleRequest{RequestId: rand.Text(), Schedule: schedule}
	switch {
	case (len(weekdays) > 0 || schedule.PayDue) && (schedule.Time == "" || schedule.Time == "off"):
		return errors.New("--weekdays and --pay-due need a time as HH:MM")
	case schedule.TimeZone != "" && schedule.Time == "":
		return errors.New("--time-zone needs a time as HH:MM, or off")
	case schedule.Time == "":
		return nil
	case schedule.Time == "off":
		request.Schedule, request.TimeZone = nil, schedule.TimeZone
	}
	_, err := s.api.SetCloseSchedule(s.ctx, request)
	return explainWriteError(err, sameArguments)
}

func describeSchedule(schedule *pb.CloseSchedule) string {
	if schedule.Time == "" {
		return "Days are closed by command only."
	}
	var names []string
	for _, weekday := range schedule.Weekdays {
		names = append(names, weekdayNames[weekday-1])
	}
	return fmt.Sprintf("Days are closed at %s %s on %s, with pay_due=%t.", schedule.Time,
		cmp.Or(schedule.TimeZone, "UTC"), cmp.Or(strings.Join(names, ", "), "every day"), schedule.PayDue)
}

func describeTimeGap(gap *pb.TimeGap) string {
	return fmt.Sprintf("the gap in the ledgers' time from %s to %s", formatTime(gap.FromMs), formatTime(gap.UntilMs))
}

func newDayConfirmTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-time",
		Short: "Confirm the ledgers' time after a gap, so that dates close by themselves again",
		Long: `After a gap of an hour in the time of ledger 1, scheduled and automatic closes wait for this command.
The gap may be an outage or a start with wrong clocks, and a close cannot be undone.
"cervane day schedule" shows the gap. Confirm it only if it ends at the true time of the restart.`,
		Args: cobra.NoArgs,
	}
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		listed, err := s.api.ListDays(s.ctx, &pb.ListDaysRequest{Limit: 1})
		if err != nil {
			return err
		}
		gap := listed.UnconfirmedTimeGap
		if _, err := s.api.ConfirmTime(s.ctx, &pb.ConfirmTimeRequest{GapUntilMs: gap.GetUntilMs()}); err != nil {
			return explainWriteError(err, sameArguments)
		}
		return printResult(s.command, cmp.Or(gap, &pb.TimeGap{}), func(writer io.Writer) {
			if gap == nil {
				fmt.Fprintln(writer, "The ledgers' time has no unconfirmed gap.")
			} else {
				fmt.Fprintf(writer, "Confirmed %s.\n", describeTimeGap(gap))
			}
		})
	})
	return command
}
