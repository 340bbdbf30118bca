package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement [PARTICIPANT] --ledger N",
		Short: "Print an account's entries for a period, as a table, CSV or JSON",
		Long: `The opening balance plus the entries' balance changes equals the closing balance.
The period is in ledger time. It includes --from and excludes --until; a date means midnight UTC.
A statement is final, so a period that has not ended is refused.`,
		Example: "  cervane statement alice --ledger 2 --from 2027-01-01 --until 2027-01-02 --csv > alice.csv",
		Args:    cobra.MaximumNArgs(1),
	}
	connection := addConnectionFlags(command)
	request := &pb.GetStatementRequest{Limit: client.MaxBatchItems}
	var from, until string
	var asCSV bool
	addLedgerFlag(command, &request.Ledger)
	markFlagsRequired(command, "ledger")
	command.Flags().StringVar(&from, "from", "",
		"the start, as a `date` or an RFC 3339 time (default: the start of history)")
	command.Flags().StringVar(&until, "until", "", "the end, as a `date` or an RFC 3339 time (default now)")
	command.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	command.RunE = connection.withSession(func(s *session) (err error) {
		if asCSV && isJSONRequested(command) {
			return errors.New("--csv and --json exclude each other")
		}
		request.Participant = s.getArgument(0)
		request.FromMs, err = parseTimeFlag("from", from)
		if err != nil {
			return err
		}
		request.UntilMs, err = parseTimeFlag("until", until)
		if err != nil {
			return err
		}
		// The API answers a mistyped name with an empty statement.
		if _, err := s.api.GetAccount(s.ctx,
			&pb.GetAccountRequest{Ledger: request.Ledger, Participant: request.Participant}); err != nil {
			return err
		}
		statement, err := readStatement(s, request)
		if err != nil {
			return err
		}
		if asCSV {
			return writeStatementCSV(s, statement)
		}
		return printResult(command, statement, func(writer io.Writer) {
			writeStatementTable(s, writer, statement, request.UntilMs)
		})
	})
	return command
}

// parseTimeFlag returns Unix milliseconds, or 0 if text is empty.
func parseTimeFlag(flagName, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil && parsed.UnixMilli() > 0 {
			return parsed.UnixMilli(), nil
		}
	}
	return 0, fmt.Errorf("--%s %q: expected a date such as 2027-01-31 "+
		"or a time such as 2027-01-31T16:00:00Z, after 1970", flagName, text)
}

// readStatement joins every page, so that a statement is printed only if it is
// complete and adds up. It sets request.UntilMs to the end of the period.
func readStatement(s *session, request *pb.GetStatementRequest) (*pb.Statement, error) {
	var statement *pb.Statement
	for statement == nil || request.PageToken != "" {
		response, err := s.api.GetStatement(s.ctx, request)
		if err != nil {
			return nil, err
		}
		if page := response.Statement; statement == nil {
			statement = page
		} else {
			statement.Entries = append(statement.Entries, page.Entries...)
			statement.ClosingBalance = page.ClosingBalance
		}
		request.PageToken, request.UntilMs = response.NextPageToken, response.UntilMs
	}
	balance := statement.OpeningBalance
	for _, entry := range statement.Entries {
		balance += entry.BalanceChange
	}
	if balance != statement.ClosingBalance {
		return nil, fmt.Errorf("the statement does not add up: its entries lead to balance=%d, but closing_balance=%d",
			balance, statement.ClosingBalance)
	}
	return statement, nil
}

// writeStatementCSV frames the entries with rows for the two balances, so that
// the file has one header and one shape.
func writeStatementCSV(s *session, statement *pb.Statement) error {
	ledger := s.describeLedger(statement.Ledger)
	decimalPlaces := int(ledger.DecimalPlaces)
	writer := dayfile.NewWriter(s.command.OutOrStdout(), "participant", "ledger", "currency", "time",
		"kind", "counterparty",
		"amount", "balance_change", "balance", "obligation_id", "cycle_id", "request_id",
		"reference", "counterparty_id", "operator")
	writeRow := func(timeText, kind string, entry *pb.StatementEntry) {
		writer.AddText(statement.Participant).AddInteger(int64(statement.Ledger)).AddText(ledger.Currency).
			AddText(timeText).AddText(kind).AddText(entry.Counterparty).
			AddAmount(entry.Amount, decimalPlaces).AddAmount(entry.BalanceChange, decimalPlaces).
			AddAmount(entry.Balance, decimalPlaces).
			AddText(entry.ObligationId).AddText(entry.CycleId).AddText(entry.RequestId).
			AddText(entry.Reference).AddText(entry.CounterpartyId).AddText(entry.Operator).EndRow()
	}
	writeRow("", "OPENING_BALANCE", &pb.StatementEntry{Balance: statement.OpeningBalance})
	for _, entry := range statement.Entries {
		writeRow(formatTime(entry.TimeMs), formatEnum(entry.Kind, "ENTRY_KIND_"), entry)
	}
	writeRow("", "CLOSING_BALANCE", &pb.StatementEntry{Balance: statement.ClosingBalance})
	return writer.Flush()
}

func writeStatementTable(s *session, writer io.Writer, statement *pb.Statement, untilMS int64) {
	ledger := statement.Ledger
	fmt.Fprintf(writer, "%s on ledger %d, in %s\nOpening balance: %s\n\n",
		statement.Participant, ledger, s.getCurrency(ledger), s.formatAmount(ledger, statement.OpeningBalance))
	writeCells(writer, "TIME", "KIND", "COUNTERPARTY", "AMOUNT", "CHANGE", "BALANCE", "OBLIGATION", "CYCLE OR REQUEST",
		"REFERENCE", "COUNTERPARTY ID", "OPERATOR")
	for _, entry := range statement.Entries {
		writeCells(writer, formatTime(entry.TimeMs), formatEnum(entry.Kind, "ENTRY_KIND_"), entry.Counterparty,
			s.formatAmount(ledger, entry.Amount), s.formatAmount(ledger, entry.BalanceChange),
			s.formatAmount(ledger, entry.Balance),
			cmp.Or(entry.ObligationId, "-"), cmp.Or(entry.CycleId, entry.RequestId),
			cmp.Or(entry.Reference, "-"), cmp.Or(entry.CounterpartyId, "-"), cmp.Or(entry.Operator, "-"))
	}
	fmt.Fprintf(writer, "\nClosing balance: %s\nFinal until: %s\n",
		s.formatAmount(ledger, statement.ClosingBalance), formatTime(untilMS))
}
