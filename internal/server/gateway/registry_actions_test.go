package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestActionsIncludeTokensAndMembership(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	requireNoError(t, getError(f.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	requireNoError(t, getError(f.operator.AddMembers(ctx,
		&pb.AddMembersRequest{Participants: []string{"alice", "bob", "Alice"}})))
	issueToken := func(role pb.TokenRole) *pb.IssueTokenResponse {
		issued, err := f.operator.IssueToken(ctx, &pb.IssueTokenRequest{Role: role, Subject: "alice"})
		requireNoError(t, err)
		return issued
	}
	member, auditor := issueToken(pb.TokenRole_TOKEN_ROLE_PARTICIPANT), issueToken(pb.TokenRole_TOKEN_ROLE_AUDITOR)
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: auditor.Token})))
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob"})))

	operatorTokenID := getActor(t, f.operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
	expected := []string{
		"ADD_MEMBER alice ", "ADD_MEMBER bob ",
		"ISSUE_TOKEN alice token_id=" + member.Identity.TokenId + " scope=participant subject=alice",
		"ISSUE_TOKEN  token_id=" + auditor.Identity.TokenId + " scope=auditor subject=alice",
		"REVOKE_TOKEN  token_id=" + auditor.Identity.TokenId, "REMOVE_MEMBER bob ", "REVOKE_TOKEN bob all tokens",
	}
	type filter = pb.ListOperatorActionsRequest
	for _, testCase := range []struct {
		api      *client.Client
		request  *filter
		expected []string
	}{
		{f.operator, &filter{Limit: 2}, expected},
		{f.operator, &filter{Kind: pb.ActionKind_ACTION_KIND_ISSUE_TOKEN}, expected[2:4]},
		{f.operator, &filter{Ledger: 1}, nil},
		{f.operator, &filter{UntilMs: 1}, nil},
		{f.operator.WithToken(member.Token), &filter{}, []string{expected[0], expected[2]}},
	} {
		var actual []string
		for action, err := range testCase.api.IterateOperatorActions(ctx, testCase.request) {
			requireNoError(t, err)
			kind := action.Kind.String()[len("ACTION_KIND_"):]
			actual = append(actual, fmt.Sprintf("%s %s %s", kind, action.Participant, action.Details))
			if action.Actor.GetTokenId() != operatorTokenID {
				t.Errorf("action={%v}, expected token_id=%s", action, operatorTokenID)
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("request={%v} has actions=%q, expected %q", testCase.request, actual, testCase.expected)
		}
	}
}

// newNamedOperator returns the client of a new operator's token, and its actor.
func (f *fixture) newNamedOperator(t *testing.T, name string) (*client.Client, *pb.Actor) {
	t.Helper()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: name}
	issued, err := f.operator.IssueToken(newTestContext(t), request)
	requireNoError(t, err)
	api := f.operator.WithToken(issued.Token)
	return api, getActor(t, api, pb.ActorRole_ACTOR_ROLE_OPERATOR)
}

func TestCycleNamesItsFirstSubmitter(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	first, firstActor := f.newNamedOperator(t, "olga")
	second, secondActor := f.newNamedOperator(t, "otto")
	settled, refused := f.prepareCycle(t, "settled", 5, 1, 2), newSubmission("refused", 5, 1, 2)
	cycle, err := first.SubmitCycle(ctx, settled)
	requireNoError(t, err)
	requireNoError(t, getError(second.SubmitCycles(ctx,
		&pb.SubmitCyclesRequest{Submissions: []*pb.CycleSubmission{settled, refused}})))
	f.restartNodes(t, "coordinator")
	for _, testCase := range []struct {
		api      *client.Client
		request  *pb.GetCycleRequest
		expected *pb.Actor
	}{
		{f.operator, &pb.GetCycleRequest{SubmissionId: "settled"}, firstActor},
		{f.newParticipantClient("settled-0"), &pb.GetCycleRequest{CycleId: cycle.CycleId}, firstActor},
		{f.operator, &pb.GetCycleRequest{SubmissionId: "refused"}, secondActor},
	} {
		clustertest.WaitUntil(t, func() error {
			found, err := testCase.api.GetCycle(ctx, testCase.request)
			if !proto.Equal(found.GetActor(), testCase.expected) {
				return fmt.Errorf("GetCycle = {%v}, %w; expected actor={%v}", found, err, testCase.expected)
			}
			return nil
		})
	}
}

func TestCloseNamesItsOperator(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	api, actor := f.newNamedOperator(t, "olga")
	for _, caller := range []*client.Client{api, f.operator} {
		day, err := caller.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: "2026-03-02"})
		requireNoError(t, err)
		if !proto.Equal(day.Actor, actor) {
			t.Errorf("actor={%v}, expected {%v}", day.Actor, actor)
		}
		schedule := &pb.CloseSchedule{Time: "17:00", Weekdays: []uint32{1}}
		requireNoError(t, getError(caller.SetCloseSchedule(ctx,
			&pb.SetCloseScheduleRequest{RequestId: "weekly", Schedule: schedule})))
	}
	var actual []string
	for action, err := range f.operator.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{}) {
		requireNoError(t, err)
		if action.Kind != pb.ActionKind_ACTION_KIND_ISSUE_TOKEN {
			actual = append(actual, fmt.Sprint(action.Actor.Subject, " ", action.Kind, " ", action.Details))
		}
	}
	expected := []string{
		"olga ACTION_KIND_CLOSE_DAY date=2026-03-02 pay_due=false",
		"olga ACTION_KIND_SCHEDULE_CLOSE time=17:00 time_zone=UTC weekdays=[1] pay_due=false",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("actions=%q, expected %q", actual, expected)
	}
}
