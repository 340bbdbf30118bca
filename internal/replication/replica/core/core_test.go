package core

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCommandWaitsForItsDelayAndWindowButNotForRaft(t *testing.T) {
	testCases := []struct {
		commitDelay time.Duration
		// maxMessageCount bounds the Raft messages of one second with 1,000 commands.
		maxMessageCount int
	}{
		{commitDelay: 20 * time.Millisecond, maxMessageCount: 210},
		{commitDelay: 250 * time.Millisecond, maxMessageCount: 60},
	}
	for _, testCase := range testCases {
		t.Run(testCase.commitDelay.String(), func(t *testing.T) {
			g := startGroup(t, Config{CommitDelay: testCase.commitDelay})
			leader, _ := g.getRoles()
			messageCount := 0
			g.observe = func(message Message) bool {
				if message.Raft != nil {
					messageCount++
				}
				return true
			}
			arrivals := map[string]time.Duration{}
			for index := range 1000 {
				arrivals[fmt.Sprint(index)] = g.now
				g.requireNoError(g.submitCommand(leader, fmt.Append(nil, index), false))
				g.runFor(testStep)
			}
			if messageCount > testCase.maxMessageCount {
				t.Errorf("message count = %d, expected at most %d", messageCount, testCase.maxMessageCount)
			}
			g.runFor(time.Second)
			for _, m := range g.members {
				if len(m.state.requests) != len(arrivals) {
					t.Fatalf("a member applied %d requests, expected %d", len(m.state.requests), len(arrivals))
				}
				for _, request := range m.state.requests {
					latency := request.at - arrivals[request.payload]
					if latency < testCase.commitDelay || m == leader && latency > testCase.commitDelay+testBatchWindow {
						t.Fatalf("request %s took effect after %s, is_leader=%t", request.payload, latency, m == leader)
					}
				}
			}
		})
	}
}

func TestHighPriorityGoesFirstInItsEntry(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	for _, payload := range []string{"normal 1", "high 1", "normal 2", "high 2"} {
		g.requireNoError(g.submitCommand(leader, []byte(payload), payload[0] == 'h'))
	}
	g.runFor(100 * time.Millisecond)
	var order []string
	for _, request := range leader.state.requests {
		order = append(order, request.payload)
	}
	if expected := []string{"high 1", "high 2", "normal 1", "normal 2"}; !slices.Equal(order, expected) {
		t.Errorf("order = %q, expected %q", order, expected)
	}
}

func TestAdmissionIsBoundedByBytes(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	payload := make([]byte, 1<<20-commandOverheadBytes)
	for _, limit := range []struct {
		isHighPriority bool
		expectedCount  int
	}{{false, maxNormalPendingBytes >> 20}, {true, (maxPendingBytes - maxNormalPendingBytes) >> 20}} {
		for range limit.expectedCount {
			g.requireNoError(g.submitCommand(leader, payload, limit.isHighPriority))
		}
		if err := g.submitCommand(leader, payload, limit.isHighPriority); !errors.Is(err, ErrOverloaded) {
			t.Errorf("Submit(is_high_priority=%t) = %v, expected ErrOverloaded", limit.isHighPriority, err)
		}
	}
}

func TestLaggingLeaderRefusesOnlyNewWork(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	leader.isApplyStalled = true
	g.requireNoError(g.submitCommand(leader, nil, false))
	g.runFor(2 * maxLag)
	g.requireNoError(g.submitCommand(leader, make([]byte, minOverloadBytes), false))
	if err := g.submitCommand(leader, nil, false); !errors.Is(err, ErrOverloaded) {
		t.Errorf("Submit = %v, expected ErrOverloaded", err)
	}
	g.requireNoError(g.submitCommand(leader, nil, true))

	leader.isApplyStalled = false
	g.runFor(100 * time.Millisecond)
	g.requireNoError(g.submitCommand(leader, nil, false))
}

func TestClockStopsWithoutQuorumAndCatchesUpBeforeACommand(t *testing.T) {
	const skew, driftPPM = -2 * time.Second, 10_000
	g := startGroup(t, Config{CommitDelay: 50 * time.Millisecond, ClockSkew: skew, ClockDriftPPM: driftPPM})
	leader, followers := g.getRoles()
	followers[0].isPaused, followers[1].isPaused = true, true
	g.runFor(time.Second)
	stoppedAtMS := leader.applier.GetPosition().TimeMS
	g.runFor(20 * time.Second)
	if timeMS := leader.applier.GetPosition().TimeMS; timeMS != stoppedAtMS {
		t.Errorf("without a quorum, time_ms = %d, expected %d", timeMS, stoppedAtMS)
	}

	followers[0].isPaused, followers[1].isPaused = false, false
	g.runFor(2 * time.Second)
	leader, _ = g.getRoles()
	g.requireNoError(g.submitCommand(leader, []byte("claim"), true))
	g.runFor(time.Second)
	request := leader.state.requests[0]
	expectedMS := (testEpoch + request.at + skew).Milliseconds()
	expectedMS += (expectedMS - leader.applier.GetPosition().OriginMS) * driftPPM / 1_000_000
	if difference := request.timeMS - expectedMS; difference < -2 || difference > 0 {
		t.Errorf("time_ms = %d, expected %d", request.timeMS, expectedMS)
	}
}

