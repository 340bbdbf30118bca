package cluster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLossReportWaitsForSlowReadOfLedgerThatAnswers(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	api := original.NewOperatorClient()
	depositFunds(t, api, "alice", "first")
	depositFunds(t, api, "bob", "second")
	// The journal needs several messages.
	const batchCount, batchSize = 20, 1000
	for batchIndex := range batchCount {
		request := &pb.PostObligationsRequest{}
		for index := range batchSize {
			request.Obligations = append(request.Obligations, &pb.PostObligationRequest{
				Ledger: 1, Debtor: "alice", Creditor: "bob", Id: fmt.Sprint(batchIndex, "-", index), Amount: 1,
				Reference: strings.Repeat("r", 140),
			})
		}
		requireNoError(t, dropResult(api.PostObligations(t.Context(), request)))
	}
	delay := 6 * time.Second
	loss, err := original.MeasureLoss(t.Context(), backup, func(cluster.LostEvent) {
		time.Sleep(delay)
		delay = 0
	})
	if err != nil || len(loss.UnreadLedgers) > 0 || loss.OtherChangeCount != 2+batchCount*batchSize {
		t.Errorf("MeasureLoss = %+v, %v; expected every write and no unread ledger", loss, err)
	}
}
