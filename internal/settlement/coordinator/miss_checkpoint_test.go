package coordinator_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOnlyANewLeaseHolderGetsTheCheckpointFromVersion6(t *testing.T) {
	stored, empty := &pb.MissCheckpoint{Debts: []*pb.MissCount{{Count: 3}}}, &pb.MissCheckpoint{}
	steps := []struct {
		request           *pb.FinderLeaseRequest
		expectsCheckpoint bool
	}{
		{&pb.FinderLeaseRequest{Holder: "first", DurationMs: 500}, false},
		{&pb.FinderLeaseRequest{Holder: "first", DurationMs: 500, KnownEpoch: 1, Checkpoint: stored}, false},
		{&pb.FinderLeaseRequest{Holder: "second", DurationMs: 500, KnownEpoch: 1, Checkpoint: empty}, false},
		// The holder restarts within its epoch.
		{&pb.FinderLeaseRequest{Holder: "first", DurationMs: 500}, true},
		{&pb.FinderLeaseRequest{Holder: "first", KnownEpoch: 1}, false},
		{&pb.FinderLeaseRequest{Holder: "second", DurationMs: 500, KnownEpoch: 1, Checkpoint: empty}, true},
		{&pb.FinderLeaseRequest{Holder: "second", DurationMs: 500, KnownEpoch: 2}, false},
	}
	for _, version := range []uint8{5, 6} {
		entry := &machine.Entry{Version: version, Index: 1, TimeMS: 1, NeedsResponses: true}
		for _, step := range steps {
			payload := pb.Encode(&pb.CoordinatorRequest{FinderLease: step.request})
			entry.Requests = append(entry.Requests, machine.Request{Caller: machine.RoleFinder, Payload: payload})
		}
		shard := coordinator.NewMachine(1)
		for index, encoded := range memory.NewHistory().Apply(shard, entry) {
			var response pb.CoordinatorResponse
			err, expected := response.UnmarshalVT(encoded), version == 6 && steps[index].expectsCheckpoint
			if err != nil || (len(response.FinderLease.GetCheckpoint().GetDebts()) > 0) != expected {
				t.Errorf("response={%v} err=%v at index=%d in version=%d, expected has_checkpoint=%t",
					&response, err, index, version, expected)
			}
		}
		if lease := shard.GetStatus().FinderLease; lease.Checkpoint != nil {
			t.Errorf("the status has finder_lease={%v}, expected no checkpoint", lease)
		}
	}
}
