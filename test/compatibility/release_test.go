package compatibility_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The archives of formats 2 to 7 were written by the commits 1bb8e3e, 8a524f9, d41d5fb, 66b2649, 93efd43 and 9c80b0a.
func TestReleaseKilledUnderLoadOpensWhole(t *testing.T) {
	for _, path := range listArchives(t, "testdata/releases/*-crash-*.zip") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			directory := extractArchive(t, path)
			recorded := loadRecording(t, directory)
			writeFixedTokenKeys(t, directory)
			running := clustertest.StartInDirectory(t, directory, recorded.getSettings()...)
			operator := running.NewOperatorClient()
			recorded.requireSameAnswers(t, operator)
			recorded.requireTokenVerdicts(t, operator)
			recorded.repeatWrites(t, operator)
			finishUpgrade(t, running)
			recorded.requireTokenVerdicts(t, operator)
			recorded.repeatWrites(t, operator)
			requireValue(postLoadCycles(t.Context(), operator, recorded.LoadCount+1))(t)
			waitUntilIdle(t, operator)
			recorded.requireResumedStreams(t, operator)
			report := auditHistory(t, operator, recorded.CrashTimeMS)
			counts := report.Counts
			if err := report.GetError(); err != nil || counts.LockedLegs != counts.ClaimedLegs+counts.RefundedLegs {
				t.Errorf("audit error=%v and counts=%+v, expected no open escrow", err, counts)
			}

			// The second start reads entries of both versions.
			running.Kill()
			restarted := clustertest.StartInDirectory(t, directory, recorded.getSettings()...)
			recorded.requireSameAnswers(t, restarted.NewOperatorClient())

			rebuildFromAddedArchive(t, restarted)
			recorded.requireSameAnswers(t, restarted.NewOperatorClient())
		})
	}
}

// rebuildFromAddedArchive destroys ledger 1 and the shards, once a new log archive has copied their older snapshots and entries.
func rebuildFromAddedArchive(t *testing.T, running *clustertest.Cluster) {
	t.Helper()
	requireValue(running.AddNodes(t.Context(), cluster.Addition{
		Role: config.RoleArchive, StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {},
	}))(t)
	for _, target := range []string{"ledger/1", "coordinator"} {
		_, restart := running.InjectFault(fault.Fault{Action: fault.ActionDestroy, Target: target})
		restart()
		running.RequireReady()
	}
}

// finishUpgrade requires that the groups have stayed below the newest version until the call.
func finishUpgrade(t *testing.T, running *clustertest.Cluster) {
	t.Helper()
	if running.GetUpgradeState(t.Context()).CheckFinished() == nil {
		t.Fatal("the upgrade has finished by itself, expected pending replicas")
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(t, running.FinishUpgrade(ctx))
	require.NoError(t, running.GetUpgradeState(ctx).CheckFinished())
}

func TestReleaseBackupRestoresWhole(t *testing.T) {
	for _, path := range listArchives(t, "testdata/releases/*-backup.zip") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			checkBackup(t, path)
		})
	}
}

func checkBackup(t *testing.T, path string) {
	archived, directory := extractArchive(t, path), filepath.Join(t.TempDir(), "restored")
	recorded := loadRecording(t, archived)
	source := recovery.Source{Location: objectstore.Location{Address: filepath.Join(archived, "backup")}}
	backup := requireValue(recovery.Open(t.Context(), source))(t)
	defer backup.Close()
	state := requireValue(backup.FindState(time.Time{}))(t)
	requireValue(backup.Verify(t.Context(), state))(t)
	requireValue(backup.Restore(t.Context(), state, directory, cluster.Deployment{}))(t)
	running := clustertest.StartInDirectory(t, directory, recorded.getSettings()...)
	operator := running.NewOperatorClient()
	for ledger := range uint32(loadLedgerCount) {
		request := &pb.PauseLedgerRequest{RequestId: "resume", Ledger: ledger + 1}
		requireValue(operator.PauseLedger(t.Context(), request))(t)
	}
	recorded.repeatWrites(t, operator)
	recorded.requireSameAnswers(t, operator)
	finishUpgrade(t, running)
	recorded.repeatWrites(t, operator)
	requireValue(postLoadCycles(t.Context(), operator, 0))(t)
	waitUntilSettled(t, operator, buildLoadRequest(0))
}

// repeatWrites requires that every acknowledged write is a duplicate.
func (r *recording) repeatWrites(t *testing.T, operator *client.Client) {
	for _, prefix := range r.Prefixes {
		repeatScript(t, operator, prefix)
		if r.HasFeatures {
			repeatFeatures(t, operator, prefix)
		}
	}
	var numbers []int
	for number := range r.LoadCount {
		numbers = append(numbers, number)
	}
	if len(numbers) == 0 {
		return
	}
	for _, result := range requireValue(postLoadCycles(t.Context(), operator, numbers...))(t).Results {
		if !result.Duplicate || result.Error != nil {
			t.Errorf("repeated post has result={%v}, expected a duplicate", result)
		}
	}
}

// requireResumedStreams resumes each ledger's stream at its stored cursor. The
// events must show that escrows were open at the crash.
func (r *recording) requireResumedStreams(t *testing.T, operator *client.Client) {
	const maxClockSkewMS = 3000
	var escrowAtCrash int64
	for index, lastCursor := range readCursors(t, operator)[:loadLedgerCount] {
		batches := readEvents(t, operator, uint32(index+1), r.Cursors[index], lastCursor)
		laterIndex := slices.IndexFunc(batches, func(batch *pb.LedgerEventBatch) bool {
			return batch.TimeMs > r.CrashTimeMS+maxClockSkewMS
		})
		if laterIndex < 0 || batches[0].PreviousCursor > r.Cursors[index] {
			t.Fatalf("ledger=%d has batches=%v, expected a continuation of cursor=%d",
				index+1, batches, r.Cursors[index])
		}
		if laterIndex > 0 {
			escrowAtCrash += batches[laterIndex-1].EscrowTotal
		}
	}
	if escrowAtCrash == 0 {
		t.Error("escrow_total=0 at the crash, expected open escrows")
	}
}
