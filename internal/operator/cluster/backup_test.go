package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/objectstore/s3test"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func openBackup(t *testing.T, source recovery.Source) *recovery.Backup {
	t.Helper()
	source.WorkDirectory = t.TempDir()
	backup, err := recovery.Open(t.Context(), source)
	requireNoError(t, err)
	return backup
}

func createBackup(t *testing.T, started *clustertest.Cluster) (backup *recovery.Backup, directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "backup")
	requireNoError(t, dropResult(recovery.CreateBackup(t.Context(), started.Access, directory, clustertest.WaitTimeout)))
	return openBackup(t, recovery.Source{Location: objectstore.Location{Address: directory}}), directory
}

func restoreState(t *testing.T, backup *recovery.Backup, limit time.Time, directory string, deployment cluster.Deployment) *config.Cluster {
	t.Helper()
	state, err := backup.FindState(limit)
	requireNoError(t, err)
	restored, err := backup.Restore(t.Context(), state, directory, deployment)
	requireNoError(t, err)
	return restored
}

func enableBackup(t *testing.T, access *cluster.Access, location objectstore.Location) recovery.Source {
	t.Helper()
	requireNoError(t, recovery.EnableBackup(t.Context(), access, config.Backup{Location: location, Interval: time.Second, Retention: time.Hour}))
	return recovery.Source{Location: location, KeyFile: recovery.GetKeyFile(access)}
}

// waitForCut returns the time of a cut in the continuous backup that follows the call.
func waitForCut(t *testing.T, access *cluster.Access) (cutTime time.Time) {
	t.Helper()
	startTime := time.Now()
	clustertest.WaitUntil(t, func() error {
		status, err := recovery.WaitForBackup(t.Context(), access, 0)
		if cutTime = time.UnixMilli(status.GetCutTimeMs()); err == nil && !cutTime.After(startTime) {
			return fmt.Errorf("the last cut has time=%s, expected one after %s", cutTime, startTime)
		}
		return err
	})
	return cutTime
}

// requireRestoredLoad restores the state up to limit. Each ring must then have settled on all of its ledgers alike,
// at least its count in lowerBounds, and at most one cycle in flight more than its count in upperBounds.
func requireRestoredLoad(t *testing.T, backup *recovery.Backup, limit time.Time, profile []string, lowerBounds, upperBounds [loadWorkerCount]int64) *clustertest.Cluster {
	t.Helper()
	directory := t.TempDir()
	restoreState(t, backup, limit, directory, cluster.Deployment{})
	restored := clustertest.StartInDirectory(t, directory, profile...)
	api := restored.NewOperatorClient()
	clustertest.WaitUntil(t, func() error {
		status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		for _, ledger := range status.GetLedgers() {
			if ledger.Status == nil || ledger.Status.QueuedLegCount+ledger.Status.ReservedLegCount+ledger.Status.LockedLegCount > 0 {
				return fmt.Errorf("ledger has status={%v}, expected no open leg", ledger.Status)
			}
		}
		return err
	})
	for worker, count := range readSettledCounts(t, api) {
		if count < lowerBounds[worker] || count > upperBounds[worker]+1 {
			t.Errorf("ring %d has settled=%d, expected %d to %d", worker, count, lowerBounds[worker], upperBounds[worker]+1)
		}
	}
	return restored
}

func checkContinuousBackup(t *testing.T, location objectstore.Location, archiveCount int) {
	profile := []string{"finder_count=0", "replica_count=1", "snapshot_bytes=65536", fmt.Sprint("archive_count=", archiveCount)}
	original := clustertest.Start(t, profile...)
	source := enableBackup(t, original.Access, location)
	running := startLoad(t, original.NewOperatorClient())
	earlyLowerBounds := running.getSettledCounts()
	earlyTime := waitForCut(t, original.Access)
	earlyUpperBounds := running.getSettledCounts()
	running.waitForProgress()
	_, restartArchive := original.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "archive-1"})
	running.waitForProgress()
	restartArchive()
	lastLowerBounds := running.getSettledCounts()
	waitForCut(t, original.Access)
	running.requireNoFailure()
	oldToken := original.IssueParticipantToken("participant-0-0")
	original.Kill()

	backup := openBackup(t, source)
	requireRestoredLoad(t, backup, earlyTime, profile, earlyLowerBounds, earlyUpperBounds).Kill()
	api := requireRestoredLoad(t, backup, time.Time{}, profile, lastLowerBounds, running.getSettledCounts()).NewOperatorClient()
	if _, err := api.WithToken(oldToken).GetIdentity(t.Context(), &pb.GetIdentityRequest{}); err == nil {
		t.Error("the restored cluster accepts a token of the original one")
	}
	requirePausedUntilResumed(t, api)
}

