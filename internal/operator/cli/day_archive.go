package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/api/statement"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/dayexport"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var statementFormats = map[string]pb.StatementFormat{
	"csv": pb.StatementFormat_STATEMENT_FORMAT_CSV, "camt053": pb.StatementFormat_STATEMENT_FORMAT_CAMT053,
}

// archiveFlags select the closed days of a cluster or of an export.
type archiveFlags struct {
	connection *connectionFlags
	directory  dayexport.Directory
}

func addArchiveFlags(command *cobra.Command) *archiveFlags {
	flags := &archiveFlags{connection: addConnectionFlags(command)}
	command.Flags().StringVar(&flags.directory.Path, "archive", "",
		"read this `directory` of \"day export\", and no cluster; --ca-file verifies its signatures")
	return flags
}

// loadSignatureVerifier trusts the authority that verifies the gateways. An export's own files could be forged.
func (f *connectionFlags) loadSignatureVerifier() (*auth.SignatureVerifier, error) {
	caFile := cmp.Or(f.caFile, os.Getenv("CERVANE_CA_FILE"))
	if caFile == "" {
		access, err := f.openCluster()
		if err != nil {
			return nil, fmt.Errorf("signatures need the cluster's ca.pem as --ca-file, or a cluster: %w", err)
		}
		defer access.Close()
		caFile = access.GetCAFile()
	}
	return auth.LoadSignatureVerifier(caFile)
}

func newArchiveReader(s *session) archive.Reader {
	return archive.Reader{Source: s.api.ReadArchive, ReadCount: archive.RemoteReadCount}
}

// withArchive turns run into a cobra RunE function. run gets the closed dates in order.
func (f *archiveFlags) withArchive(
	run func(arguments []string, reader archive.Reader, dates []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if f.directory.Path == "" {
			return f.connection.withSession(func(s *session) error {
				dates, err := listClosedDates(s, "")
				if err != nil {
					return err
				}
				return run(arguments, newArchiveReader(s), dates)
			})(command, arguments)
		}
		dates, err := f.directory.ListDates()
		if err != nil {
			return err
		}
		if len(dates) == 0 {
			return fmt.Errorf("--archive %q has no subdirectory named YYYY-MM-DD", f.directory.Path)
		}
		f.directory.Verifier, err = f.connection.loadSignatureVerifier()
		if err != nil {
			return err
		}
		return run(arguments, archive.Reader{Source: f.directory.ReadContent, ReadCount: 1}, dates)
	}
}

func listClosedDates(s *session, fromDate string) (dates []string, err error) {
	for day, err := range s.api.IterateDays(s.ctx, fromDate) {
		if err != nil || day.Phase != pb.DayClosed {
			return dates, err
		}
		dates = append(dates, day.Date)
	}
	return dates, nil
}

// selectDates is archive.SelectDates for a user's text.
func selectDates(closedDates []string, fromDate, throughDate string) ([]string, error) {
	_, fromError := swap.ParseDate("date", fromDate)
	_, throughError := swap.ParseDate("date", throughDate)
	first, end, err := archive.SelectDates(closedDates, fromDate, throughDate)
	err = cmp.Or(fromError, throughError, err)
	if err != nil {
		return nil, err
	}
	return closedDates[first:end], nil
}

// selectCompletePeriod is selectDates for an archive that may lack closed days. It fails if the period may have one.
func selectCompletePeriod(
	ctx context.Context, source archive.Source, closedDates []string, fromDate, throughDate string,
) ([]string, error) {
	dates, selectError := selectDates(closedDates, fromDate, throughDate)
	if rejection, _ := errors.AsType[*pb.Error](selectError); rejection.GetCode() ==
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		return nil, selectError
	}
	throughDate = cmp.Or(throughDate, fromDate, cmp.Or(dates...))
	fromDate = cmp.Or(fromDate, throughDate)
	// Each day names its predecessor, so the first day from throughDate on shows a gap at the end of the period.
	first, _ := slices.BinarySearch(closedDates, fromDate)
	last, _ := slices.BinarySearch(closedDates, throughDate)
	for _, date := range closedDates[first:min(last+1, len(closedDates))] {
		day, err := source.ReadIndex(ctx, date, 1)
		if err != nil {
			return nil, err
		}
		if previous := day.PreviousDate; previous >= fromDate && !slices.Contains(closedDates, previous) {
			return nil, fmt.Errorf("the archive lacks the closed day %s", previous)
		}
	}
	return dates, selectError
}

func newDayStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement [PARTICIPANT]",
		Short: "Print a member's final statement across its ledgers, as CSV or camt.053",
		Example: `  cervane day statement alice --date 2027-01-29 --format camt053 > alice.xml
  cervane day statement alice --date 2027-01-01 --through 2027-01-29 --archive archive > january.csv`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, request, formatName := addArchiveFlags(command), &pb.GetDayStatementRequest{AllowPartial: true}, ""
	command.Flags().StringVar(&request.FromDate, "date", "", "the first `date` (default: the latest closed day)")
	command.Flags().StringVar(&request.ThroughDate, "through", "", "the last `date` (default: --date)")
	command.Flags().StringVar(&formatName, "format", "csv", "csv or camt053")
	command.Flags().StringVar(&request.Currency, "currency", "",
		"only the ledgers of this `code`, which then need no other ledger to be up or closed")
	command.MarkFlagsMutuallyExclusive("currency", "archive")
	readCluster := flags.connection.withSession(func(s *session) error {
		return s.api.WriteDayStatement(s.ctx, request, command.OutOrStdout())
	})
	readExport := flags.withArchive(func(_ []string, reader archive.Reader, dates []string) error {
		return writeExportedStatement(command, request, reader.Source, dates)
	})
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request.Format, request.Participant = statementFormats[formatName], cmp.Or(arguments...)
		switch {
		case request.Format == 0 || isJSONRequested(command):
			return fmt.Errorf("--format %q: expected csv or camt053, and no --json", formatName)
		case flags.directory.Path == "":
			return readCluster(command, arguments)
		case request.Participant == "":
			return errors.New("--archive needs a PARTICIPANT")
		}
		return readExport(command, arguments)
	}
	return command
}

func writeExportedStatement(
	command *cobra.Command, request *pb.GetDayStatementRequest, source archive.Source, closedDates []string,
) error {
	dates, err := selectCompletePeriod(command.Context(), source, closedDates, request.FromDate, request.ThroughDate)
	if err != nil {
		return err
	}
	return statement.WriteFile(command.Context(), command.OutOrStdout(), statement.GetRenderer(request.Format), source, dates, request.Participant)
}

func newDayUnpaidCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "unpaid [DATE]", Short: "Print, as CSV, every debt that was due at a close and stayed unpaid",
		Args: cobra.MaximumNArgs(1),
	}
	flags := addArchiveFlags(command)
	readCluster := flags.connection.withSession(writeClusterUnpaid)
	readExport := flags.withArchive(func(arguments []string, reader archive.Reader, dates []string) error {
		dates, err := selectCompletePeriod(command.Context(), reader.Source, dates, cmp.Or(arguments...), "")
		if err != nil {
			return err
		}
		return writeUnpaid(command.OutOrStdout(), reader.IterateStatements(command.Context(), dates, ""))
	})
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if flags.directory.Path == "" {
			return readCluster(command, arguments)
		}
		return readExport(command, arguments)
	}
	return command
}

// writeClusterUnpaid covers the ledgers that have closed the day, if one is down or awaits its lost legs.
func writeClusterUnpaid(s *session) error {
	listed, err := listReachableDays(s, "")
	if err != nil {
		return err
	}
	var closedDates []string
	hasClosed := func(ledger *pb.BusinessDayLedger) bool { return ledger.Phase == pb.DayClosed }
	for _, day := range listed.Days {
		if day.Phase != pb.DayClosed && (len(day.UnreachableLedgers) == 0 || !slices.ContainsFunc(day.Ledgers, hasClosed)) {
			break
		}
		closedDates = append(closedDates, day.Date)
	}
	dates, err := selectDates(closedDates, s.getArgument(0), "")
	if err != nil {
		return errors.Join(err, newPartialError(listed.UnreachableLedgers))
	}
	closed, unclosed := splitClosedLedgers(listed.Days[slices.Index(closedDates, dates[0])])
	parts := newArchiveReader(s).IterateLedgerStatements(s.ctx, dates[0], closed)
	return cmp.Or(writeUnpaid(s.command.OutOrStdout(), parts), newPartialError(unclosed))
}

