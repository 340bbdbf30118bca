package core

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Raft takes two entries with the same term and index to be equal, but a rolled-back group uses both again. So a leader
// sends fingerprints of the entries that precede an append, in its otherwise unused Context, until the follower has
// acknowledged one. See journal/bugs/replication/returned-disk-joins-logs.md.
const (
	// fingerprintBytes is the size of an entry's index, its term and the hash of its data.
	fingerprintBytes = 24
	// maxFingerprintCount bounds the search for a timed entry, whose entropy identifies the log before it.
	maxFingerprintCount = 64
)

// logConflict records that a peer, as the leader of leaderTerm, had other data than this member at position.
type logConflict struct {
	leaderTerm uint64
	position   logPosition
	// ownLast is the member's last position at that time. The conflict is void once another leader has changed it.
	ownLast logPosition
}

// readStoredEntry returns nil for an entry that is compacted, not durable yet or unreadable.
func (c *Core) readStoredEntry(index uint64) *raftpb.Entry {
	entries, err := c.store.Log.Entries(index, index+1, maxAppendBytes)
	if err != nil {
		return nil
	}
	return entries[0]
}

// attachFingerprints sets the Context of an append that could be the receiver's first in the leader's term.
func (c *Core) attachFingerprints(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || message.GetLogTerm() == message.GetTerm() || c.hasMatchIndex(message.GetTo()) {
		return
	}
	for index := message.GetIndex(); index > 0 && len(message.Context) < maxFingerprintCount*fingerprintBytes; index-- {
		entry := c.readStoredEntry(index)
		if entry == nil {
			return
		}
		for _, value := range []uint64{index, entry.GetTerm(), xxhash.Sum64(entry.GetData())} {
			message.Context = binary.LittleEndian.AppendUint64(message.Context, value)
		}
		if decodeEntryTimeMS(entry.GetData()) != 0 {
			return
		}
	}
}

func (c *Core) hasMatchIndex(followerID uint64) (hasMatch bool) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasMatch = hasMatch || id == followerID && progress.Match != 0
	})
	return hasMatch
}

// findConflictingEntry returns a stored entry with the term and index of a fingerprint, and other data. No two logs of
// one history have such a pair, whichever of their entries are committed or being replaced.
func (c *Core) findConflictingEntry(fingerprints []byte) (position logPosition, isFound bool) {
	for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
		if len(fingerprint) < fingerprintBytes {
			break
		}
		index, term := binary.LittleEndian.Uint64(fingerprint), binary.LittleEndian.Uint64(fingerprint[8:])
		entry := c.readStoredEntry(index)
		if entry != nil && entry.GetTerm() == term && xxhash.Sum64(entry.GetData()) != binary.LittleEndian.Uint64(fingerprint[16:]) {
			return logPosition{term: term, index: index}, true
		}
	}
	return logPosition{}, false
}

func (c *Core) hasLogConflict(other *peer) bool {
	return other.conflict != nil && other.conflict.ownLast == c.last
}

// detectLogConflict reports whether message would make the member follow or elect a peer with another history.
func (c *Core) detectLogConflict(sender *peer, message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgApp && message.GetTerm() >= c.hardState.GetTerm() {
		if position, isFound := c.findConflictingEntry(message.GetContext()); isFound {
			sender.conflict = &logConflict{leaderTerm: message.GetTerm(), position: position, ownLast: c.last}
			c.config.Logger.Error("the leader has another history", "evidence", sender.describeLogConflict())
		}
	}
	isVoteRequest := message.GetType() == raftpb.MsgPreVote || message.GetType() == raftpb.MsgVote
	return c.hasLogConflict(sender) && (isVoteRequest || message.GetTerm() == sender.conflict.leaderTerm)
}

// resolveLogConflict stops the member as corrupt if the conflicting leader is unfenced, because a quorum has then
// continued that history. A fenced leader may itself be the member with the returned disk. It precedes compareDigests,
// which records the incarnation of answer.
func (c *Core) resolveLogConflict(sender *peer, answer *pb.MemberReport) {
	switch {
	case !c.hasLogConflict(sender):
	case !answer.GetIsFenced() && answer.GetTerm() == sender.conflict.leaderTerm:
		c.err = fmt.Errorf("%s: %w", sender.describeLogConflict(), ErrContradicted)
	case !answer.GetIsFenced() || answer.GetIncarnation() != sender.digest.incarnation:
		// The peer's log may have been replaced. Otherwise its next append shows the conflict again.
		sender.conflict = nil
	}
}

// describeUnresolvedConflict returns the evidence of a conflict with a fenced peer, or an empty string. The operator
// must then select the history to keep.
func (c *Core) describeUnresolvedConflict() string {
	for _, other := range c.peers {
		if c.hasLogConflict(other) && other.answer.GetIsFenced() {
			return other.describeLogConflict()
		}
	}
	return ""
}

func (p *peer) describeLogConflict() string {
	return fmt.Sprintf("member %d has another entry with term=%d and index=%d", p.id, p.conflict.position.term, p.conflict.position.index)
}
