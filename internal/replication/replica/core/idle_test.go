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

func TestIdleLogIsCompacted(t *testing.T) {
	const entriesPerSnapshot, maxEntryCount = 20, 3 * 20
	for _, hasPausedMember := range []bool{false, true} {
		g := startGroup(t, Config{})
		leader, followers := g.getRoles()
		followers[0].isPaused = hasPausedMember
		for range 5 * maxEntryCount {
			g.runFor(idleInterval)
			for _, m := range []*testMember{leader, followers[1]} {
				m.applier.config.SnapshotBytes = entriesPerSnapshot * entryOverheadBytes
				if m.applier.IsSnapshotDue() {
					previousIndex := m.store.GetSnapshotMetadata().GetIndex()
					g.requireNoError(m.applier.BeginSnapshot()())
					g.requireNoError(m.store.Log.Compact(m.core.GetCompactionIndex(g.getInstant(), previousIndex)))
				}
				firstIndex, err := m.store.Log.FirstIndex()
				g.requireNoError(err)
				if entryCount := m.core.last.index + 1 - firstIndex; entryCount > maxEntryCount {
					t.Fatalf("has_paused_member=%t: entry_count=%d, expected at most %d",
						hasPausedMember, entryCount, maxEntryCount)
				}
			}
		}
	}
}
