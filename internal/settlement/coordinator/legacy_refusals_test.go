package coordinator

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDeferredMarkersAreBounded(t *testing.T) {
	policy := &pb.CoordinatorPolicy{Currencies: []string{"EUR"}, FirstTimeoutMs: 30_000, MaxInFlight: 100}
	legs := []*pb.Leg{{Ledger: 1, Payer: "alice", Payee: "bob"}, {Ledger: 1, Payer: "bob", Payee: "alice"}}
	request := &pb.CoordinatorRequest{}
	for _, id := range []string{"first", "second"} {
		request.Refusals = append(request.Refusals, &pb.DerivedRefusal{
			Submission: &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: legs}, Reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION,
		})
	}
	for version, expectedCount := range map[uint8]int{machine.VersionDeferredMarkers - 1: 0, machine.VersionDeferredMarkers: 1, machine.VersionShardOnlyRefusals: 0} {
		shard := NewMachine(1)
		history := memory.NewHistory()
		history.Apply(shard, &machine.Entry{Version: version, Index: 1, TimeMS: 1000, Requests: []machine.Request{
			{Caller: machine.RoleSelf, Payload: pb.Encode(&pb.CoordinatorRequest{DriverUpdate: &pb.DriverUpdate{Policy: policy}})},
		}})
		shard.load.deferredMarkerBytes = maxDeferredMarkerBytes - 1
		history.Apply(shard, &machine.Entry{Version: version, Index: 2, TimeMS: 1000, Requests: []machine.Request{
			{Caller: machine.RoleGateway, Payload: pb.Encode(request)},
		}})
		if count := shard.records.slab.GetCount(); count != expectedCount || shard.submittedCount != 2 {
			t.Errorf("version=%d has record_count=%d and submitted_count=%d, expected %d and 2",
				version, count, shard.submittedCount, expectedCount)
		}
	}
}
