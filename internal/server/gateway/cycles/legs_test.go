package cycles_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startAgent runs agent until the result is called.
func startAgent(t *testing.T, agent *client.Agent) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- agent.Run(ctx) }()
	return func() {
		cancel()
		if err := <-done; !errors.Is(err, context.Canceled) {
			t.Errorf("Agent.Run returned %v, expected the context's error", err)
		}
	}
}

func TestAgentLocksItsLegs(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t,
		append(apitest.SingleProcessGroups, "first_timeout=5m", "lock_timeout=4m", "reservation_timeout=4m")...)
	ctx, submission := apitest.NewTestContext(t), f.PrepareCycle(t, "agent", 6, 1, 2, 3)
	f.WithdrawMandate(t, "agent-1")
	agent := client.NewAgent(f.NewParticipantClient("agent-1"), client.AgentConfig{Participant: "agent-1"})
	submitter := f.Operator.NewSubmitter(client.PipelineOptions{})
	defer submitter.Close()
	// Each round settles a third of the debts. The agent is absent at the start
	// of the first two: without cursors, then with them.
	for _, leg := range submission.Legs {
		leg.Allocations[0].Amount, submission.Amount = 2, 2
	}
	for round := range 3 {
		submission.SubmissionId = fmt.Sprint("round-", round)
		var stop func()
		if round == 2 {
			stop = startAgent(t, agent)
		}
		var result *pb.SubmitResult
		require.NoError(t, submitter.Send(ctx, submission, func(received *pb.SubmitResult) { result = received }))
		if stop == nil {
			leg := f.WaitForLeg(t, "agent-1", pb.LegState_LEG_STATE_RESERVED)
			lock := &pb.LockLegRequest{Ledger: leg.Leg.Ledger, CycleId: leg.CycleId, LegIndex: leg.Status.LegIndex}
			apitest.ExpectError(t, apitest.GetError(f.NewParticipantClient("agent-2").LockLeg(ctx, lock)), apierror.NotFound)
			stop = startAgent(t, agent)
		}
		require.NoError(t, submitter.Flush(ctx))
		stop()
		if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Fatalf("round=%d has result {%v}, expected SETTLED", round, result)
		}
	}
}

func TestAgentRejectsUnapprovedCycle(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	submission := f.PrepareCycle(t, "veto", 6, 1, 2)
	f.WithdrawMandate(t, "veto-0")
	reviewedPayers := make(chan [2]string, 10)
	defer startAgent(t, client.NewAgent(f.NewParticipantClient("veto-0"), client.AgentConfig{
		Participant: "veto-0",
		Approve: func(incoming, outgoing *pb.OpenLeg) error {
			reviewedPayers <- [2]string{incoming.Leg.Payer, outgoing.Leg.Payer}
			return errors.New("over the counterparty limit")
		},
	}))()
	clustertest.WaitUntil(t, func() error {
		submission.SubmissionId += "+"
		cycle := f.SubmitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_REFUSED)
		if cycle.Reason != pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT {
			t.Fatalf("the cycle has reason=%s, expected PARTICIPANT_TIMEOUT", cycle.Reason)
		}
		if len(reviewedPayers) == 0 {
			return errors.New("the agent has reviewed no cycle")
		}
		return nil
	})
	if actual, expected := <-reviewedPayers, [2]string{"veto-1", "veto-0"}; actual != expected {
		t.Errorf("Approve got legs with payers %v, expected %v", actual, expected)
	}
}

func TestLateLockAndClaimReportTheClaimedLeg(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	cycle := f.SubmitAndExpect(t, f.PrepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	leg := cycle.Legs[0]
	payer := f.NewParticipantClient(leg.Payer)
	var claimed *pb.LegEvent
	for _, event := range apitest.CollectEvents(t, payer, &pb.StreamParticipantEventsRequest{}) {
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
	apitest.ExpectError(t, apitest.GetError(f.NewParticipantClient(leg.Payee).LockLeg(ctx, lock)), apierror.NotFound)

	claim := &pb.ClaimLegRequest{Ledger: leg.Ledger, Secret: claimed.GetSecret(), SubmissionId: "late"}
	repeated, err := f.Operator.ClaimLeg(ctx, claim)
	if err != nil || !proto.Equal(repeated, expected) {
		t.Errorf("ClaimLeg returned {%v} and %v, expected {%v}", repeated, err, expected)
	}
	claim.Secret = make([]byte, len(claim.Secret))
	apitest.ExpectError(t, apitest.GetError(payer.ClaimLeg(ctx, claim)), apierror.NotFound)
}

func TestRepeatedClaimNeedsNoSubmissionID(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	leg := f.SubmitAndExpect(t, f.PrepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED).Legs[0]
	expectClaimWithoutSubmissionID(t, f, leg)
}

func expectClaimWithoutSubmissionID(t *testing.T, f *apitest.Fixture, leg *pb.Leg) {
	t.Helper()
	payee, claim := f.NewParticipantClient(leg.Payee), &pb.ClaimLegRequest{Ledger: leg.Ledger}
	for _, event := range apitest.CollectEvents(t, payee, &pb.StreamParticipantEventsRequest{}) {
		if secret := event.GetLeg().GetSecret(); secret != nil {
			claim.Secret = secret
		}
	}
	response, err := payee.ClaimLeg(apitest.NewTestContext(t), claim)
	if err != nil || len(response.Legs) != 1 || response.Legs[0].State != pb.LegClaimed {
		t.Errorf("ClaimLeg returned {%v} and %v, expected one claimed leg", response, err)
	}
}

// Only the ledger of leg 0 indexes the hashlock of a shard's claim. Leg 1 is claimed before any relay.
func TestLaterLegThatTheShardClaimedNeedsNoSubmissionID(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	cycle := f.SubmitAndExpect(t, f.PrepareCycle(t, "late", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	leg := cycle.Legs[1]
	payee, claim := f.NewParticipantClient(leg.Payee), &pb.ClaimLegRequest{Ledger: leg.Ledger, Secret: make([]byte, 32)}
	apitest.ExpectError(t, apitest.GetError(payee.ClaimLeg(ctx, claim)), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "opens no hashlock")
	expectClaimWithoutSubmissionID(t, f, leg)
	lock := &pb.LockLegRequest{Ledger: leg.Ledger, CycleId: cycle.CycleId, LegIndex: 1}
	if response, err := f.NewParticipantClient(leg.Payer).LockLeg(ctx, lock); len(response.GetLegs()) != 1 {
		t.Errorf("LockLeg returned {%v} and %v, expected one leg", response, err)
	}
}
