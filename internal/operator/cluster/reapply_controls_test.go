package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReapplyRepeatsSuspensionBetweenTwoAdditions(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	s := startSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	funds := &pb.FundsRequest{Ledger: 2, Participant: s.debtor, RequestId: "in", Amount: 5}
	requireNoError(t, dropResult(s.api.Deposit(s.ctx, funds)))
	funds.RequestId = "out"
	requireNoError(t, dropResult(s.api.Withdraw(s.ctx, funds)))
	suspension := &pb.ConfigureParticipantRequest{RequestId: "suspend", Participant: s.debtor, Suspended: new(true)}
	requireNoError(t, dropResult(s.api.ConfigureParticipant(s.ctx, suspension)))
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	for range 2 {
		addNodes(t, restored.Access, newAddition(config.RoleLedger))
	}
	if result := reapplyWrites(t, restored, lossDirectory, false); len(result.Rejected) > 0 ||
		result.CountsByKind["withdrawal"].Applied != 1 {
		t.Fatalf("result = %+v, expected the withdrawal and no rejection", result)
	}
	// As on the previous cluster, a repetition leaves out the ledger that has inherited the change.
	response, err := restored.NewOperatorClient().ConfigureParticipant(s.ctx, suspension)
	requireNoError(t, err)
	if len(response.Accounts) != 2 || len(response.DuplicateLedgers) != 2 || !response.Accounts[1].Suspended {
		t.Errorf("response = {%v}, expected a duplicate on ledgers 1 and 2, and a suspended account", response)
	}
}
