package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxListedRowErrors bounds the output for a file that is wrong throughout.
	maxListedRowErrors = 1000
	// importStallTimeout is how long the import goes on without any final result.
	importStallTimeout = 30 * time.Second
	stallPollInterval  = 250 * time.Millisecond
	// importMaxInFlight covers 200,000 rows/s at the slowest standard commit
	// delay, and leaves the ledgers' queues room for other clients.
	importMaxInFlight = 50_000
)

// importSummary is the result of "obligation import".
type importSummary struct {
	// RowCount is the number of distinct valid rows.
	RowCount         int `json:"row_count"`
	RepeatedRowCount int `json:"repeated_row_count"`
	// SummedRowCount is the number of rows whose amount was added to an earlier row's.
	SummedRowCount int `json:"summed_row_count"`
	// Totals holds the sum of those rows for each currency, as a decimal.
	Totals             map[string]string `json:"totals"`
	PostedCount        int               `json:"posted_count"`
	AlreadyPostedCount int               `json:"already_posted_count"`
	// ResentCount is the part of PostedCount that was resent, and that an earlier import may have posted.
	ResentCount int `json:"resent_count"`
	// PendingApprovalCount is the number of rows that await a second operator.
	PendingApprovalCount int                  `json:"pending_approval_count"`
	ErrorCount           int                  `json:"error_count"`
	Errors               []importError        `json:"errors"`
	UnusedColumns        []string             `json:"unused_columns"`
	SkippedRows          []dayfile.SkippedRow `json:"skipped_rows"`
}

type importError struct {
	Row     int    `json:"row"`
	Message string `json:"message"`
}

func (s *importSummary) addError(rowError *dayfile.RowError) {
	s.ErrorCount++
	if s.ErrorCount <= maxListedRowErrors {
		s.Errors = append(s.Errors, importError{Row: rowError.Row, Message: rowError.Error()})
	}
}

func (s *importSummary) countFinishedRows() int {
	return s.PostedCount + s.AlreadyPostedCount + s.PendingApprovalCount + s.ErrorCount
}

func newObligationImportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Post the debts in a CSV file",
		Long: `Post every row of a CSV file with the columns id, debtor, creditor, ledger and amount.
With a participant's token, the debtor column is optional.
A currency column must match the ledger. The columns value_date, reference, counterparty_id, urgent and deadline are
stored with the debt.
Every other column with a value needs --column or --ignore; the error prints the command with those flags.

The whole file is checked first: if a row is invalid, each such row is listed and nothing is posted.
A numeric id repeats an earlier one with other leading zeros.
Posting is idempotent, so an import that was interrupted can simply be repeated.`,
		Args: cobra.ExactArgs(1),
	}
	flags := AddObligationFileFlags(command)
	var dryRun, resubmitsRejected bool
	var debtor string
	command.Flags().StringVar(&debtor, "debtor", "",
		"the `ID` of every row's debtor (default: the token's participant)")
	command.Flags().BoolVar(&dryRun, "dry-run", false,
		"print the totals and the rows that would be rejected, but post nothing")
	command.Flags().BoolVar(&resubmitsRejected, "resubmit-rejected", false, "ask again for the approval of a row that was rejected")
	command.RunE = connection.withSession(func(s *session) error {
		job := newImportJob(s, buildPostWrite)
		job.resubmitsRejected = resubmitsRejected
		obligations, err := job.loadRows(flags, func(options dayfile.ReadOptions) ([]dayfile.Obligation, error) {
			return job.loadFile(options, debtor)
		})
		if err != nil && job.summary.ErrorCount == 0 {
			return err
		}
		if err == nil && dryRun {
			err = job.checkAll(obligations)
		} else if err == nil {
			err = job.postAll(obligations)
		}
		return errors.Join(job.printSummary(), err)
	})
	return command
}

type importJob struct {
	*session
	path    string
	summary importSummary
	// buildWrite returns the first attempt of a row.
	buildWrite func(*dayfile.Obligation) *pb.Write
	// resubmitsRejected gives a new attempt also to a row that a second operator has rejected.
	resubmitsRejected bool
	// checksIDFormat is true if the rows are debts, and dayfile.CheckIDFormat is enabled.
	checksIDFormat bool
	// writtenIDs holds, by row number, the file's spelling of each ID that the resolution has replaced.
	writtenIDs sync.Map
	// resolution is nil once every row is resolved. Posts mostly wait for commits, so the first round runs beside it.
	resolution *idResolution
	// answerCount rises with each answer that restarts importStallTimeout.
	answerCount atomic.Int64
	// attempts holds the second attempt of each row whose first was rejected, by row number.
	attempts map[int]*pb.PostObligationRequest
	// uncertainRows holds the numbers of the rows that an earlier round may have posted.
	uncertainRows map[int]bool
	// causeMutex guards lastRetryCause and reportedCauses.
	causeMutex sync.Mutex
	// lastRetryCause is the last error for which a row or its look-up was sent again.
	lastRetryCause *pb.Error
	// reportedCauses holds the printed causes, without their matches of errorValuePattern.
	reportedCauses []string
}

