package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const wrongClockError = 401 * 24 * time.Hour

// expectTimeError requires that the group's time is within tolerance of the right time.
func (g *testGroup) expectTimeError(tolerance time.Duration) {
	g.t.Helper()
	g.requireNoError(g.checkTimeError(tolerance))
}

func (g *testGroup) checkTimeError(tolerance time.Duration) error {
	g.t.Helper()
	leader, _ := g.getRoles()
	actual := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - (testEpoch + g.now)
	if actual.Abs() > tolerance {
		return fmt.Errorf("the group's time has an error of %s (%s), expected at most %s", actual.Round(time.Second), actual, tolerance)
	}
	return nil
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

func TestBriefStepOfMostClocksLeavesNoLead(t *testing.T) {
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{maxClockStep - time.Second, maxClockStep - time.Second}
	g.runFor(3 * time.Second)
	g.wallErrors = [3]time.Duration{}
	g.runFor(3 * time.Second)
	leader, _ := g.getRoles()
	if lead := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - testEpoch - g.now; lead > time.Second {
		t.Errorf("the group's time is ahead by %s after the correction", lead)
	}
}

func TestStepOfEveryClockIsFollowedAtABoundedRate(t *testing.T) {
	const duration = 20 * time.Second
	for _, step := range []time.Duration{wrongClockError, time.Minute, -time.Minute, 5 * time.Second, -5 * time.Second} {
		g := startRecordingGroup(t)
		g.wallErrors = [3]time.Duration{step, step, step}
		g.runFor(duration)
		g.expectTimeError(duration/clockSlewDivisor + idleInterval + 10*testStep)
	}
}

// Groups that followed a correction at different rates would drift apart, and refuse their common cycles.
func TestRestartDoesNotDelayACorrection(t *testing.T) {
	const step, duration = 8 * time.Hour, 2 * time.Hour
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{step, step, step}
	steppedAt := g.now
	for id := range uint64(4) {
		g.now += duration
		g.runFor(3 * time.Second)
		g.restartMembers(1+id%3, 1+(id+1)%3)
		g.runFor(3 * time.Second)
	}
	leader, _ := g.getRoles()
	gain := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - testEpoch - g.now
	if expected := (g.now - steppedAt) / clockSlewDivisor; (gain - expected).Abs() > 5*time.Second {
		t.Errorf("the group's time has gained %s, expected %s", gain, expected)
	}
}

func TestTimeAdvancesAfterAStepBackOfEveryClock(t *testing.T) {
	const step, duration = -20 * time.Second, 5 * time.Second
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{step, step, step}
	g.runFor(duration)
	g.expectTimeError(duration/clockSlewDivisor + idleInterval + 10*testStep)
}

// The first member's steady clock would otherwise form a wrong majority with the second's.
func TestRepairedClockReturnsToTheMedianAtOnce(t *testing.T) {
	g := startRecordingGroup(t)
	for index, duration := range []time.Duration{5 * time.Minute, time.Minute} {
		g.wallErrors = [3]time.Duration{}
		g.runFor(3 * time.Second)
		g.wallErrors[index] = maxClockStep - time.Second
		g.now += duration
		g.runFor(3 * time.Second)
		g.expectTimeError(idleInterval + 10*testStep)
	}
}

func TestLastingStepOfEveryClockIsFollowedInTheEnd(t *testing.T) {
	const step = maxClockStep + time.Second
	g := startGroup(t, Config{})
	g.wallErrors = [3]time.Duration{step, step, step}
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
	g.now += clockSlewDivisor * step
	g.runFor(3 * time.Second)
	leader, _ := g.getRoles()
	lag := testEpoch + g.now + step - time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond
	if lag.Abs() > 2*idleInterval {
		t.Errorf("the group's time lags its clocks by %s, expected at most %s", lag, 2*idleInterval)
	}
}

func TestGroupThatStartsWithoutTheDateTakesItAtOnce(t *testing.T) {
	g := startGroup(t, Config{})
	g.wallErrors = [3]time.Duration{-testEpoch, -testEpoch, -testEpoch}
	g.rebootMembers(1, 2, 3)
	g.runFor(5 * time.Second)
	g.wallErrors = [3]time.Duration{}
	g.runFor(3 * time.Second)
	g.expectTimeError(idleInterval + 10*testStep)
}

func TestOneSlowClockDoesNotStopTimeWhileAMemberIsDown(t *testing.T) {
	for name, errors := range map[string]struct{ atRestart, later time.Duration }{
		"at the restart": {-time.Hour, -time.Hour}, "large step": {0, -time.Hour}, "small step": {0, -10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
			g.crashMember(g.members[2])
			g.runFor(time.Second)
			g.wallErrors[0] = errors.atRestart
			g.restartMembers(1, 2)
			g.runFor(2 * time.Second)
			g.wallErrors[0] = errors.later
			g.runFor(5 * time.Second)
			g.expectTimeError(idleInterval + 10*testStep)
		})
	}
}

