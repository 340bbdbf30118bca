package node

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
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

func TestScrubFindsADamagedSnapshotOfTheArchive(t *testing.T) {
	t.Parallel()
	snapshot := archivetest.ExportSnapshot(t, "ledger-1", 5, []byte("state"))
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		store, err := archivestore.Open(archivestore.Options{FS: fileSystem, Directory: "archive", Now: time.Now})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, store.StartChain("ledger-1", archivestore.Position{}))
		require.NoError(t, archivetest.AppendEntries(store, "ledger-1", 5))
		require.NoError(t, store.SaveSnapshot("ledger-1", snapshot))
		isDamagedAfterScrub := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Hour)
			defer cancel()
			scrubArchive(ctx, store, slog.New(slog.DiscardHandler))
			return store.GetGroup("ledger-1").IsDamaged
		}
		if isDamagedAfterScrub() {
			t.Fatal("is_damaged=true for intact files")
		}
		names := store.ListNeededFiles()
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".snapshot") })]
		file, err := fileSystem.OpenReadWrite("archive/current/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte("damage"), 20)
		require.NoError(t, err)
		if !isDamagedAfterScrub() {
			t.Error("is_damaged=false after a pass over a damaged snapshot")
		}
	})
}
