package core

import (
	"fmt"
	"math/bits"

	"go.etcd.io/raft/v3/raftpb"
)

// exclusionEntryTag is the first byte of an entry that holds an Exclusion. No state-machine version is 0.
const exclusionEntryTag = 0

// memberSet has the bit 1 << (ID - 1) for each member.
type memberSet uint8

func selectMember(id uint64) memberSet { return 1 << (id - 1) }

func (s memberSet) hasMember(id uint64) bool { return s&selectMember(id) != 0 }

func (s memberSet) listIDs() (ids []uint64) {
	for ; s != 0; s &= s - 1 {
		ids = append(ids, uint64(bits.TrailingZeros8(uint8(s)))+1)
	}
	return ids
}

func newMemberSet(ids []uint64) (set memberSet) {
	for _, id := range ids {
		set |= selectMember(id)
	}
	return set
}

// Exclusion names the members that take part in no quorum. The one in force on a member is the last in its log,
// committed or not.
//
// A member moves between included and excluded only through a committed entry in which it is suspended: blocked, but
// not excluded. So while the most complete log of the others excludes it, it has won no election, and has completed no
// quorum that they do not know of. See journal/decisions/exclusion.md and spec/fence.pml.
type Exclusion struct {
	// blocked members are sent no entry, snapshot or vote request.
	blocked memberSet
	// excluded is the subset of blocked that a fenced member need not hear.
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

// proposeExclusion moves each absent member one step towards excluded, and each other one step towards included.
func (c *Core) proposeExclusion() {
	current := c.exclusions.getLast()
	if !c.leadership.isLeading || current.index > c.hardState.GetCommit() {
		return
	}
	// A suspension is in force before it commits and cannot be withdrawn, so it needs more than this member's view.
	outOfContact := c.selectPeers(c.isOutOfContact) & current.blocked
	next := Exclusion{
		blocked:  c.selectPeers(c.isAbsenceConfirmed) | outOfContact | current.excluded,
		excluded: outOfContact,
	}
	if next == current.Exclusion || !c.canPropose() {
		return
	}
	c.config.Logger.Info("changing the excluded members",
		"blocked_member_ids", next.blocked.listIDs(), "excluded_member_ids", next.excluded.listIDs())
	c.callRaft(func() { _ = c.raft.Propose(next.encodeEntry()) })
	c.drainRaft()
}
