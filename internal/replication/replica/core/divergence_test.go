package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (g *testGroup) checkLogMatching() (err error) {
	for _, m := range g.members {
		err = errors.Join(err, m.core.CheckLogMatching())
	}
	return err
}

// The log of member 3 is shorter than the others, as long, or longer. Either history can then be discarded.
func TestDivergedLogsWithEqualTermsAreDetected(t *testing.T) {
	for _, lostDuration := range []time.Duration{0, time.Second, checkpointInterval * idleInterval} {
		for _, discardedIDs := range [][]uint64{{3}, {1, 2}} {
			t.Run(fmt.Sprint(lostDuration, discardedIDs), func(t *testing.T) {
				g := startRecordingGroup(t)
				disks := g.copyDisks()
				g.rebootOnDisks(g.listDisks())
				g.runFor(lostDuration)
				holderDisk := g.copyDisk(g.members[2])
				g.rebootOnDisks(disks)
				g.runFor(time.Second)
				g.members[2].disk = holderDisk
				g.restartAfterLostCommit(1, 2, 3)
				if err := g.checkLogMatching(); !errors.Is(err, ErrDivergedLogs) {
					t.Fatalf("CheckLogMatching = %v, expected ErrDivergedLogs", err)
				}
				for _, id := range discardedIDs {
					g.members[id-1].disk = vfs.NewMem()
				}
				g.restartAfterLostCommit(discardedIDs...)
				g.requireNoError(g.checkLogMatching())
				g.acceptLossOn(g.members...)
				g.runFor(2 * checkpointInterval * idleInterval)
				g.expectNoFailure(g.members...)
			})
		}
	}
}

func TestPrefixOfALogHasNotDiverged(t *testing.T) {
	g := startRecordingGroup(t)
	prefixDisk := g.copyDisk(g.members[2])
	g.commitCommand()
	g.members[2].disk = prefixDisk
	g.restartAfterLostCommit(1, 2, 3)
	g.expectDataLoss(ErrLostCommit.Error(), g.members...)
}

func TestFenceLiftsAfterAnAcceptanceOnlyWithATimedEntry(t *testing.T) {
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	// A witness reports this time at every start.
	g.config.Committed = CommitBound{TimeMS: g.getAppliedCommit().TimeMs}
	g.rebootOnDisks(disks)
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	for deadline := g.now + 2*time.Second; g.members[0].core.IsFenced() && g.now < deadline; {
		g.runFor(testStep)
	}
	if timeMS := g.members[0].core.applied.TimeMS; timeMS < g.config.Committed.TimeMS {
		t.Fatalf("member 1 has time_ms=%d, expected at least the witnessed time_ms=%d", timeMS, g.config.Committed.TimeMS)
	}
	g.restartMembers(1, 2, 3)
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
}
