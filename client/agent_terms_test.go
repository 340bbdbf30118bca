package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newTestLeg returns a reserved leg of a cycle of 3 hops without the refund guard.
func newTestLeg(index uint32, payer, payee string) *pb.OpenLeg {
	return &pb.OpenLeg{
		Terms:  &pb.SwapTerms{Amount: 5, Ledgers: []uint32{1, 2, 3}, FirstTimeoutMs: 1000, StaggerMs: 30_000},
		Leg:    &pb.Leg{Payer: payer, Payee: payee},
		Status: &pb.LegStatus{LegIndex: index, State: pb.LegState_LEG_STATE_RESERVED, AwaitsPayer: true},
	}
}

func TestCheckTerms(t *testing.T) {
	testCases := []struct {
		name         string
		modify       func(incoming, outgoing *pb.OpenLeg)
		expectedText string
	}{
		{name: "valid", modify: func(_, _ *pb.OpenLeg) {}},
		{name: "last leg pays the first payer", modify: func(incoming, outgoing *pb.OpenLeg) {
			incoming.Status.LegIndex, outgoing.Status.LegIndex = 2, 0
		}},
		{name: "smaller receipt", modify: func(
			incoming, _ *pb.OpenLeg,
		) {
			incoming.Terms.Amount = 4
		}, expectedText: "terms"},
		{name: "earlier receipt timeout", modify: func(
			incoming, _ *pb.OpenLeg,
		) {
			incoming.Terms.FirstTimeoutMs = 1
		}, expectedText: "terms"},
		{name: "reversed order", modify: func(
			incoming, _ *pb.OpenLeg,
		) {
			incoming.Status.LegIndex = 2
		}, expectedText: "leg_index=1"},
		{name: "short stagger", modify: func(
			incoming, outgoing *pb.OpenLeg,
		) {
			incoming.Terms.StaggerMs, outgoing.Terms.StaggerMs = 10, 10
		}, expectedText: "stagger=10ms"},
		{name: "short stagger with the guard", modify: func(incoming, outgoing *pb.OpenLeg) {
			incoming.Terms.StaggerMs, incoming.Terms.RefundGuard, outgoing.Terms = 10, true, incoming.Terms
		}},
	}
	agent := NewAgent(nil, AgentConfig{Participant: "bob", MinStagger: 30 * time.Second})
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			incoming, outgoing := newTestLeg(0, "alice", "bob"), newTestLeg(1, "bob", "carol")
			testCase.modify(incoming, outgoing)
			err := agent.checkTerms(incoming, outgoing)
			if (err == nil) != (testCase.expectedText == "") ||
				err != nil && !strings.Contains(err.Error(), testCase.expectedText) {
				t.Errorf("checkTerms returned %v, expected an error with text %q", err, testCase.expectedText)
			}
		})
	}
}

func TestAgentActsOnlyOnObservedLegs(t *testing.T) {
	var cycle agentCycle
	observe := func(leg *pb.OpenLeg, state pb.LegState, secret []byte, expectedLock, expectedClaim bool) {
		t.Helper()
		leg.Status.State = state
		cycle.recordLeg("bob", leg, secret)
		if cycle.needsLock() != expectedLock || cycle.needsClaim() != expectedClaim {
			t.Errorf("after {%v}: needsLock=%t needsClaim=%t, expected %t and %t",
				leg, cycle.needsLock(), cycle.needsClaim(), expectedLock, expectedClaim)
		}
	}
	observe(newTestLeg(1, "bob", "carol"), pb.LegState_LEG_STATE_RESERVED, nil, false, false)
	observe(newTestLeg(0, "alice", "bob"), pb.LegState_LEG_STATE_QUEUED, nil, false, false)
	observe(newTestLeg(0, "alice", "bob"), pb.LegState_LEG_STATE_RESERVED, nil, true, false)
	observe(newTestLeg(1, "bob", "carol"), pb.LegState_LEG_STATE_CLAIMED, []byte("secret"), false, false)
	observe(newTestLeg(0, "alice", "bob"), pb.LegState_LEG_STATE_LOCKED, nil, false, true)
	// A list that was read before the last events changes nothing.
	observe(newTestLeg(1, "bob", "carol"), pb.LegState_LEG_STATE_RESERVED, nil, false, true)
	observe(newTestLeg(0, "alice", "bob"), pb.LegState_LEG_STATE_CLAIMED, nil, false, false)
}

func TestOnlyABusyAgentDefersAGuardedClaim(t *testing.T) {
	testCases := []struct {
		name                         string
		otherCycleCount              int
		hasGuard, isDeferralExpected bool
	}{
		{name: "idle", hasGuard: true},
		{name: "busy without the guard", otherCycleCount: busyCycleCount},
		{name: "busy", otherCycleCount: busyCycleCount, hasGuard: true, isDeferralExpected: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			agent, batch := NewAgent(nil, AgentConfig{Participant: "bob"}), &pb.LedgerEventBatch{}
			addEvent := func(cycleNumber int, leg *pb.OpenLeg, state pb.LegState, secret []byte) {
				leg.Terms.Hashlock = []byte{byte(cycleNumber >> 8), byte(cycleNumber)}
				leg.Terms.RefundGuard, leg.Status.State = testCase.hasGuard, state
				batch.Events = append(batch.Events, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{
					Leg: &pb.LegEvent{Terms: leg.Terms, Leg: leg.Leg, Status: leg.Status, Secret: secret}}})
			}
			for number := range 1 + testCase.otherCycleCount {
				addEvent(number, newTestLeg(0, "alice", "bob"), pb.LegState_LEG_STATE_LOCKED, nil)
			}
			addEvent(0, newTestLeg(1, "bob", "carol"), pb.LegState_LEG_STATE_CLAIMED, []byte("secret"))
			start := time.Now()
			if due := agent.applyBatch(batch, start); slices.Contains(due, "0000") == testCase.isDeferralExpected {
				t.Fatalf("due cycles=%v at once, expected deferral=%t", due, testCase.isDeferralExpected)
			}
			due := agent.applyBatch(&pb.LedgerEventBatch{}, start.Add(guardedClaimDelay))
			if slices.Contains(due, "0000") != testCase.isDeferralExpected || agent.startAction("0000") == nil {
				t.Errorf("due cycles=%v after the delay, expected deferral=%t and a claim",
					due, testCase.isDeferralExpected)
			}
		})
	}
}
