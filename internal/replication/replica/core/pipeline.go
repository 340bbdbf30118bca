package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// hold is the earliest time at which this member may apply an entry.
type hold struct {
	index uint64
	dueAt time.Duration
}

// pipeline keeps committed entries until their commit delay has passed and the log archive has them.
type pipeline struct {
	// holds is in index order, and covers the entries appended since the start.
	holds []hold
	// earliestDueAt stands in for the holds of the entries that were on disk.
	earliestDueAt time.Duration
	committed     []*raftpb.Entry
	// receivedIndex is that of the last entry that Raft has added to committed.
	receivedIndex uint64
	// leaderApplied is the greatest argument of ObserveLeaderApplied.
	leaderApplied logPosition
}

// ObserveLeaderApplied reports an entry that a leader has applied. Its commit delay has passed, and so has that of each
// earlier one, so a follower with a waiting read applies them as soon as it knows that they are committed.
func (c *Core) ObserveLeaderApplied(term, index uint64) {
	if known := &c.pipeline.leaderApplied; term > known.term || term == known.term && index > known.index {
		*known = logPosition{term: term, index: index}
	}
}

// holdEntries records when newly appended entries fall due. A follower does not
// know when their commands arrived, and waits a whole delay from now.
func (c *Core) holdEntries(entries []*raftpb.Entry) {
	p := &c.pipeline
	for len(p.holds) > 0 && p.holds[len(p.holds)-1].index >= entries[0].GetIndex() {
		p.holds = p.holds[:len(p.holds)-1]
	}
	for _, entry := range entries {
		dueAt := c.now.Monotonic
		if len(entry.GetData()) > 0 {
			dueAt += c.getCommitDelay()
		}
		p.holds = append(p.holds, hold{index: entry.GetIndex(), dueAt: dueAt})
	}
}

// getNextCommitted returns when the first committed entry falls due, and its
// batch if this member proposed it.
func (c *Core) getNextCommitted() (dueAt time.Duration, own *batch) {
	p := &c.pipeline
	if len(p.committed) == 0 {
		return never, nil
	}
	position := logPosition{term: p.committed[0].GetTerm(), index: p.committed[0].GetIndex()}
	for len(p.holds) > 0 && p.holds[0].index < position.index {
		p.holds = p.holds[1:]
	}
	switch proposed := c.batcher.proposed; {
	case len(proposed) > 0 && proposed[0].position == position:
		dueAt, own = c.getDueAt(proposed[0]), proposed[0]
	case position.index <= p.leaderApplied.index && position.term <= p.leaderApplied.term:
		// The entry is due.
	case len(p.holds) > 0 && p.holds[0].index == position.index:
		dueAt = p.holds[0].dueAt
	default:
		dueAt = p.earliestDueAt
	}
	return max(dueAt, c.lease.getReleaseTime(position.index)), own
}

// getReleaseDeadline sets no timer on a follower that has caught up: nobody
// waits for it, and the leader's next message releases what is due by then.
func (c *Core) getReleaseDeadline() time.Duration {
	if !c.leadership.isLeading && !c.IsFenced() {
		return never
	}
	dueAt, _ := c.getNextCommitted()
	return dueAt
}

// releaseEntries turns the committed entries that are due into tasks.
func (c *Core) releaseEntries() {
	for {
		dueAt, own := c.getNextCommitted()
		if c.now.Monotonic < dueAt {
			return
		}
		var requests []*pb.LoggedRequest
		if own != nil {
			requests = own.requests
		}
		task := newApplyTask(popFront(&c.pipeline.committed), requests)
		c.backlog.observeRelease(c.now.Monotonic, task.entry)
		c.voting.observeRelease(task.entry)
		c.observeRestartGap(task.entry)
		c.lease.releaseIndex = max(c.lease.releaseIndex, task.entry.GetIndex())
		if own != nil {
			task.commands = own.commands
			c.batcher.released = append(c.batcher.released, popFront(&c.batcher.proposed))
		}
		c.output.Tasks = append(c.output.Tasks, task)

		l := &c.leadership
		if !l.isReady && own != nil {
			l.isReady = true
			c.output.Tasks = append(c.output.Tasks, Task{kind: taskGainLeadership})
		}
	}
}

// FinishTasks reports that the Applier has run tasks, and has reached applied.
func (c *Core) FinishTasks(now Instant, tasks []Task, applied Position) {
	c.now = now
	var entries []*raftpb.Entry
	for _, task := range tasks {
		if task.kind == taskApply {
			entries = append(entries, task.entry)
		}
	}
	if len(entries) == 0 {
		return
	}
	c.stepRaft(&raftpb.Message{
		Type:    raftpb.MsgStorageApplyResp.Enum(),
		From:    new(raft.LocalApplyThread),
		To:      new(c.config.MemberID),
		Entries: entries,
	})
	b := &c.batcher
	for len(b.released) > 0 && b.released[0].position.index <= entries[len(entries)-1].GetIndex() {
		b.costs.removeCommands(now.Monotonic, popFront(&b.released).commands)
	}
	c.backlog.observeApplied(now.Monotonic, entries)
	c.applied = applied
	c.recordCheckpoint(applied.Checkpoint)
	c.liftFenceIfCaughtUp()
	c.compareWitnessedTerms()
}