func TestContinuousBackupInABucketRestoresCutsUnderLoad(t *testing.T) {
	t.Parallel()
	checkContinuousBackup(t, s3test.StartServer(t), 1)
}

func TestContinuousBackupOfSeveralArchivesRestoresCutsUnderLoad(t *testing.T) {
	t.Parallel()
	checkContinuousBackup(t, objectstore.Location{Address: t.TempDir()}, 3)
}

func TestBackupFailsWhileTheArchiveIsCutOff(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	requireNextBalance(t, api, "archived", 100)
	requireAttached(t, started.Access)
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	defer endPartition()
	requireNextBalance(t, api, "not archived", 200)
	if _, err := recovery.CreateBackup(t.Context(), started.Access, filepath.Join(t.TempDir(), "backup"), 0); !errors.Is(err, backup.ErrNoCut) {
		t.Errorf("CreateBackup returned err=%v, expected %v", err, backup.ErrNoCut)
	}
}

func TestStateJustBeforeAnAddedLedgerIsRestored(t *testing.T) {
	t.Parallel()
	profile := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	requireAttached(t, original.Access)
	settings := config.Backup{Location: objectstore.Location{Address: t.TempDir()}, Interval: time.Hour, Retention: time.Hour}
	requireNoError(t, recovery.EnableBackup(t.Context(), original.Access, settings))
	requireNoError(t, dropResult(recovery.WaitForBackup(t.Context(), original.Access, clustertest.WaitTimeout)))
	requireNextBalance(t, original.NewOperatorClient(), "before the limit", 100)
	limit := time.Now()
	requireNoError(t, dropResult(original.AddNodes(t.Context(), cluster.Addition{
		Role: config.RoleLedger, StartTimeout: clustertest.WaitTimeout, NodeTimeout: time.Minute,
		OnWritten: func([]config.Node) {}, OnRestarted: func(config.NodeID) {},
	})))
	source := enableBackup(t, original.Access, settings.Location)
	waitForCut(t, original.Access)
	original.Kill()

	directory := t.TempDir()
	if restored := restoreState(t, openBackup(t, source), limit, directory, cluster.Deployment{}); restored.Settings.LedgerCount != 1 {
		t.Fatalf("ledger_count=%d, expected 1", restored.Settings.LedgerCount)
	}
	api := clustertest.StartInDirectory(t, directory, profile...).NewOperatorClient()
	if account, err := api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}); account.GetBalance() != 100 {
		t.Errorf("account={%v} with error=%v, expected balance=100", account, err)
	}
}

func TestBackupOfThePreviousReleaseNeedsARetentionOnlyInTheLocationOfAnother(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	location := objectstore.Location{Address: t.TempDir()}
	enableBackup(t, started.Access, location)
	waitForCut(t, started.Access)
	settings, err := config.LoadBackup(started.GetCredentialsDirectory())
	requireNoError(t, err)
	// The archive starts again with a descriptor of release 0.5.0, which has no retention.
	restartWithOldDescriptor := func() {
		defer started.StopProcess(config.BackupArchiveID, true)()
		path := filepath.Join(location.Address, "backup.json")
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("retention_ns"), []byte("unknown")), 0o600))
		requireNoError(t, settings.Save(started.GetCredentialsDirectory()))
		requireNoError(t, started.PublishBackupFiles(t.Context()))
	}
	omitted := recovery.OmittedOptions{Retention: true}

	restartWithOldDescriptor()
	clustertest.WaitUntil(t, func() error {
		if _, err := recovery.WaitForBackup(t.Context(), started.Access, 0); err == nil || !strings.Contains(err.Error(), "no state is deleted") {
			return fmt.Errorf("error=%w, expected an unknown retention", err)
		}
		return nil
	})
	requireErrorContaining(t, recovery.ConfigureBackup(t.Context(), started.Access, &settings, omitted), "pass --retention")
	enableBackup(t, started.Access, location)
	waitForCut(t, started.Access)

	settings.HasUnrecordedRetention = true
	restartWithOldDescriptor()
	waitForCut(t, started.Access)
	requireNoError(t, recovery.ConfigureBackup(t.Context(), started.Access, &settings, omitted))
}

