package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var memberTable = messageTable[*pb.Member]{
	columns:  []tableColumn{{"PARTICIPANT", 0}},
	getCells: func(_ *session, member *pb.Member) []any { return []any{member.Participant} },
}

func newMemberListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the members in the order in which they joined", Args: cobra.NoArgs}
	var limit uint32
	addLimitFlag(command, &limit)
	command.RunE = connection.withSession(func(s *session) error {
		return memberTable.printList(s, s.api.IterateMembers(s.ctx, &pb.ListMembersRequest{Limit: getPageLimit(limit)}), limit)
	})
	return command
}

// memberImportSummary is the result of "participant import".
type memberImportSummary struct {
	// MemberCount is the number of rows that name a member, new or not.
	MemberCount   int      `json:"member_count"`
	UnusedColumns []string `json:"unused_columns"`
}

func newMemberImportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Make every participant in a CSV file a member",
		Long: `Add the names in the column "participant". Each account opens at its first deposit or debt.
A name that looks like another member's is refused with its row, and the others are added.
The import can be repeated.`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = connection.withSession(func(s *session) error {
		reader := s.getFileFormat().NewReader(dayfile.ReadOptions{})
		members, err := reader.LoadMembers(s.arguments[0])
		if err != nil {
			return err
		}
		problems, err := addMembers(s, members)
		if err != nil {
			return err
		}
		summary := memberImportSummary{MemberCount: len(members) - len(problems), UnusedColumns: reader.UnusedColumns}
		return errors.Join(printResult(command, summary, func(writer io.Writer) {
			fmt.Fprintf(writer, "%d of %d rows name a member.\n", summary.MemberCount, len(members))
			writeUnusedColumns(writer, summary.UnusedColumns)
		}), errors.Join(problems[:min(len(problems), maxListedRowErrors)]...))
	})
	return command
}

// addMembers returns the cause of each row that was refused.
func addMembers(s *session, members []dayfile.Member) (problems []error, err error) {
	for batch := range slices.Chunk(members, client.MaxBatchItems) {
		request := &pb.AddMembersRequest{}
		for _, member := range batch {
			request.Participants = append(request.Participants, member.Participant)
		}
		response, err := s.api.AddMembers(s.ctx, request)
		if err != nil {
			return nil, err
		}
		for _, rejection := range response.Rejections {
			problems = append(problems, fmt.Errorf("row %d: %s", batch[rejection.Index].Row, rejection.Error.Message))
		}
	}
	return problems, nil
}
