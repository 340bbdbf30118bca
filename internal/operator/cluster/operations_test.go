package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRollingRestartFailsNoCycle(t *testing.T) {
	started := clustertest.Start(t, "finder_count=0", "gateway_count=2")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	ids := started.Config.Settings.ListNodeIDs()
	before := started.GetNodeStatuses(t.Context(), ids)

	if err := started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}); err != nil {
		t.Fatal(err)
	}
	running.waitForProgress()
	running.requireNoFailure()
	running.requireLedgersAgree(api)
	for id, status := range started.GetNodeStatuses(t.Context(), ids) {
		if status.ProcessId == before[id].GetProcessId() {
			t.Errorf("node %s still has process_id=%d", id, status.ProcessId)
		}
	}
	if crashes := started.GetCrashes(); len(crashes) > 0 {
		t.Errorf("crashes = %v, expected only clean exits", crashes)
	}
}

func TestAuthorityRotationFailsNoCycle(t *testing.T) {
	started := clustertest.Start(t, "finder_count=0")
	running := startLoad(t, started.NewOperatorClient())
	withOldAuthority, err := cluster.Open(started.ClusterFile)
	if err != nil {
		t.Fatal(err)
	}
	defer withOldAuthority.Close()

	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false),
		"no new authority has been added")
	for _, step := range []cluster.AuthorityStep{
		cluster.AuthorityKeep, cluster.AuthorityAdd, cluster.AuthoritySwitch, cluster.AuthorityRemove,
	} {
		if err := started.RotateCredentials(t.Context(), step, false); err != nil {
			t.Fatalf("step %q: %v", step, err)
		}
		clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
		running.waitForProgress()
	}
	running.requireNoFailure()
	running.requireLedgersAgree(started.NewOperatorClient())
	statuses := withOldAuthority.GetNodeStatuses(t.Context(), started.Config.Settings.ListNodeIDs())
	if len(statuses) > 0 {
		t.Errorf("%d nodes answer a certificate of the removed authority, expected 0", len(statuses))
	}
}

func TestAuthoritySwitchWaitsForEveryNode(t *testing.T) {
	started := clustertest.Start(t, minimalProfile...)
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: firstLedgerID.String()})
	if err := started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false); err != nil {
		t.Fatal(err)
	}
	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false),
		"node ledger-1-1 does not answer")
}

func createBackup(t *testing.T, started *clustertest.Cluster) (backup *cluster.Backup, directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "backup")
	_, createErr := started.CreateBackup(t.Context(), directory, clustertest.WaitTimeout)
	backup, openErr := cluster.OpenBackup(directory)
	if err := errors.Join(createErr, openErr); err != nil {
		t.Fatal(err)
	}
	return backup, directory
}

// TestRestoreAccountsForEverySettledLeg checks that each leg of a cycle that a
// client saw SETTLED is either in the restored cluster or reported as undone.
func TestRestoreAccountsForEverySettledLeg(t *testing.T) {
	original := clustertest.Start(t, "finder_count=0")
	running := startLoad(t, original.NewOperatorClient())
	backup, _ := createBackup(t, original)
	running.waitForProgress()
	running.stop()

	original.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: "ledger/3"})
	undoneCounts := map[string]int64{}
	loss, err := original.MeasureLoss(t.Context(), backup, func(event cluster.LostEvent) {
		undoneCounts[event.Leg.Leg.Payer]++
	})
	if err != nil || len(loss.UnreadLedgers) != 1 || loss.UnreadLedgers[3] == "" || loss.ClaimedLegCount == 0 {
		t.Fatalf("MeasureLoss = %+v, %v; expected claimed legs, and only ledger 3 unread", loss, err)
	}
	oldToken := original.IssueParticipantToken("participant-0-0")
	original.Kill()

	directory := filepath.Join(t.TempDir(), "restored")
	if _, err := backup.Restore(t.Context(), directory, cluster.Deployment{}); err != nil {
		t.Fatal(err)
	}
	api := clustertest.StartInDirectory(t, directory, "finder_count=0").NewOperatorClient()
	for worker, restoredCount := range readSettledCounts(t, api) {
		for _, leg := range buildRing(worker)[:2] {
			reportedCount := running.getSettledCounts()[worker]
			if restoredCount == 0 || restoredCount+undoneCounts[leg.Payer] != reportedCount {
				t.Errorf("%s has %d restored and %d undone legs, but was told of %d",
					leg.Payer, restoredCount, undoneCounts[leg.Payer], reportedCount)
			}
		}
	}
	if _, err := api.WithToken(oldToken).GetIdentity(t.Context(), &pb.GetIdentityRequest{}); err == nil {
		t.Error("the restored cluster accepts a token of the original one")
	}
	requirePausedUntilResumed(t, api)
}

// requirePausedUntilResumed checks that a restored cluster settles a cycle only after an operator resumes its ledgers.
func requirePausedUntilResumed(t *testing.T, api *client.Client) {
	t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: "while-paused", Amount: 1, Legs: buildRing(0)}
	const paused = pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	if cycle, err := api.SubmitCycle(t.Context(), submission); cycle.GetReason() != paused {
		t.Errorf("cycle on the restored cluster = %v, %v; expected LEDGER_PAUSED", cycle, err)
	}
	for ledger := range uint32(3) {
		if _, err := api.PauseLedger(t.Context(),
			&pb.PauseLedgerRequest{RequestId: "resume", Ledger: ledger + 1}); err != nil {
			t.Fatal(err)
		}
	}
	clustertest.WaitUntil(t, func() error {
		submission.SubmissionId = fmt.Sprint("resumed-", time.Now().UnixNano())
		cycle, err := api.SubmitCycle(t.Context(), submission)
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return errors.Join(fmt.Errorf("cycle after the resumption = %v, expected SETTLED", cycle), err)
		}
		return nil
	})
}

func TestRestoreRefusesSnapshotOfAnotherBackup(t *testing.T) {
	started := clustertest.Start(t, minimalProfile...)
	backup, firstDirectory := createBackup(t, started)
	_, secondDirectory := createBackup(t, started)
	const name = "ledger-1.snapshot"
	if err := os.Rename(filepath.Join(secondDirectory, name), filepath.Join(firstDirectory, name)); err != nil {
		t.Fatal(err)
	}
	parent := t.TempDir()
	_, err := backup.Restore(t.Context(), filepath.Join(parent, "restored"), cluster.Deployment{})
	requireErrorContaining(t, err, name+" has sha256=")
	if entries, _ := os.ReadDir(parent); len(entries) > 0 {
		t.Errorf("the failed restore left %v behind", entries)
	}
}

func TestFailedBackupResumesLedgers(t *testing.T) {
	started := clustertest.Start(t, "finder_count=0", "replica_count=1")
	running := startLoad(t, started.NewOperatorClient())
	_, restart := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	_, err := started.CreateBackup(t.Context(), filepath.Join(t.TempDir(), "backup"), time.Second)
	requireErrorContaining(t, err, "the pause reached its limit of 1s")
	restart()
	running.waitForProgress()
}
