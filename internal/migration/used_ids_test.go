package migration_test

import (
	"testing"

	"github.com/cervane/cervane/internal/migration"
	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const expiredAtMS = 86_400_000

// convertAndExpire applies requests in format 1, converts the result, and expires its keys and records.
func convertAndExpire(t *testing.T, old machine.Migration, requests ...machine.Request) *memory.History {
	history := memory.NewHistory()
	history.BeginEntry(1, 1000, 0)
	old.Apply(&machine.Entry{Index: 1, TimeMS: 1000, Requests: requests}, history)
	history.BeginEntry(2, 2000, 0)
	if err := old.Convert(history.GetReader(), history); err != nil {
		t.Fatal(err)
	}
	history.BeginEntry(3, expiredAtMS, expiredAtMS)
	return history
}

func newGatewayRequest(message pb.Marshaler) machine.Request {
	return machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(message)}
}

func executeRequest(
	t *testing.T, target machine.StateMachine, history *memory.History,
	request pb.Marshaler, response interface{ UnmarshalVT([]byte) error },
) {
	requests := []machine.Request{newGatewayRequest(request)}
	entry := &machine.Entry{Index: 4, TimeMS: expiredAtMS, Requests: requests, NeedsResponses: true}
	if err := response.UnmarshalVT(history.Apply(target, entry)[0]); err != nil {
		t.Fatal(err)
	}
}

func TestLedgerIDsOfFormat1OutliveHistory(t *testing.T) {
	post := func(id string) *pb.LedgerCommand {
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{
			Post: &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 5},
		}}
	}
	transfer := func(requestID, payer, payee string) *pb.LedgerCommand {
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{
			Transfer: &pb.TransferCommand{RequestId: requestID, Payer: payer, Payee: payee, Amount: 5},
		}}
	}
	cancel := &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "closed"}
	suspend := &pb.ConfigureAccountCommand{RequestId: "suspend", Participant: "alice", Suspended: new(true)}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		post("open"), post("closed"), {Kind: &pb.LedgerCommand_CancelObligation{CancelObligation: cancel}},
		transfer("overdraft", "bob", "alice"), transfer("deposit", swap.Issuer, "bob"),
		{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: suspend}}, post("rejected"),
	}}
	expectedCodes := map[int]pb.ErrorCode{
		3: pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS, 6: pb.ErrorCode_ERROR_CODE_SUSPENDED,
	}
	config := ledger.Config{ID: 1, LedgerCount: 2}
	target := ledger.New(config)
	history := convertAndExpire(t, migration.NewForLedger(config, target), newGatewayRequest(request))

	cancel.Operator = "root"
	response := &pb.LedgerResponse{}
	executeRequest(t, target, history, request, response)
	for index, command := range request.Commands {
		if result := response.Results[index]; !result.Duplicate || result.Error.GetCode() != expectedCodes[index] {
			t.Errorf("command={%v} has result={%v}, expected a duplicate with code=%s",
				command, result, expectedCodes[index])
		}
	}
}

func TestSubmissionIDsOfFormat1OutliveHistory(t *testing.T) {
	submit := func(id string, noWait bool) *pb.CycleSubmission {
		allocations := []*pb.Allocation{{ObligationId: id, Amount: 5}}
		return &pb.CycleSubmission{SubmissionId: id, Amount: 5, NoWait: noWait, Legs: []*pb.Leg{
			{Ledger: 1, Payer: "bob", Payee: "alice", Allocations: allocations},
			{Ledger: 2, Payer: "alice", Payee: "bob", Allocations: allocations},
		}}
	}
	// With max_in_flight=0, the shard refuses each submission at once.
	policy := &oldpb.CoordinatorPolicy{
		Currencies: []string{"USD", "USD"}, CommitDelaysMs: []int64{20, 250},
		FirstTimeoutMs: 30_000, MinStaggerMs: 1000, MaxStaggerMs: 1000, RefundGuard: true,
	}
	update := oldpb.Encode(&oldpb.CoordinatorRequest{DriverUpdate: &oldpb.DriverUpdate{Policy: policy}})
	submissions, oldRequest := []*pb.CycleSubmission{submit("first", false), submit("second", true)}, []byte(nil)
	for _, submission := range submissions {
		// This is CoordinatorRequest.submissions of format 1.
		oldRequest, _ = pb.AppendField(oldRequest, 1, submission)
	}
	target := coordinator.NewMachine(1)
	history := convertAndExpire(t, migration.NewForShard(1, 1, target),
		machine.Request{Caller: machine.RoleSelf, Payload: update},
		machine.Request{Caller: machine.RoleGateway, Payload: oldRequest})

	submissions = append(submissions, submit("second", false))
	request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)}
	response := &pb.CoordinatorResponse{}
	executeRequest(t, target, history, request, response)
	for _, result := range response.Results[:2] {
		if !result.Duplicate || result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED {
			t.Errorf("result={%v}, expected a duplicate with status=REFUSED", result)
		}
	}
	if code := response.Results[2].Error.GetCode(); code != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
		t.Errorf("a repetition with another no_wait has code=%s, expected ID_CONFLICT", code)
	}
}
