package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/test/knownissue"
)

// journal/bugs/replication/two-members-stop.md shows that the first case cannot pass, and that the others would cost another promise.
func TestKnownIssueTwoRunningMembersCommitAfterARebootOrAnExclusion(t *testing.T) {
	// Each function leaves members 1 and 2 running, and member 3 down.
	for name, injectFaults := range map[string]func(g *testGroup){
		"one reboots before the exclusion": func(g *testGroup) {
			g.crashMember(g.members[2])
			g.rebootMembers(2)
		},
		"both reboot after the exclusion": func(g *testGroup) {
			g.crashMember(g.members[2])
			g.runFor(testExclusionDelay + 2*time.Second)
			g.rebootMembers(1, 2)
		},
		"an excluded member returns as another fails": func(g *testGroup) {
			g.crashMember(g.members[1])
			g.runFor(testExclusionDelay + 2*time.Second)
			g.crashMember(g.members[2])
			g.restartMembers(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			injectFaults(g)
			knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members[:2]...))
		})
	}
}

func TestKnownIssueRollbackWithoutARecordOrAWitnessIsNoticed(t *testing.T) {
	g := startRecordingGroup(t)
	disks := []vfs.FS{g.copyDisk(g.members[0]), g.copyDisk(g.members[1]), g.copyDisk(g.members[2])}
	g.commitCommand()
	g.config.HasWitnesses = true
	for index, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), disks[index])
	}
	g.runWithWitnesses(0)
	var err error
	if m := g.members[0]; !m.core.IsFenced() {
		err = fmt.Errorf("the group serves with %d of 2 confirmed commands", len(m.state.requests))
	}
	knownissue.ExpectFailure(t, "the group serves with 1 of 2", err)
}

func TestKnownIssueStartWithEveryClockAheadKeepsTheTime(t *testing.T) {
	g := startRecordingGroup(t)
	g.wallErrors = [3]time.Duration{wrongClockError, wrongClockError, wrongClockError}
	g.restartMembers(1, 2, 3)
	g.runFor(3 * time.Second)
	leader, _ := g.getRoles()
	var err error
	if lead := time.Duration(leader.applier.GetPosition().TimeMS)*time.Millisecond - testEpoch - g.now; lead > time.Minute {
		err = fmt.Errorf("the group's time is ahead by %s", lead)
	}
	knownissue.ExpectFailure(t, "is ahead by", err)
}

func TestKnownIssueVerySlowFollowerKeepsUp(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, followers := g.getRoles()
	followers[0].applyBytesPerStep = loadBytesPerStep * 2 / 5
	g.offerLoad(leader, 12*time.Second)
	knownissue.ExpectFailure(t, "stalled or behind", followers[0].core.CheckProgress(g.getInstant()))
}
