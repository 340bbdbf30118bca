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
	"github.com/cervane/cervane/internal/settlement/lookalike"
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
and the others are added. A row for all ledgers sets no control while a row that may be its
exception is invalid. The import can be repeated.`,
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
		members = job.refuseOverridingRows(members, reader.ExceptionNames)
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

// refuseOverridingRows returns members without each row for all ledgers that may have an invalid row as its exception, whose
// ledger it would overwrite.
func (j *memberImportJob) refuseOverridingRows(members []dayfile.Member, exceptionNames map[int]string) []dayfile.Member {
	// invalidRows has a row number by look-alike key, and by "" for an unknown participant.
	invalidRows := map[string]int{}
	for _, rowError := range j.rowErrors {
		if name, isException := exceptionNames[rowError.Row]; isException {
			for _, key := range lookalike.GetKeys(name) {
				invalidRows[key] = cmp.Or(invalidRows[key], rowError.Row)
			}
		}
	}
	return slices.DeleteFunc(members, func(member dayfile.Member) bool {
		if member.Ledger != 0 || member.EscrowCap == nil && member.HasMandate == nil {
			return false
		}
		for _, key := range append(lookalike.GetKeys(member.Participant), "") {
			if invalidRow := invalidRows[key]; invalidRow != 0 {
				j.addError(&dayfile.RowError{File: j.arguments[0], Row: member.Row, Cause: fmt.Errorf(
					"its controls are not set, because the invalid row %d may be an exception for one ledger; correct that row", invalidRow)})
				return true
			}
		}
		return false
	})
}

// setControls leaves each ledger that has a row of its own out of the row for all ledgers, so that no order of the calls, and no
// interruption, lifts that exception.
func (j *memberImportJob) setControls(members []dayfile.Member) (configuredCount int, err error) {
	capLedgers, mandateLedgers := map[string][]uint32{}, map[string][]uint32{}
	for _, member := range members {
		if member.Ledger != 0 && member.EscrowCap != nil {
			capLedgers[member.Participant] = append(capLedgers[member.Participant], member.Ledger)
		}
		if member.Ledger != 0 && member.HasMandate != nil {
			mandateLedgers[member.Participant] = append(mandateLedgers[member.Participant], member.Ledger)
		}
	}
	for _, isForAllLedgers := range []bool{true, false} {
		calls, ctx := errgroup.WithContext(j.ctx)
		calls.SetLimit(maxControlCalls)
		for _, member := range members {
			if (member.Ledger == 0) != isForAllLedgers || (member.EscrowCap == nil && member.HasMandate == nil) {
				continue
			}
			configuredCount++
			calls.Go(func() error {
				for _, request := range listControlRequests(member, capLedgers[member.Participant], mandateLedgers[member.Participant]) {
					if _, err := j.api.ConfigureParticipant(ctx, request); err != nil {
						return fmt.Errorf("row %d: %w", member.Row, err)
					}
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

// listControlRequests returns the calls for one row. capLedgers and mandateLedgers have an exception for that control.
func listControlRequests(member dayfile.Member, capLedgers, mandateLedgers []uint32) (requests []*pb.ConfigureParticipantRequest) {
	// The controls share a call if they have the same exceptions.
	getRequest := func(excludedLedgers []uint32) *pb.ConfigureParticipantRequest {
		request := &pb.ConfigureParticipantRequest{RequestId: "cli-" + rand.Text(), Participant: member.Participant, ExcludedLedgers: excludedLedgers}
		if member.Ledger != 0 {
			request.Ledgers, request.ExcludedLedgers = []uint32{member.Ledger}, nil
		}
		if len(requests) == 0 || !slices.Equal(requests[0].ExcludedLedgers, request.ExcludedLedgers) {
			requests = append(requests, request)
		}
		return requests[len(requests)-1]
	}
	if member.EscrowCap != nil {
		getRequest(capLedgers).EscrowCap = member.EscrowCap
	}
	if member.HasMandate != nil {
		getRequest(mandateLedgers).SelfLocking = new(!*member.HasMandate)
	}
	return requests
}
