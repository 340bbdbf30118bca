package core

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/test/knownissue"
)

// The third member stays down, so the operator lets the group continue without it.
func TestKnownIssueOneSlowClockOfTwoRebootedMembersSetsNoTime(t *testing.T) {
	checkStart := func(wallError time.Duration) error {
		g := startGroup(t, Config{MaxVersion: machine.VersionTermIDs})
		g.crashMember(g.members[2])
		g.runFor(3 * time.Second)
		g.wallErrors[0] = wallError
		g.now += time.Minute
		g.rebootMembers(1, 2)
		g.runFor(10 * time.Second)
		for _, m := range g.members[:2] {
			now := g.getInstant()
			now.Wall += g.wallErrors[m.getID()-1]
			m.core.AcceptDataLoss(now, 3)
		}
		g.runFor(5 * time.Second)
		return g.checkTimeError(modelTolerance)
	}
	require.NoError(t, checkStart(0))
	knownissue.ExpectFailure(t, "an error of -20s", checkStart(-20*time.Second))
}

// Every wall clock steps forward, which the group may follow only at its slew rate.
func TestKnownIssueRebootOfAMajorityDuringACorrectionKeepsTheTime(t *testing.T) {
	const step = 10 * time.Minute
	checkStart := func(rebootedIDs ...uint64) error {
		g := startRecordingGroup(t)
		steppedAt := g.now
		g.wallErrors = [3]time.Duration{step, step, step}
		g.runFor(time.Second)
		g.restartMembers(1, 2, 3)
		g.rebootMembers(rebootedIDs...)
		g.runFor(10 * time.Second)
		return g.checkTimeError((g.now-steppedAt)/clockSlewDivisor + modelTolerance)
	}
	require.NoError(t, checkStart(1))
	knownissue.ExpectFailure(t, "an error of 10m0s", checkStart(1, 2))
}