func newImportJob(s *session, buildWrite func(*dayfile.Obligation) *pb.Write) *importJob {
	return &importJob{
		session: s, path: s.arguments[0], buildWrite: buildWrite,
		summary: importSummary{Totals: map[string]string{}, Errors: []importError{}},
	}
}

// loadRows calls load with the options of flags. It fails if load lists an invalid row in the summary.
func (j *importJob) loadRows(
	flags *FileFlags, load func(dayfile.ReadOptions) ([]dayfile.Obligation, error),
) (rows []dayfile.Obligation, err error) {
	err = flags.LoadFiles(func(options dayfile.ReadOptions) (err error) {
		options.IsImport = true
		rows, err = load(options)
		if err == nil && j.summary.ErrorCount > 0 {
			return fmt.Errorf("%s: invalid_row_count=%d; nothing was posted", j.path, j.summary.ErrorCount)
		}
		return err
	})
	return rows, err
}

// loadFile returns the file's obligations, or lists its invalid rows in the summary.
func (j *importJob) loadFile(options dayfile.ReadOptions, debtor string) ([]dayfile.Obligation, error) {
	identity, err := j.api.GetIdentity(j.ctx, &pb.GetIdentityRequest{})
	if err != nil {
		return nil, err
	}
	options.OnRowError, options.HasAttributes, options.Debtor = j.summary.addError, true, debtor
	if identity.Role == pb.TokenRole_TOKEN_ROLE_PARTICIPANT {
		options.Debtor = identity.Subject
		if debtor != "" && debtor != identity.Subject {
			return nil, fmt.Errorf("--debtor %q: the token can post only the debts of %q", debtor, identity.Subject)
		}
	}
	// Look-alikes that format 1 stored remain members. A participant can neither
	// look them up nor create one, so the gateway decides for each of its rows.
	options.IsMember = func(name string) bool {
		return identity.Role == pb.TokenRole_TOKEN_ROLE_PARTICIPANT || j.hasAccount(name)
	}
	reader := j.getFileFormat().NewReader(options)
	book, err := reader.LoadObligations(j.path)
	j.summary.UnusedColumns, j.summary.SkippedRows = reader.UnusedColumns, reader.SkippedRows
	if err == nil && j.summary.ErrorCount == 0 {
		j.checksIDFormat = options.IsEnabled(dayfile.CheckIDFormat)
		err = j.resolveIDs(book.Obligations)
	}
	if err != nil {
		return nil, err
	}
	return j.summarizeBook(book), nil
}

// resolveIDs returns before the rows are resolved if j.checksIDFormat, because no row then depends on another.
func (j *importJob) resolveIDs(obligations []dayfile.Obligation) error {
	if j.resolution = j.startResolution(obligations); j.checksIDFormat {
		return nil
	}
	if err := j.finishResolution(obligations); err != nil {
		return err
	}
	return j.separatePaddedIDs(obligations)
}

// summarizeBook returns the rows of book, or nil if the file has an invalid one.
func (j *importJob) summarizeBook(book *dayfile.Book) []dayfile.Obligation {
	if j.summary.ErrorCount > 0 {
		return nil
	}
	j.summary.Totals, j.summary.SummedRowCount = j.getFileFormat().SumByCurrency(book.Obligations), book.SummedRowCount
	j.summary.RowCount, j.summary.RepeatedRowCount = len(book.Obligations), book.RepeatedRowCount
	return book.Obligations
}

// hasAccount reports whether participant has an account on a reachable ledger.
func (j *importJob) hasAccount(participant string) bool {
	return requireParticipant(j.session, participant) == nil
}

// startStallTimeout returns a context that ends after importStallTimeout without an answer to a post or a check.
func (j *importJob) startStallTimeout() (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(j.ctx)
	go func() {
		for lastCount, answeredAt := j.answerCount.Load(), time.Now(); wait.SleepUnlessDone(ctx, stallPollInterval); {
			if count := j.answerCount.Load(); count != lastCount {
				lastCount, answeredAt = count, time.Now()
			} else if time.Since(answeredAt) >= importStallTimeout {
				cancel(fmt.Errorf("no row was answered for %s", importStallTimeout))
			}
		}
	}()
	return ctx, cancel
}

