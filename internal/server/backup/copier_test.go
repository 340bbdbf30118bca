package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/backup"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) getFirstChunkPath() string {
	paths, err := filepath.Glob(filepath.Join(f.directory, "chunks", "*"))
	require.NoError(f, err)
	return paths[0]
}

func (f *fixture) deleteFirstChunk() { require.NoError(f, os.Remove(f.getFirstChunkPath())) }

func TestNextCopyStoresADeletedChunkAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	f.deleteFirstChunk()
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	f.requireState(time.Time{}, 20, 20)
}

func TestBackupOutlastsItsDescriptor(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendEntries(time.Second, ledger, shard)
			f.copyArchives()
			path := filepath.Join(f.directory, backup.DescriptorName)
			require.NoError(t, damage(path))
			f.requireState(time.Time{}, 10, 10)
			otherKey, err := backup.GenerateKey()
			require.NoError(t, err)
			if _, err := backup.NewRepository(f.objects, otherKey, clusterID).ClaimLocation(t.Context(), nil); err == nil {
				t.Error("a repository with another key has claimed the location")
			}
			f.appendEntries(time.Second, ledger, shard)
			f.copyArchives()
			var stored backup.Descriptor
			content, err := os.ReadFile(path)
			if err := errors.Join(err, json.Unmarshal(content, &stored)); err != nil || stored.ClusterID != clusterID || stored.RetentionNS == 0 {
				t.Errorf("descriptor=%+v and error=%v after the next copy, expected the cluster's with a retention", stored, err)
			}
		})
	}
}

func (f *fixture) damageLastManifest() (path string) {
	paths, err := filepath.Glob(filepath.Join(f.directory, "manifests", "*"))
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(paths[len(paths)-1], []byte("damage"), 0o600))
	return paths[len(paths)-1]
}

func TestNewCopierContinuesAfterADamagedManifest(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	path := f.damageLastManifest()
	f.restartCopier()
	f.appendEntries(time.Second, ledger, shard)
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "delete it")
	require.NoError(t, os.Remove(path))
	f.requireState(time.Time{}, 20, 20)
}

func TestArchiveThatIsCutOffStopsWriting(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	require.NoError(t, errors.Join(f.stores[0].SetAttached(ledger, false), f.stores[0].SetAttached(shard, false)))
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "not attached")
	// A successor's retention deletes the manifest.
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "manifests")))
	f.objects.remainingWrites.Store(0)
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "not attached")
}

func TestPruningKeepsAChunkThatHasAppearedSinceTheSeal(t *testing.T) {
	f := newFixture(t, 1)
	const name = "chunks/uploaded-by-a-successor"
	f.objects.beforeManifest = func() { require.NoError(t, f.objects.Store.PutObject(t.Context(), name, nil)) }
	f.copyArchives()
	_, err := f.objects.GetObject(t.Context(), name)
	require.NoError(t, err)
	f.objects.beforeManifest = nil
	f.appendEntries(time.Hour, ledger)
	f.copyArchives()
	if _, err := f.objects.GetObject(t.Context(), name); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the unlisted chunk has error=%v after the next pruning, expected %v", err, os.ErrNotExist)
	}
}

func TestArchiveThatIsDownEndsTheCutsButNotTheCopies(t *testing.T) {
	f := newFixture(t, 2)
	require.NoError(t, f.connections[1].Close())
	for _, expectedIndex := range []uint64{10, 20} {
		f.appendEntries(time.Second, ledger)
		requireErrorText(t, f.copier.CopyArchives(t.Context()), "without a consistent cut: archive-2")
		reader := f.openReader()
		if latest, _ := reader.FindLatestCopy(ledger); latest.Last.Index != expectedIndex || len(reader.Manifests) != 1 {
			t.Errorf("last_index=%d in %d manifests, expected %d in one", latest.Last.Index, len(reader.Manifests), expectedIndex)
		}
	}
	_, err := f.readLastIndexes(time.Time{})
	requireErrorText(t, err, "no consistent cut yet")
}

func TestVerificationTellsAnExpiredChunkFromALostOne(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	reader := f.openReader()
	for range 6 {
		f.appendEntries(2*time.Hour, ledger, shard)
		f.saveSnapshot(ledger, nil)
		f.saveSnapshot(shard, nil)
		f.copyArchives()
	}
	if count, err := reader.VerifyChunks(); err != nil || count != 0 {
		t.Errorf("VerifyChunks = %d, %v; expected every chunk to have expired", count, err)
	}
	if _, err := reader.FindState(time.Time{}); !errors.Is(err, backup.ErrExpired) {
		t.Errorf("FindState has error=%v, expected %v", err, backup.ErrExpired)
	}
	f.deleteFirstChunk()
	if _, err := f.openReader().VerifyChunks(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("VerifyChunks has error=%v, expected %v", err, os.ErrNotExist)
	}
}

func TestLocationKeepsItsRetentionUnlessAClaimNamesOne(t *testing.T) {
	f := newFixture(t, 1)
	for _, step := range []struct {
		claim    *pb.BackupClaim
		expected int64
	}{
		{&pb.BackupClaim{RetentionNs: 90}, 90},
		{&pb.BackupClaim{RetentionNs: 7, KeepsLongerRetention: true}, 90},
		{&pb.BackupClaim{RetentionNs: 7}, 7},
	} {
		if actual, err := f.repository.ClaimLocation(t.Context(), step.claim); err != nil || actual.RetentionNs != step.expected {
			t.Errorf("ClaimLocation({%v}) = {%v}, %v; expected retention_ns=%d", step.claim, actual, err, step.expected)
		}
	}
}

func TestLocationThatWasDeletedDuringACopyStartsAgain(t *testing.T) {
	for _, isClaimedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("is_claimed_first=", isClaimedFirst), func(t *testing.T) {
			f := newFixture(t, 1)
			f.appendEntries(time.Second, ledger, shard)
			f.copyArchives()
			f.appendEntries(time.Second, ledger, shard)
			f.objects.beforeChunk = sync.OnceFunc(func() { require.NoError(t, os.RemoveAll(f.directory)) })
			requireErrorText(t, f.copier.CopyArchives(t.Context()), "changed during the copy")
			if isClaimedFirst {
				require.NoError(t, f.claimWithoutKey())
			}
			f.copyArchives()
			f.requireState(time.Time{}, 20, 20)
			if descriptor, err := f.repository.CheckDescriptor(t.Context()); err != nil || descriptor.IsUnclaimed == isClaimedFirst {
				t.Errorf("descriptor=%+v and error=%v, expected is_unclaimed=%t", descriptor, err, !isClaimedFirst)
			}
		})
	}
}

func TestLocationWithAForeignObjectIsRefused(t *testing.T) {
	const ageHeader = "age-encryption.org/v1\n"
	for name, content := range map[string]string{
		"chunks/notes.age": ageHeader, "chunks/" + strings.Repeat("0", 64): "text", "manifests/notes": ageHeader,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			require.NoError(t, f.objects.PutObject(t.Context(), name, []byte(content)))
			expected := name + " but no backup.json"
			requireErrorText(t, f.copier.CopyArchives(t.Context()), expected)
			requireErrorText(t, f.claimWithoutKey(), expected)
		})
	}
}

// claimWithoutKey claims the location as "backup enable" does from another host.
func (f *fixture) claimWithoutKey() error {
	service := &backup.Service{AuthorizeAdmin: func(context.Context) error { return nil }}
	_, err := service.ClaimBackupDirectory(f.Context(), f.repository.NewClaimRequest(f.directory, nil))
	return err
}
