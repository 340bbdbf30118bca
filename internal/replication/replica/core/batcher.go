package core

import (
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// idleInterval is the longest interval between entries, and so the
	// resolution of the group's clock without traffic.
	idleInterval = 200 * time.Millisecond
	// maxProposalWait bounds how long sealed batches wait to share a Raft round.
	maxProposalWait = 100 * time.Millisecond
	// A lag below minMergingLag is usual on a busy machine, and a longer batch window would only add to it.
	minMergingLag = 100 * time.Millisecond
	// A batch that has reached maxBatchBytes takes no further command.
	maxBatchBytes = 1 << 20

	// commandOverheadBytes makes the byte limits bound the number of commands too.
	commandOverheadBytes = 128
	// maxPendingBytes bounds the unanswered commands. The part above
	// maxNormalPendingBytes is kept for those of high priority.
	maxPendingBytes       = 64 << 20
	maxNormalPendingBytes = 32 << 20
	// New work is also refused while the oldest unanswered batch is maxLag
	// overdue, which bounds the queue that a high-priority command waits in. That
	// covers the burst after a failover, which a refusal would delay far longer. A
	// lag that lasts for burstDuration is an overload, and is held to maxOverloadLag.
	// If the unanswered commands are below minOverloadBytes and take under maxLag to
	// apply, the cause of a lag is a stall, and refusing would not help.
	maxLag           = time.Second
	maxOverloadLag   = 250 * time.Millisecond
	burstDuration    = 3 * time.Second
	minOverloadBytes = 512 << 10
)

// batch is the commands of one entry. It takes the commands that arrive until
// sealedAt, and falls due one commit delay later.
type batch struct {
	sealedAt time.Duration
	commands []Command
	bytes    int
	// position and requests are those of the batch's entry, once it is proposed.
	position logPosition
	requests []*pb.LoggedRequest
}

// batcher holds a leader's batches from admission to completion.
//
// Replication overlaps the commit delay: a batch is proposed while it waits,
// together with the other sealed batches, and its entry is applied when it falls
// due. So a command waits for its delay and its batch window, but not for Raft,
// and a long delay needs few Raft rounds. See journal/decisions/replication.md.
type batcher struct {
	// A batch moves through these queues, each of which is in log order.
	unproposed, proposed, released []*batch

	lastSealedAt time.Duration
	costs        applyCosts
	// onTimeAt is the last time at which the lag was well below maxOverloadLag.
	onTimeAt time.Duration
	// version is the last result of GetLoggedVersion.
	version uint8
}

// Submit admits command or returns ErrNotLeader or ErrOverloaded.
func (c *Core) Submit(now Instant, command Command) error {
	c.now = now
	if !c.leadership.isLeading {
		return ErrNotLeader
	}
	b := &c.batcher
	pendingBytes := b.costs.total.pendingBytes + command.countBytes()
	if pendingBytes > maxPendingBytes {
		return ErrOverloaded
	}
	switch {
	case command.HighPriority:
	case pendingBytes > maxNormalPendingBytes || c.isLagging() || c.exceedsShare(command.Owner):
		return ErrOverloaded
	case c.isThrottled():
		return ErrThrottled
	}
	open := c.getOpenBatch()
	open.commands = append(open.commands, command)
	open.bytes += command.countBytes()
	b.costs.addCommand(now.Monotonic, &command)
	return nil
}

func (c *Core) isLagging() bool {
	limit := maxLag
	if c.now.Monotonic-c.batcher.onTimeAt > burstDuration {
		limit = maxOverloadLag
	}
	total := &c.batcher.costs.total
	return (total.pendingBytes > minOverloadBytes || total.exceedsBacklog(maxLag)) && c.getLag() > limit
}

func (c *Core) observeLag() {
	if c.getLag() < maxOverloadLag/4 {
		c.batcher.onTimeAt = c.now.Monotonic
	}
}

// getLag returns the time by which the oldest unanswered batch is overdue.
func (c *Core) getLag() time.Duration {
	for _, queue := range [][]*batch{c.batcher.released, c.batcher.proposed, c.batcher.unproposed} {
		if len(queue) > 0 {
			return c.now.Monotonic - c.getDueAt(queue[0])
		}
	}
	return 0
}

func (c *Core) getDueAt(b *batch) time.Duration { return b.sealedAt + c.getCommitDelay() }

// getBatchWindow merges entries while the Applier is behind. Each entry can do a step of earlier work, such as a round
// of payments, so entries at a fixed interval would queue without a bound, however few commands they have.
func (c *Core) getBatchWindow() time.Duration {
	if len(c.batcher.released) == 0 {
		return c.config.BatchWindow
	}
	return max(c.config.BatchWindow, min(2*c.batcher.costs.entryOverhead, (c.getLag()-minMergingLag)/2, idleInterval))
}

