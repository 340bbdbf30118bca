package cluster_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func formatControls(account *pb.Account) string {
	return fmt.Sprintf("suspended=%t self_locking=%t escrow_cap=%d",
		account.GetSuspended(), account.GetSelfLocking(), account.GetEscrowCap())
}

func expectControls(t *testing.T, api *client.Client, ledger uint32, expectedAccounts map[string]*pb.Account) {
	t.Helper()
	for participant, expected := range expectedAccounts {
		actual, err := api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: ledger, Participant: participant})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			requireNoError(t, err)
		}
		if formatControls(actual) != formatControls(expected) {
			t.Errorf("%s has %s on ledger=%d, expected %s",
				participant, formatControls(actual), ledger, formatControls(expected))
		}
	}
}

func TestAddedLedgersInheritControls(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0", "gateway_count=2")
	api := started.NewOperatorClient()
	requestCount := 0
	configure := func(requests ...*pb.ConfigureParticipantRequest) {
		for _, request := range requests {
			requestCount++
			request.RequestId = fmt.Sprint("control-", requestCount)
			_, err := api.ConfigureParticipant(t.Context(), request)
			requireNoError(t, err)
		}
	}
	configure([]*pb.ConfigureParticipantRequest{
		{Participant: "suspended", Suspended: new(true)},
		{Participant: "capped", EscrowCap: new(int64(1000))},
		{Participant: "capped", EscrowCap: new(int64(5)), Ledgers: []uint32{2}},
		{Participant: "self-locking", SelfLocking: new(true)},
		{Participant: "resumed-on-1", Suspended: new(true)},
		{Participant: "resumed-on-1", Suspended: new(false), Ledgers: []uint32{1}},
		{Participant: "resumed", Suspended: new(true)},
		{Participant: "resumed", Suspended: new(false)},
		{Participant: "only-on-1", Suspended: new(true), EscrowCap: new(int64(7)), Ledgers: []uint32{1}},
		{Participant: "on-each", Suspended: new(true), Ledgers: []uint32{1, 2}},
	}...)
	expected := map[string]*pb.Account{
		"suspended": {Suspended: true}, "capped": {EscrowCap: 1000}, "self-locking": {SelfLocking: true},
		"resumed-on-1": {Suspended: true}, "resumed": {}, "only-on-1": {}, "on-each": {Suspended: true},
	}

	// A control that is set while the addition runs holds too, whichever gateway takes it.
	addition := newAddition(config.RoleLedger)
	addition.OnRestarted = func(id config.NodeID) {
		participant := fmt.Sprint("after-", id)
		configure(&pb.ConfigureParticipantRequest{Participant: participant, Suspended: new(true)})
		expected[participant] = &pb.Account{Suspended: true}
	}
	addNodes(t, started.Access, addition)
	expectControls(t, api, 3, expected)
	post := &pb.PostObligationRequest{Ledger: 3, Debtor: "suspended", Creditor: "resumed", Id: "1", Amount: 5}
	_, err := api.PostObligation(t.Context(), post)
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_SUSPENDED {
		t.Errorf("the post of a suspended member returned %v, expected SUSPENDED", err)
	}

	// The gateways restart for the next ledger, and do not copy the controls to ledger 3 again.
	configure(&pb.ConfigureParticipantRequest{Participant: "suspended", Suspended: new(false), Ledgers: []uint32{3}})
	addNodes(t, started.Access, newAddition(config.RoleLedger, "currency=JPY", "decimals=0"))
	expectControls(t, api, 3, map[string]*pb.Account{"suspended": {}})
	expected["capped"].EscrowCap = 1
	expectControls(t, api, 4, expected)
}
