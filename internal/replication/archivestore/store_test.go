package archivestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
	"github.com/cervane/cervane/internal/replication/storage"
)

const dataPath = "/archive/current"

// createOptions has a clock that advances by 1 ms with each reading.
func createOptions(fileSystem vfs.FS) archivestore.Options {
	var timeMS atomic.Int64
	return archivestore.Options{
		FS: fileSystem, Directory: "/archive", ClusterID: "cluster", SegmentBytes: 32 << 10, SnapshotLogBytes: 64 << 10,
		Now: func() time.Time { return time.UnixMilli(timeMS.Add(1)) },
	}
}

// openStore returns a store in which each of groups is attached, with a chain from index 0.
func openStore(t *testing.T, fileSystem vfs.FS, groups ...string) *archivestore.Store {
	t.Helper()
	store, err := archivestore.Open(createOptions(fileSystem))
	require.NoError(t, err)
	for _, group := range groups {
		require.NoError(t, errors.Join(store.StartChain(group, archivestore.Position{}), store.SetAttached(group, true)))
	}
	return store
}

func appendBatches(t *testing.T, store *archivestore.Store, group string, batchCount int) {
	t.Helper()
	for range batchCount {
		require.NoError(t, errors.Join(archivetest.AppendEntries(store, group, 5), store.Sync()))
	}
}

func saveSnapshot(t *testing.T, store *archivestore.Store, group string, index uint64) error {
	return store.SaveSnapshot(group, archivetest.ExportSnapshot(t, group, index, []byte("state")))
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

func requireCopy(t *testing.T, store *archivestore.Store, group string, snapshotIndex, lastIndex uint64) {
	t.Helper()
	groupCopy, err := store.OpenCopy(group)
	require.NoError(t, err)
	defer groupCopy.Close()
	if groupCopy.SnapshotIndex != snapshotIndex || groupCopy.Tail.Index != lastIndex {
		t.Fatalf("copy has indexes %d to %d, expected %d to %d", groupCopy.SnapshotIndex, groupCopy.Tail.Index, snapshotIndex, lastIndex)
	}
	require.NoError(t, archivetest.VerifyCopy(groupCopy))
}

func listFiles(t *testing.T, fileSystem vfs.FS, suffix string) []string {
	t.Helper()
	names, err := fileSystem.List(dataPath)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func TestAppendMustExtendTheChain(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "a")
	appendBatches(t, store, "a", 1)
	tail := store.GetGroup("a").Tail
	next := archivetest.NewEntry("a", 6)
	for name, testCase := range map[string]struct {
		group     string
		committed archivestore.Position
		entry     *raftpb.Entry
	}{
		"no chain":               {group: "b", entry: archivetest.NewEntry("b", 1)},
		"gap":                    {group: "a", entry: archivetest.NewEntry("a", 7)},
		"earlier term":           {group: "a", entry: &raftpb.Entry{Index: new(uint64(6))}},
		"commit beyond the tail": {group: "a", entry: next, committed: archivestore.Position{Index: 7, Term: 1}},
		"commit of another term": {group: "a", entry: next, committed: archivestore.Position{Index: 6, Term: 2}},
	} {
		err := store.Append(testCase.group, []*raftpb.Entry{testCase.entry}, testCase.committed)
		if !errors.Is(err, archivestore.ErrChainMismatch) || store.GetGroup("a").Tail != tail {
			t.Errorf("%s: error=%v, expected ErrChainMismatch and an unchanged tail", name, err)
		}
	}
	if tail.EntryDigest != archivestore.DigestEntry(archivetest.NewEntry("a", 5)) {
		t.Errorf("tail has entry_digest=%x, expected that of index 5", tail.EntryDigest)
	}
}

func TestCopyEqualsTheLogWithReplacedSuffixes(t *testing.T) {
	t.Parallel()
	fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(3, 4))
	store := openStore(t, fileSystem, "a")
	var log []*raftpb.Entry
	var committed archivestore.Position
	term := uint64(1)
	for step := range 600 {
		if random.IntN(4) == 0 {
			term, log = term+1, log[:int(committed.Index)+random.IntN(len(log)-int(committed.Index)+1)]
		}
		firstSentIndex := max(len(log)-random.IntN(9), 0)
		for range 1 + random.IntN(3) {
			log = append(log, archivetest.NewEntry(fmt.Sprint(term), uint64(len(log)+1)))
			log[len(log)-1].Term = new(term)
		}
		if offset := len(log) - 1 - random.IntN(20); offset >= int(committed.Index) {
			committed = archivestore.Position{Index: uint64(offset + 1), Term: log[offset].GetTerm(), TermID: uint64(step)}
		}
		require.NoError(t, store.Append("a", log[firstSentIndex:], committed))
		if step%50 == 49 {
			require.NoError(t, errors.Join(saveSnapshot(t, store, "a", committed.Index), store.Close()))
			store = openStore(t, fileSystem)
		}
		groupCopy, err := store.OpenCopy("a")
		require.NoError(t, err)
		var actual []*raftpb.Entry
		require.NoError(t, groupCopy.ReadEntries(groupCopy.SnapshotIndex, func(entries []*raftpb.Entry) error {
			actual = append(actual, entries...)
			return nil
		}))
		groupCopy.Close()
		isEqual := func(a, b *raftpb.Entry) bool { return archivestore.DigestEntry(a) == archivestore.DigestEntry(b) }
		if expected := log[groupCopy.SnapshotIndex:]; groupCopy.Committed != committed || !slices.EqualFunc(actual, expected, isEqual) {
			t.Fatalf("step %d: committed=%+v with %d entries, expected %+v with %d", step, groupCopy.Committed, len(actual), committed, len(expected))
		}
	}
}

