package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// testArchive accepts every append. Package logarchive and the simulation test the real one.
type testArchive struct {
	id      uint32
	latency time.Duration
	// A paused archive delivers its responses when the pause ends.
	isPaused  bool
	committed *pb.ArchivePosition
	pending   []delayedResponse
}

type delayedResponse struct {
	receiver *testMember
	dueAt    time.Duration
	response *pb.ArchiveResponse
}

func (a *testArchive) exchangeMessages(now Instant, m *testMember, requests []*pb.ArchiveRequest) {
	for _, request := range requests {
		if request.Committed.GetIndex() > a.committed.GetIndex() {
			a.committed = request.Committed
		}
		a.pending = append(a.pending, delayedResponse{m, now.Monotonic + a.latency, &pb.ArchiveResponse{
			Term: request.Term, Sequence: request.Sequence, IsAppended: request.Entries != nil, IsComplete: true,
			IsAttached: true, Committed: a.committed, LeaseToken: &pb.ArchiveLeaseToken{IssuedAtNs: int64(now.Monotonic), ArchiveId: a.id},
		}})
	}
	a.pending = slices.DeleteFunc(a.pending, func(delayed delayedResponse) bool {
		isDue := delayed.receiver == m && !a.isPaused && delayed.dueAt <= now.Monotonic
		if isDue {
			m.core.ReceiveArchiveResponse(now, delayed.response)
		}
		return isDue
	})
}

// measureCommand returns the time until any member has applied a new command.
func (g *testGroup) measureCommand() time.Duration {
	g.t.Helper()
	leader, _ := g.getRoles()
	startTime, count := g.now, len(leader.state.requests)
	g.requireNoError(g.submitCommand(leader, []byte("command"), false))
	for !slices.ContainsFunc(g.members, func(m *testMember) bool { return len(m.state.requests) > count }) {
		if g.runFor(testStep); g.now-startTime > 10*time.Second {
			g.t.Fatal("no member has applied the command after 10s")
		}
	}
	elapsed := g.now - startTime
	for len(leader.state.requests) == count {
		g.runFor(testStep)
	}
	return elapsed
}

func (g *testGroup) requireAttachment(expected bool) {
	g.t.Helper()
	leader, _ := g.getRoles()
	if status := leader.core.GetStatus(g.getInstant()).Archive; (status.DetachmentReason == "") != expected {
		g.t.Fatalf("the leader has archive status %v, expected is_attached=%t", status, expected)
	}
}

func TestArchiveWriteOverlapsTheRaftRoundAndTheCommitDelay(t *testing.T) {
	t.Parallel()
	const latency, tolerance = 250 * time.Millisecond, testBatchWindow + 3*testStep
	for commitDelay, expected := range map[time.Duration]time.Duration{0: latency, time.Second: time.Second} {
		g := startGroup(t, Config{HasArchive: true, CommitDelay: commitDelay})
		g.runFor(2 * time.Second)
		g.archive.latency = latency
		// The followers' disks take most of the archive's latency.
		_, followers := g.getRoles()
		leader, _ := g.getRoles()
		startTime := g.now
		g.requireNoError(g.submitCommand(leader, []byte("command"), false))
		followers[0].isDiskStalled, followers[1].isDiskStalled = true, true
		g.runFor(latency / 2)
		followers[0].isDiskStalled, followers[1].isDiskStalled = false, false
		g.runFor(2 * time.Second)
		for _, m := range g.members {
			if elapsed := m.state.requests[0].at - startTime; elapsed < expected || m == leader && elapsed > expected+tolerance {
				t.Errorf("commit_delay=%s: member %d applied the command after %s, expected %s", commitDelay, m.getID(), elapsed, expected)
			}
		}
	}
}

func TestSilentArchiveStallsEveryMemberForOneLease(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{HasArchive: true})
	g.requireAttachment(true)
	g.archive.isPaused = true
	if elapsed := g.measureCommand(); elapsed < ArchiveLeaseDuration-idleInterval || elapsed > ArchiveLeaseDuration+2*testBatchWindow {
		t.Errorf("the first command took %s, expected about %s", elapsed, ArchiveLeaseDuration)
	}
	g.runFor(time.Second)
	if elapsed := g.measureCommand(); elapsed > 2*testBatchWindow {
		t.Errorf("a command of the detached group took %s, expected at most %s", elapsed, 2*testBatchWindow)
	}
	g.requireAttachment(false)
	leader, _ := g.getRoles()
	if lagMS, count := leader.core.GetStatus(g.getInstant()).Archive.LagMs, leader.core.GetArchiveDetachmentCount(); lagMS < 1800 || count != 1 {
		t.Errorf("lag_ms=%d and detachment_count=%d, expected at least 1800 and 1", lagMS, count)
	}
	g.archive.isPaused = false
	g.runFor(time.Second)
	g.requireAttachment(true)
}

