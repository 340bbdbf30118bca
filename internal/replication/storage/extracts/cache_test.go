package extracts_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/settlement/journal"
)

const (
	// lastCursor is the last of the batches that have left the stream's tail, apart from the least size of that.
	lastCursor     = 100
	entryCount     = 120
	accountCount   = 3000
	filesDirectory = "/data/current/files"
)

var traffic = columnartest.Traffic{IntervalMS: 1000, SwapCount: 20, MaxDelay: 2}

// testDisk reports freeBytes, and fails each operation of failingKind.
type testDisk struct {
	vfs.FS
	freeBytes   atomic.Uint64
	failingKind atomic.Pointer[errorfs.OpKind]
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load()}, nil
}

type testStore struct {
	*storage.Store
	t    *testing.T
	disk *testDisk
}

func openStore(t *testing.T, fileSystem vfs.FS) *testStore {
	disk := new(testDisk)
	disk.freeBytes.Store(1 << 40)
	disk.FS = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if kind := disk.failingKind.Load(); kind != nil && *kind == operation.Kind {
			return syscall.EIO
		}
		return nil
	}))
	store, err := storage.Open(storage.Options{
		FS: disk, Directory: "/data", Synchronous: true, SegmentBytes: 16 << 10, BufferBytes: 16 << 10,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	store.History.AllowColumnarSegments(true)
	return &testStore{Store: store, t: t, disk: disk}
}

func newFilledStore(t *testing.T, fileSystem vfs.FS) *testStore {
	t.Parallel()
	s := openStore(t, fileSystem)
	for cursor := uint64(1); cursor <= entryCount; cursor++ {
		s.applyEntry(cursor, 0)
	}
	return s
}

func (s *testStore) applyEntry(cursor uint64, horizonMS int64) {
	s.History.BeginEntry(cursor, int64(cursor)*traffic.IntervalMS, horizonMS)
	s.History.Append(machine.StreamEvents, traffic.BuildBatch(cursor))
	require.NoError(s.t, s.History.EndEntry())
}

// missEveryBatch reads the history passCount times, as queries without extracts do.
func (s *testStore) missEveryBatch(passCount uint64) {
	for count := range passCount * entryCount {
		s.Extracts.GetExtract(0, 1+count%entryCount)
	}
}

func (s *testStore) fillCache() {
	s.missEveryBatch(5)
	for s.Extracts.IsBuildDue() {
		require.NoError(s.t, s.Extracts.Maintain(s.t.Context(), 0))
	}
	s.requireCoverage(0, lastCursor)
}

func countRecords(batch []byte, account uint32) (count int) {
	var reader journal.Reader
	for reader.Reset(batch); reader.ReadRecord(); {
		if reader.HasParty(account) {
			count++
		}
	}
	return count
}

var getBatches = sync.OnceValue(func() (batches [][]byte) {
	for cursor := range uint64(entryCount + 1) {
		batches = append(batches, traffic.BuildBatch(max(cursor, 1)))
	}
	return batches
})

// readAccount checks the extracts of account in the range that the cache covers, and returns its end.
func (s *testStore) readAccount(account uint32, afterCursor uint64) uint64 {
	counts := make([]int, entryCount+1)
	coverage := s.Extracts.ReadExtracts(account, afterCursor, lastCursor, func(cursor uint64, extract []byte) bool {
		counts[cursor] += countRecords(extract, account)
		return true
	})
	for cursor := afterCursor + 1; cursor <= min(coverage.LastCursor, lastCursor); cursor++ {
		if expected := countRecords(getBatches()[cursor], account); counts[cursor] != expected {
			s.t.Errorf("account=%d has record_count=%d at cursor=%d, expected %d", account, counts[cursor], cursor, expected)
		}
	}
	return min(coverage.LastCursor, lastCursor)
}

func (s *testStore) requireCoverage(afterCursor, expected uint64) {
	s.t.Helper()
	for account := uint32(0); account < accountCount; account += 97 {
		if actual := s.readAccount(account, afterCursor); actual != expected {
			s.t.Fatalf("account=%d is covered from after_cursor=%d to cursor=%d, expected %d", account, afterCursor, actual, expected)
		}
	}
}

func (s *testStore) listFiles() []string {
	names, err := s.disk.List(filesDirectory)
	require.NoError(s.t, err)
	slices.Sort(names)
	return names
}

func (s *testStore) requireFiles(expected []string) {
	s.t.Helper()
	if actual, size := s.listFiles(), s.Extracts.GetStatistics().StoredBytes; !slices.Equal(actual, expected) || size != 0 {
		s.t.Fatalf("files=%v with stored_bytes=%d, expected %v with 0", actual, size, expected)
	}
}

func (s *testStore) takeSnapshot() (exported []byte) {
	pending := s.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(entryCount)), Term: new(uint64(1))})
	require.NoError(s.t, pending.Commit(func(io.Writer) error { return nil }))
	var buffer bytes.Buffer
	require.NoError(s.t, s.ExportSnapshot(&buffer))
	return buffer.Bytes()
}

func TestOneReaderOfAllHistoryCachesNothing(t *testing.T) {
	s := newFilledStore(t, vfs.NewMem())
	files := s.listFiles()
	s.missEveryBatch(1)
	require.NoError(t, s.Extracts.Maintain(t.Context(), 0))
	s.requireFiles(files)
}

