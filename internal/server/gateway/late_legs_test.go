package gateway_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLateLockAndClaimReportTheClaimedLeg(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	cycle := f.submitAndExpect(t, f.prepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	leg := cycle.Legs[0]
	payer := f.newParticipantClient(leg.Payer)
	var claimed *pb.LegEvent
	for _, event := range collectEvents(t, payer, &pb.StreamParticipantEventsRequest{}) {
		if event.GetLeg().GetStatus().GetState() == pb.LegClaimed && event.GetLeg().Leg.Payer == leg.Payer {
			claimed = event.GetLeg()
		}
	}
	expected := &pb.LegResponse{Legs: []*pb.LegStatus{claimed.GetStatus()}}

	lock := &pb.LockLegRequest{Ledger: leg.Ledger, CycleId: cycle.CycleId, SubmissionId: "late"}
	locked, err := payer.LockLeg(ctx, lock)
	if err != nil || !proto.Equal(locked, expected) {
		t.Errorf("LockLeg returned {%v} and %v, expected {%v}", locked, err, expected)
	}
	expectError(t, getError(f.newParticipantClient(leg.Payee).LockLeg(ctx, lock)), NotFound)

	claim := &pb.ClaimLegRequest{Ledger: leg.Ledger, Secret: claimed.GetSecret(), SubmissionId: "late"}
	repeated, err := f.operator.ClaimLeg(ctx, claim)
	if err != nil || !proto.Equal(repeated, expected) {
		t.Errorf("ClaimLeg returned {%v} and %v, expected {%v}", repeated, err, expected)
	}
	claim.Secret = make([]byte, len(claim.Secret))
	expectError(t, getError(payer.ClaimLeg(ctx, claim)), NotFound)
}

func TestRepeatedClaimNeedsNoSubmissionID(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	leg := f.submitAndExpect(t, f.prepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED).Legs[0]
	expectClaimWithoutSubmissionID(t, f, leg)
}

func expectClaimWithoutSubmissionID(t *testing.T, f *fixture, leg *pb.Leg) {
	t.Helper()
	payee, claim := f.newParticipantClient(leg.Payee), &pb.ClaimLegRequest{Ledger: leg.Ledger}
	for _, event := range collectEvents(t, payee, &pb.StreamParticipantEventsRequest{}) {
		if secret := event.GetLeg().GetSecret(); secret != nil {
			claim.Secret = secret
		}
	}
	response, err := payee.ClaimLeg(newTestContext(t), claim)
	if err != nil || len(response.Legs) != 1 || response.Legs[0].State != pb.LegClaimed {
		t.Errorf("ClaimLeg returned {%v} and %v, expected one claimed leg", response, err)
	}
}

// Only the ledger of leg 0 indexes the hashlock of a shard's claim. Leg 1 is claimed before any relay.
func TestLaterLegThatTheShardClaimedNeedsNoSubmissionID(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	cycle := f.submitAndExpect(t, f.prepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	leg := cycle.Legs[1]
	payee, claim := f.newParticipantClient(leg.Payee), &pb.ClaimLegRequest{Ledger: leg.Ledger, Secret: make([]byte, 32)}
	expectError(t, getError(payee.ClaimLeg(ctx, claim)), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "opens no hashlock")
	expectClaimWithoutSubmissionID(t, f, leg)
	lock := &pb.LockLegRequest{Ledger: leg.Ledger, CycleId: cycle.CycleId, LegIndex: 1}
	if response, err := f.newParticipantClient(leg.Payer).LockLeg(ctx, lock); len(response.GetLegs()) != 1 {
		t.Errorf("LockLeg returned {%v} and %v, expected one leg", response, err)
	}
}
