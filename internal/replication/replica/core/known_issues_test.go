package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

// checkCommit returns an error unless one of members commits a command within ten seconds.
func (g *testGroup) checkCommit(members ...*testMember) error {
	isCommitted := false
	command := Command{Done: func(_ []byte, err error) { isCommitted = isCommitted || err == nil }}
	for range 10 {
		for _, m := range members {
			// A member that does not lead refuses the command.
			_ = m.core.Submit(g.getInstant(), command)
		}
		g.runFor(time.Second)
	}
	if !isCommitted {
		return errors.New("two connected members with intact disks have committed nothing")
	}
	return nil
}

func TestKnownIssueTwoRunningMembersCommit(t *testing.T) {
	// Each function leaves members 1 and 2 running, and member 3 down.
	for name, injectFaults := range map[string]func(g *testGroup){
		"one restarts before the exclusion": func(g *testGroup) {
			g.crashMember(g.members[2])
			g.restartMembers(2)
		},
		"both machines reboot after the exclusion": func(g *testGroup) {
			g.crashMember(g.members[2])
			g.runFor(2 * time.Second)
			g.members[0].mark, g.members[1].mark = ExclusionMark{}, ExclusionMark{}
			g.restartMembers(1, 2)
		},
		"an excluded member returns as another fails": func(g *testGroup) {
			g.crashMember(g.members[1])
			g.runFor(2 * time.Second)
			g.crashMember(g.members[2])
			g.restartMembers(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			g.requireNoError(g.checkCommit(g.members...))
			injectFaults(g)
			knownissue.ExpectFailure(t, "have committed nothing", g.checkCommit(g.members[:2]...))
		})
	}
}

func TestKnownIssueVerySlowFollowerKeepsUp(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, followers := g.getRoles()
	followers[0].applyBytesPerStep = loadBytesPerStep * 2 / 5
	g.offerLoad(leader, 12*time.Second)
	knownissue.ExpectFailure(t, "stalled or behind", followers[0].core.CheckProgress(g.getInstant()))
}

func TestKnownIssueMemberWithAHungDiskIsNotReady(t *testing.T) {
	const hangDuration = 1500 * time.Millisecond
	g := startGroup(t, Config{})
	_, followers := g.getRoles()
	followers[0].isDiskStalled = true
	g.runFor(hangDuration)
	var err error
	if g.isReady(followers[0]) {
		err = fmt.Errorf("the member is ready %s after its disk has hung", hangDuration)
	}
	knownissue.ExpectFailure(t, "the member is ready", err)
}
