package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLossReportKeepsRestoreAboveLogOfFastClock(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	_, directory := createBackup(t, original)
	original.Kill()
	recordPath := filepath.Join(directory, "used-index.json")
	openBackup := func() *cluster.Backup {
		backup, err := cluster.OpenBackup(directory)
		requireNoError(t, errors.Join(err, os.Remove(recordPath)))
		return backup
	}
	// The first restore starts in 2040, as on a fast clock. No later one finds a record in the backup.
	requireNoError(t, os.WriteFile(recordPath, []byte(`{"used_index": 63000000000000}`), 0o600))
	first, api := restoreBackup(t, openBackup(), minimalProfile)
	requireNoError(t, dropResult(api.PauseLedger(t.Context(), &pb.PauseLedgerRequest{RequestId: "resume", Ledger: 1})))
	undoneCursor, lossDirectory := depositFunds(t, first.NewOperatorClient(), "alice", "undone"), t.TempDir()
	requireNoError(t, errors.Join(os.WriteFile(recordPath, []byte("{}"), 0o600),
		os.Remove(filepath.Join(filepath.Dir(first.ClusterFile), "used-index.json"))))
	requireNoError(t, dropResult(first.WriteLossReport(t.Context(), openBackup(), lossDirectory)))
	first.Kill()

	requireNoError(t, os.WriteFile(recordPath, []byte("{}"), 0o600))
	backup := openBackup()
	requireNoError(t, backup.ReadUsedIndex(lossDirectory))
	second, _ := restoreBackup(t, backup, minimalProfile)
	request := &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: undoneCursor}
	err := second.NewOperatorClient().FollowLedger(t.Context(), request,
		func(*pb.LedgerEventBatch) error { return errors.New("the cursor is accepted") })
	if client.GetError(err).GetBackupCursor() == 0 {
		t.Errorf("after_cursor=%d: %v, expected an error with backup_cursor", undoneCursor, err)
	}
}
