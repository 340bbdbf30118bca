package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bug-gap-before-accepted-loss.md.
func TestKnownIssueMemberWithALostCommitMarkerRejoinsAfterAnAcceptedLoss(t *testing.T) {
	g, _ := startRolledBackGroup(t)
	g.restartAfterLostCommit(1, 2, 3)
	oldDisk := g.copyDisk(g.members[2])
	g.acceptLossOn(g.members...)
	g.restartMembers(1, 2, 3)
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)

	g.members[2].disk = oldDisk
	g.restartAfterLostCommit(3)
	g.runFor(30 * time.Second)
	g.expectNoFailure(g.members[:2]...)
	err := g.members[2].err
	if err == nil && g.members[2].core.IsFenced() {
		err = errors.New("member 3 has fenced=true after 30 s, expected false")
	}
	knownissue.ExpectFailure(t, "fenced=true", err)
}

// checkSecondLossIsDetected loses a commit just after an accepted loss. A witness reports that commit after
// electionCount restarts of the group.
func checkSecondLossIsDetected(t *testing.T, electionCount uint64) error {
	g, _ := startGroupAfterAcceptedLoss(t)
	disks := g.copyDisks()
	g.commitCommand()
	lost := g.getAppliedCommit()
	g.allowsFailures = true
	g.rebootOnDisks(disks)
	gap := g.members[0].core.GetRestartGap(g.getInstant())
	for range electionCount {
		g.restartMembers(1, 2, 3)
		g.runFor(time.Second)
	}
	g.expectNoFailure(g.members...)
	asker := g.members[0]
	asker.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{SavedCommit: lost, EarlierTimeMs: lost.TimeMs})
	g.runFor(2 * time.Second)
	if !errors.Is(asker.err, ErrLostCommit) {
		return fmt.Errorf("the group serves without commit %v in term=%d after gap %v, expected ErrLostCommit",
			lost, asker.core.hardState.GetTerm(), gap)
	}
	return nil
}

// See journal/bug-gap-before-accepted-loss.md.
func TestKnownIssueSecondLossIsDetectedAfterTenElections(t *testing.T) {
	if err := checkSecondLossIsDetected(t, 3); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "the group serves without commit", checkSecondLossIsDetected(t, 10))
}
