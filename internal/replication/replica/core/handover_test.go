package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/test/knownissue"
)

func (g *testGroup) hasLeaderAmong(members []*testMember) bool {
	for _, m := range members {
		if _, isLeading := m.core.GetLeadership(); isLeading {
			return true
		}
	}
	return false
}

func TestLeaderThatReceivesNothingIsReplacedInTime(t *testing.T) {
	const failoverLimit = testElectionTimeout + 2*campaignStagger
	for phase := time.Duration(0); phase < idleInterval; phase += 20 * testStep {
		g := startGroup(t, Config{})
		g.runFor(phase)
		leader, followers := g.getRoles()
		g.observe = func(message Message) bool { return message.To != leader.getID() }
		g.runFor(failoverLimit)
		if !g.hasLeaderAmong(followers) {
			t.Fatalf("no follower leads %s after a partition at phase=%s", failoverLimit, phase)
		}
	}
}

func TestMemberThatReceivesNothingIsExcluded(t *testing.T) {
	g := startGroup(t, Config{})
	_, followers := g.getRoles()
	unreachableID := followers[0].getID()
	g.observe = func(message Message) bool { return message.To != unreachableID }
	g.runFor(exclusionTimeouts*testElectionTimeout + time.Second)
	// Its own restart does not readmit it.
	g.restartMembers(unreachableID)
	g.runFor(time.Second)
	restarted := g.startMember(followers[1].getID(), followers[1].disk)
	g.runFor(time.Second)
	g.expectServing(0, restarted)
	g.commitCommand()
	g.expectServing(1, restarted)

	g.observe = func(Message) bool { return true }
	g.runFor(time.Second)
	g.expectServing(1, g.members...)
}

func TestLeaderWithAStalledStateMachineHandsOver(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	leader.isApplyStalled = true
	g.runFor(maxApplyStall + 2*unfencedQuestionInterval)
	if !g.hasLeaderAmong(followers) {
		t.Error("the member with the stalled state machine still leads")
	}
}

func TestEntryThatIsSlowOnEveryMemberCausesNoElection(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	expectedTerm, _ := leader.core.GetLeadership()
	for _, m := range g.members {
		m.isApplyStalled = true
	}
	g.runFor(10 * time.Second)
	if term, isLeading := leader.core.GetLeadership(); !isLeading || term != expectedTerm {
		t.Errorf("is_leading=%t in term=%d, expected true and %d", isLeading, term, expectedTerm)
	}
}

func TestKnownIssueLeadershipGoesToAnOlderPeerWithLatencyUnderLoad(t *testing.T) {
	if err := checkHandoverUnderLoad(t, 0); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "expected a handover", checkHandoverUnderLoad(t, 50*time.Millisecond))
}

// checkHandoverUnderLoad submits a command at each step, and delays the messages to the only old member by latency.
func checkHandoverUnderLoad(t *testing.T, latency time.Duration) error {
	const olderID, attemptCount = 2, 5
	g := startGroup(t, Config{})
	g.restartWithVersion(1, machine.OldestVersion+1)
	newer := g.restartWithVersion(3, machine.OldestVersion+1)
	leader, _ := g.getRoles()
	leader.core.callRaft(func() { leader.core.raft.TransferLeader(newer.getID()) })
	g.runFor(time.Second)

	older, messagesByDeliveryTime := g.members[olderID-1], map[time.Duration][]Message{}
	g.observe = func(message Message) bool {
		if message.To == olderID {
			messagesByDeliveryTime[g.now+latency] = append(messagesByDeliveryTime[g.now+latency], message)
		}
		return message.To != olderID
	}
	for range attemptCount {
		for range time.Second / testStep {
			g.requireNoError(g.submitCommand(newer, []byte("command"), false))
			g.runFor(testStep)
			older.inbox = append(older.inbox, messagesByDeliveryTime[g.now]...)
		}
		if newer.core.HandOverToOlderPeer(g.getInstant()) {
			return nil
		}
	}
	return fmt.Errorf("no transfer after attempt_count=%d with latency=%s, expected a handover", attemptCount, latency)
}
