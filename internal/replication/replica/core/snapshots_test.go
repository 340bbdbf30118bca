package core

import (
	"io"
	"slices"
	"testing"
	"time"
)

// A driver reports tasks in groups, so two snapshots can follow entries that
// Raft does not know to be applied. A campaign reads the log from that index on.
func TestMemberCampaignsAfterSnapshotsAheadOfReportedTasks(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	for _, follower := range followers {
		follower.isApplyStalled = true
	}
	g.runFor(2 * time.Second)
	for _, follower := range followers {
		for _, task := range follower.pending.Tasks {
			_, err := follower.applier.Run(task)
			g.requireNoError(err)
			previousIndex := follower.store.GetSnapshotMetadata().GetIndex()
			g.requireNoError(follower.applier.BeginSnapshot()())
			compactionIndex := follower.core.GetCompactionIndex(g.getInstant(), previousIndex)
			g.requireNoError(follower.store.Log.Compact(compactionIndex))
		}
	}
	leader.isPaused = true
	g.runFor(2 * time.Second)

	for _, follower := range followers {
		follower.isApplyStalled = false
	}
	g.runFor(2 * time.Second)
	successor, _ := g.getRoles()
	g.requireNoError(g.submitCommand(successor, []byte("after the election"), false))
	g.runFor(time.Second)
	if len(successor.state.requests) != 1 {
		t.Errorf("the successor applied %d requests, expected 1", len(successor.state.requests))
	}
}

func TestCompactionKeepsOnlyEntriesThatAMemberMayNeed(t *testing.T) {
	g := startGroup(t, Config{})
	leader, followers := g.getRoles()
	// takeSnapshots returns the least and the greatest compaction index of the two running members.
	takeSnapshots := func() (least, greatest uint64) {
		g.runFor(20 * time.Second)
		var indexes []uint64
		for _, member := range []*testMember{leader, followers[0]} {
			previousIndex := member.store.GetSnapshotMetadata().GetIndex()
			g.requireNoError(member.applier.BeginSnapshot()())
			indexes = append(indexes, member.core.GetCompactionIndex(g.getInstant(), previousIndex))
		}
		return slices.Min(indexes), slices.Max(indexes)
	}
	least, _ := takeSnapshots()
	snapshotIndex := leader.store.GetSnapshotMetadata().GetIndex()
	if least == 0 || least+2*checkpointInterval < snapshotIndex {
		t.Errorf("compaction_index=%d with all members present, expected nearly %d", least, snapshotIndex)
	}
	followers[1].isPaused = true
	if _, greatest := takeSnapshots(); greatest > snapshotIndex {
		t.Errorf("compaction_index=%d, expected at most the previous snapshot_index=%d", greatest, snapshotIndex)
	}
	if least, _ := takeSnapshots(); least <= snapshotIndex {
		t.Errorf("compaction_index=%d after a long absence, expected more than %d", least, snapshotIndex)
	}
}

func (m *recordingMachine) Snapshot() func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(make([]byte, m.stateBytes))
		return err
	}
}

func TestSnapshotIntervalGrowsWithState(t *testing.T) {
	const commandBytes = 1 << 20
	for stateBytes, expectedCount := range map[int]int{1 << 10: 2, baseStateBytes: 2, 3 * baseStateBytes: 6} {
		g := startGroup(t, Config{})
		leader, _ := g.getRoles()
		leader.applier.config.SnapshotBytes, leader.state.stateBytes = 2*commandBytes, stateBytes
		g.requireNoError(leader.applier.BeginSnapshot()())
		commandCount := 0
		for ; !leader.applier.IsSnapshotDue() && commandCount <= expectedCount; commandCount++ {
			g.requireNoError(g.submitCommand(leader, make([]byte, commandBytes), false))
			g.runFor(50 * time.Millisecond)
		}
		if commandCount != expectedCount {
			t.Errorf("state_bytes=%d: snapshot is due after %d commands, expected %d",
				stateBytes, commandCount, expectedCount)
		}
	}
}
