package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxControlCalls covers 1,000 rows/s at the slowest standard commit delay.
const maxControlCalls = 256

// memberImportSummary is the result of "participant import".
type memberImportSummary struct {
	// MemberCount is the number of rows that name a member, new or not. ConfiguredCount of them set a control.
	MemberCount     int                  `json:"member_count"`
	ConfiguredCount int                  `json:"configured_count"`
	ErrorCount      int                  `json:"error_count"`
	UnusedColumns   []string             `json:"unused_columns"`
	SkippedRows     []dayfile.SkippedRow `json:"skipped_rows"`
}

func newMemberImportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Make every participant in a CSV file a member",
		Long: `Add the names in the column "participant". Each account opens at its first deposit or debt.
The optional columns "cap" (0 for none) and "mandate" (yes or no) set those controls, on the row's
"ledger" or else on all ledgers. An empty cell changes nothing.
Every other column with a value needs --column or --ignore.

An invalid row, a totals row or a name that looks like another member's is refused with its row,
and the others are added. The import can be repeated.`,
		Example: "  cervane participant import members.csv --column participant=Name --column cap=Limit",
		Args:    cobra.ExactArgs(1),
	}
	flags := addFileFlags(command)
	command.RunE = connection.withSession(func(s *session) error {
		job := &memberImportJob{session: s}
		var reader *dayfile.Reader
		var members []dayfile.Member
		err := flags.LoadFiles(func(options dayfile.ReadOptions) (err error) {
			options.OnRowError = job.addError
			reader = s.getFileFormat().NewReader(options)
			members, err = reader.LoadMembers(s.arguments[0])
			return err
		})
		if err != nil {
			return err
		}
		members, err = job.addMembers(members)
		if err != nil {
			return err
		}
		summary := memberImportSummary{
			MemberCount: len(members), ErrorCount: len(job.rowErrors),
			UnusedColumns: reader.UnusedColumns, SkippedRows: reader.SkippedRows,
		}
		summary.ConfiguredCount, err = job.setControls(members)
		if err != nil {
			return fmt.Errorf("%w; the members are added, so repeat the command to set their controls", err)
		}
		return errors.Join(printResult(command, summary, summary.writeText), job.joinErrors())
	})
	return command
}

func (s memberImportSummary) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "%d of %d rows name a member.\n", s.MemberCount, s.MemberCount+s.ErrorCount)
	if s.ConfiguredCount > 0 {
		writeCells(writer, "Rows with a cap or mandate", s.ConfiguredCount)
	}
	WriteExclusions(writer, s.SkippedRows, s.UnusedColumns)
}

type memberImportJob struct {
	*session
	rowErrors []*dayfile.RowError
}

func (j *memberImportJob) addError(rowError *dayfile.RowError) {
	j.rowErrors = append(j.rowErrors, rowError)
}

func (j *memberImportJob) joinErrors() error {
	slices.SortFunc(j.rowErrors, func(left, right *dayfile.RowError) int { return cmp.Compare(left.Row, right.Row) })
	var listed []error
	for _, rowError := range j.rowErrors[:min(len(j.rowErrors), maxListedRowErrors)] {
		listed = append(listed, rowError)
	}
	return errors.Join(listed...)
}

// addMembers returns those of rows that name a member afterwards.
func (j *memberImportJob) addMembers(rows []dayfile.Member) (added []dayfile.Member, err error) {
	for batch := range slices.Chunk(rows, client.MaxBatchItems) {
		request := &pb.AddMembersRequest{}
		for _, member := range batch {
			request.Participants = append(request.Participants, member.Participant)
		}
		response, err := j.api.AddMembers(j.ctx, request)
		if err != nil && len(added) > 0 {
			return nil, fmt.Errorf("%w; at least member_count=%d rows have applied, so repeat the command to add the rest",
				err, len(added))
		} else if err != nil {
			return nil, explainWriteError(err, sameArguments)
		}
		rejections := map[int]*pb.Error{}
		for _, rejection := range response.Rejections {
			rejections[int(rejection.Index)] = rejection.Error
		}
		for index, member := range batch {
			if rejection := rejections[index]; rejection != nil {
				cause := errors.New(rejection.Message)
				j.addError(&dayfile.RowError{File: j.arguments[0], Row: member.Row, Cause: cause})
			} else {
				added = append(added, member)
			}
		}
	}
	return added, nil
}

// setControls applies the rows for all ledgers first, so that a row for one ledger is an exception to them.
func (j *memberImportJob) setControls(members []dayfile.Member) (configuredCount int, err error) {
	for _, isForAllLedgers := range []bool{true, false} {
		calls, ctx := errgroup.WithContext(j.ctx)
		calls.SetLimit(maxControlCalls)
		for _, member := range members {
			if (member.Ledger == 0) != isForAllLedgers || (member.EscrowCap == nil && member.HasMandate == nil) {
				continue
			}
			configuredCount++
			calls.Go(func() error {
				if _, err := j.api.ConfigureParticipant(ctx, newControlRequest(member)); err != nil {
					return fmt.Errorf("row %d: %w", member.Row, err)
				}
				return nil
			})
		}
		if err := calls.Wait(); err != nil {
			return 0, err
		}
	}
	return configuredCount, nil
}

func newControlRequest(member dayfile.Member) *pb.ConfigureParticipantRequest {
	request := &pb.ConfigureParticipantRequest{
		RequestId: "cli-" + rand.Text(), Participant: member.Participant, EscrowCap: member.EscrowCap,
	}
	if member.Ledger != 0 {
		request.Ledgers = []uint32{member.Ledger}
	}
	if member.HasMandate != nil {
		request.SelfLocking = new(!*member.HasMandate)
	}
	return request
}
