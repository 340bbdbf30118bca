package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	clusterID     = "cluster"
	ledger, shard = "ledger-1", "coordinator-1"
)

// faultyStore counts the stored bytes, and fails each write once remainingWrites has dropped below 0.
type faultyStore struct {
	objectstore.Store
	putBytes, remainingWrites atomic.Int64
	// beforeManifest and beforeChunk, unless they are nil, precede each write of such an object.
	beforeManifest, beforeChunk func()
}

var errInjected = errors.New("injected failure")

func (s *faultyStore) PutObject(ctx context.Context, name string, content []byte) error {
	if s.remainingWrites.Add(-1) < 0 {
		return errInjected
	}
	if s.beforeManifest != nil && strings.HasPrefix(name, "manifests/") {
		s.beforeManifest()
	}
	if s.beforeChunk != nil && strings.HasPrefix(name, "chunks/") {
		s.beforeChunk()
	}
	s.putBytes.Add(int64(len(content)))
	return s.Store.PutObject(ctx, name, content)
}

func (s *faultyStore) DeleteObject(ctx context.Context, name string) error {
	if s.remainingWrites.Add(-1) < 0 {
		return errInjected
	}
	return s.Store.DeleteObject(ctx, name)
}

// fixture has the archives of one ledger and one shard, on a clock that only the test advances.
type fixture struct {
	*testing.T
	settings    config.Settings
	clusterFile []byte
	timeMS      atomic.Int64
	stores      []*archivestore.Store
	connections []*grpc.ClientConn
	directory   string
	objects     *faultyStore
	key         backup.Key
	repository  *backup.Repository
	copier      *backup.Copier
	// isRetentionRecorded is passed to the next copier.
	isRetentionRecorded bool
}

