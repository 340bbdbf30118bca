package core

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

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
