package sim

import (
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

const (
	livenessSampleInterval = 100 * time.Millisecond
	// commitTimeout covers the resignation of a leader that is cut off, an election and a commit delay.
	commitTimeout = 6 * time.Second
	// maxReadyLag is the documented lag of a ready member, without its two commit delays.
	maxReadyLag = 3 * time.Second
)

// majority checks liveness during the faults. While its members are connected and none restarts, the group must commit,
// whatever has happened before, whatever happens to the other members and however often a stream is reset.
type majority struct {
	group   *group
	members []*member
	// incarnations are those of the members at the last sample.
	incarnations []int
	// The group has applied no entry after appliedIndex since appliedAt.
	appliedIndex uint64
	appliedAt    time.Duration
}

// checkMajorities samples each smallest majority of g until the last fault has ended.
func (g *group) checkMajorities() {
	for selection := range uint(1) << len(g.members) {
		if bits.OnesCount(selection) != len(g.members)/2+1 {
			continue
		}
		q := &majority{group: g}
		for index, m := range g.members {
			if selection>>index&1 == 1 {
				q.members = append(q.members, m)
			}
		}
		q.checkLiveness()
	}
}

func (q *majority) checkLiveness() {
	w := q.group.world
	if w.now < w.healedAt {
		w.scheduleEvent(livenessSampleInterval, q.checkLiveness)
	}
	var incarnations []int
	for _, m := range q.members {
		incarnations = append(incarnations, m.incarnation)
	}
	if !q.isConnected() || !slices.Equal(incarnations, q.incarnations) {
		q.incarnations, q.appliedAt = incarnations, w.now
		return
	}
	if index := q.group.reference.index; index > q.appliedIndex {
		q.appliedIndex, q.appliedAt = index, w.now
	}
	if w.now-q.appliedAt > commitTimeout {
		w.failRun("liveness", "%s are connected and have committed nothing since %s",
			formatMembers(q.members), q.appliedAt)
	}
}

// isConnected reports whether the members are unfenced or can resume, and no fault affects one or a link between two.
func (q *majority) isConnected() bool {
	for _, m := range q.members {
		if m.incarnationState == nil || !m.isCaughtUp && !q.canResume(m) || m.pauseCount > 0 || m.extraWriteLatency > 0 {
			return false
		}
	}
	isMember := func(p *process) bool {
		return slices.ContainsFunc(q.members, func(m *member) bool { return m.process == p })
	}
	return !slices.ContainsFunc(q.group.world.network.faults, func(fault *linkFault) bool {
		return slices.ContainsFunc(fault.sources, isMember) && slices.ContainsFunc(fault.destinations, isMember)
	})
}

// canResume reports whether the fenced member m has its disk, a right clock, and a record that the others know.
func (q *majority) canResume(m *member) bool {
	return m.hasServedWithRecord && q.group.damaged != m && q.group.corrupted != m &&
		!slices.ContainsFunc(q.members, func(peer *member) bool {
			return peer.wallClockError != 0 || peer != m && peer.votingRecord.PeerRecordIDs[m.id-1] != m.votingRecord.ID
		})
}

// checkReadiness requires that a member that is ready after the permitted lag has applied all that any has applied now.
func (g *group) checkReadiness() {
	w, index, appliedAt := g.world, g.reference.index, g.world.now
	if w.now < w.healedAt {
		w.scheduleEvent(livenessSampleInterval, g.checkReadiness)
	}
	w.scheduleEvent(maxReadyLag+2*g.config.CommitDelay+time.Millisecond, func() {
		for _, m := range g.members {
			if m.incarnationState == nil || m.core.CheckProgress(m.readClocks()) != nil {
				continue
			}
			if actual := m.applier.GetPosition().GetCursor(); actual < index {
				w.failRun("readiness", "%s is ready at index=%d, although a member applied index=%d at %s",
					m.name, actual, index, appliedAt)
			}
		}
	})
}

// acceptApparentLoss stands for the operator while a member of g has never served. With one lost disk, a majority is
// then empty and the group refuses, although the third log has every commit. The reference checks that it has.
// A refusal without an injected loss is a violation.
func (g *group) acceptApparentLoss() {
	if !slices.ContainsFunc(g.members, func(m *member) bool { return !m.hasServed }) {
		return
	}
	g.world.scheduleEvent(livenessSampleInterval, g.acceptApparentLoss)
	for _, m := range g.members {
		if m.incarnationState != nil && m.pauseCount == 0 &&
			strings.Contains(m.core.GetStatus(m.readClocks()).GetDataLoss(), "members have no log") {
			g.checkApparentLoss(m)
			m.driveCore(func(now core.Instant) { m.core.AcceptDataLoss(now) })
		}
	}
}

// checkApparentLoss requires that a damaged disk and the members that have never served form a majority.
func (g *group) checkApparentLoss(reporter *member) {
	intact := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool {
		return !m.hasServed || m == g.damaged || m == g.corrupted
	})
	if g.damaged == nil && g.corrupted == nil || 2*len(intact) > len(g.members) {
		g.world.failRun("liveness", "%s reports an empty majority that no fault explains; intact_members=%s",
			reporter.name, formatMembers(intact))
	}
	g.world.statistics["apparent losses accepted"]++
}
