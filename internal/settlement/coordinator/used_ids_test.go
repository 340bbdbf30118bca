package coordinator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// orderRecorder notes "i" for each used ID, "b" for the key of a finder's batch, and "r" for each record.
type orderRecorder struct {
	machine.History
	order string
}

func (r *orderRecorder) PutID(key machine.IDKey, record machine.IDRecord) {
	r.order += "i"
	r.History.PutID(key, record)
}

func (r *orderRecorder) Put(key, value []byte) {
	if strings.HasPrefix(string(key), "bfinder/") {
		r.order += "b"
	}
	r.History.Put(key, value)
}

func (r *orderRecorder) Append(stream machine.Stream, record []byte) {
	r.order += "r"
	r.History.Append(stream, record)
}

func buildBatchRequest(caller machine.Role, prefix string, count int) machine.Request {
	var submissions []*pb.CycleSubmission
	for index := range count {
		submissions = append(submissions, &pb.CycleSubmission{
			SubmissionId: fmt.Sprint(prefix, index), Amount: 1,
			Legs: []*pb.Leg{{Ledger: 1, Payer: "alice", Payee: "bob"}, {Ledger: 1, Payer: "bob", Payee: "alice"}},
		})
	}
	request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)}
	return machine.Request{Caller: caller, Payload: pb.Encode(request)}
}

func buildUpdateRequest(update *pb.DriverUpdate) machine.Request {
	return machine.Request{Caller: machine.RoleSelf, Payload: pb.Encode(&pb.CoordinatorRequest{DriverUpdate: update})}
}

// The expected order is that of release 0.2.0, whose members share the group during an upgrade.
func TestVersion2StoresUsedIDsInGroups(t *testing.T) {
	const cycleCount = 35
	shard, history := coordinator.NewMachine(1), memory.NewHistory()
	policy := &pb.CoordinatorPolicy{
		Currencies: []string{"EUR"}, FirstTimeoutMs: 30_000, MaxInFlight: 100, RefundGuard: true,
	}
	history.Apply(shard, &machine.Entry{Version: 2, Index: 1, TimeMS: 1000, Requests: []machine.Request{
		buildUpdateRequest(&pb.DriverUpdate{Policy: policy}),
		buildBatchRequest(machine.RoleGateway, "client-", cycleCount+1),
	}})
	first, last := &pb.DriverUpdate{}, &pb.DriverUpdate{Settled: []uint64{cycleCount + 1}}
	for sequence := uint64(1); sequence <= cycleCount+1; sequence++ {
		first.Reveals = append(first.Reveals, sequence*256)
		if sequence <= cycleCount {
			first.Settled = append(first.Settled, sequence)
		}
	}
	recorder := &orderRecorder{History: history}
	history.BeginEntry(2, 1000, 0)
	shard.Apply(&machine.Entry{Version: 2, Index: 2, TimeMS: 1000, Requests: []machine.Request{
		buildUpdateRequest(first), buildBatchRequest(machine.RoleFinder, "finder/a/", 1),
		buildBatchRequest(machine.RoleGateway, "later-", 1),
		buildUpdateRequest(last), buildBatchRequest(machine.RoleFinder, "finder/b/", 1),
	}}, recorder)
	if expected := strings.Repeat("i", 32) + "biiibir"; recorder.order != expected {
		t.Errorf("the writes have order=%s, expected %s", recorder.order, expected)
	}
}
