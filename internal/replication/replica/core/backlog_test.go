package core

import (
	"errors"
	"testing"
	"time"
)

const (
	// loadBytesPerStep is the offered load, in one command for each batch window.
	loadBytesPerStep = 3 << 10
	loadCommandBytes = loadBytesPerStep * int(testBatchWindow/testStep)
)

// offerLoad returns the share of the commands that leader has refused.
func (g *testGroup) offerLoad(leader *testMember, duration time.Duration) (refusedShare float64) {
	payload, commandCount, refusedCount := make([]byte, loadCommandBytes), int(duration/testBatchWindow), 0
	for range commandCount {
		command := Command{Done: func([]byte, error) {}}
		command.Request.Payload = payload
		if errors.Is(leader.core.Submit(g.getInstant(), command), ErrOverloaded) {
			refusedCount++
		}
		g.runFor(testBatchWindow)
	}
	return float64(refusedCount) / float64(commandCount)
}

func TestSlowMajorityThrottlesItsLeader(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, followers := g.getRoles()
	slow := followers[0]
	slow.applyBytesPerStep, followers[1].applyBytesPerStep = loadBytesPerStep*2/3, loadBytesPerStep/5
	g.offerLoad(leader, 5*time.Second)
	for range 4 {
		if share := g.offerLoad(leader, 2*time.Second); share < 0.25 || share > 0.5 {
			t.Errorf("refused_share=%.2f, expected a little more than 1/3", share)
		}
		if bytes := slow.core.backlog.queuedBytes; bytes > minThrottledBytes {
			t.Errorf("the follower has queued_bytes=%d, expected at most %d", bytes, minThrottledBytes)
		}
		g.requireNoError(slow.core.CheckProgress(g.getInstant()))
		g.requireNoError(g.submitCommand(leader, nil, true))
	}

	slow.isApplyStalled = true
	g.offerLoad(leader, maxApplySilence+throttleDuration)
	if share := g.offerLoad(leader, 2*time.Second); share != 0 {
		t.Errorf("refused_share=%.2f after the follower has hung, expected 0", share)
	}
}

func TestBusyFollowersWithShortQueuesThrottleNothing(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, followers := g.getRoles()
	share := 0.0
	for _, isStalled := range []bool{true, false} {
		for _, follower := range followers {
			follower.isApplyStalled, follower.applyBytesPerStep = isStalled, loadBytesPerStep*101/100
		}
		share += g.offerLoad(leader, 700*time.Millisecond)
	}
	if share += g.offerLoad(leader, 25*time.Second); share != 0 {
		t.Errorf("refused_share=%.2f, expected 0", share)
	}
}

func TestFailedOrRecoveringFollowerThrottlesNothing(t *testing.T) {
	for name, injectFault := range map[string]func(follower *testMember){
		"none":               func(*testMember) {},
		"paused":             func(m *testMember) { m.isPaused = true },
		"hung disk":          func(m *testMember) { m.isDiskStalled = true },
		"hung state machine": func(m *testMember) { m.isApplyStalled = true },
		"a third as fast":    func(m *testMember) { m.applyBytesPerStep = loadBytesPerStep / 3 },
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{CommitDelay: 250 * time.Millisecond})
			leader, followers := g.getRoles()
			follower, capacity := followers[0], loadBytesPerStep*5/4
			follower.applyBytesPerStep = capacity
			share := g.offerLoad(leader, time.Second)
			injectFault(follower)
			share += g.offerLoad(leader, 4*time.Second)
			follower.isPaused, follower.isDiskStalled, follower.isApplyStalled = false, false, false
			follower.applyBytesPerStep = capacity
			share += g.offerLoad(leader, 3*time.Second)
			if share != 0 {
				t.Errorf("refused_share=%.2f, expected 0", share)
			}
		})
	}
}

func TestFollowerWithoutBacklogSucceedsTheLeader(t *testing.T) {
	for behindIndex := range 2 {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		followers[behindIndex].applyBytesPerStep = loadBytesPerStep / 4
		g.offerLoad(leader, 2*time.Second)
		g.runFor(testBatchWindow)
		leader.isPaused = true
		for _, follower := range followers {
			follower.core.ReportDisconnect(g.getInstant(), leader.core.config.MemberID)
		}
		g.runFor(100 * time.Millisecond)
		if successor, _ := g.getRoles(); successor == followers[behindIndex] {
			t.Errorf("member %d leads, although it has a backlog", successor.core.config.MemberID)
		}
	}
}

func TestStallOfTheWholeGroupCausesNoElection(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	expectedTerm, _ := leader.core.GetLeadership()
	for _, m := range g.members {
		m.inbox = nil
	}
	g.now += 2 * testElectionTimeout
	leader.isPaused = true
	g.runFor(testElectionTimeout / 6)
	leader.isPaused = false
	g.runFor(2 * testElectionTimeout)
	if term, isLeading := leader.core.GetLeadership(); term != expectedTerm || !isLeading {
		t.Errorf("term=%d, is_leading=%t; expected it to lead in term=%d", term, isLeading, expectedTerm)
	}
}

func TestLeaderAbsorbsBurstAndLimitsSustainedLag(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	leader.isApplyStalled = true
	share := g.offerLoad(leader, maxLag*3/4)
	leader.isApplyStalled, leader.applyBytesPerStep = false, loadBytesPerStep*5/4
	share += g.offerLoad(leader, 4*time.Second)
	if share != 0 {
		t.Errorf("refused_share=%.2f after a stall, expected 0", share)
	}

	leader.applyBytesPerStep = loadBytesPerStep * 3 / 4
	g.offerLoad(leader, 2*burstDuration)
	for range 200 {
		g.offerLoad(leader, testBatchWindow)
		if lag := leader.core.getLag(); lag > 2*maxOverloadLag {
			t.Fatalf("lag=%s under a sustained overload, expected about %s", lag, maxOverloadLag)
		}
	}
}
