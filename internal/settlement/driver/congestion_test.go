package driver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestSlowLedgerLowersTheAdmissionLimit(t *testing.T) {
	// The drain time is 1 s, and 1 s more remains until the decision's deadline.
	const expectedLimit = 3_000
	cluster := sim.NewCluster(t, "first_timeout=4s")
	release := cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger == 2 && message.IsNewWork })
	var submissions []*pb.CycleSubmission
	for index := range expectedLimit - 1 {
		submissions = append(submissions, sim.NewExpiredCycle(fmt.Sprint(index), "alice"))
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
			cluster.StartCycle(fmt.Sprint(index), 1,
				sim.Hop{Payer: "carol", Ledger: 2}, sim.Hop{Payer: "dave", Ledger: 1})
		}
		requireAdmission(t, cluster, "next", 1, 2, expectedReason)
	}
}

func TestBacklogWaitsInTheDriverAndKeepsItsOrder(t *testing.T) {
	const cycleCount, expectedWindow = 9_000, 16_384
	config := driver.Config{
		Ledgers: make([]driver.LedgerConfig, 1), FirstTimeout: time.Minute, MaxInFlight: cycleCount,
		Reservation: pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC, RefundGuard: true,
	}
	var batch []byte
	for index := range cycleCount {
		submission := wire.Submission{ID: fmt.Sprint("finder/", index), Amount: 1, HopCount: 2}
		submission.Legs[0], submission.Legs[1] = wire.Leg{Ledger: 1, Payer: "a"}, wire.Leg{Ledger: 1, Payer: "b"}
		batch = wire.AppendSubmission(batch, &submission)
	}
	shard := coordinator.NewMachine(1)
	shard.Apply(&machine.Entry{Version: machine.NewestVersion, Index: 1, TimeMS: 1, Requests: []machine.Request{
		{Caller: machine.RoleSelf, Payload: config.EncodePolicyUpdate()},
		{Caller: machine.RoleFinder, Payload: pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: batch})},
	}}, discardedHistory{})
	leader := driver.New(config, shard.BeginChanges(nil), driver.Standby{}, 0)
	takeReserves := func(nowMS int64) (calls []*driver.Call, submissionIDs []string) {
		for _, call := range leader.Advance(nowMS).Calls {
			if call.Kind != driver.CallNewWork {
				continue
			}
			calls = append(calls, call)
			var command wire.Command
			for reader := wire.NewCommandReader(call.Payload); reader.ReadCommand(&command); {
				submissionIDs = append(submissionIDs, command.Terms.SubmissionID)
			}
		}
		return calls, submissionIDs
	}
	calls, submissionIDs := takeReserves(0)
	if len(submissionIDs) != expectedWindow {
		t.Fatalf("the driver sent %d Reserves, expected %d", len(submissionIDs), expectedWindow)
	}
	if err := leader.HandleResponse(calls[0], nil, 0); err != nil {
		t.Fatal(err)
	}
	if _, retriedIDs := takeReserves(200); !slices.Equal(retriedIDs, submissionIDs[:2048]) {
		t.Errorf("the driver sent %d Reserves after a failed call, expected that call's 2048", len(retriedIDs))
	}
}
