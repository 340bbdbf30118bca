package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/client"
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
		"REVOKE_TOKEN  token_id=" + auditor.Identity.TokenId, "REVOKE_TOKEN bob all tokens", "REMOVE_MEMBER bob ",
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
