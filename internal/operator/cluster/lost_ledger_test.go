package cluster_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueRestoreKeepsWritesOfLostLedger(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	depositFunds(t, original.NewOperatorClient(), "alice", "confirmed")
	original.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: "ledger/1"})
	lossDirectory := t.TempDir()
	requireNoError(t, dropResult(original.WriteLossReport(t.Context(), backup, lossDirectory)))
	original.Kill()
	restored, _ := restoreBackup(t, backup, minimalProfile)
	var err error
	if count := reapplyWrites(t, restored, lossDirectory, false).CountsByKind["deposit"].Applied; count != 1 {
		err = fmt.Errorf("%d deposits are repeated, expected the confirmed one", count)
	}
	knownissue.ExpectFailure(t, "0 deposits are repeated", err)
}
