package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestSlowLedgerLowersTheAdmissionLimit(t *testing.T) {
	// The drain time is 1 s, and 1 s more remains until the decision's deadline.
	const expectedLimit = 3_000
	cluster := sim.NewCluster(t, "first_timeout=4s")
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger == 2 && message.IsNewWork })
	var submissions []*pb.CycleSubmission
	for index := range expectedLimit - 1 {
		submissions = append(submissions, buildExpiredCycle(fmt.Sprint(index), "alice"))
		submissions[index].DeadlineMs, submissions[index].Legs[1].Ledger = 0, 2
	}
	cluster.Submit(submissions...)
	cluster.RunFor(800 * time.Millisecond)
	if limit := cluster.Shard.GetStatus().Admission.CongestionLimit; limit != 0 {
		t.Fatalf("congestion_limit=%d before the drain time, expected 0", limit)
	}
	cluster.RunFor(600 * time.Millisecond)
	requireAdmission(t, cluster, "last", 1, 3, admitted)
	requireAdmission(t, cluster, "beyond", 1, 3, pb.RefusalReason_REFUSAL_REASON_OVERLOAD)
	release()
	cluster.RunFor(500 * time.Millisecond)
	if limit := cluster.Shard.GetStatus().Admission.CongestionLimit; limit != 0 {
		t.Errorf("congestion_limit=%d after the ledger has answered, expected 0", limit)
	}
}

func TestWatcherLagLimitsGuardedCyclesOnlyBeyondTheReleaseBound(t *testing.T) {
	for lag, expectedReason := range map[time.Duration]pb.RefusalReason{
		20 * time.Second: admitted, 150 * time.Second: pb.RefusalReason_REFUSAL_REASON_OVERLOAD,
	} {
		cluster := sim.NewCluster(t, "max_in_flight_cycles=100")
		cluster.GetLedger(2).WatcherLag = lag
		cluster.RunFor(lag + 2*time.Second)
		for index := range 3 {
			cluster.StartCycle(fmt.Sprint(index), 1, sim.Hop{Payer: "carol", Ledger: 2}, sim.Hop{Payer: "dave", Ledger: 1})
		}
		requireAdmission(t, cluster, "next", 1, 2, expectedReason)
	}
}