func TestOneStaleClockDoesNotShortenALongOutage(t *testing.T) {
	const outage = 3 * 24 * time.Hour
	g := startGroup(t, Config{})
	g.now += outage
	g.wallErrors[0] = -outage
	g.rebootMembers(1, 2, 3)
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
}

func TestWitnessesCorrectAStartBehindTheLog(t *testing.T) {
	g := startGroup(t, Config{})
	g.config.HasWitnesses = true
	g.wallErrors = [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
	g.rebootMembers(1, 2, 3)
	g.runWithWitnesses(0)
	g.expectTimeError(time.Second)
}

// usedIDMachine stores one ID for the first request, and notes at each entry whether it is still there.
type usedIDMachine struct {
	machine.StateMachine
	hasID bool
}

func (m *usedIDMachine) Apply(entry *machine.Entry, history machine.History) [][]byte {
	key := machine.NewIDKey('k', "owner", "id")
	if len(entry.Requests) > 0 {
		history.PutID(key, machine.IDRecord{Cursor: entry.Index})
	}
	_, m.hasID = history.GetID(key)
	return make([][]byte, len(entry.Requests))
}

func TestStartWithEveryClockWrongExpiresNothingEarly(t *testing.T) {
	const retention, idRetention = 10 * time.Second, 20 * time.Second
	g := startGroup(t, Config{Retention: retention, IDRetention: idRetention})
	var state *usedIDMachine
	restartGroup := func() {
		g.rebootMembers(1, 2, 3)
		for _, m := range g.members {
			state = &usedIDMachine{}
			m.applier.config.StateMachine = state
		}
		g.runFor(3 * time.Second)
	}
	expectKept := func(expectsHistory, expectsID bool, writtenAt time.Duration) {
		t.Helper()
		hasHistory := g.members[0].store.History.GetReader().GetHorizonMS() <= writtenAt.Milliseconds()
		if hasHistory != expectsHistory || state.hasID != expectsID {
			t.Fatalf("has_history=%t and has_id=%t after %s, expected %t and %t",
				hasHistory, state.hasID, testEpoch+g.now-writtenAt, expectsHistory, expectsID)
		}
	}
	g.config.MaxVersion = machine.VersionRetentionSkipsGaps
	restartGroup()
	writtenAt := testEpoch + g.now
	g.commitCommand()

	g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError, wrongClockError}
	restartGroup()
	expectKept(true, true, writtenAt)
	g.runFor(retention)
	expectKept(false, true, writtenAt)
	g.runFor(idRetention)
	expectKept(false, false, writtenAt)
	if gaps := g.members[0].applier.GetPosition().Gaps; gaps != (TimeGaps{}) {
		t.Errorf("gaps = %+v after both retentions, expected none", gaps)
	}
}

