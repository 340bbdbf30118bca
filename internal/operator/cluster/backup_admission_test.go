package cluster_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Each refusal takes a commit delay, and a new submission starts every 20 ms, so the shard is never idle by itself.
func TestBackupHasNoSubmissionWithoutAnOutcome(t *testing.T) {
	t.Parallel()
	profile := append([]string{"ledger.1.commit_delay=300ms"}, minimalProfile...)
	original := clustertest.Start(t, profile...)
	api, allocations := original.NewOperatorClient(), []*pb.Allocation{{ObligationId: "unknown", Amount: 1}}
	submitCycle := func(ctx context.Context, id string) error {
		_, err := api.SubmitCycle(ctx, &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: []*pb.Leg{
			{Ledger: 1, Payer: "alice", Payee: "bob", Allocations: allocations},
			{Ledger: 1, Payer: "bob", Payee: "alice", Allocations: allocations},
		}})
		return err
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			load.Go(func() {
				if err := submitCycle(t.Context(), fmt.Sprint("cycle-", index)); err != nil {
					t.Errorf("submission %d failed: %v", index, err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	requireNoError(t, submitCycle(ctx, "first"))
	backup, _ := createBackup(t, original)
	stopLoad()
	load.Wait()
	original.Kill()

	restoredAtMS := time.Now().UnixMilli()
	_, restored := restoreBackup(t, backup, profile)
	var listed *pb.ListCyclesResponse
	clustertest.WaitUntil(t, func() (err error) {
		listed, err = restored.ListCycles(t.Context(), &pb.ListCyclesRequest{Limit: 1000})
		return err
	})
	if len(listed.Cycles) == 0 {
		t.Fatal("the restored cluster has no cycle")
	}
	for _, cycle := range listed.Cycles {
		if !cycle.Status.IsFinal() || cycle.FinishedAtMs >= restoredAtMS {
			t.Fatalf("cycle={%v} had no outcome before restored_at_ms=%d", cycle, restoredAtMS)
		}
	}
}
