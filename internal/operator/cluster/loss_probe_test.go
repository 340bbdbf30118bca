package cluster_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestLossReportWaitsForSlowReadOfLedgerThatAnswers(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	depositFunds(t, original.NewOperatorClient(), "alice", "first")
	depositFunds(t, original.NewOperatorClient(), "bob", "second")
	delay := 6 * time.Second
	loss, err := original.MeasureLoss(t.Context(), backup, func(cluster.LostEvent) {
		time.Sleep(delay)
		delay = 0
	})
	if err != nil || len(loss.UnreadLedgers) > 0 || loss.OtherChangeCount != 2 {
		t.Errorf("MeasureLoss = %+v, %v; expected both deposits and no unread ledger", loss, err)
	}
}
