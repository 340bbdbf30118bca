package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// exclusionEntryTag is the first byte of an entry that holds an Exclusion. No state-machine version is 0.
const exclusionEntryTag = 0

// Exclusion names the replicas that release 0.4.0 keeps out of every quorum. The one in force on a replica is the last
// in its log, committed or not. This release adds none, and ends each that it finds.
//
// A replica of 0.4.0 skips an excluded peer in its survey. That is safe only if the peer is sent nothing, and returns
// through a committed entry in which it is blocked but not excluded. See journal/decisions/exclusion.md and spec/fence.pml.
type Exclusion struct {
	// blocked members are sent no entry, snapshot or vote request.
	blocked memberSet
	// excluded is the subset of blocked that a fenced replica of 0.4.0 need not hear.
	excluded memberSet
}

// decodeExclusion reports whether data is the output of encodeEntry.
func decodeExclusion(data []byte) (exclusion Exclusion, isExclusion bool) {
	if len(data) != 3 || data[0] != exclusionEntryTag {
		return Exclusion{}, false
	}
	return Exclusion{blocked: memberSet(data[1]), excluded: memberSet(data[2])}, true
}

func (e Exclusion) encodeEntry() []byte {
	return []byte{exclusionEntryTag, byte(e.blocked), byte(e.excluded)}
}

// encodeConfState returns the value for a stored snapshot's metadata. Raft never sees it.
func (e Exclusion) encodeConfState() *raftpb.ConfState {
	return &raftpb.ConfState{LearnersNext: e.blocked.listIDs(), Learners: e.excluded.listIDs()}
}

func decodeConfState(stored *raftpb.ConfState) Exclusion {
	return Exclusion{blocked: newMemberSet(stored.GetLearnersNext()), excluded: newMemberSet(stored.GetLearners())}
}

type loggedExclusion struct {
	Exclusion
	index uint64
}

// exclusionLog holds a committed Exclusion and every later one of the member's log.
type exclusionLog []loggedExclusion

func (l exclusionLog) getLast() loggedExclusion { return l[len(l)-1] }

// appendEntries takes entries that replace the log from their first index on.
func (l *exclusionLog) appendEntries(entries []*raftpb.Entry, commitIndex uint64) {
	for l.getLast().index >= entries[0].GetIndex() {
		*l = (*l)[:len(*l)-1]
	}
	for _, entry := range entries {
		if exclusion, isExclusion := decodeExclusion(entry.GetData()); isExclusion {
			*l = append(*l, loggedExclusion{exclusion, entry.GetIndex()})
		}
	}
	for len(*l) > 1 && (*l)[1].index <= commitIndex {
		*l = (*l)[1:]
	}
}

// loadExclusions reads the entries that follow the applied position.
func (c *Core) loadExclusions() error {
	c.exclusions = exclusionLog{{c.applied.Exclusion, c.applied.Index}}
	for index := c.applied.Index + 1; index <= c.last.index; {
		entries, err := c.store.Log.Entries(index, c.last.index+1, maxAppendBytes)
		if err != nil {
			return fmt.Errorf("read entries from index=%d: %w", index, err)
		}
		c.exclusions.appendEntries(entries, c.hardState.GetCommit())
		c.terms.appendEntries(entries)
		c.termStarts.appendEntries(entries, c.applied.Term)
		c.loss.observeEntries(entries)
		index += uint64(len(entries))
	}
	return nil
}

// IsBlocked reports whether the member id must not be sent entries or a snapshot.
func (c *Core) IsBlocked(id uint64) bool { return c.exclusions.getLast().blocked.hasMember(id) }

// isWithheld selects the requests to a blocked member. Responses pass, because the sender of a request that Raft
// accepts has a later log than the one that blocks it.
func (c *Core) isWithheld(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow:
		return c.IsBlocked(message.GetTo())
	default:
		return false
	}
}

// proposeReadmission moves each blocked replica one step towards included, whether or not it is running.
func (c *Core) proposeReadmission() {
	current := c.exclusions.getLast()
	if current.blocked == 0 || current.index > c.hardState.GetCommit() || !c.canPropose() {
		return
	}
	c.config.Logger.Info("readmitting the excluded replicas", "member_ids", current.blocked.listIDs())
	c.callRaft(func() { _ = c.raft.Propose(Exclusion{blocked: current.excluded}.encodeEntry()) })
	c.drainRaft()
}