func newFixture(t *testing.T, archiveCount int) *fixture {
	t.Parallel()
	settings, err := config.NewSettings("ledger_count=1", fmt.Sprint("archive_count=", archiveCount))
	require.NoError(t, err)
	f := &fixture{T: t, settings: settings, directory: t.TempDir(), objects: new(faultyStore)}
	cluster := &config.Cluster{ID: clusterID, Settings: settings}
	for _, id := range settings.ListNodeIDs() {
		node := config.Node{ID: id, Address: id.String() + ":1", MetricsAddress: id.String() + ":2"}
		if id.Role == config.RoleGateway {
			node.APIAddress = id.String() + ":3"
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	path := filepath.Join(t.TempDir(), config.ClusterFileName)
	require.NoError(t, cluster.Save(path))
	f.clusterFile, err = os.ReadFile(path)
	require.NoError(t, err)
	f.timeMS.Store(1e12)
	f.stores, f.connections = make([]*archivestore.Store, archiveCount), make([]*grpc.ClientConn, archiveCount)
	for index := range archiveCount {
		f.startArchive(index, vfs.NewMem())
	}
	f.attachGroups(ledger, shard)
	f.objects.Store, err = objectstore.Open(objectstore.Location{Address: f.directory})
	require.NoError(t, err)
	f.objects.remainingWrites.Store(1e9)
	f.key, err = backup.GenerateKey()
	require.NoError(t, err)
	f.repository = backup.NewRepository(f.objects, f.key, clusterID)
	f.restartCopier()
	return f
}

func (f *fixture) startArchive(index int, fileSystem vfs.FS) {
	store, err := archivestore.Open(archivestore.Options{FS: fileSystem, Directory: "/archive", SegmentBytes: 4 << 20, Now: f.getTime})
	require.NoError(f, err)
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	pb.RegisterBackupServiceServer(server, &backup.Service{
		Store: store, Authorize: func(context.Context) error { return nil }, ConfirmLeases: func(context.Context) error { return nil },
		DescribeDeployment: func() (*pb.BackupDeployment, error) { return &pb.BackupDeployment{ClusterFile: f.clusterFile}, nil },
	})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:///archive", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(f, err)
	f.Cleanup(func() {
		connection.Close()
		server.Stop()
	})
	f.stores[index], f.connections[index] = store, connection
}

func (f *fixture) restartCopier() {
	if f.copier != nil {
		f.copier.Close()
	}
	f.copier = backup.NewCopier(backup.CopierConfig{
		IsRetentionRecorded: f.isRetentionRecorded,
		Repository:          f.repository, Retention: 3 * time.Hour, GetSettings: func() config.Settings { return f.settings },
		GetConnection: func(id config.NodeID) grpc.ClientConnInterface {
			// The load continues between the seals of two archives, unless a barrier stops it.
			time.Sleep(time.Duration(id.Member-1) * 20 * time.Millisecond)
			return f.connections[id.Member-1]
		},
	})
}

func (f *fixture) getTime() time.Time { return time.UnixMilli(f.timeMS.Load()) }

func (f *fixture) getStore(group string) *archivestore.Store {
	if group == shard {
		return f.stores[len(f.stores)-1]
	}
	return f.stores[0]
}

func (f *fixture) attachGroups(groups ...string) {
	for _, group := range groups {
		require.NoError(f, errors.Join(f.getStore(group).StartChain(group, archivestore.Position{}), f.getStore(group).SetAttached(group, true)))
	}
}

// appendEntries advances the clock by delay, adds 10 entries to each of groups, and returns the time.
func (f *fixture) appendEntries(delay time.Duration, groups ...string) time.Time {
	f.timeMS.Add(delay.Milliseconds())
	for _, group := range groups {
		require.NoError(f, errors.Join(archivetest.AppendEntries(f.getStore(group), group, 10), f.getStore(group).Sync()))
	}
	return f.getTime()
}

func (f *fixture) saveSnapshot(group string, state []byte) {
	store := f.getStore(group)
	require.NoError(f, store.SaveSnapshot(group, archivetest.ExportSnapshot(f, group, store.GetGroup(group).Committed.Index, state)))
}

func (f *fixture) copyArchives() {
	f.Helper()
	require.NoError(f, f.copier.CopyArchives(f.Context()))
}

func (f *fixture) openReader() *backup.Reader {
	reader, err := f.repository.NewReader(f.Context(), f.TempDir())
	require.NoError(f, err)
	return reader
}

// readLastIndexes verifies the copies of the state at limit, and returns the last index of the ledger and of the shard.
func (f *fixture) readLastIndexes(limit time.Time) (indexes []uint64, err error) {
	state, err := f.openReader().FindState(limit)
	if err != nil {
		return nil, err
	}
	for _, groupCopy := range state.Groups {
		position, err := groupCopy.ReadSnapshotPosition()
		if err != nil {
			return nil, err
		}
		index := position.Index
		err = groupCopy.ReadEntries(func(entries []*raftpb.Entry) error {
			for _, entry := range entries {
				if index++; !bytes.Equal(entry.GetData(), archivetest.NewEntry(groupCopy.Group, index).GetData()) {
					return fmt.Errorf("group=%s has entry=%v at index=%d", groupCopy.Group, entry, index)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

func (f *fixture) requireState(limit time.Time, expected ...uint64) {
	f.Helper()
	if actual, err := f.readLastIndexes(limit); err != nil || !slices.Equal(actual, expected) {
		f.Fatalf("state at limit=%s has last indexes %v and error=%v, expected %v", limit, actual, err, expected)
	}
}

func requireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected %q", err, expected)
	}
}

func TestEveryTimeWithinTheRetentionCanBeRestored(t *testing.T) {
	f := newFixture(t, 1)
	var times []time.Time
	for step := 1; step <= 60; step++ {
		times = append(times, f.appendEntries(10*time.Minute, ledger, shard))
		if step%2 == 0 {
			f.saveSnapshot(ledger, []byte("state"))
			f.saveSnapshot(shard, []byte("state"))
		}
		if step%21 == 0 {
			f.restartCopier()
		}
		if step%3 == 0 {
			f.copyArchives()
		}
	}
	for step := 60 - 18; step <= 60; step++ {
		f.requireState(times[step-1].Add(time.Minute), uint64(10*step), uint64(10*step))
	}
	_, err := f.readLastIndexes(times[20])
	requireErrorText(t, err, "no consistent cut up to time=")
	reader := f.openReader()
	listedCount, err := reader.VerifyChunks()
	require.NoError(t, err)
	if names, _ := f.objects.ListObjects(t.Context(), "chunks"); len(names) != listedCount || len(reader.Manifests) > 6 {
		t.Errorf("the backup has %d chunks and %d manifests, expected %d and at most 6", len(names), len(reader.Manifests), listedCount)
	}
}

func TestDetachedGroupEndsTheCutsButNotTheCopies(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	cutTime := f.appendEntries(time.Second, ledger, shard)
	require.NoError(t, f.stores[0].SetAttached(shard, false))
	for range 10 {
		f.appendEntries(time.Hour, ledger)
		f.saveSnapshot(ledger, nil)
		requireErrorText(t, f.copier.CopyArchives(t.Context()), "not attached to the log archive: "+shard)
	}
	f.requireState(time.Time{}, 20, 20)
	if latest, _ := f.openReader().FindLatestCopy(ledger); latest.Last.Index != 120 || f.copier.GetCutTimeMS() != cutTime.UnixMilli() {
		t.Errorf("last_index=%d and cut_time_ms=%d, expected 120 and %d", latest.Last.Index, f.copier.GetCutTimeMS(), cutTime.UnixMilli())
	}
}

func TestLostArchiveIsRefilledFromTheBackup(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.saveSnapshot(ledger, []byte("state"))
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	f.startArchive(0, vfs.NewMem())
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "not attached")
	f.requireState(time.Time{}, 20, 20)
	for _, group := range []string{ledger, shard} {
		latest, _ := f.openReader().FindLatestCopy(group)
		for _, expected := range []bool{true, false} {
			if isImported, err := latest.ImportIntoArchive(t.Context(), f.connections[0]); err != nil || isImported != expected {
				t.Fatalf("ImportIntoArchive of %s = %t, %v; expected %t", group, isImported, err, expected)
			}
		}
		stored, err := f.stores[0].OpenCopy(group)
		require.NoError(t, err)
		require.NoError(t, errors.Join(archivetest.VerifyCopy(stored), f.stores[0].SetAttached(group, true)))
	}
	f.appendEntries(time.Second, ledger)
	f.copyArchives()
	f.requireState(time.Time{}, 30, 20)
}

func TestRolledBackArchiveOverwritesNothing(t *testing.T) {
	f := newFixture(t, 1)
	fileSystem := vfs.NewCrashableMem()
	f.startArchive(0, fileSystem)
	f.attachGroups(ledger, shard)
	f.appendEntries(time.Second, ledger, shard)
	oldDisk := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	earlierTime := f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	f.timeMS.Add(1000)
	f.startArchive(0, oldDisk)
	f.appendEntries(time.Second, ledger, ledger, shard, shard)
	require.NoError(t, errors.Join(f.stores[0].SetAttached(ledger, true), f.stores[0].SetAttached(shard, true)))
	f.copyArchives()
	f.requireState(earlierTime, 20, 20)
	f.requireState(time.Time{}, 30, 30)
}

func TestDamagedSegmentIsReplacedBySnapshots(t *testing.T) {
	f := newFixture(t, 1)
	fileSystem := vfs.NewMem()
	f.startArchive(0, fileSystem)
	f.attachGroups(ledger, shard)
	f.copyArchives()
	f.appendEntries(time.Second, ledger, shard)
	file, err := fileSystem.OpenReadWrite("/archive/current/000000000002.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 5000)
	require.NoError(t, errors.Join(err, file.Close()))
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "data is corrupt")
	f.appendEntries(time.Second, ledger, shard)
	for _, group := range f.stores[0].ListGroups() {
		if group.NeedsSnapshot {
			f.saveSnapshot(group.Name, nil)
		}
	}
	f.copyArchives()
	f.requireState(time.Time{}, 20, 20)
}

func TestFailureOfAnyWriteKeepsTheBackupWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	for step := range int64(24) {
		stepTime := f.appendEntries(40*time.Minute, ledger, shard)
		f.saveSnapshot(ledger, nil)
		f.objects.remainingWrites.Store(step % 8)
		if err := f.copier.CopyArchives(t.Context()); err != nil && !errors.Is(err, errInjected) {
			t.Fatal(err)
		}
		_, err := f.openReader().VerifyChunks()
		require.NoError(t, err)
		if f.objects.remainingWrites.Store(1e9); step%2 == 0 {
			f.restartCopier()
		}
		f.copyArchives()
		f.requireState(stepTime, uint64(10*step+20), uint64(10*step+20))
	}
}

func TestSnapshotIsCopiedIncrementally(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	f := newFixture(t, 1)
	state := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state)
	var sizes []int64
	for range 2 {
		state[0]++
		f.appendEntries(time.Second, ledger, shard)
		f.saveSnapshot(ledger, state)
		f.copyArchives()
		sizes = append(sizes, f.objects.putBytes.Swap(0))
	}
	if sizes[0] < int64(len(state)) || sizes[1] > sizes[0]/4 {
		t.Errorf("the copies have written %v bytes, expected the state's %d and then at most a quarter", sizes, len(state))
	}
	latest, _ := f.openReader().FindLatestCopy(ledger)
	snapshot, err := latest.OpenSnapshot()
	require.NoError(t, err)
	actual, err := io.ReadAll(snapshot)
	require.NoError(t, err)
	if expected, _ := io.ReadAll(archivetest.ExportSnapshot(t, ledger, 20, state)); !bytes.Equal(actual, expected) {
		t.Error("the backup's snapshot differs from the archive's")
	}
}

func TestBackupIsEncryptedAndAuthenticated(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.saveSnapshot(ledger, nil)
	f.copyArchives()
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); !bytes.HasPrefix(content, []byte("age-encryption.org/v1\n")) || bytes.Contains(content, []byte(ledger)) {
			t.Errorf("%s is not encrypted", path)
		}
	}
	otherKey, err := backup.GenerateKey()
	require.NoError(t, err)
	_, err = backup.NewRepository(f.objects, otherKey, clusterID).NewReader(t.Context(), t.TempDir())
	requireErrorText(t, err, "was encrypted with key_id=")
	_, err = backup.NewRepository(f.objects, otherKey, "other").ClaimLocation(t.Context(), nil)
	requireErrorText(t, err, "holds a backup of cluster_id=cluster")

	otherChunk, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	for expected, content := range map[string][]byte{"content of another": otherChunk, "is damaged": otherChunk[:len(otherChunk)-1]} {
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		_, err = f.openReader().VerifyChunks()
		requireErrorText(t, err, expected)
	}
	// The pruning notices a chunk that is deleted during a copy, and the next copy stores it again.
	f.objects.beforeManifest = func() { require.NoError(t, os.Remove(paths[0])) }
	f.appendEntries(time.Hour, ledger)
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "has been deleted")
	f.objects.beforeManifest = nil
	f.copyArchives()
	f.requireState(time.Time{}, 20, 10)
}