// getOpenBatch returns the batch for a command that arrives now.
func (c *Core) getOpenBatch() *batch {
	b := &c.batcher
	if count := len(b.unproposed); count > 0 && c.now.Monotonic <= b.lastSealedAt {
		if last := b.unproposed[count-1]; last.bytes < maxBatchBytes {
			return last
		}
	} else {
		b.lastSealedAt = max(c.now.Monotonic, b.lastSealedAt+c.getBatchWindow())
	}
	open := &batch{sealedAt: b.lastSealedAt}
	b.unproposed = append(b.unproposed, open)
	return open
}

// canPropose requires an applied entry of the current term, because an entry's
// time and horizon depend on the applied position and settings.
func (c *Core) canPropose() bool {
	return c.isCaughtUpLeader() &&
		c.raft.BasicStatus().LeadTransferee == raft.None && c.hasAgreedSettings() && c.leadership.resumedAt == 0
}

func (c *Core) getBatchDeadline() time.Duration {
	b := &c.batcher
	switch {
	case !c.canPropose():
		return never
	case len(b.unproposed) == 0:
		// A period of the whole interval would add entries right after commands.
		return c.now.AlignDeadline(b.lastSealedAt+idleInterval, idleInterval/2)
	default:
		// The other half of the delay is left for the Raft round.
		return b.unproposed[0].sealedAt + min(c.getCommitDelay()/2, maxProposalWait)
	}
}

// proposeBatches starts one Raft round with every sealed batch.
func (c *Core) proposeBatches() {
	if c.now.Monotonic < c.getBatchDeadline() {
		return
	}
	b := &c.batcher
	if len(b.unproposed) == 0 {
		c.getOpenBatch()
	}
	var entries []*raftpb.Entry
	for len(b.unproposed) > 0 && b.unproposed[0].sealedAt <= c.now.Monotonic {
		sealed := popFront(&b.unproposed)
		entries = append(entries, &raftpb.Entry{Data: c.encodeBatch(sealed)})
		sealed.position = logPosition{term: c.hardState.GetTerm(), index: c.last.index + uint64(len(entries))}
		b.proposed = append(b.proposed, sealed)
	}
	if len(entries) > 0 {
		// canPropose excludes every case in which Raft drops a proposal.
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.config.MemberID), Entries: entries})
	}
}

// encodeBatch stamps the entry with the time at which it will be applied. A
// batch that has waited out an outage is overdue, and gets the present time.
func (c *Core) encodeBatch(sealed *batch) []byte {
	slices.SortStableFunc(sealed.commands, func(left, right Command) int { return getRank(left) - getRank(right) })
	timeMS := c.getTimeMSAt(max(c.getDueAt(sealed), c.now.Monotonic))
	logEntry := &pb.LogEntry{
		TimeMs:    timeMS,
		HorizonMs: timeMS - getRetentionMS(c.getSettings(), timeMS),
		Entropy:   make([]byte, entropyBytes),
		Requests:  make([]*pb.LoggedRequest, len(sealed.commands)),
	}
	if _, err := io.ReadFull(c.config.Entropy, logEntry.Entropy); err != nil {
		c.err = fmt.Errorf("read entropy: %w", err)
	}
	for index, command := range sealed.commands {
		logEntry.Requests[index] = &pb.LoggedRequest{
			Caller: uint32(command.Request.Caller), Payload: command.Request.Payload,
		}
	}
	c.addUnloggedSettings(logEntry)
	c.lease.markEntry(logEntry)
	if c.config.ListWitnessedCommits != nil && len(sealed.commands) > 0 && c.GetLoggedVersion() >= machine.VersionWitnessedCommits {
		logEntry.WitnessedCommits = c.config.ListWitnessedCommits()
	}
	sealed.requests = logEntry.Requests
	return encodeEntry(c.GetLoggedVersion(), logEntry)
}

func getRank(command Command) int {
	if command.HighPriority {
		return 0
	}
	return 1
}

// failCommands answers every command whose entry has not been released.
func (c *Core) failCommands() {
	b := &c.batcher
	for _, failed := range slices.Concat(b.proposed, b.unproposed) {
		c.failBatch(failed)
	}
	b.proposed, b.unproposed = nil, nil
}

func (c *Core) failBatch(failed *batch) {
	c.batcher.costs.removeCommands(c.now.Monotonic, failed.commands)
	c.output.Tasks = append(c.output.Tasks, Task{kind: taskFail, commands: failed.commands})
}

// popFront clears the vacated element, so that the array does not keep it alive.
func popFront[T any](queue *[]T) T {
	var zero T
	front := (*queue)[0]
	(*queue)[0] = zero
	*queue = (*queue)[1:]
	return front
}
