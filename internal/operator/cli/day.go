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

const payDueUsage = "first pay the due debts, oldest first, by set-off and from their debtors' free funds"

var dayTable = messageTable[*pb.BusinessDay]{
	columns: []tableColumn{{"DATE", 0}, {"PHASE", 0}, {"CUT-OFF", 0}, {"CLOSED BY", 0}, {"PAY DUE", 0}},
	getCells: func(_ *session, day *pb.BusinessDay) []any {
		cutOff := "-"
		if day.Phase >= pb.DayCutOff {
			cutOff = formatTime(day.Ledgers[0].CutOffAtMs)
		}
		closedBy := cmp.Or(day.Actor.GetSubject(), "(automatic)")
		return []any{day.Date, formatEnum(day.Phase, "DAY_PHASE_"), cutOff, closedBy, day.PayDue}
	},
}

func newDayCommand() *cobra.Command {
	return newGroupCommand("day", "Close business days, and read their final statements",
		newDayCloseCommand(), newDayListCommand(), newDayScheduleCommand(), newDayStatementCommand(),
		newDayUnpaidCommand(), newDayExportCommand(), newDayVerifyCommand())
}

func newDayCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "close DATE",
		Short: "Close a business date, which covers everything since the previous close",
		Long: `Settlement continues meanwhile. The close also continues if this command is interrupted.
For a date that is already closed with the same --pay-due, the command only prints the totals.`,
		Example: "  cervane day close 2027-01-29 --pay-due",
		Args:    cobra.ExactArgs(1),
	}
	request := &pb.CloseDayRequest{}
	command.Flags().BoolVar(&request.PayDue, "pay-due", false, payDueUsage)
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		request.Date = s.getArgument(0)
		day, err := s.api.CloseDayAndWait(s.ctx, request)
		if err != nil {
			return explainWriteError(err, sameArguments)
		}
		return reportAppliedWrite(sameArguments, func() error { return printClosedDay(s, day) })
	})
	return command
}

func printClosedDay(s *session, day *pb.BusinessDay) error {
	return printResult(s.command, day, func(writer io.Writer) {
		fmt.Fprintf(writer, "Closed %s.\n\n", day.Date)
		writeCells(writer, "LEDGER", "CURRENCY", "CUT-OFF", "ENTRIES", "PAYMENTS", "PAID", "UNPAID DEBTS", "UNPAID",
			"PAID BY SET-OFF")
		for _, closed := range day.Ledgers {
			ledger, totals := closed.Ledger, closed.Totals
			writeCells(writer, ledger, s.getCurrency(ledger), formatTime(closed.CutOffAtMs), totals.EntryCount,
				totals.PaidCount, s.formatAmount(ledger, totals.PaidAmount),
				totals.UnpaidCount, s.formatAmount(ledger, totals.UnpaidAmount), s.formatAmount(ledger, totals.SetOffAmount))
		}
	})
}

func newDayListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the closed days, and any close in progress", Args: cobra.NoArgs}
	var fromDate string
	command.Flags().StringVar(&fromDate, "from", "", "the first `date` (default: the first close)")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		return dayTable.printList(s, s.api.IterateDays(s.ctx, fromDate), 0)
	})
	return command
}

func newDayScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "schedule [HH:MM | off]",
		Short:   "Show or set the time at which each date is closed",
		Example: "  cervane day schedule 17:00 --time-zone America/New_York --weekdays mon,tue,wed,thu,fri",
		Args:    cobra.MaximumNArgs(1),
	}
	schedule, weekdays := &pb.CloseSchedule{}, []string{}
	command.Flags().StringVar(&schedule.TimeZone, "time-zone", "", "an IANA `name` (default UTC)")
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
	response, err := s.api.ListDays(s.ctx, &pb.ListDaysRequest{Limit: 1})
	if err != nil {
		return err
	}
	current := cmp.Or(response.Schedule, &pb.CloseSchedule{})
	return printResult(s.command, current, func(writer io.Writer) { fmt.Fprintln(writer, describeSchedule(current)) })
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
	hasOptions := schedule.TimeZone != "" || len(weekdays) > 0 || schedule.PayDue
	switch {
	case hasOptions && (schedule.Time == "" || schedule.Time == "off"):
		return errors.New("--time-zone, --weekdays and --pay-due need a time as HH:MM")
	case schedule.Time == "":
		return nil
	case schedule.Time == "off":
		schedule = nil
	}
	_, err := s.api.SetCloseSchedule(s.ctx, &pb.SetCloseScheduleRequest{RequestId: rand.Text(), Schedule: schedule})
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