func writeUnpaid(output io.Writer, parts iter.Seq2[*pb.AccountStatement, error]) error {
	writer := dayfile.NewWriter(output, "date", "ledger", "currency", "debtor", "id", "creditor", "amount", "held", "reference")
	for part, err := range parts {
		if err != nil {
			return err
		}
		for _, debt := range part.Unpaid {
			if debt.Debtor == part.Participant {
				writer.AddText(part.Date).AddInteger(int64(part.Ledger)).AddText(part.Currency).
					AddText(debt.Debtor).AddText(debt.ObligationId).AddText(debt.Creditor).
					AddAmount(debt.Amount, int(part.DecimalPlaces)).AddText(fmt.Sprint(debt.IsHeld)).
					AddText(debt.Reference).EndRow()
			}
		}
	}
	return writer.Flush()
}

func newDayExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export DIRECTORY", Short: "Copy the closed days that a directory lacks into it, and verify each day",
		Args: cobra.ExactArgs(1),
	}
	var fromDate string
	command.Flags().StringVar(&fromDate, "from", "", "the first `date` (default: the first close)")
	connection := addConnectionFlags(command)
	command.RunE = connection.withSession(func(s *session) error {
		verifier, verifierError := connection.loadSignatureVerifier()
		dates, err := listClosedDates(s, fromDate)
		if err := cmp.Or(err, verifierError); err != nil {
			return err
		}
		directory, exported := &dayexport.Directory{Path: s.getArgument(0), Verifier: verifier}, []string{}
		// A damaged day does not keep the later ones from being exported.
		var verifyErrors []error
		for _, date := range dates {
			signed, err := s.api.GetArchiveSignature(s.ctx, &pb.GetArchiveSignatureRequest{Date: date})
			if err != nil {
				return err
			}
			isNew, err := directory.ExportDay(s.ctx, s.api.ReadArchive, date, signed)
			if err != nil {
				return errors.Join(append(verifyErrors, err)...)
			}
			if isNew {
				exported = append(exported, date)
			}
			if _, err := days.VerifyDays(s.ctx, directory.ReadContent, []string{date}); err != nil {
				verifyErrors = append(verifyErrors, fmt.Errorf("verify %s: %w; move it away and export it again",
					filepath.Join(directory.Path, date), err))
			}
		}
		if err := errors.Join(verifyErrors...); err != nil {
			return err
		}
		return printResult(command, map[string][]string{"exported_dates": exported}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Exported %d of %d closed days to %s.\n", len(exported), len(dates), directory.Path)
		})
	})
	return command
}

func newDayVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the closed days' signatures, digests and balances, and that each cycle is whole in one day",
		Args:  cobra.NoArgs,
	}
	var fromDate string
	command.Flags().StringVar(&fromDate, "from", "", "the first `date` (default: the first close)")
	command.RunE = addArchiveFlags(command).withArchive(func(_ []string, reader archive.Reader, dates []string) error {
		dates, err := selectDates(dates, cmp.Or(fromDate, cmp.Or(dates...)), slices.Max(append(dates, "")))
		if err != nil {
			return err
		}
		first, err := reader.Source.ReadIndex(command.Context(), dates[0], 1)
		if err != nil {
			return fmt.Errorf("date=%s: %w", dates[0], err)
		}
		if first.PreviousDate != "" && first.PreviousDate >= fromDate {
			return fmt.Errorf("the archive lacks the closed day %s; pass --from %s to verify the later days",
				first.PreviousDate, dates[0])
		}
		report, err := days.ReadAndVerifyDays(command.Context(), reader, dates)
		if err != nil {
			return err
		}
		return printResult(command, report, func(writer io.Writer) { writeDayReport(writer, report) })
	})
	return command
}

func writeDayReport(writer io.Writer, report audit.DayReport) {
	fmt.Fprintf(writer, "Verified %d closed days: %d account statements, %d entries, %d whole cycles.\n",
		report.DayCount, report.AccountCount, report.EntryCount, report.CycleCount)
	if report.ComparedDayCount > 0 {
		fmt.Fprintf(writer, "The payments of %d of them equal the events.\n", report.ComparedDayCount)
	}
}
