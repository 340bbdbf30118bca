package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// callRaft runs call, and turns a storage failure inside Raft into c.err. Raft
// is unusable from then on, and is not called again.
func (c *Core) callRaft(call func()) {
	if c.err != nil {
		return
	}
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case storageFailure:
			c.err = recovered.err
		default:
			panic(recovered)
		}
	}()
	call()
}

// stepRaft ignores Raft's errors: they report only messages of a local type or
// from a non-member, which Receive has filtered, and dropped proposals.
func (c *Core) stepRaft(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgAppResp {
		c.callRaft(func() { c.stepAcknowledgement(message) })
		return
	}
	c.callRaft(func() { _ = c.raft.Step(message) })
}

// drainRaft moves Raft's pending work into the Core.
func (c *Core) drainRaft() {
	c.callRaft(func() {
		for c.raft.HasReady() {
			c.handleReady(c.raft.Ready())
		}
	})
	c.updateLeadership()
}

func (c *Core) handleReady(ready raft.Ready) {
	if ready.SoftState != nil {
		c.state = *ready.SoftState
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		if ready.GetVote() != raft.None &&
			(ready.GetVote() != c.hardState.GetVote() || ready.GetTerm() != c.hardState.GetTerm()) {
			c.observeVote()
		}
		c.hardState = ready.HardState
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		c.last = logPosition{
			term: ready.Snapshot.GetMetadata().GetTerm(), index: ready.Snapshot.GetMetadata().GetIndex(),
		}
		c.startArchiveLease()
		c.terms, c.termStarts = termLog{c.last}, termStartLog{snapshotIndex: c.last.index}
		c.exclusions = exclusionLog{{decodeConfState(c.incoming.Metadata.GetConfState()), c.last.index}}
	}
	if count := len(ready.Entries); count > 0 {
		c.last = logPosition{term: ready.Entries[count-1].GetTerm(), index: ready.Entries[count-1].GetIndex()}
		c.holdEntries(ready.Entries)
		c.observeEntriesForArchive(ready.Entries)
		c.terms.appendEntries(ready.Entries)
		c.termStarts.appendEntries(ready.Entries, c.applied.Term)
		c.loss.observeEntries(ready.Entries)
		c.exclusions.appendEntries(ready.Entries, c.hardState.GetCommit())
	}
	if count := len(ready.CommittedEntries); count > 0 {
		c.pipeline.committed = append(c.pipeline.committed, ready.CommittedEntries...)
		c.pipeline.receivedIndex = ready.CommittedEntries[count-1].GetIndex()
	}
	for _, readState := range ready.ReadStates {
		c.confirmReads(readState)
	}

	// A vote request waits until its term is durable. Otherwise a candidate that
	// crashed could report a lower term to a fence than a voter has voted in.
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		case raftpb.MsgStorageAppend:
			// Raft lists it after the messages to peers.
			c.queueWrite(ready, append(voteRequests, message.GetResponses()...))
		case raftpb.MsgStorageApply:
			// FinishTasks answers it in parts, as its entries fall due.
		case raftpb.MsgSnap:
			c.output.Transfers = append(c.output.Transfers,
				SnapshotTransfer{To: message.GetTo(), Term: message.GetTerm()})
		default:
			c.sendRaft(message)
		}
	}
}

// queueWrite skips an update of the commit index alone: nothing waits for it,
// and the next write carries it.
func (c *Core) queueWrite(ready raft.Ready, responses []*raftpb.Message) {
	write := Write{hardState: c.lease.limitHardState(c.now.Monotonic, c.hardState), entries: ready.Entries, responses: responses}
	if !raft.IsEmptySnap(ready.Snapshot) {
		write.Snapshot, c.incoming = c.incoming, nil
	}
	isAwaited := len(responses) > 0 && responses[0].GetType() != raftpb.MsgStorageAppendResp
	if ready.MustSync || write.Snapshot != nil || isAwaited {
		c.output.Writes = append(c.output.Writes, write)
		c.progress.countWrites(c.now.Monotonic, 1)
	}
}

// FinishWrites reports that writes, in the order of their Outputs, are durable.
func (c *Core) FinishWrites(now Instant, writes []Write) {
	c.now = now
	c.delayMeter.writeDuration = c.progress.getWriteWait(now.Monotonic)
	c.progress.countWrites(now.Monotonic, -len(writes))
	for _, write := range writes {
		if count := len(write.entries); count > 0 {
			c.leadership.durableIndex = write.entries[count-1].GetIndex()
		}
		c.observeWrite(write)
		for _, response := range write.responses {
			if response.GetTo() == c.config.MemberID {
				c.stepRaft(response)
			} else {
				c.sendRaft(response)
			}
		}
	}
}

func (c *Core) sendRaft(message *raftpb.Message) {
	if !c.isWithheld(message) && !c.isRedundant(c.getPeer(message.GetTo()), message) {
		c.attachFingerprints(message)
		c.lease.limitCommitIndex(c.now.Monotonic, message)
		c.output.Messages = append(c.output.Messages,
			Message{From: c.config.MemberID, To: message.GetTo(), Raft: message})
	}
}

// isRedundant selects the messages whose information the next append carries
// anyway. To Raft they are lost. Without them a round is two messages for each
// follower instead of four; see journal/decisions/replication.md.
func (c *Core) isRedundant(receiver *peer, message *raftpb.Message) bool {
	now := c.now.Monotonic
	switch message.GetType() {
	case raftpb.MsgApp:
		// An empty append is a probe, and is sent, if it repeats a commit index or precedes entries. Raft holds those
		// back while the in-flight window is full, and after a loss only the probe's rejection empties the window.
		raisesCommit := message.GetCommit() > receiver.offeredCommit
		receiver.offeredCommit = message.GetCommit()
		if len(message.GetEntries()) == 0 {
			return raisesCommit && message.GetIndex() == c.last.index
		}
		receiver.lastAppendAt = now
		return false
	case raftpb.MsgHeartbeat:
		// Two ticks span the interval of idle entries, which are appends too. A
		// follower with a stalled disk answers only heartbeats.
		tick := c.getTickInterval()
		return len(message.GetContext()) == 0 && now-receiver.lastAppendAt < 2*tick && now-receiver.lastHeardAt < 2*tick
	default:
		return false
	}
}
