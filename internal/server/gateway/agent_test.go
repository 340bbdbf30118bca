package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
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
	f := startFixture(t,
		append(singleProcessGroups, "first_timeout=5m", "lock_timeout=4m", "reservation_timeout=4m")...)
	ctx, submission := newTestContext(t), f.prepareCycle(t, "agent", 6, 1, 2, 3)
	f.withdrawMandate(t, "agent-1")
	agent := client.NewAgent(f.newParticipantClient("agent-1"), client.AgentConfig{Participant: "agent-1"})
	submitter := f.operator.NewSubmitter(client.PipelineOptions{})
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
		requireNoError(t, submitter.Send(ctx, submission, func(received *pb.SubmitResult) { result = received }))
		if stop == nil {
			leg := f.waitForLeg(t, "agent-1", pb.LegState_LEG_STATE_RESERVED)
			lock := &pb.LockLegRequest{Ledger: leg.Leg.Ledger, CycleId: leg.CycleId, LegIndex: leg.Status.LegIndex}
			expectError(t, getError(f.newParticipantClient("agent-2").LockLeg(ctx, lock)), NotFound)
			stop = startAgent(t, agent)
		}
		requireNoError(t, submitter.Flush(ctx))
		stop()
		if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Fatalf("round=%d has result {%v}, expected SETTLED", round, result)
		}
	}
}

func TestAgentRejectsUnapprovedCycle(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	submission := f.prepareCycle(t, "veto", 6, 1, 2)
	f.withdrawMandate(t, "veto-0")
	reviewedPayers := make(chan [2]string, 10)
	defer startAgent(t, client.NewAgent(f.newParticipantClient("veto-0"), client.AgentConfig{
		Participant: "veto-0",
		Approve: func(incoming, outgoing *pb.OpenLeg) error {
			reviewedPayers <- [2]string{incoming.Leg.Payer, outgoing.Leg.Payer}
			return errors.New("over the counterparty limit")
		},
	}))()
	clustertest.WaitUntil(t, func() error {
		submission.SubmissionId += "+"
		cycle := f.submitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_REFUSED)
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
