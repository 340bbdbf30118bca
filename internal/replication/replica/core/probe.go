package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// minProbeInterval is less than the interval between two periodic heartbeats.
const minProbeInterval = 50 * time.Millisecond

// isRepeatedProbeRequest selects heartbeat responses that Raft must not see. It answers each one of a follower whose
// position it does not know by reading and sending up to maxAppendBytes. A healed link delivers hundreds at once, which
// stalled the leader for longer than the election timeout.
func (c *Core) isRepeatedProbeRequest(sender *peer, message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeatResp || message.GetTerm() != c.hardState.GetTerm() {
		return false
	}
	isProbed := false
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbed = isProbed || id == sender.id && progress.State == tracker.StateProbe
	})
	if !isProbed || c.now.Monotonic < sender.nextProbeAt {
		return isProbed
	}
	sender.nextProbeAt = c.now.Monotonic + minProbeInterval
	return false
}