// Each group's entries depend on the other's last confirmed ones, so a cut has at most one more batch of the ledger.
func TestCutOfSeveralArchivesIsConsistent(t *testing.T) {
	f := newFixture(t, 2)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for ctx.Err() == nil {
			f.appendEntries(time.Millisecond, ledger, shard)
			time.Sleep(time.Millisecond)
		}
	})
	for cutCount, attempt := 0, 0; cutCount < 10; attempt++ {
		// A busy machine can exceed the barrier's timeout.
		if err := f.copier.CopyArchives(t.Context()); errors.Is(err, backup.ErrNoCut) && attempt < 50 {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		cutCount++
		state, err := f.openReader().FindState(time.Time{})
		require.NoError(t, err)
		if ledgerIndex, shardIndex := state.Groups[0].Last.Index, state.Groups[1].Last.Index; shardIndex > ledgerIndex || ledgerIndex > shardIndex+10 {
			t.Fatalf("the cut has ledger_index=%d and shard_index=%d", ledgerIndex, shardIndex)
		}
	}
	_, err := f.readLastIndexes(time.Time{})
	require.NoError(t, err)
}

func TestLocationThatIsMountedLateGetsEveryChunk(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	mounted := f.objects.Store
	mountPoint, err := objectstore.Open(objectstore.Location{Address: t.TempDir()})
	require.NoError(t, err)
	f.objects.Store = mountPoint
	f.restartCopier()
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()

	f.objects.Store = mounted
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	f.requireState(time.Time{}, 30, 30)
}