func TestOneSlowClockAfterSequentialRestartsWhileAMemberIsDown(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, -10 * time.Second} {
		g := startGroup(t, Config{MaxVersion: machine.VersionVotingRecords})
		g.crashMember(g.members[2])
		g.runFor(10 * time.Second)
		g.restartMembers(1)
		g.runFor(5 * time.Second)
		g.restartMembers(2)
		g.runFor(5 * time.Second)
		g.wallErrors[0] = clockError
		g.runFor(5 * time.Second)
		g.expectTimeError(idleInterval + 10*testStep)
	}
}

// checkTimeAfterStart returns an error if the group has adopted a wall clock that is over a minute ahead.
func (g *testGroup) checkTimeAfterStart() error {
	g.runFor(3 * time.Second)
	leader, _ := g.getRoles()
	if lead := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - testEpoch - g.now; lead > time.Minute {
		return fmt.Errorf("the group's time is ahead by %s", lead)
	}
	return nil
}

func TestStartWithEveryClockAheadKeepsTheTime(t *testing.T) {
	t.Parallel()
	for name, rebootedIDs := range map[string][]uint64{"no reboot": nil, "one reboot": {1}} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError, wrongClockError}
			g.restartMembers(1, 2, 3)
			g.rebootMembers(rebootedIDs...)
			g.requireNoError(g.checkTimeAfterStart())
		})
	}
}

func TestReorderedAnswerDoesNotInitializeTheClockFromAWrongWallClock(t *testing.T) {
	g := startGroup(t, Config{})
	m := g.startMember(3, g.members[2].disk)
	deliverAnswer := func(senderID uint64, askedAt, wallError time.Duration, isInitialized bool) {
		wallTimeNS := int64(g.getInstant().Wall + wallError)
		m.core.Receive(g.getInstant(), Message{From: senderID, To: 3, Report: &pb.MemberReport{
			IsAnswer: true, IsFenced: true, Incarnation: senderID, AskerIncarnation: m.core.fence.incarnation,
			AskedAtNs: int64(askedAt), LastTerm: m.core.last.term, LastIndex: m.core.last.index,
			WallTimeNs: wallTimeNS, MedianWallTimeNs: wallTimeNS, HasInitializedClock: isInitialized,
		}})
	}
	firstQuestionAt := g.now
	deliverAnswer(1, firstQuestionAt, time.Hour, false)
	deliverAnswer(2, firstQuestionAt, 0, false)
	g.now += testStep
	deliverAnswer(1, g.now, 0, true)
	deliverAnswer(1, firstQuestionAt, time.Hour, false)
	deliverAnswer(2, g.now, 0, false)
	if clockError := m.core.getSteadyTime() - g.getInstant().Wall; !m.core.isClockInitialized || clockError != 0 {
		t.Errorf("is_clock_initialized=%t clock_error=%s, expected true and 0", m.core.isClockInitialized, clockError)
	}
}

func TestDelayedWitnessReportLeavesNoLag(t *testing.T) {
	g := startRecordingGroup(t)
	g.config.HasWitnesses = true
	g.rebootMembers(1, 2, 3)
	g.runFor(time.Second)
	for _, m := range g.members {
		m.core.ReceiveWitnessReport(g.getInstant(), &pb.WitnessReport{SteadyTimeNs: int64(g.getInstant().Wall - time.Second)})
	}
	g.runFor(2 * time.Second)
	g.expectTimeError(idleInterval + 10*testStep)
}

// The running groups still have a lead after a backward correction of every clock.
func TestStartTakesTheLeadOnlyOfSeveralRunningGroups(t *testing.T) {
	const lead = 10 * time.Minute
	for _, isGroupTime := range []bool{false, true} {
		g := startRecordingGroup(t)
		g.config.HasWitnesses = true
		g.rebootMembers(1, 2, 3)
		g.answerWitnessQueries(&pb.WitnessReport{SteadyTimeNs: int64(testEpoch + g.now + lead), IsGroupTime: isGroupTime})
		if err := g.checkTimeAfterStart(); (err != nil) != isGroupTime {
			t.Errorf("is_group_time=%t: error=%v, expected a lead only with a group's time", isGroupTime, err)
		}
	}
}
