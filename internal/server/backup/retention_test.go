package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/backup"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// longRetention exceeds that of the fixture's copier, and the period of copyLaterStates.
const longRetention = 90 * time.Hour

func (f *fixture) claimRetention(retention time.Duration) {
	_, err := f.repository.ClaimLocation(f.Context(), &pb.BackupClaim{RetentionNs: int64(retention)})
	require.NoError(f, err)
}

func (f *fixture) deleteDescriptor() {
	require.NoError(f, os.Remove(filepath.Join(f.directory, backup.DescriptorName)))
}

// copyLaterStates extends the backup by 12 hours, after which no new manifest lists an earlier file.
func (f *fixture) copyLaterStates() {
	for range 6 {
		f.appendEntries(2*time.Hour, ledger, shard)
		f.saveSnapshot(ledger, nil)
		f.saveSnapshot(shard, nil)
		f.copyArchives()
	}
}

func TestCopierKeepsTheLongerRetentionOfItsLocation(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture){
		"intact descriptor": func(*fixture) {},
		"lost descriptor":   (*fixture).deleteDescriptor,
		"lost descriptor and restart": func(f *fixture) {
			f.deleteDescriptor()
			f.restartCopier()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.claimRetention(longRetention)
			limit := f.appendEntries(time.Second, ledger, shard).Add(time.Minute)
			f.copyArchives()
			injectFault(f)
			f.copyLaterStates()
			f.requireState(limit, 10, 10)

			f.claimRetention(time.Hour)
			f.copyLaterStates()
			_, err := f.readLastIndexes(limit)
			requireErrorText(t, err, "no consistent cut up to time=")
		})
	}
}

func TestBackupWithoutARetentionIsNotPrunedInTheLocationOfAnother(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture){
		"intact descriptor": func(*fixture) {}, "lost descriptor": (*fixture).deleteDescriptor,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			// Neither the descriptor nor a manifest gets a retention, as in release 0.5.0.
			f.claimRetention(0)
			f.isRetentionRecorded = true
			f.restartCopier()
			limit := f.appendEntries(time.Second, ledger, shard).Add(time.Minute)
			for range 7 {
				requireErrorText(t, f.copier.CopyArchives(t.Context()), "with --retention")
				injectFault(f)
				f.appendEntries(2*time.Hour, ledger, shard)
				f.saveSnapshot(ledger, nil)
				f.saveSnapshot(shard, nil)
			}
			requireErrorText(t, f.copier.CopyArchives(t.Context()), "with --retention")
			f.requireState(limit, 10, 10)
			f.requireState(time.Time{}, 80, 80)

			f.claimRetention(time.Hour)
			f.copyArchives()
			_, err := f.readLastIndexes(limit)
			requireErrorText(t, err, "no consistent cut up to time=")
		})
	}
}

func TestPruningFollowsAClaimDuringTheCopy(t *testing.T) {
	f := newFixture(t, 1)
	limit := f.appendEntries(time.Second, ledger, shard).Add(time.Minute)
	f.copyArchives()
	for _, period := range []time.Duration{2 * time.Hour, 10 * time.Hour} {
		f.appendEntries(period, ledger, shard)
		f.saveSnapshot(ledger, nil)
		f.saveSnapshot(shard, nil)
		f.copyArchives()
		f.objects.beforeManifest = func() { f.claimRetention(longRetention) }
	}
	if actual := f.openReader().Manifests[0].FirstTimeMs; actual > limit.UnixMilli() {
		t.Errorf("first_time_ms=%d, expected at most %d", actual, limit.UnixMilli())
	}
}

func TestDefaultRetentionIsRefusedForABackupWithAnUnknownOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		storedRetention, expected time.Duration
		isDescriptorLost          bool
	}{
		"lost descriptor":             {longRetention, longRetention, true},
		"descriptor of release 0.5.0": {0, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.claimRetention(testCase.storedRetention)
			f.appendEntries(time.Second, ledger, shard)
			f.copyArchives()
			if testCase.isDescriptorLost {
				f.deleteDescriptor()
			}
			claim := &pb.BackupClaim{RetentionNs: int64(time.Hour), KeepsLongerRetention: true}
			for range 2 {
				_, err := f.repository.ClaimLocation(t.Context(), claim)
				requireErrorText(t, err, "pass --retention")
			}
			claim.IsPresentRetention = true
			if actual, err := f.repository.ClaimLocation(t.Context(), claim); err != nil || actual.RetentionNs != int64(testCase.expected) {
				t.Errorf("ClaimLocation({%v}) = {%v}, %v; expected retention=%s", claim, actual, err, testCase.expected)
			}
		})
	}
}
