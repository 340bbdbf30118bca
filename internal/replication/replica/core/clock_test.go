package core

import (
	"testing"
	"time"
)

const wrongClockError = 401 * 24 * time.Hour

// expectTimeError requires that the group's time is within tolerance of the right time.
func (g *testGroup) expectTimeError(tolerance time.Duration) {
	g.t.Helper()
	leader, _ := g.getRoles()
	actual := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - (testEpoch + g.now)
	if actual.Abs() > tolerance {
		g.t.Fatalf("the group's time has an error of %s, expected at most %s", actual, tolerance)
	}
}

func (g *testGroup) restartMembers(ids ...uint64) {
	for _, id := range ids {
		g.startMember(id, g.members[id-1].disk)
	}
}

func TestLargeStepOfAMajorityOfClocksIsNotFollowed(t *testing.T) {
	testCases := map[string][][]uint64{
		"no restart": nil, "one after the other": {{1}, {2}, {3}},
		"two together": {{1, 2}}, "all together": {{1, 2, 3}},
	}
	for name, restarts := range testCases {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			g.config.HasWitnesses = true
			g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError}
			g.runFor(2 * time.Second)
			for _, ids := range restarts {
				g.restartMembers(ids...)
				g.runWithWitnesses(0)
			}
			g.expectTimeError(time.Second)
			g.wallErrors = [3]time.Duration{}
			g.runFor(3 * time.Second)
			g.expectTimeError(idleInterval + 10*testStep)
		})
	}
}

func TestLastingStepOfEveryClockIsFollowedInTheEnd(t *testing.T) {
	const step = maxClockStep + time.Second
	g := startGroup(t, Config{})
	g.wallErrors = [3]time.Duration{step, step, step}
	g.runFor(clockSlewDivisor*time.Second + 3*time.Second)
	leader, _ := g.getRoles()
	lag := testEpoch + g.now + step - time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond
	if lag.Abs() > 2*idleInterval {
		t.Errorf("the group's time lags its clocks by %s, expected at most %s", lag, 2*idleInterval)
	}
}

func TestGroupThatStartsWithoutTheDateTakesItAtOnce(t *testing.T) {
	g := startGroup(t, Config{})
	g.wallErrors = [3]time.Duration{-testEpoch, -testEpoch, -testEpoch}
	g.restartMembers(1, 2, 3)
	g.runFor(5 * time.Second)
	g.wallErrors = [3]time.Duration{}
	g.runFor(3 * time.Second)
	g.expectTimeError(idleInterval + 10*testStep)
}

// The two members have restarted together. They wait for the third, which then goes down again.
func TestOneSlowClockDoesNotStopTimeWhileAMemberIsDown(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, -10 * time.Second} {
		g := startGroup(t, Config{})
		g.crashMember(g.members[2])
		g.runFor(time.Second)
		g.restartMembers(1, 2)
		g.runFor(2 * time.Second)
		g.expectAwaited(g.members[0], 3)
		g.restartMembers(3)
		g.runFor(time.Second)
		g.crashMember(g.members[2])
		g.wallErrors[0] = clockError
		g.runFor(5 * time.Second)
		g.expectTimeError(idleInterval + 10*testStep)
	}
}
