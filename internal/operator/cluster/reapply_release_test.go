package cluster_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWritesAfterAnUpgradeAreReappliedOnTheEarlierBackup(t *testing.T) {
	archive, err := zip.OpenReader("../../../test/compatibility/testdata/releases/format-3-backup.zip")
	requireNoError(t, err)
	defer archive.Close()
	directory, profile := t.TempDir(), []string{"ledger_count=3", "finder_count=1"}
	requireNoError(t, os.CopyFS(directory, archive))
	backup, err := cluster.OpenBackup(filepath.Join(directory, "backup"))
	requireNoError(t, err)
	upgraded, api := restoreBackup(t, backup, profile)
	resumeLedger(t, api, "resume")
	subject := startSubject(t, upgraded, "upgraded")
	requireNoError(t, subject.payDebt("pay", 200))
	// The second cancellation needs pb.Reapplication, which version 3 lacks.
	for _, requestID := range []string{"first", "second"} {
		requireNoError(t, dropResult(api.CancelObligation(t.Context(),
			&pb.CancelObligationRequest{Ledger: 1, Debtor: subject.debtor, Id: "debt", RequestId: requestID})))
	}
	restored, lossDirectory := restoreWithLossReport(t, upgraded, backup, profile)
	result := reapplyWrites(t, restored, lossDirectory, false)
	if len(result.Rejected) > 0 || result.CountsByKind["cancel_obligation"].Applied != 2 {
		t.Errorf("result=%+v, expected 2 applied cancellations and no rejection", result)
	}
	subject.api = restored.NewOperatorClient()
	subject.requireState("800 200")
}