// postAll sends the rows in rounds, for as long as some get a final result: a
// rate limit may hold a row back for longer than the SDK retries it.
func (j *importJob) postAll(obligations []dayfile.Obligation) error {
	ctx, cancel := j.startStallTimeout()
	defer cancel(nil)
	bar := newProgressBar(j.command.ErrOrStderr(), len(obligations))
	defer bar.Close()

	j.attempts, j.uncertainRows = map[int]*pb.PostObligationRequest{}, map[int]bool{}
	unanswered := listRowPointers(obligations)
	for len(unanswered) > 0 {
		var err error
		unanswered, err = j.postRound(ctx, unanswered, cancel, func() {
			j.answerCount.Add(1)
			_ = bar.Set(j.summary.countFinishedRows()) // A failure to draw does not concern the import.
		})
		j.resolution = nil
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return fmt.Errorf("%w: unconfirmed_row_count=%d; repeat the command to finish the import",
				j.addRetryCause(err), j.summary.RowCount-j.summary.countFinishedRows())
		}
	}
	if j.summary.ErrorCount > 0 {
		return fmt.Errorf("%s: rejected_row_count=%d; the other rows are posted", j.path, j.summary.ErrorCount)
	}
	if count := j.summary.PendingApprovalCount; count > 0 {
		return fmt.Errorf(`%s: row_count=%d await a second operator, see "cervane approval list"; the other rows are posted`,
			j.path, count)
	}
	return nil
}

// postRound sends rows and returns those whose error is retryable. It also returns
// a row at its first rejection, which may be that of an earlier import, for one new attempt.
// It calls abort with an error that says nothing about its row, and that no retry cures.
func (j *importJob) postRound(
	ctx context.Context, rows []*dayfile.Obligation, abort func(error), onAnswer func(),
) (unanswered []*dayfile.Obligation, err error) {
	// The handlers add to j.attempts while the rows are sent.
	attempts := maps.Clone(j.attempts)
	// They also write j.summary until the writer has closed.
	var shortenedRows []*dayfile.Obligation
	defer func() {
		for _, row := range shortenedRows {
			j.addLostDigits(row)
		}
	}()
	writer := j.api.NewWriter(client.PipelineOptions{MaxInFlight: importMaxInFlight})
	defer writer.Close()
	err = j.resolution.visitRows(rows, func(row *dayfile.Obligation) error {
		if j.hasLostDigits(row) {
			shortenedRows = append(shortenedRows, row)
			return nil
		}
		write := j.buildWrite(row)
		if attempt := attempts[row.Row]; attempt != nil {
			write.Kind = &pb.Write_Post{Post: attempt}
		}
		post := write.GetPost()
		if post != nil && j.checksIDFormat && lookalike.HasOtherSpellings(post.Id) {
			post.IsIdResolved = true
		}
		return writer.Send(ctx, write, func(result *pb.WriteResult) {
			switch next := j.buildNextAttempt(post, result.Error); {
			case next != nil:
				j.attempts[row.Row], unanswered = next, append(unanswered, row)
			case result.Error.GetRetryable():
				if result.Error.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					j.uncertainRows[row.Row] = true
				}
				// Once ctx has ended, the error only says that the writer has closed.
				if ctx.Err() == nil {
					j.recordRetryCause(result.Error)
				}
				unanswered = append(unanswered, row)
				// A quota can refuse every row for longer than importStallTimeout.
				if result.Error.Code != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
					return
				}
			case result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING:
				j.summary.PendingApprovalCount++
			case !client.IsVerdict(result.Error):
				abort(result.Error)
				return
			case result.Error != nil:
				j.addRejection(row, result.Error)
			case result.Duplicate && (result.Resent || j.uncertainRows[row.Row]):
				j.summary.PostedCount++
				j.summary.ResentCount++
			case result.Duplicate:
				j.summary.AlreadyPostedCount++
			default:
				j.summary.PostedCount++
			}
			onAnswer()
		})
	})
	err = cmp.Or(writer.Flush(ctx), err)
	return
}

// buildNextAttempt returns the one new attempt that an import makes after rejection, or nil.
func (j *importJob) buildNextAttempt(post *pb.PostObligationRequest, rejection *pb.Error) *pb.PostObligationRequest {
	if rejection == nil || post.GetAttempt() != 0 || isRejectedApproval(rejection) && !j.resubmitsRejected {
		return nil
	}
	return client.NewPostAttempt(post, rejection)
}

// errorValuePattern matches the quoted names, numbers and durations in which the errors of one kind differ.
var errorValuePattern = regexp.MustCompile(`"(\\.|[^"\\])*"|\d[\w.µ]*`)