func TestIncompleteChainKeepsItsPredecessor(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "a")
	_, err := store.OpenCopy("b")
	requireError(t, err, archivestore.ErrNoCopy)
	appendBatches(t, store, "a", 20)
	for _, baseIndex := range []uint64{50, 500} {
		require.NoError(t, store.StartChain("a", archivestore.Position{Index: baseIndex, Term: 1}))
		appendBatches(t, store, "a", 20)
	}
	if state := store.GetGroup("a"); state.IsAttached || state.IsComplete || !state.NeedsSnapshot {
		t.Fatalf("state=%+v, expected a detached group that needs a snapshot", state)
	}
	requireError(t, saveSnapshot(t, store, "a", 499), archivestore.ErrOutsideChain)
	requireError(t, saveSnapshot(t, store, "a", 601), archivestore.ErrOutsideChain)
	requireCopy(t, store, "a", 0, 100)
	require.NoError(t, saveSnapshot(t, store, "a", 502))
	require.NoError(t, saveSnapshot(t, store, "a", 501))
	requireCopy(t, store, "a", 502, 600)
}

type readerFunc func(buffer []byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestInvalidSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "a")
	appendBatches(t, store, "a", 1)
	exported, err := io.ReadAll(archivetest.ExportSnapshot(t, "a", 3, []byte("state")))
	require.NoError(t, err)
	requireError(t, store.SaveSnapshot("a", bytes.NewReader(exported[:len(exported)-1])), storage.ErrCorrupt)
	requireError(t, store.SaveSnapshot("a", archivetest.ExportSnapshot(t, "b", 3, nil)), storage.ErrWrongOwner)
	replaceChain := readerFunc(func([]byte) (int, error) {
		require.NoError(t, store.StartChain("a", archivestore.Position{Index: 3, Term: 2}))
		return 0, io.EOF
	})
	requireError(t, store.SaveSnapshot("a", io.MultiReader(replaceChain, bytes.NewReader(exported))), archivestore.ErrOutsideChain)
	if all, segments := listFiles(t, fileSystem, ""), listFiles(t, fileSystem, ".log"); !slices.Equal(all, segments) {
		t.Errorf("files=%v, expected only segments", all)
	}
}

func TestSnapshotsBoundTheSize(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "busy", "idle")
	appendBatches(t, store, "idle", 1)
	opened, err := store.OpenCopy("idle")
	require.NoError(t, err)
	for round := range 1000 {
		appendBatches(t, store, "busy", 1)
		for _, state := range store.ListGroups() {
			if state.NeedsSnapshot {
				require.NoError(t, saveSnapshot(t, store, state.Name, state.Tail.Index))
			}
		}
		if round == 300 {
			require.NoError(t, archivetest.VerifyCopy(opened))
			opened.Close()
		}
	}
	segments, snapshots := listFiles(t, fileSystem, ".log"), listFiles(t, fileSystem, ".snapshot")
	if store.GetSizeBytes() > 700<<10 || len(segments) > 22 || len(snapshots) != 2 {
		t.Errorf("size=%d with segments=%v and snapshots=%v after 5 MB of entries", store.GetSizeBytes(), segments, snapshots)
	}
	requireCopy(t, store, "idle", 5, 5)
	requireCopy(t, store, "busy", store.GetGroup("busy").SnapshotIndex, 5000)
}

