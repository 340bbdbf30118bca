package backup_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func TestStatusReportsAStoreThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	// Like a paused server, the listener completes connections and reads nothing.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	directory := t.TempDir()
	location := objectstore.Location{Address: "s3:http://" + listener.Addr().String() + "/bucket", AccessKeyID: "id", SecretAccessKey: "key"}
	require.NoError(t, config.Backup{Location: location, Interval: time.Second, Retention: time.Hour}.Save(directory))
	key, err := backup.GenerateKey()
	require.NoError(t, err)
	require.NoError(t, key.Save(filepath.Join(directory, backup.KeyFileName)))

	runner := &backup.Runner{CredentialsDirectory: directory, ClusterID: "cluster", Logger: slog.New(slog.DiscardHandler)}
	runner.GetSettings = func() config.Settings { return config.Settings{} }
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	var run sync.WaitGroup
	defer run.Wait()
	defer listener.Close()
	defer cancel()
	run.Go(func() { _ = runner.Run(ctx) })
	for ctx.Err() == nil && runner.GetStatus().Problem == "" {
		time.Sleep(100 * time.Millisecond)
	}
	if status := runner.GetStatus(); !strings.Contains(status.Problem, "has not ended within 10s") {
		t.Errorf("status={%v}, expected an overdue copy", status)
	}
}

// newRunner returns a runner that has not started, and whose second copy is an hour after its first.
func (f *fixture) newRunner() *backup.Runner {
	runner := &backup.Runner{
		CredentialsDirectory: f.TempDir(), ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler),
		GetSettings:   func() config.Settings { return f.settings },
		GetConnection: func(id config.NodeID) grpc.ClientConnInterface { return f.connections[id.Member-1] },
	}
	settings := config.Backup{Location: objectstore.Location{Address: f.directory}, Interval: time.Hour, Retention: time.Hour}
	require.NoError(f, settings.Save(runner.CredentialsDirectory))
	require.NoError(f, f.key.Save(filepath.Join(runner.CredentialsDirectory, backup.KeyFileName)))
	return runner
}

func (f *fixture) startRunner(runner *backup.Runner) {
	var run sync.WaitGroup
	run.Go(func() { _ = runner.Run(f.Context()) })
	f.Cleanup(run.Wait)
}

// waitForCut returns the first status with a cut that isAwaited accepts.
func (f *fixture) waitForCut(runner *backup.Runner, isAwaited func(*pb.BackupStatus) bool) *pb.BackupStatus {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if status := runner.CheckStatus(f.Context(), true); status.CutTimeMs != 0 && isAwaited(status) {
			return status
		} else if time.Now().After(deadline) {
			f.Fatalf("status={%v} after a minute, expected another", status)
		}
	}
}

func (f *fixture) claimLocation() {
	_, err := f.repository.ClaimLocation(f.Context(), &pb.BackupClaim{RetentionNs: int64(time.Hour)})
	require.NoError(f, err)
}

func TestStatusReportsADeletedChunkAndHasItStoredAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.claimLocation()
	runner := f.newRunner()
	f.startRunner(runner)
	isComplete := func(status *pb.BackupStatus) bool { return status.Problem == "" }
	f.waitForCut(runner, isComplete)
	f.deleteFirstChunk()
	if status := runner.CheckStatus(t.Context(), true); !strings.Contains(status.Problem, "which the last state needs") {
		t.Errorf("status={%v}, expected a missing chunk", status)
	}
	f.waitForCut(runner, isComplete)
	f.requireState(time.Time{}, 10, 10)
}

func TestStatusReportsADamagedChunkAndHasItStoredAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.claimLocation()
	runner := f.newRunner()
	f.startRunner(runner)
	isComplete := func(status *pb.BackupStatus) bool { return status.Problem == "" }
	f.waitForCut(runner, isComplete)
	require.NoError(t, os.WriteFile(f.getFirstChunkPath(), []byte("damage"), 0o600))
	if status := runner.CheckStatus(t.Context(), true); !strings.Contains(status.Problem, "has a damaged chunks/") {
		t.Fatalf("status={%v}, expected a damaged chunk", status)
	}
	f.waitForCut(runner, isComplete)
	f.requireState(time.Time{}, 10, 10)
}

func TestStatusReportsADamagedManifestAndHasItReplaced(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.claimLocation()
	runner := f.newRunner()
	f.startRunner(runner)
	f.waitForCut(runner, func(status *pb.BackupStatus) bool { return status.Problem == "" })
	path := f.damageLastManifest()
	if status := runner.CheckStatus(t.Context(), true); !strings.Contains(status.Problem, "is damaged") {
		t.Fatalf("status={%v}, expected a damaged manifest", status)
	}
	f.waitForCut(runner, func(*pb.BackupStatus) bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
	f.requireState(time.Time{}, 10, 10)
}

func TestDayStoreServesBeforeTheFirstCopy(t *testing.T) {
	f := newFixture(t, 1)
	f.claimLocation()
	require.NoError(t, putDayRecord(t.Context(), f.newDayService(f.newRunner())))
}

func TestLocationThatWasFoundEmptyTakesNoDayUntilItIsClaimed(t *testing.T) {
	f := newFixture(t, 1)
	runner := f.newRunner()
	f.startRunner(runner)
	if status := f.waitForCut(runner, func(*pb.BackupStatus) bool { return true }); !strings.Contains(status.Problem, "was found empty") {
		t.Errorf("status={%v}, expected an unclaimed location", status)
	}
	requireErrorText(t, putDayRecord(t.Context(), f.newDayService(runner)), "was found empty")
	f.claimLocation()
	require.NoError(t, putDayRecord(t.Context(), f.newDayService(runner)))
}

func TestStatusShowsADisabledBackupUntilTheRunnerHasStopped(t *testing.T) {
	f := newFixture(t, 1)
	runner := f.newRunner()
	ctx, cancel := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { _ = runner.Run(ctx) })
	for runner.GetStatus().Location == "" {
		time.Sleep(20 * time.Millisecond)
	}
	// Like a copy in progress, this keeps Run from reading the files.
	cancel()
	run.Wait()
	require.NoError(t, os.Remove(filepath.Join(runner.CredentialsDirectory, config.BackupFileName)))
	if status := runner.CheckStatus(t.Context(), false); !strings.Contains(status.Problem, "disabled") {
		t.Errorf("status={%v}, expected a disabled backup that may still copy", status)
	}
}
