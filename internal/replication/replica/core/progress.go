package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxProgressAge is the time, beyond two commit delays, by which a ready member may trail its leader. It includes the
// interval between two questions.
const maxProgressAge = 3 * time.Second

// maxWriteStall is the time for which a ready member may finish none of its log writes.
const maxWriteStall = time.Second

// progressMark is the position of an entry that a leader had not proposed yet at the member's monotonic time at. If
// that entry commits, it follows all that was committed by then, even if the leader had been deposed.
type progressMark struct {
	logPosition
	at time.Duration
}

// progress measures how far the member trails its leader. That it applies entries proves nothing: they may be a
// backlog, or have waited in a socket while the process was paused.
type progress struct {
	// marks are those that the member has not applied yet.
	marks []progressMark
	// currentAt is the time of the last mark that the member has applied.
	currentAt time.Duration
	// resumedAt is the start of the member, or the end of its last pause. Earlier marks do not count.
	resumedAt  time.Duration
	advancedAt time.Duration
	// pendingWriteCount writes are not durable yet. None has finished since writeProgressAt.
	pendingWriteCount int
	writeProgressAt   time.Duration
}

// countWrites takes a positive count for writes that begin, and a negative one for writes that have finished.
func (p *progress) countWrites(now time.Duration, count int) {
	if p.pendingWriteCount == 0 || count < 0 {
		p.writeProgressAt = now
	}
	p.pendingWriteCount += count
}

// getWriteWait returns the time for which writes have been pending without progress.
func (p *progress) getWriteWait(now time.Duration) time.Duration {
	if p.pendingWriteCount == 0 {
		return 0
	}
	return now - p.writeProgressAt
}

func newProgress(now time.Duration) progress {
	return progress{currentAt: now - 1, resumedAt: now, advancedAt: now}
}

// getProgressLimit allows one commit delay for a new leader to apply its log, and one for its first entry.
func (c *Core) getProgressLimit() time.Duration { return 2*c.getCommitDelay() + maxProgressAge }

// wasPaused reports a gap between calls of Advance in which the others may have gone on without the member.
func (c *Core) wasPaused() bool {
	return c.now.Monotonic-c.progress.advancedAt > c.getElectionTimeout()
}

// addProgressMark takes the last index that the leader of the member's term had at or after the time at.
func (c *Core) addProgressMark(lastIndex uint64, at time.Duration) {
	next := logPosition{term: c.hardState.GetTerm(), index: lastIndex + 1}
	c.progress.marks = append(c.progress.marks, progressMark{next, at})
}

// observeLeaderLog takes the time of the question, which precedes that of the answer however long either was delayed.
// A fenced sender may have restarted without the log that it had as the leader.
func (c *Core) observeLeaderLog(sender *peer, answer *pb.MemberReport) {
	if sender.id == c.state.Lead && answer.GetTerm() == c.hardState.GetTerm() && !answer.GetIsFenced() {
		c.addProgressMark(answer.GetLastIndex(), time.Duration(answer.GetAskedAtNs()))
	}
}

func (c *Core) observeOwnLog() {
	if c.state.RaftState == raft.StateLeader {
		c.addProgressMark(c.last.index, c.now.Monotonic)
	}
}

func (c *Core) updateProgress() {
	p := &c.progress
	if c.wasPaused() {
		p.resumedAt = c.now.Monotonic
	}
	p.advancedAt = c.now.Monotonic
	earliest := max(p.resumedAt, c.now.Monotonic-c.getProgressLimit())
	p.marks = slices.DeleteFunc(p.marks, func(mark progressMark) bool {
		isReached := mark.index <= c.applied.Index
		if isReached && mark.term == c.applied.Term {
			p.currentAt = max(p.currentAt, mark.at)
		}
		return isReached || mark.at < earliest
	})
	c.liftFenceIfCaughtUp()
}

// needsProgressMark reports whether the member must ask its leader before the next periodic question. It allows
// fencedQuestionInterval for the answer to the last one, which would otherwise be repeated each time.
func (c *Core) needsProgressMark() bool {
	p := &c.progress
	return c.state.Lead != raft.None && len(p.marks) == 0 &&
		p.currentAt < max(p.resumedAt, c.now.Monotonic-unfencedQuestionInterval-fencedQuestionInterval)
}

// CheckProgress returns nil if the member has recently applied all that its group had committed, and has not been
// paused since. It applies only entries that are durable on its own disk.
func (c *Core) CheckProgress(now Instant) error {
	c.now = now
	p := &c.progress
	age, limit := now.Monotonic-p.currentAt, c.getProgressLimit()
	switch {
	case c.wasPaused() || p.currentAt < p.resumedAt:
		return errors.New("stalled or behind: it has not caught up with its group since its start or a pause")
	case p.getWriteWait(now.Monotonic) > maxWriteStall:
		return fmt.Errorf("stalled or behind: a log write has taken %s, expected at most %s",
			p.getWriteWait(now.Monotonic).Round(100*time.Millisecond), maxWriteStall)
	case age > limit:
		return fmt.Errorf("stalled or behind: it last caught up with its group %s ago, expected at most %s",
			age.Round(100*time.Millisecond), limit)
	default:
		return nil
	}
}
