package core

import (
	"testing"
	"time"
)

func TestAlignDeadlineNeverPostpones(t *testing.T) {
	const ms = time.Millisecond
	testCases := []struct {
		name                     string
		wall, deadline, expected time.Duration
	}{
		{name: "on a multiple", wall: testEpoch + 50*ms, deadline: 1150 * ms, expected: 1150 * ms},
		{name: "after a multiple", wall: testEpoch + 50*ms, deadline: 1151 * ms, expected: 1150 * ms},
		{name: "before a multiple", wall: testEpoch + 50*ms, deadline: 1149 * ms, expected: 1050 * ms},
		{name: "wall clock before the epoch", wall: -time.Hour + 50*ms, deadline: 1149 * ms, expected: 1050 * ms},
	}
	for _, testCase := range testCases {
		now := Instant{Monotonic: time.Second, Wall: testCase.wall}
		if actual := now.AlignDeadline(testCase.deadline, 100*ms); actual != testCase.expected {
			t.Errorf("%s: deadline=%s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}

func TestIdleMembersAskOnceASecondAndShareWakeUps(t *testing.T) {
	const secondCount = 10
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	// The command's entry is out of phase with the leader's ticks.
	g.runFor(37 * time.Millisecond)
	g.requireNoError(g.submitCommand(leader, []byte("command"), false))
	g.runFor(2 * time.Second)
	questionCount := 0
	g.observe = func(message Message) bool {
		if message.Report != nil && !message.Report.GetIsAnswer() {
			questionCount++
		}
		return true
	}
	deadlines := map[time.Duration]bool{}
	for range secondCount * time.Second / testStep {
		g.runFor(testStep)
		deadlines[leader.core.GetDeadline()] = true
	}
	if expectedCount := secondCount * 3 * 2; questionCount != expectedCount {
		t.Errorf("question_count=%d, expected %d", questionCount, expectedCount)
	}
	if limit := int(secondCount*time.Second/leader.core.getTickInterval()) + 1; len(deadlines) > limit {
		t.Errorf("the leader has deadline_count=%d, expected at most its tick_count=%d", len(deadlines), limit)
	}
}
