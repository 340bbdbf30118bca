package sim

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// groupControl is a test's handle on a group of a Cluster, and on its only member.
type groupControl struct {
	// IsDown pauses the member. Requests and queries queue up, and are answered when it resumes.
	IsDown bool
	// SkewMS is added to the Cluster's clock. A ledger restarts to adopt a change of more than maxClockStep.
	SkewMS int64

	cluster *Cluster
	member  *member
	// ledger is the group's ledger ID, or 0 for the shard.
	ledger uint32
	// appliedSkewMS is SkewMS at the last call of applyFaults.
	appliedSkewMS int64
}

func newGroupControl(cluster *Cluster, g *group, ledger uint32) groupControl {
	control := groupControl{
		cluster: cluster, member: g.members[0], ledger: ledger, SkewMS: g.config.ClockSkew.Milliseconds(),
	}
	control.appliedSkewMS = control.SkewMS
	// The route adds the commit delay in place of the Core, so that Execute can bypass it.
	inbound := &route{cluster: cluster, member: control.member, ledger: ledger, commitDelay: g.config.CommitDelay}
	g.route = inbound.sendMessage
	g.config.CommitDelay, g.config.BatchWindow, g.config.ClockDriftPPM = 0, 0, 0
	// Without peers, the heartbeats of a shorter timeout would only cost CPU time.
	g.config.ElectionTimeout = time.Minute
	return control
}

// GetTimeMS returns the group's clock at its last entry.
func (c *groupControl) GetTimeMS() int64 { return c.member.group.reference.timeMS }

func (c *groupControl) readClockMS() int64 { return c.cluster.GetNowMS() + c.SkewMS }

func (c *groupControl) setClockMS(timeMS int64) {
	g := c.member.group
	offset := time.Duration(timeMS-c.cluster.GetNowMS())*time.Millisecond - g.config.ClockSkew
	if step := offset - g.clockOffset; step.Abs() <= maxClockStep {
		g.timeShift += step
	}
	g.clockOffset = offset
}

// applyFaults passes IsDown and SkewMS to the member.
func (c *groupControl) applyFaults() {
	c.setClockMS(c.readClockMS())
	switch isPaused := c.member.pauseCount > 0; {
	case c.IsDown && !isPaused:
		c.member.pauseCount++
	case !c.IsDown && isPaused:
		c.member.endPause()
	}
}

// runUnpaused calls action and runs the events that it causes at this instant.
// What a pause has deferred stays deferred.
func (c *groupControl) runUnpaused(action func()) {
	m := c.member
	c.cluster.applyFaults()
	pauseCount := m.pauseCount
	m.pauseCount = 0
	action()
	m.world.runFor(0)
	m.pauseCount = pauseCount
}

// commitRequest commits request at this instant, in an entry with timeMS, and returns its response.
func (c *groupControl) commitRequest(timeMS int64, request machine.Request) (response []byte) {
	c.cluster.t.Helper()
	c.runUnpaused(func() {
		c.setClockMS(timeMS)
		c.member.submitCommand(request, true, func(committed []byte) { response = committed })
	})
	if response == nil {
		c.cluster.t.Fatalf("member=%s has not committed a request of caller=%d", c.member.name, request.Caller)
	}
	return response
}

// stopMember writes a snapshot, so that the next incarnation restores it instead of replaying the log, and crashes.
func (c *groupControl) stopMember() {
	if m := c.member; m.isUp {
		m.world.requireNoError(m.applier.BeginSnapshot()())
		m.stopIncarnation(false)
	}
}

// startMember advances the member's monotonic clock from timer to timer, so that its election takes no simulated time.
func (c *groupControl) startMember() {
	m := c.member
	c.runUnpaused(func() {
		m.startIncarnation()
		for m.core.GetStatus(m.readClocks()).GetRole() != pb.MemberRole_MEMBER_ROLE_LEADER {
			skipped := max(m.core.GetDeadline()-m.readClocks().Monotonic, 0)
			// The wall clock skips the same interval, and the group's time does not.
			m.monotonicOffset, m.group.timeShift = m.monotonicOffset+skipped, m.group.timeShift-skipped
			m.wakeCore()
			m.world.runFor(0)
		}
	})
}

// getStateMachine returns that of the member or, after a crash, that of the reference.
func (c *groupControl) getStateMachine() machine.StateMachine {
	if !c.member.isUp {
		return c.member.group.reference.stateMachine
	}
	return c.member.role.getStateMachine()
}

func (c *groupControl) runQuery(payload []byte) []byte {
	if !c.member.isUp {
		return c.member.group.reference.runQuery(payload)
	}
	return c.member.runQuery(machine.RoleGateway, payload)
}

// ExpireHistory discards all that the group has archived, also what unfinished cycles would retain.
func (c *groupControl) ExpireHistory() {
	r, history := c.member.group.reference, c.member.store.History
	r.history.BeginEntry(r.index, r.timeMS, r.timeMS)
	history.BeginEntry(r.index, r.timeMS, r.timeMS)
	c.member.world.requireNoError(history.EndEntry())
}