func TestStoppingArchiveStallsNothing(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{HasArchive: true})
	g.archive.isPaused = true
	leader, _ := g.getRoles()
	leader.core.ReceiveArchiveResponse(g.getInstant(), &pb.ArchiveResponse{IsStopping: true})
	if elapsed := g.measureCommand(); elapsed > 2*testBatchWindow {
		t.Errorf("the command took %s, expected at most %s", elapsed, 2*testBatchWindow)
	}
}

func TestSlowArchiveDoesNotThrottleTheGroup(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{HasArchive: true})
	g.archive.latency = maxArchiveLatency + 50*time.Millisecond
	for range 10 {
		g.measureCommand()
	}
	if elapsed := g.measureCommand(); elapsed > 2*testBatchWindow {
		t.Errorf("a command took %s, expected at most %s", elapsed, 2*testBatchWindow)
	}
	g.requireAttachment(false)
}

func TestErraticArchiveCausesABackoff(t *testing.T) {
	t.Parallel()
	const pauseCount, pauseDuration, runDuration = 100, 700 * time.Millisecond, 250 * time.Millisecond
	g := startGroup(t, Config{HasArchive: true})
	leader, _ := g.getRoles()
	stallCount := 0
	for range pauseCount {
		g.archive.isPaused = true
		count := len(leader.state.requests)
		g.requireNoError(g.submitCommand(leader, []byte("command"), false))
		if g.runFor(pauseDuration); len(leader.state.requests) == count {
			stallCount++
		}
		g.archive.isPaused = false
		g.runFor(runDuration)
	}
	if stallCount < 5 || stallCount > pauseCount/3 {
		t.Errorf("%d of %d pauses stalled the group, expected 5 to %d", stallCount, pauseCount, pauseCount/3)
	}
	g.runFor(toleratedArchiveBackoff)
	g.requireAttachment(true)
}

func TestNewLeaderWaitsOnlyForARecentLease(t *testing.T) {
	t.Parallel()
	for _, wasAttached := range []bool{true, false} {
		g := startGroup(t, Config{HasArchive: true})
		if g.archive.isPaused = true; !wasAttached {
			g.runFor(2 * ArchiveLeaseDuration)
		}
		leader, _ := g.getRoles()
		leader.core.Resign(g.getInstant())
		g.runFor(20 * testStep)
		minimum, maximum := ArchiveLeaseDuration-2*idleInterval, ArchiveLeaseDuration+idleInterval
		if !wasAttached {
			minimum, maximum = 0, maxArchiveLatency+2*testBatchWindow
		}
		if elapsed := g.measureCommand(); elapsed < minimum || elapsed > maximum {
			t.Errorf("was_attached=%t: the new leader's command took %s, expected %s to %s", wasAttached, elapsed, minimum, maximum)
		}
	}
}

func TestAnotherArchiveReleasesNothingDuringTheLease(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"same leader", "next leader", "restart"} {
		g := startGroup(t, Config{HasArchive: true, MemberCount: map[string]int{"restart": 1}[change]})
		g.archive.id = 1
		g.runFor(2 * time.Second)
		changedAt := g.now
		g.archive = &testArchive{id: 2, committed: g.archive.committed}
		for _, m := range g.members {
			m.core.ChangeArchive(g.getInstant())
		}
		switch leader, _ := g.getRoles(); change {
		case "next leader":
			leader.core.Resign(g.getInstant())
		case "restart":
			g.startMember(1, leader.disk)
		}
		g.runFor(ArchiveLeaseDuration / 2)
		g.measureCommand()
		if elapsed, minimum := g.now-changedAt, ArchiveLeaseDuration-2*idleInterval; elapsed < minimum {
			t.Errorf("%s: a command was applied %s after the change, expected at least %s", change, elapsed, minimum)
		}
		g.runFor(time.Second)
		g.requireAttachment(true)
	}
}

func TestArchiveWithAnotherHistoryRevealsALoss(t *testing.T) {
	t.Parallel()
	for _, isDeposed := range []bool{false, true} {
		g := startGroup(t, Config{HasArchive: true})
		g.allowsFailures = true
		leader, _ := g.getRoles()
		// A deposed leader may lack a commit of its successor.
		g.observe = func(message Message) bool { return !isDeposed || message.From != leader.getID() }
		status := leader.core.GetStatus(g.getInstant())
		g.archive.committed = &pb.ArchivePosition{Index: status.LastIndex + 1000, Term: status.Term}
		leader.core.ReportArchiveFailure(g.getInstant())
		g.runFor(500 * time.Millisecond)
		if errors.Is(leader.err, ErrLostCommit) == isDeposed {
			t.Errorf("is_deposed=%t: the leader has err=%v", isDeposed, leader.err)
		}
	}
}

func TestLeaderKeepsTheLogThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	g := startGroup(t, Config{HasArchive: true})
	g.archive.isPaused = true
	expected := g.archive.committed.Index
	g.runFor(5 * time.Second)
	leader, _ := g.getRoles()
	if actual := leader.core.GetCompactionIndex(g.getInstant(), leader.applier.GetPosition().Index); actual != expected {
		t.Errorf("GetCompactionIndex = %d, expected %d", actual, expected)
	}
}
