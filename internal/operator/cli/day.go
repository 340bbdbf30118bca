package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const payDueUsage = "first pay the due debts, urgent and then oldest first, by set-off and from their debtors' free funds"

var dayTable = messageTable[*pb.BusinessDay]{
	columns: []tableColumn{{"DATE", 0}, {"PHASE", 0}, {"CUT-OFF", 0}, {"CLOSED BY", 0}, {"PAY DUE", 0}},
	getCells: func(_ *session, day *pb.BusinessDay) []any {
		cutOff, phase := "-", formatEnum(day.Phase, "DAY_PHASE_")
		if cutOffAtMS := day.Ledgers[0].CutOffAtMs; day.Phase >= pb.DayCutOff && cutOffAtMS != 0 {
			cutOff = formatTime(cutOffAtMS)
		}
		closedBy := cmp.Or(day.Actor.GetSubject(), "(automatic)")
		if len(day.UnreachableLedgers) > 0 {
			phase += fmt.Sprintf(" without ledgers %v", day.UnreachableLedgers)
			if day.UnreachableLedgers[0] == 1 {
				closedBy = "-"
			}
		}
		return []any{day.Date, phase, cutOff, closedBy, day.PayDue}
	},
}

func newDayCommand() *cobra.Command {
	return newGroupCommand("day", "Close business days, and read their final statements",
		newDayCloseCommand(), newDayPreviewCommand(), newDayListCommand(), newDayScheduleCommand(), newDayConfirmTimeCommand(),
		newDayStatementCommand(), newDayUnpaidCommand(), newDayExportCommand(), newDayVerifyCommand())
}

func newDayCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "close DATE",
		Short: "Close a business date, which covers everything since the previous close",
		Long: `Settlement continues meanwhile. The close also continues if this command is interrupted.
For a date that is already closed with the same --pay-due, the command only prints the totals.
While a ledger is down or awaits its lost legs, the others close the date, and it does so later.`,
		Example: "  cervane day close 2027-01-29 --pay-due",
		Args:    cobra.ExactArgs(1),
	}
	request := &pb.CloseDayRequest{}
	command.Flags().BoolVar(&request.PayDue, "pay-due", false, payDueUsage)
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		request.Date = s.getArgument(0)
		day, err := closeReachableLedgers(s, request)
		if err != nil {
			return explainWriteError(err, sameArguments)
		}
		_, unclosed := splitClosedLedgers(day)
		printDay := func() error { return printClosedDay(s, day) }
		return cmp.Or(reportAppliedWrite(sameArguments, printDay), newPartialError(unclosed))
	})
	return command
}

func printClosedDay(s *session, day *pb.BusinessDay) error {
	return printResult(s.command, day, func(writer io.Writer) {
		closedLedgers, unclosed := splitClosedLedgers(day)
		if len(unclosed) > 0 {
			fmt.Fprintf(writer, "Closed %s on ledgers %v. Ledgers %v close it once every ledger is up and has its lost legs.\n\n", day.Date, closedLedgers, unclosed)
		} else {
			fmt.Fprintf(writer, "Closed %s.\n\n", day.Date)
		}
		if !slices.ContainsFunc(day.Ledgers, func(ledger *pb.BusinessDayLedger) bool { return ledger.Totals != nil }) {
			if len(closedLedgers) > 0 {
				fmt.Fprintln(writer, "The totals are shown only to a token with the permission read.")
			}
			return
		}
		writeCells(writer, "LEDGER", "CURRENCY", "CUT-OFF", "ENTRIES", "PAYMENTS", "PAID", "UNPAID DEBTS", "UNPAID",
			"PAID BY SET-OFF")
		for _, closed := range day.Ledgers {
			ledger, totals := closed.Ledger, closed.Totals
			if closed.Phase != pb.DayClosed {
				continue
			}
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
		listed, err := listReachableDays(s, fromDate)
		if err != nil {
			return err
		}
		warnOfWaitingCloses(s, listed)
		return cmp.Or(dayTable.printAll(s, listed.Days), newPartialError(listed.UnreachableLedgers))
	})
	return command
}