func TestRepeatedEnableKeepsTheOmittedOptions(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	first := config.Backup{Location: objectstore.Location{Address: t.TempDir()}, Interval: time.Second, Retention: 90 * time.Hour, MoveDaysAfter: time.Hour}
	requireNoError(t, recovery.EnableBackup(t.Context(), started.Access, first))
	requireRepetition := func(expected config.Backup) {
		t.Helper()
		actual := config.Backup{Location: expected.Location, Interval: time.Minute, Retention: time.Hour}
		omitted := recovery.OmittedOptions{Interval: true, Retention: true, MoveDaysAfter: true}
		requireNoError(t, recovery.ConfigureBackup(t.Context(), started.Access, &actual, omitted))
		if stored, err := config.LoadBackup(started.GetCredentialsDirectory()); err != nil || stored != expected {
			t.Errorf("settings=%+v with error=%v, expected %+v", stored, err, expected)
		}
	}
	requireRepetition(first)
	requireRepetition(config.Backup{Location: objectstore.Location{Address: t.TempDir()}, Interval: first.Interval, Retention: first.Retention})
	requireNoError(t, recovery.DisableBackup(t.Context(), started.Access))
	requireRepetition(config.Backup{Location: first.Location, Interval: time.Minute, Retention: first.Retention})

	// Without the descriptor, the setting for another location does not apply.
	waitForCut(t, started.Access)
	enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	waitForCut(t, started.Access)
	requireNoError(t, os.Remove(filepath.Join(first.Location.Address, "backup.json")))
	requireErrorContaining(t, recovery.ConfigureBackup(t.Context(), started.Access, &first, recovery.OmittedOptions{Retention: true}), "pass --retention")
}

func TestSingleBackupUnderLoadPausesNothing(t *testing.T) {
	t.Parallel()
	profile := []string{"finder_count=0"}
	original := clustertest.Start(t, profile...)
	running := startLoad(t, original.NewOperatorClient())
	lowerBounds := running.getSettledCounts()
	backup, _ := createBackup(t, original)
	upperBounds := running.getSettledCounts()
	running.waitForProgress()
	running.requireNoFailure()
	original.Kill()
	requireRestoredLoad(t, backup, time.Time{}, profile, lowerBounds, upperBounds)
}

func TestSingleBackupNamesADetachedGroup(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, archivedProfile...)
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	_, restartArchive := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "archive-1"})
	restartArchive()
	clustertest.WaitUntil(t, func() error { return started.WaitUntilReady(t.Context(), config.BackupArchiveID) })
	parent := t.TempDir()
	_, err := recovery.CreateBackup(t.Context(), started.Access, filepath.Join(parent, "backup"), time.Second)
	requireErrorContaining(t, err, "coordinator-1")
	if entries, _ := os.ReadDir(parent); len(entries) > 0 {
		t.Errorf("the failed backup has left %v behind", entries)
	}
}