// recordRetryCause prints the first cause of each kind, because a quota can slow an import for hours.
func (j *importJob) recordRetryCause(cause *pb.Error) {
	j.causeMutex.Lock()
	defer j.causeMutex.Unlock()
	if kind := errorValuePattern.ReplaceAllString(cause.Error(), ""); !slices.Contains(j.reportedCauses, kind) {
		j.reportedCauses = append(j.reportedCauses, kind)
		fmt.Fprintf(j.command.ErrOrStderr(), "Retrying rows after %v\n", cause)
	}
	j.lastRetryCause = cause
}

// addRetryCause prefixes err with lastRetryCause, if there is one.
func (j *importJob) addRetryCause(err error) error {
	j.causeMutex.Lock()
	defer j.causeMutex.Unlock()
	if j.lastRetryCause == nil {
		return err
	}
	return fmt.Errorf("%w; %w", j.lastRetryCause, err)
}

func buildPostWrite(row *dayfile.Obligation) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{Post: buildPost(row)}}
}

func buildPost(row *dayfile.Obligation) *pb.PostObligationRequest {
	attributes := row.GetAttributes()
	return &pb.PostObligationRequest{
		Ledger: row.Ledger, Debtor: row.Debtor, Id: row.ID, Creditor: row.Creditor, Amount: row.Amount,
		ValueDate: attributes.ValueDate, Reference: attributes.Reference, CounterpartyId: attributes.CounterpartyID,
		Urgent: attributes.IsUrgent, DeadlineMs: attributes.DeadlineMS,
	}
}

// isRejectedApproval reports whether rejection is a ledger's verdict on a post that needed an approval.
func isRejectedApproval(rejection *pb.Error) bool {
	return rejection.Code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && rejection.NextAttempt != 0 && !swap.IsDelegationError(rejection)
}

func (j *importJob) addRejection(row *dayfile.Obligation, rejection *pb.Error) {
	cause, writtenID := error(rejection), j.getWrittenID(row)
	if isRejectedApproval(rejection) {
		cause = fmt.Errorf("%w; its approval was refused, and only --resubmit-rejected asks for it again", rejection)
	} else if j.hasOtherPadding(row) && rejection.Code == pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
		cause = dayfile.CheckIDFormat.Wrap(fmt.Errorf("is another spelling of id=%q, as a spreadsheet leaves it: %w", row.ID, rejection))
	}
	j.summary.addError(&dayfile.RowError{File: j.path, Row: row.Row, Column: "id", Value: writtenID, Cause: cause})
}

func (j *importJob) addLostDigits(row *dayfile.Obligation) {
	cause := fmt.Errorf("is what a spreadsheet leaves of id=%q, whose debt has the same fields; export the column as text", row.ID)
	j.summary.addError(&dayfile.RowError{File: j.path, Row: row.Row, Column: "id", Value: j.getWrittenID(row), Cause: dayfile.CheckIDFormat.Wrap(cause)})
}

// newProgressBar returns a bar that draws only on a terminal.
func newProgressBar(output io.Writer, total int) *progressbar.ProgressBar {
	file, isFile := output.(*os.File)
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionShowIts(),
		progressbar.OptionSetItsString("rows"),
		progressbar.OptionClearOnFinish(),
	)
}

func (j *importJob) printSummary() error {
	summary := &j.summary
	slices.SortFunc(summary.Errors, func(a, b importError) int { return cmp.Compare(a.Row, b.Row) })
	return printResult(j.command, summary, func(writer io.Writer) {
		for _, rowError := range summary.Errors {
			fmt.Fprintln(j.command.ErrOrStderr(), rowError.Message)
		}
		if unlistedCount := summary.ErrorCount - len(summary.Errors); unlistedCount > 0 {
			fmt.Fprintf(j.command.ErrOrStderr(), "and %d more rows\n", unlistedCount)
		}
		WriteExclusions(writer, summary.SkippedRows, summary.UnusedColumns)
		if summary.RowCount == 0 && summary.ErrorCount > 0 {
			return
		}
		writeCells(writer, "Rows", summary.RowCount)
		if summary.RepeatedRowCount > 0 {
			writeCells(writer, "Repeated rows, skipped", summary.RepeatedRowCount)
		}
		if summary.SummedRowCount > 0 {
			writeCells(writer, "Rows added to an earlier row", summary.SummedRowCount)
		}
		for _, currency := range slices.Sorted(maps.Keys(summary.Totals)) {
			writeCells(writer, "Total "+currency, summary.Totals[currency])
		}
		writeCells(writer, "Posted", summary.PostedCount)
		if summary.ResentCount > 0 {
			writeCells(writer, "  of these resent, and possibly posted earlier", summary.ResentCount)
		}
		writeCells(writer, "Already posted", summary.AlreadyPostedCount)
		if summary.PendingApprovalCount > 0 {
			writeCells(writer, "Awaiting approval", summary.PendingApprovalCount)
		}
		writeCells(writer, "Errors", summary.ErrorCount)
	})
}
