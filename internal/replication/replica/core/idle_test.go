package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestIdleEntriesReplaceHeartbeats(t *testing.T) {
	const duration = 10 * time.Second
	g := startGroup(t, Config{})
	_, followers := g.getRoles()
	messageCount, lastSentAt := 0, g.now
	var longestGap time.Duration
	g.observe = func(message Message) bool {
		messageType := message.Raft.GetType()
		isFromLeader := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat
		if isFromLeader && message.To == followers[0].core.config.MemberID {
			messageCount++
			longestGap, lastSentAt = max(longestGap, g.now-lastSentAt), g.now
		}
		return true
	}
	g.runFor(duration)
	if expectedCount := int(duration / idleInterval); messageCount != expectedCount || longestGap > idleInterval {
		t.Errorf("message_count=%d longest_gap=%s, expected %d and at most %s",
			messageCount, longestGap, expectedCount, idleInterval)
	}
}
