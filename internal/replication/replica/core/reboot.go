package core

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// After the reboot of a majority, neither the group's disks nor its clocks can be checked against a running replica.

// timeSourceTimeout is the machine's uptime from which a start no longer waits for a correction of the wall clocks.
const timeSourceTimeout = 2 * time.Minute

// startDelay is the reason why a first survey that has all its answers, and shows no loss, is not complete.
type startDelay uint8

const (
	noStartDelay startDelay = iota
	delayForArchive
	delayForTimeSource
)

// delayStart reports whether the first survey must wait for the log archive or for a correction of the wall clocks.
func (c *Core) delayStart() bool {
	switch {
	case c.fence.requiredTerm != 0 || c.loss.isAccepted:
	case c.loss.isArchiveSilent && c.isInUnverifiedMajority():
		// A running group continues without its archive, but one that may have old disks has no other evidence of them.
		c.fence.startDelay = delayForArchive
		c.requestNextWitnessReport()
	case c.loss.isClockReportPending:
		// The survey would ignore the evidence of a report that arrives after its end.
		c.fence.startDelay = delayForTimeSource
	case c.hasUnconfirmedTimeGap():
		c.fence.startDelay = delayForTimeSource
		// The witnesses' clocks are being corrected too.
		if c.config.HasWitnesses {
			c.loss.isClockReportPending = true
			c.requestNextWitnessReport()
		}
	}
	return c.fence.startDelay != noStartDelay
}

// AwaitsArchive returns pb.MemberStatus.AwaitsArchive. The replica then requests one witness report after another.
func (c *Core) AwaitsArchive() bool { return c.fence.startDelay == delayForArchive }

// AwaitsTimeSource returns pb.MemberStatus.AwaitsTimeSource. The replica then requests one witness report after another.
func (c *Core) AwaitsTimeSource() bool { return c.fence.startDelay == delayForTimeSource }

// lacksRecordedLog reports whether no run since the machine's boot has completed a survey or acknowledged an entry.
func (c *Core) lacksRecordedLog() bool {
	return c.config.VotingRecord == nil || c.config.VotingRecord.LogTerm == 0
}

// MayBeRolledBack reports whether only a witness can show that the group's disks are old: a majority is fenced, and this
// replica has a log but no voting record of an earlier run.
func (c *Core) MayBeRolledBack() bool {
	return c.HasLog() && c.isMajorityFenced() && c.lacksRecordedLog()
}

// isInUnverifiedMajority reports whether this rebooted replica, and the peers that are silent or have not verified their
// logs, are a majority. All other replicas may then lack a commit.
func (c *Core) isInUnverifiedMajority() bool {
	if c.fence.requiredTerm != 0 || !c.lacksRecordedLog() || c.getSurveyedTimeMS() == 0 {
		return false
	}
	return c.isQuorumWith(c.selectPeers(func(other *peer) bool {
		return other.answer == nil || getAnsweredLogState(other.answer) != pb.LogState_LOG_STATE_VERIFIED
	}))
}

// hasUnconfirmedTimeGap reports whether the group would adopt a gap in its time from wall clocks that their time source
// may be about to correct. A hardware clock that is hours ahead is the usual cause.
func (c *Core) hasUnconfirmedTimeGap() bool {
	isUnsynchronized, loggedTimeMS := c.config.IsClockUnsynchronized, c.getSurveyedTimeMS()
	if isUnsynchronized == nil || loggedTimeMS == 0 || c.hasSteadyPeer() {
		return false
	}
	// A peer's machine may have booted much later.
	pending := c.selectPeers(func(other *peer) bool { return other.answer.GetIsTimeSourcePending() })
	if c.now.Monotonic-c.config.BootedAt >= timeSourceTimeout && pending == 0 {
		return false
	}
	startTime := c.chooseStartTime()
	return machine.GetTimeGapMS(loggedTimeMS, c.convertToGroupTimeMS(startTime)) > 0 &&
		((startTime-c.now.Wall).Abs() > maxClockStep || isUnsynchronized())
}

// IsTimeSourcePending reports whether a machine with uptime has yet to get its first correction of the wall clock.
// isUnsynchronized is Config.IsClockUnsynchronized.
func IsTimeSourcePending(uptime time.Duration, isUnsynchronized func() bool) bool {
	return isUnsynchronized != nil && uptime < timeSourceTimeout && isUnsynchronized()
}