func TestPrefetchCachesOnlySlowHistoryOfTheReadingReplica(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		intervalMS     int64
		isReader       bool
		expectedCursor uint64
	}{
		"slow":            {intervalMS: 1000, isReader: true, expectedCursor: lastCursor},
		"fast":            {intervalMS: 1, isReader: true},
		"another replica": {intervalMS: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			s, timeMS := openStore(t, vfs.NewMem()), int64(0)
			for cursor := uint64(1); cursor <= entryCount; cursor++ {
				timeMS += testCase.intervalMS
				require.NoError(t, s.Extracts.Prefetch(t.Context(), timeMS, testCase.isReader))
				s.applyEntry(cursor, 0)
			}
			for _, idleTime := range []time.Duration{0, 23 * time.Hour} {
				require.NoError(t, s.Extracts.Maintain(t.Context(), timeMS+idleTime.Milliseconds()))
			}
			s.requireCoverage(0, testCase.expectedCursor)
			for _, idleTime := range []time.Duration{23 * time.Hour, 25 * time.Hour} {
				require.NoError(t, s.Extracts.Maintain(t.Context(), timeMS+idleTime.Milliseconds()))
			}
			s.requireCoverage(0, 0)
		})
	}
}

func TestManyReadersOfOneBatchCacheIt(t *testing.T) {
	const cursor = 50
	s := newFilledStore(t, vfs.NewMem())
	for account := range uint32(20) {
		s.Extracts.GetExtract(account, cursor)
	}
	require.NoError(t, s.Extracts.Maintain(t.Context(), 0))
	if actual := s.readAccount(cursor, cursor-1); actual < cursor {
		t.Errorf("the cache covers up to cursor=%d, expected at least %d", actual, cursor)
	}
}

func TestPowerLossLeavesOnlyTheHistory(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := newFilledStore(t, fileSystem)
	s.takeSnapshot()
	files := s.listFiles()
	s.fillCache()
	// This syncs the names of the cache's files, and not their contents.
	directory, err := fileSystem.OpenDir(filesDirectory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
	for _, percent := range []int{0, 50, 100} {
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 2))})
		restarted := openStore(t, crashed)
		restarted.requireFiles(files)
		restarted.requireCoverage(0, 0)
		restarted.fillCache()
	}
}

func TestInstalledSnapshotHasNoExtracts(t *testing.T) {
	s := newFilledStore(t, vfs.NewMem())
	s.fillCache()
	exported := s.takeSnapshot()
	if bytes.Contains(exported, []byte("cervane-extracts")) {
		t.Fatal("the snapshot has a file of extracts")
	}
	staged, err := s.ImportSnapshot(bytes.NewReader(exported))
	require.NoError(t, err)
	require.NoError(t, s.InstallSnapshot(staged))
	s.requireCoverage(0, 0)
	require.NoError(t, s.Extracts.Maintain(t.Context(), 0))
	s.requireFiles(s.listFiles())
}

func TestFailuresOfTheCacheSpareTheHistory(t *testing.T) {
	s := newFilledStore(t, vfs.NewMem())
	files := s.listFiles()
	requireFailure := func() {
		t.Helper()
		if err := s.Extracts.Maintain(t.Context(), 0); err == nil {
			t.Fatal("Maintain reports no error")
		}
		s.disk.failingKind.Store(nil)
	}
	s.missEveryBatch(5)
	s.disk.failingKind.Store(new(errorfs.OpFileWrite))
	requireFailure()
	s.requireFiles(files)
	s.fillCache()

	s.disk.failingKind.Store(new(errorfs.OpFileReadAt))
	if actual := s.readAccount(1, 0); actual != 0 {
		t.Errorf("an unreadable cache covers up to cursor=%d, expected 0", actual)
	}
	requireFailure()
	s.fillCache()
	s.applyEntry(entryCount+1, 0)
}

func TestExtractsAreEvicted(t *testing.T) {
	for name, evict := range map[string]func(s *testStore) (timeMS int64){
		"without free space": func(s *testStore) int64 {
			s.disk.freeBytes.Store(1000)
			s.missEveryBatch(5)
			return 0
		},
		"when unused": func(*testStore) int64 { return time.Hour.Milliseconds() + 1 },
		"when expired": func(s *testStore) int64 {
			s.applyEntry(entryCount+1, math.MaxInt32)
			s.requireCoverage(0, 0)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFilledStore(t, vfs.NewMem())
			s.fillCache()
			require.NoError(t, s.Extracts.Maintain(t.Context(), 0))
			require.NoError(t, s.Extracts.Maintain(t.Context(), evict(s)))
			s.requireFiles(s.listFiles())
			s.requireCoverage(0, 0)
		})
	}
}

func TestReadsRunBesideBuildsAndEvictions(t *testing.T) {
	s := newFilledStore(t, vfs.NewMem())
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				s.readAccount(rand.Uint32N(accountCount), rand.Uint64N(lastCursor))
			}
		})
	}
	for round := range int64(60) {
		s.missEveryBatch(1)
		s.disk.freeBytes.Store(uint64(round%20) << 30)
		require.NoError(t, s.Extracts.Maintain(t.Context(), 0))
	}
	isDone.Store(true)
	readers.Wait()
	if s.Extracts.GetStatistics().BuildCount == 0 {
		t.Error("build_count=0, expected more")
	}
}