func TestLocationThatIsMountedDuringACopyKeepsNoManifestWithoutChunks(t *testing.T) {
	for _, earlierCopyCount := range []int{0, 1} {
		t.Run(fmt.Sprint("earlier_copy_count=", earlierCopyCount), func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendEntries(time.Second, ledger, shard)
			f.copyArchives()
			mounted := f.objects.Store
			mountPoint, err := objectstore.Open(objectstore.Location{Address: t.TempDir()})
			require.NoError(t, err)
			f.objects.Store = mountPoint
			f.restartCopier()
			for range earlierCopyCount {
				f.copyArchives()
			}
			f.appendEntries(time.Second, ledger, shard)
			f.objects.beforeManifest = func() { f.objects.Store = mounted }
			requireErrorText(t, f.copier.CopyArchives(t.Context()), "has changed during the copy")
			f.requireState(time.Time{}, 10, 10)
			f.copyArchives()
			f.requireState(time.Time{}, 20, 20)
		})
	}
}

func TestDamagedClusterIDInTheDescriptorIsNoticed(t *testing.T) {
	f := newFixture(t, 1)
	key, err := backup.GenerateKey()
	require.NoError(t, err)
	f.repository = backup.NewRepository(f.objects, key, "damaged")
	f.restartCopier()
	f.copyArchives()
	_, err = f.repository.NewReader(t.Context(), t.TempDir())
	requireErrorText(t, err, "cluster_id=damaged, but")
}