func TestConcurrentCallersShareSyncs(t *testing.T) {
	t.Parallel()
	const groupCount, batchCount = 16, 20
	var syncCount atomic.Int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			syncCount.Add(1)
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})))
	var writers sync.WaitGroup
	for number := range groupCount {
		group := fmt.Sprint("group-", number)
		snapshot := archivetest.ExportSnapshot(t, group, 30, nil)
		writers.Go(func() {
			err := store.StartChain(group, archivestore.Position{})
			for batch := range batchCount {
				err = errors.Join(err, archivetest.AppendEntries(store, group, 5), store.Sync())
				if batch == batchCount/2 {
					err = errors.Join(err, store.SaveSnapshot(group, snapshot))
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if count := syncCount.Load(); count == 0 || count > groupCount*batchCount/2 {
		t.Errorf("write_count=%d for %d calls of Sync, expected at most half", count, groupCount*batchCount)
	}
	for _, state := range store.ListGroups() {
		requireCopy(t, store, state.Name, 30, 5*batchCount)
	}
}

func TestCutRequiresEveryGroupToBeAttached(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "a", "b")
	requireCut := func(limit time.Time, expected []uint64, groups ...string) {
		t.Helper()
		checkpoint, err := store.Seal()
		require.NoError(t, err)
		defer checkpoint.Close()
		cut, err := archivestore.FindLastCut(archivestore.CutQuery{
			Source: checkpoint, Origins: archivestore.ListOrigins(checkpoint.GetCatalog()), Groups: groups, Limit: limit,
			FirstSequence: checkpoint.Segments[0].Sequence, LastSequence: checkpoint.Segments[len(checkpoint.Segments)-1].Sequence,
		})
		require.NoError(t, err)
		var actual []uint64
		if cut != nil {
			for _, groupCopy := range cut.Copies {
				require.NoError(t, archivetest.VerifyCopy(groupCopy))
				actual = append(actual, groupCopy.Tail.Index)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("cut has last indexes %v, expected %v", actual, expected)
		}
	}
	appendBatches(t, store, "a", 10)
	earlierTime := store.GetGroup("a").LastAppendTime
	appendBatches(t, store, "b", 20)
	requireCut(time.Time{}, []uint64{50, 100}, "a", "b")
	requireCut(earlierTime, []uint64{50, 0}, "a", "b")
	requireCut(time.Time{}, nil, "a", "b", "unknown")

	require.NoError(t, store.SetAttached("b", false))
	appendBatches(t, store, "a", 30)
	requireCut(time.Time{}, []uint64{50, 100}, "a", "b")
	require.NoError(t, store.SetAttached("b", true))
	requireCut(time.Time{}, []uint64{200, 100}, "a", "b")

	require.NoError(t, store.Close())
	store = openStore(t, fileSystem)
	require.NoError(t, store.SetAttached("a", true))
	appendBatches(t, store, "a", 1)
	requireCut(time.Time{}, []uint64{200, 100}, "a", "b")
	// The only snapshot of a is now later than the last position at which b was attached.
	require.NoError(t, saveSnapshot(t, store, "a", 205))
	requireCut(time.Time{}, nil, "a", "b")
}

func TestBarrierDelaysSyncAndDetectsDetachment(t *testing.T) {
	t.Parallel()
	store := openStore(t, vfs.NewMem(), "a", "b")
	for _, isDetaching := range []bool{false, true} {
		checkpoint, barrier, err := store.BeginBarrier()
		require.NoError(t, err)
		checkpoint.Close()
		require.NoError(t, archivetest.AppendEntries(store, "a", 1))
		synced := make(chan error, 1)
		go func() { synced <- store.Sync() }()
		select {
		case err := <-synced:
			t.Fatalf("Sync has returned error=%v during the barrier", err)
		case <-time.After(50 * time.Millisecond):
		}
		barrier.Release()
		require.NoError(t, errors.Join(<-synced, store.SetAttached("b", !isDetaching), archivetest.AppendEntries(store, "a", 1)))
		if isIntact := barrier.Finish(t.Context()); isIntact == isDetaching {
			t.Errorf("is_intact=%t with is_detaching=%t", isIntact, isDetaching)
		}
	}
}

func TestRemovedGroupKeepsNoSegment(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store := openStore(t, fileSystem, "moved", "kept")
	appendBatches(t, store, "kept", 100)
	require.NoError(t, errors.Join(store.RemoveGroup("moved"), saveSnapshot(t, store, "kept", 500), store.Close()))
	if segments, groups := listFiles(t, fileSystem, ".log"), openStore(t, fileSystem).ListGroups(); len(segments) != 1 || len(groups) != 1 {
		t.Errorf("segments=%v and groups=%+v, expected one of each", segments, groups)
	}
}

func TestWatchSyncEndsOnlyWithASuccessfulSyncOfTheLastRecord(t *testing.T) {
	t.Parallel()
	var beforeWrite func() error
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && beforeWrite != nil {
			return beforeWrite()
		}
		return nil
	})), "a")
	isClosed := func(synced <-chan struct{}) bool {
		select {
		case <-synced:
			return true
		default:
			return false
		}
	}
	require.NoError(t, archivetest.AppendEntries(store, "a", 1))
	first := store.WatchSync()
	var second <-chan struct{}
	beforeWrite = func() error {
		err := archivetest.AppendEntries(store, "a", 1)
		if second = store.WatchSync(); isClosed(first) {
			t.Error("a record counts as durable before its write")
		}
		return err
	}
	if require.NoError(t, store.Sync()); !isClosed(first) || isClosed(second) {
		t.Errorf("after a sync, the record before it has is_closed=%t and that during it %t, expected true and false", isClosed(first), isClosed(second))
	}
	beforeWrite = func() error { return errorfs.ErrInjected }
	if requireError(t, store.Sync(), errorfs.ErrInjected); isClosed(second) {
		t.Error("a record counts as durable after a failed write")
	}
}