func TestRestoreKeepsTheDeploymentsOptions(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	network, directory := reserveLoopbackNetwork(t), t.TempDir()
	deployment := createDeployment(network + "1")
	deployment.DataDirectory, deployment.APINames, deployment.ArchiveHosts = t.TempDir(), []string{"api.example.com"}, []string{network + "2"}
	original, err := cluster.Initialize(directory, deployment, append(slices.Clone(archivedProfile), "gateway_count=1"))
	requireNoError(t, err)
	startHost(t, directory, network+"1")
	startHost(t, directory, network+"2")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	access, _ := connectWhenReady(ctx, t, directory)
	source := enableBackup(t, access, objectstore.Location{Address: t.TempDir()})
	waitForCut(t, access)

	restoredDirectory := t.TempDir()
	restored := restoreState(t, openBackup(t, source), time.Time{}, restoredDirectory, cluster.Deployment{Hosts: deployment.Hosts})
	if actual, expected := fmt.Sprint(restored.Nodes), fmt.Sprint(original.Nodes); actual != expected {
		t.Errorf("nodes=%s, expected %s", actual, expected)
	}
	state, err := machines.LoadState(restoredDirectory)
	if err != nil || state.DataDirectory != deployment.DataDirectory {
		t.Errorf("state = %v, %v; expected data_directory=%s", state, err, deployment.DataDirectory)
	}
}

func copyFormat1Backup(t *testing.T) objectstore.Location {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", "backup-format-1"))))
	return objectstore.Location{Address: directory}
}

func TestBackupWithASnapshotOfAnotherIsRefused(t *testing.T) {
	t.Parallel()
	location := copyFormat1Backup(t)
	requireNoError(t, os.Rename(filepath.Join(location.Address, "ledger-2.snapshot"), filepath.Join(location.Address, "ledger-1.snapshot")))
	_, err := recovery.Open(t.Context(), recovery.Source{Location: location, WorkDirectory: t.TempDir()})
	requireErrorContaining(t, err, "ledger-1.snapshot has sha256=")
}

func TestGroupsWithoutAnArchiveContinueFromTheBackup(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "snapshot_bytes=8192")
	api := started.NewOperatorClient()
	source := enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	for index := range 100 {
		depositFunds(t, api, "alice", fmt.Sprint(index))
	}
	waitForCut(t, started.Access)
	requireNoError(t, recovery.DisableBackup(t.Context(), started.Access))
	clustertest.WaitUntil(t, func() error {
		if status, err := recovery.WaitForBackup(t.Context(), started.Access, 0); status == nil || status.Location != "" {
			return errors.Join(errors.New("the backup still runs"), err)
		}
		return nil
	})
	depositFunds(t, api, "alice", "lost")
	intactDeposit := &pb.FundsRequest{Ledger: 2, Participant: "alice", RequestId: "kept", Amount: 7}
	requireNoError(t, dropResult(api.Deposit(t.Context(), intactDeposit)))
	var restarts []func()
	for _, target := range []string{"archive-1", "ledger/1", "coordinator"} {
		_, restart := started.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: target})
		restarts = append(restarts, restart)
	}
	for _, restart := range restarts {
		restart()
	}
	requireNoError(t, started.WaitUntilReady(t.Context(), config.BackupArchiveID))

	var loaded []string
	requireNoError(t, recovery.LoadGroups(t.Context(), started.Access, started.Config.Settings.ListGroups(), source,
		func(group string, _ time.Time) { loaded = append(loaded, group) }))
	if expected := []string{"ledger-1", "coordinator-1"}; !slices.Equal(loaded, expected) {
		t.Fatalf("loaded groups=%v, expected %v", loaded, expected)
	}
	// The idle shard resumes by itself, unless a witness knows a later entry than its copy.
	for _, group := range loaded {
		if _, err := started.AcceptLoss(t.Context(), []string{group}, nil); group == "ledger-1" || !errors.Is(err, replica.ErrNoLoss) {
			requireNoError(t, err)
		}
	}
	if result, err := api.Deposit(t.Context(), newFundsRequest("alice", "lost", 1000)); result.GetDuplicate() || result.GetAccount().GetBalance() != 101_000 {
		t.Errorf("Deposit = %v, %v; expected a new one after the 100 in the backup", result, err)
	}
	if result, err := api.Deposit(t.Context(), intactDeposit); !result.GetDuplicate() {
		t.Errorf("Deposit on the intact ledger = %v, %v; expected a duplicate", result, err)
	}
}

func TestContinuousBackupCoversAnAddedArchive(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "replica_count=1")
	enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	waitForCut(t, started.Access)
	addNodes(t, started.Access, cluster.Addition{
		Role: config.RoleArchive, StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {}, OnRestarted: func(config.NodeID) {},
	})
	waitForCut(t, started.Access)
}
