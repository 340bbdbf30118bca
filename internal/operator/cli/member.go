package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var memberTable = messageTable[*pb.Member]{
	columns:  []tableColumn{{"PARTICIPANT", 0}},
	getCells: func(_ *session, member *pb.Member) []any { return []any{member.Participant} },
}

func newMemberListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the members in the order in which they joined", Args: cobra.NoArgs,
	}
	var limit uint32
	addLimitFlag(command, &limit)
	command.RunE = connection.withSession(func(s *session) error {
		request := &pb.ListMembersRequest{Limit: getPageLimit(limit)}
		return memberTable.printList(s, s.api.IterateMembers(s.ctx, request), limit)
	})
	return command
}

func newMemberRemoveCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove PARTICIPANT",
		Short: "Remove a member that has no funds and no open debt, trade or withdrawal",
		Long: `End a membership and revoke the member's tokens. Nobody can then post or transfer to the name,
and a name that looks like it can be added. Its empty accounts and its history stay.`,
		Args: cobra.ExactArgs(1),
	}
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) error {
		participant := s.arguments[0]
		request := &pb.RemoveMemberRequest{Participant: participant, RequestId: requestID.getValue()}
		response, err := s.api.RemoveMember(s.ctx, request)
		if err != nil {
			return requestID.explainError(err)
		}
		return reportAppliedWrite(requestID.getCondition(), func() error {
			if kind := requestID.classifyDuplicate(response.Duplicate, response.Resent); kind != notDuplicate {
				return printRepeatedRemoval(s, participant, kind)
			}
			return printResult(command, map[string]string{"removed": participant}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Removed %q.\n", participant)
			})
		})
	})
	return command
}

// printRepeatedRemoval prints the present membership of participant, which may have been added again.
func printRepeatedRemoval(s *session, participant string, kind duplicateKind) error {
	listed, err := s.api.ListMembers(s.ctx, &pb.ListMembersRequest{Participant: participant})
	if err != nil {
		return err
	}
	isMember := len(listed.Members) > 0
	result := map[string]any{
		"duplicate": true, "resent": kind == possibleDuplicate, "participant": participant, "is_member": isMember,
	}
	return printResult(s.command, result, func(writer io.Writer) {
		fmt.Fprintln(writer, kind.getNotice())
		if isMember {
			fmt.Fprintf(writer, "%q is a member again; a new removal needs another --request-id.\n", participant)
		} else {
			fmt.Fprintf(writer, "%q is not a member.\n", participant)
		}
	})
}
