package gateway_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func getActor(t *testing.T, c *client.Client, role pb.ActorRole) *pb.Actor {
	t.Helper()
	identity, err := c.GetIdentity(newTestContext(t), &pb.GetIdentityRequest{})
	requireNoError(t, err)
	return &pb.Actor{Subject: identity.Subject, TokenId: identity.TokenId, Role: role}
}

func TestEveryWriteNamesItsActor(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	alice, bob := f.newParticipantClient("alice"), f.newParticipantClient("bob")
	requireNoError(t, getError(f.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "bob"})))
	// An operator's name may equal a member's.
	issued, err := f.operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "alice"})
	requireNoError(t, err)
	operator := f.operator.WithToken(issued.Token)
	configure := func(request *pb.ConfigureParticipantRequest) {
		request.Participant, request.Ledgers = "alice", []uint32{1}
		requireNoError(t, getError(operator.ConfigureParticipant(ctx, request)))
	}
	requireNoError(t, getError(operator.Deposit(ctx, newDeposit(1, "alice", "deposit", 100).GetDeposit())))
	requireNoError(t, getError(alice.PostObligation(ctx, newPost(1, "", "debt", "bob", 5).GetPost())))
	requireNoError(t, getError(alice.Transfer(ctx,
		&pb.TransferRequest{Ledger: 1, Payee: "bob", Amount: 2, RequestId: "a"})))
	requireNoError(t, getError(bob.Transfer(ctx,
		&pb.TransferRequest{Ledger: 1, Payee: "alice", Amount: 1, RequestId: "b"})))
	configure(&pb.ConfigureParticipantRequest{RequestId: "suspend", Suspended: new(true)})
	configure(&pb.ConfigureParticipantRequest{RequestId: "cap", EscrowCap: new(int64(9))})

	operatorActor := getActor(t, operator, pb.ActorRole_ACTOR_ROLE_OPERATOR)
	ownActor := getActor(t, alice, pb.ActorRole_ACTOR_ROLE_PARTICIPANT)
	counterpartyActor := &pb.Actor{Subject: "bob", Role: pb.ActorRole_ACTOR_ROLE_PARTICIPANT}
	expected := []*pb.Actor{operatorActor, ownActor, ownActor, counterpartyActor, operatorActor, operatorActor}
	events := collectEvents(t, alice, &pb.StreamParticipantEventsRequest{})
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
	f := startFixture(t, singleProcessGroups...)
	cycle := f.submitAndExpect(t, f.prepareCycle(t, "ring", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	legCount := 0
	for _, event := range collectEvents(t, f.newParticipantClient("ring-0"), &pb.StreamParticipantEventsRequest{}) {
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
