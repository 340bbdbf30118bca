package actions_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestActionsIncludeTokensAndMembership(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	require.NoError(t, apitest.GetError(f.Operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	require.NoError(t, apitest.GetError(f.Operator.AddMembers(ctx,
		&pb.AddMembersRequest{Participants: []string{"alice", "bob", "Alice"}})))
	issueToken := func(role pb.TokenRole) *pb.IssueTokenResponse {
		issued, err := f.Operator.IssueToken(ctx, &pb.IssueTokenRequest{Role: role, Subject: "alice"})
		require.NoError(t, err)
		return issued
	}
	member, auditor := issueToken(pb.TokenRole_TOKEN_ROLE_PARTICIPANT), issueToken(pb.TokenRole_TOKEN_ROLE_AUDITOR)
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: auditor.Token})))
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob"})))

	operatorTokenID := apitest.GetActor(t, f.Operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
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
		{f.Operator, &filter{Limit: 2}, expected},
		{f.Operator, &filter{Kind: pb.ActionKind_ACTION_KIND_ISSUE_TOKEN}, expected[2:4]},
		{f.Operator, &filter{Ledger: 1}, nil},
		{f.Operator, &filter{UntilMs: 1}, nil},
		{f.Operator.WithToken(member.Token), &filter{}, []string{expected[0], expected[2]}},
	} {
		var actual []string
		for action, err := range testCase.api.IterateOperatorActions(ctx, testCase.request) {
			require.NoError(t, err)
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
func newNamedOperator(f *apitest.Fixture, t *testing.T, name string) (*client.Client, *pb.Actor) {
	t.Helper()
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: name}
	issued, err := f.Operator.IssueToken(apitest.NewTestContext(t), request)
	require.NoError(t, err)
	api := f.Operator.WithToken(issued.Token)
	return api, apitest.GetActor(t, api, pb.ActorRole_ACTOR_ROLE_OPERATOR)
}

func TestCycleNamesItsFirstSubmitter(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	first, firstActor := newNamedOperator(f, t, "olga")
	second, secondActor := newNamedOperator(f, t, "otto")
	settled, refused := f.PrepareCycle(t, "settled", 5, 1, 2), apitest.NewSubmission("refused", 5, 1, 2)
	cycle, err := first.SubmitCycle(ctx, settled)
	require.NoError(t, err)
	require.NoError(t, apitest.GetError(second.SubmitCycles(ctx,
		&pb.SubmitCyclesRequest{Submissions: []*pb.CycleSubmission{settled, refused}})))
	f.RestartNodes(t, "coordinator")
	for _, testCase := range []struct {
		api      *client.Client
		request  *pb.GetCycleRequest
		expected *pb.Actor
	}{
		{f.Operator, &pb.GetCycleRequest{SubmissionId: "settled"}, firstActor},
		{f.NewParticipantClient("settled-0"), &pb.GetCycleRequest{CycleId: cycle.CycleId}, firstActor},
		{f.Operator, &pb.GetCycleRequest{SubmissionId: "refused"}, secondActor},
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
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	api, actor := newNamedOperator(f, t, "olga")
	for _, caller := range []*client.Client{api, f.Operator} {
		day, err := caller.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: "2026-03-02"})
		require.NoError(t, err)
		if !proto.Equal(day.Actor, actor) {
			t.Errorf("actor={%v}, expected {%v}", day.Actor, actor)
		}
		schedule := &pb.CloseSchedule{Time: "17:00", Weekdays: []uint32{1}}
		require.NoError(t, apitest.GetError(caller.SetCloseSchedule(ctx,
			&pb.SetCloseScheduleRequest{RequestId: "weekly", Schedule: schedule})))
	}
	var actual []string
	for action, err := range f.Operator.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{}) {
		require.NoError(t, err)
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

func TestEveryWriteNamesItsActor(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	alice, bob := f.NewParticipantClient("alice"), f.NewParticipantClient("bob")
	require.NoError(t, apitest.GetError(f.Operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "bob"})))
	// An operator's name may equal a member's.
	issued, err := f.Operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "alice"})
	require.NoError(t, err)
	operator := f.Operator.WithToken(issued.Token)
	configure := func(request *pb.ConfigureParticipantRequest) {
		request.Participant, request.Ledgers = "alice", []uint32{1}
		require.NoError(t, apitest.GetError(operator.ConfigureParticipant(ctx, request)))
	}
	require.NoError(t, apitest.GetError(operator.Deposit(ctx, apitest.NewDeposit(1, "alice", "deposit", 100).GetDeposit())))
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(1, "", "debt", "bob", 5).GetPost())))
	require.NoError(t, apitest.GetError(alice.Transfer(ctx,
		&pb.TransferRequest{Ledger: 1, Payee: "bob", Amount: 2, RequestId: "a"})))
	require.NoError(t, apitest.GetError(bob.Transfer(ctx,
		&pb.TransferRequest{Ledger: 1, Payee: "alice", Amount: 1, RequestId: "b"})))
	configure(&pb.ConfigureParticipantRequest{RequestId: "suspend", Suspended: new(true)})
	configure(&pb.ConfigureParticipantRequest{RequestId: "cap", EscrowCap: new(int64(9))})

	operatorActor := apitest.GetActor(t, operator, pb.ActorRole_ACTOR_ROLE_OPERATOR)
	ownActor := apitest.GetActor(t, alice, pb.ActorRole_ACTOR_ROLE_PARTICIPANT)
	counterpartyActor := &pb.Actor{Subject: "bob", Role: pb.ActorRole_ACTOR_ROLE_PARTICIPANT}
	expected := []*pb.Actor{operatorActor, ownActor, ownActor, counterpartyActor, operatorActor, operatorActor}
	events := apitest.CollectEvents(t, alice, &pb.StreamParticipantEventsRequest{})
	if len(events) != len(expected) {
		t.Fatalf("events=%v, expected %d", events, len(expected))
	}
	for index, event := range events {
		if !proto.Equal(event.Actor, expected[index]) || expected[0].TokenId == "" {
			t.Errorf("event %d={%v}, expected actor={%v}", index, event, expected[index])
		}
	}
}

func TestLegEventsHaveTheCycleIDAndNameTheHiddenParty(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	cycle := f.SubmitAndExpect(t, f.PrepareCycle(t, "ring", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	legCount := 0
	for _, event := range apitest.CollectEvents(t, f.NewParticipantClient("ring-0"), &pb.StreamParticipantEventsRequest{}) {
		leg, expectedParty := event.GetLeg(), pb.HiddenParty_HIDDEN_PARTY_PAYER
		if leg == nil {
			continue
		}
		legCount++
		if leg.Leg.Payer == "ring-0" {
			expectedParty = pb.HiddenParty_HIDDEN_PARTY_PAYEE
		}
		if leg.CycleId != cycle.CycleId || leg.HiddenParty != expectedParty || event.Actor != nil {
			t.Errorf("event={%v}, expected cycle_id=%s, %s and no actor", event, cycle.CycleId, expectedParty)
		}
	}
	if legCount < 4 {
		t.Errorf("leg event count=%d, expected a lock and a claim on each of 2 ledgers", legCount)
	}
}