func TestDelayedAnswerDoesNotWorsenClockEstimate(t *testing.T) {
	var estimate peer
	answer := func(askedAt, answeredAt, receivedAt, clockError time.Duration) time.Duration {
		estimate.observeWallTime(&pb.MemberReport{
			AskedAtNs: int64(askedAt), WallTimeNs: int64(testEpoch + answeredAt + clockError),
		}, receivedAt)
		return estimate.wallOffset - testEpoch
	}
	if actual := answer(0, time.Millisecond, 2*time.Millisecond, 0); actual != -time.Millisecond {
		t.Errorf("error of the first estimate = %s, expected -1ms", actual)
	}
	if actual := answer(time.Second, time.Second, time.Minute, 0); actual != -time.Millisecond {
		t.Errorf("error after a delayed answer = %s, expected -1ms", actual)
	}
	if actual := answer(2*time.Minute, 2*time.Minute, 2*time.Minute, time.Hour); actual != time.Hour {
		t.Errorf("offset after a step of the peer's clock = %s, expected 1h", actual)
	}
}

func TestFailoverTime(t *testing.T) {
	for name, limit := range map[string]time.Duration{
		"paused": gapFactor*idleInterval + 2*campaignStagger, "disconnected": 3 * campaignStagger,
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			leader.isPaused = true
			// A stream ends only after its last message.
			g.runFor(testStep)
			for _, follower := range followers {
				if name == "disconnected" {
					follower.core.ReportDisconnect(g.getInstant(), leader.core.config.MemberID)
				}
			}
			g.runFor(limit + 20*testStep)
			if successor, _ := g.getRoles(); !slices.Equal(successor.leadershipCalls, []bool{true}) {
				t.Errorf("OnLeadership calls = %v, expected [true]", successor.leadershipCalls)
			}
		})
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	leader.isDiskStalled = true
	g.runFor(3 * testElectionTimeout)
	if successor, _ := g.getRoles(); successor == leader {
		t.Error("the member with the stalled disk still leads")
	}
}

func TestWipedFollowerCatchesUpWithoutDisturbingClients(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 100 * time.Millisecond})
	leader, followers := g.getRoles()
	var wiped *testMember
	for index := range 200 {
		if index == 100 {
			wiped = g.startMember(followers[0].core.config.MemberID, vfs.NewMem())
		}
		g.requireNoError(g.submitCommand(leader, nil, false))
		g.runFor(testStep)
	}
	g.runFor(time.Second)
	if wiped.core.IsFenced() || len(wiped.state.requests) != 200 {
		t.Errorf("is_fenced=%t with %d requests, expected false and 200",
			wiped.core.IsFenced(), len(wiped.state.requests))
	}
	if !slices.Equal(leader.leadershipCalls, []bool{true}) {
		t.Errorf("OnLeadership calls = %v, expected [true]", leader.leadershipCalls)
	}
}

// The wiped member has heard both peers when the leader fails. It may support
// the other follower only if that one has everything that the leader had.
func TestFencedMemberSupportsOnlyACompleteLog(t *testing.T) {
	for _, isOtherComplete := range []bool{true, false} {
		t.Run(fmt.Sprint("is_other_complete=", isOtherComplete), func(t *testing.T) {
			g := startGroup(t, Config{})
			leader, followers := g.getRoles()
			leaderID, otherID := leader.core.config.MemberID, followers[1].core.config.MemberID
			g.observe = func(message Message) bool { return isOtherComplete || message.To != otherID }
			g.requireNoError(g.submitCommand(leader, []byte("committed"), false))
			g.runFor(50 * time.Millisecond)

			// From here on the leader answers the survey, and nothing else.
			g.observe = func(message Message) bool { return message.From != leaderID || message.Report != nil }
			wiped := g.startMember(followers[0].core.config.MemberID, vfs.NewMem())
			g.runFor(20 * time.Millisecond)
			leader.isPaused = true
			g.runFor(5 * time.Second)
			if wiped.core.IsFenced() == isOtherComplete {
				t.Fatalf("is_fenced = %t, expected %t", wiped.core.IsFenced(), !isOtherComplete)
			}

			leader.isPaused, g.observe = false, func(Message) bool { return true }
			g.runFor(5 * time.Second)
			if len(wiped.state.requests) != 1 {
				t.Errorf("the wiped member applied %d requests, expected 1", len(wiped.state.requests))
			}
		})
	}
}

// A leader commits an entry that is not on its own disk, and restarts without
// it. The wiped member first heard the other follower before that one had the
// entry, so an answer from before the leader's restart must not count.
func TestSurveyRestartsWhenAPeerDoes(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	leaderID := leader.core.config.MemberID
	wipedID := followers[0].core.config.MemberID
	otherID := followers[1].core.config.MemberID
	var delayed []Message
	g.observe = func(message Message) bool {
		if message.To == otherID && message.Raft.GetType() == raftpb.MsgApp {
			delayed = append(delayed, message)
			return false
		}
		return message.From != leaderID || message.Report == nil
	}
	leader.isDiskStalled = true
	g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func([]byte, error) {}}))
	g.runFor(20 * time.Millisecond)
	wiped := g.startMember(wipedID, vfs.NewMem())
	g.runFor(20 * time.Millisecond)
	followers[1].inbox = append(followers[1].inbox, delayed...)
	g.observe = func(message Message) bool { return message.To != wipedID }
	g.runFor(300 * time.Millisecond)
	if len(followers[1].state.requests) != 1 {
		t.Fatalf("the other follower applied %d requests, expected 1", len(followers[1].state.requests))
	}

	g.observe = func(message Message) bool {
		return message.Raft == nil && (message.From != otherID || message.To != wipedID)
	}
	g.startMember(leaderID, leader.disk)
	g.runFor(time.Second)
	awaited := wiped.core.GetStatus(g.getInstant()).GetAwaitedMemberIds()
	if !slices.Equal(awaited, []uint64{otherID}) {
		t.Errorf("awaited members = %v, expected [%d]", awaited, otherID)
	}
}
