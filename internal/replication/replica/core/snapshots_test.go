package core

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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

func TestSnapshotHoldsEveryFieldOfPosition(t *testing.T) {
	testSnapshotHeader(t, machine.VersionRetentionSkipsGaps, nil, nil)
	testSnapshotHeader(t, machine.VersionAcceptedLosses, []TermStart{{Term: 9}}, []TermStart{{Term: 8, TimeMS: 12, PreviousTimeMS: 13}})
	testSnapshotHeader(t, machine.VersionTermIDs, []TermStart{{Term: 9, Index: 10, ID: 11, TimeMS: 12, PreviousTimeMS: 13}, {Term: 14}}, nil)
}

func testSnapshotHeader(t *testing.T, version uint8, termStarts, acceptedLosses []TermStart) {
	member := startGroup(t, Config{}).members[0]
	expected := member.applier.GetPosition()
	expected.TimeMS, expected.OriginMS, expected.Digest = 2, 1, 3
	expected.Exclusion = Exclusion{blocked: newMemberSet([]uint64{2, 3}), excluded: newMemberSet([]uint64{3})}
	expected.Version, member.applier.config.MaxVersion, expected.TermStarts = version, version, termStarts
	expected.AcceptedLosses = acceptedLosses
	expected.CursorOffset = 1000
	member.store.History.BeginEntry(expected.GetCursor(), 0, 0)
	require.NoError(t, member.store.History.EndEntry())
	if expected.TimedCursor = expected.GetCursor(); version >= machine.VersionLostCursors {
		expected.TimedCursor--
	}
	expected.Gaps = TimeGaps{History: TimeGap{SkippedMS: 5, EndMS: 6}, IDs: TimeGap{SkippedMS: 7, EndMS: 8}}
	expected.Settings = &pb.GroupSettings{IdRetentionMs: 4}
	// Checkpoint is only compared with peers, and the next interval replaces it.
	expected.Checkpoint = Checkpoint{}
	firstVersions := map[string]uint8{"TermStarts": machine.VersionTermIDs, "AcceptedLosses": machine.VersionAcceptedLosses}
	for field, value := range reflect.ValueOf(expected).Fields() {
		if value.IsZero() && field.Name != "Checkpoint" && version >= firstVersions[field.Name] {
			t.Errorf("field=%s is zero, expected a value in this test", field.Name)
		}
	}
	member.applier.position = expected
	require.NoError(t, member.applier.BeginSnapshot()())
	restored, err := NewApplier(member.applier.config, member.store)
	require.NoError(t, err)
	actual := restored.GetPosition()
	if proto.Equal(actual.Settings, expected.Settings) {
		actual.Settings = expected.Settings
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("position=%+v, expected %+v", actual, expected)
	}
}

// A member of the previous release cannot install a snapshot with a columnar segment.
func TestSnapshotHasColumnarSegmentsOnlyFromVersion3(t *testing.T) {
	for _, testCase := range []struct {
		entryVersion    uint8
		fastHistory     bool
		expectedVersion uint32
	}{
		{entryVersion: 2, expectedVersion: 1},
		{entryVersion: 3, expectedVersion: 2},
		{entryVersion: 3, fastHistory: true, expectedVersion: 1},
	} {
		options := storage.Options{FS: vfs.NewMem(), Directory: "/data", FastHistory: testCase.fastHistory}
		store, err := storage.Open(options)
		require.NoError(t, err)
		store.History.BeginEntry(1, 0, 0)
		require.NoError(t, (&Applier{store: store}).raiseVersion(testCase.entryVersion))
		store.History.Append(machine.StreamEvents, columnartest.Traffic{SwapCount: 1}.BuildBatch(1))
		require.NoError(t, store.History.EndEntry())
		pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))})
		require.NoError(t, pending.Commit(new(recordingMachine).Snapshot()))
		var exported bytes.Buffer
		require.NoError(t, store.ExportSnapshot(&exported))
		require.NoError(t, store.Close())
		expected := disk.Format{Name: "cervane-records", Version: testCase.expectedVersion}
		if !bytes.Contains(exported.Bytes(), expected.EncodeHeader()) {
			t.Errorf("%+v: the snapshot has no segment of the expected version", testCase)
		}
	}
}
