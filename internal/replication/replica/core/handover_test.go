package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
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

func TestMemberThatReceivesNothingDelaysNoRestart(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
	_, followers := g.getRoles()
	unreachableID := followers[0].getID()
	g.observe = func(message Message) bool { return message.To != unreachableID }
	g.runFor(longAbsence)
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

func TestHeartbeatsThatAHealedLinkDeliversCauseOneProbe(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{})
	absent, _ := g.getRoles()
	var heldMessages []Message
	g.observe = func(message Message) bool {
		if message.To == absent.getID() {
			heldMessages = append(heldMessages, message)
		}
		return message.To != absent.getID() && message.From != absent.getID()
	}
	g.runFor(8 * time.Second)
	leader, _ := g.getRoles()
	appendCount := 0
	g.observe = func(message Message) bool {
		if message.From == leader.getID() && message.To == absent.getID() && len(message.Raft.GetEntries()) > 0 {
			appendCount++
		}
		return true
	}
	absent.inbox = heldMessages
	g.runFor(minProbeInterval)
	if appendCount > 3 {
		t.Errorf("the leader has sent %d appends after %d held messages, expected at most 3", appendCount, len(heldMessages))
	}
	g.commitCommand()
	g.expectServing(1, g.members...)
}
