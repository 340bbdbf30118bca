package node

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/server/config"
)

func TestArchiveRemovesOnlyIdleGroupsOfOtherArchives(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	store, err := archivestore.Open(archivestore.Options{FS: vfs.NewMem(), Directory: "archive", Now: func() time.Time { return now }})
	require.NoError(t, err)
	defer store.Close()
	for _, group := range []string{"ledger-1", "ledger-2", "ledger-4"} {
		now = now.Add(time.Minute)
		require.NoError(t, store.StartChain(group, archivestore.Position{}))
		require.NoError(t, store.Append(group, []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}}, archivestore.Position{}))
	}
	settings, err := config.NewSettings("ledger_count=4", "archive_count=2")
	require.NoError(t, err)
	require.NoError(t, removeMovedGroups(store, settings, config.NodeID{Role: config.RoleArchive, Member: 1}, now.Add(-time.Second)))
	var actual []string
	for _, state := range store.ListGroups() {
		actual = append(actual, state.Name)
	}
	if expected := []string{"ledger-1", "ledger-4"}; !slices.Equal(actual, expected) {
		t.Errorf("the archive has groups %v, expected %v", actual, expected)
	}
}
