package core

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
