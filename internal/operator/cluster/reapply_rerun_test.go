package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restoreWithHeldDebt restores a cluster whose first run rejects a payment and an amendment, and so holds the debt.
func restoreWithHeldDebt(
	t *testing.T,
) (s *writeSubject, backup *cluster.Backup, restored *clustertest.Cluster, lossDirectory string) {
	original := clustertest.Start(t, singleLedgerProfile...)
	s = startSubject(t, original, "held")
	backup, _ = createBackup(t, original)
	requireNoError(t, s.payDebt("pay", 30))
	requireNoError(t, s.amendDebt(&pb.AmendObligationRequest{RequestId: "amend", Amount: 100}))
	restored, lossDirectory = restoreWithLossReport(t, original, backup, singleLedgerProfile)
	s.api = restored.NewOperatorClient()
	requireNoError(t, dropResult(s.api.PauseLedger(s.ctx, &pb.PauseLedgerRequest{RequestId: "resume", Ledger: 1})))
	requireNoError(t, dropResult(s.api.Withdraw(s.ctx, newFundsRequest(s.debtor, "withdrawal", 1000))))
	reapplyWrites(t, restored, lossDirectory, false)
	depositFunds(t, s.api, s.debtor, "again")
	return s, backup, restored, lossDirectory
}

func (s *writeSubject) requireAmendedDebt(isHeld bool) {
	s.t.Helper()
	if debt := s.getDebt(); debt.Amount != 100 || debt.HeldByDebtor != isHeld {
		s.t.Errorf("debt = {%v}, expected amount=100 and held_by_debtor=%t", debt, isHeld)
	}
}

func TestReapplyKeepsHoldThatDebtorHasRepeated(t *testing.T) {
	s, _, restored, lossDirectory := restoreWithHeldDebt(t)
	requireNoError(t, s.holdDebt("own", s.debtor, true))
	reapplyWrites(t, restored, lossDirectory, false)
	s.requireAmendedDebt(true)
}

func TestReapplyReleasesItsHoldAfterSecondRestore(t *testing.T) {
	s, backup, restored, firstDirectory := restoreWithHeldDebt(t)
	restored, secondDirectory := restoreWithLossReport(t, restored, backup, singleLedgerProfile)
	s.api = restored.NewOperatorClient()
	reapplyWrites(t, restored, secondDirectory, false)
	if debt := s.getDebt(); !debt.HeldByDebtor {
		t.Errorf("debt = {%v}, expected held_by_debtor until the first report applies", debt)
	}
	reapplyWrites(t, restored, firstDirectory, false)
	s.requireAmendedDebt(false)
}

func TestMemberRemovedAfterBackupStaysRemovedInNextRestore(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	backup, _ := createBackup(t, original)
	api, ctx := original.NewOperatorClient(), t.Context()
	depositFunds(t, api, "dave", "deposit")
	requireNoError(t, dropResult(api.Withdraw(ctx, newFundsRequest("dave", "withdrawal", 1000))))
	requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "dave"})))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	backup, _ = createBackup(t, restored)
	restored.Kill()
	restored, _ = restoreBackup(t, backup, singleLedgerProfile)
	response, err := restored.NewOperatorClient().ListMembers(ctx, &pb.ListMembersRequest{})
	requireNoError(t, err)
	if slices.ContainsFunc(response.Members, func(member *pb.Member) bool { return member.Participant == "dave" }) {
		t.Errorf("members = %v, expected no dave", response.Members)
	}
}

func TestReapplyRemovesNamesThatLookAlike(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	backup, _ := createBackup(t, original)
	api, ctx := original.NewOperatorClient(), t.Context()
	for _, name := range []string{"acme", "Acme", "bolt"} {
		depositFunds(t, api, name, "deposit-"+name)
		requireNoError(t, dropResult(api.Withdraw(ctx, newFundsRequest(name, "withdrawal", 1000))))
		requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})))
	}
	requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "ACME"})))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "BOLT"})))
	result := reapplyWrites(t, restored, lossDirectory, false)
	if len(result.Rejected) > 0 || result.CountsByKind["add_member"].Applied != 1 {
		t.Errorf("result = %+v, expected one added member and no rejection", result)
	}
}

func TestLedgerAddedDuringLeasedPauseIsNotPaused(t *testing.T) {
	backup, _ := createBackup(t, clustertest.Start(t, singleLedgerProfile...))
	restored, api := restoreBackup(t, backup, singleLedgerProfile)
	for _, request := range []*pb.PauseLedgerRequest{
		{RequestId: "resume", Ledger: 1}, {RequestId: "lease", Ledger: 1, Paused: true, LeaseMs: new(int64(600_000))},
	} {
		requireNoError(t, dropResult(api.PauseLedger(t.Context(), request)))
	}
	addNodes(t, restored.Access, newAddition(config.RoleLedger))
	requirePaused(t, restored, 2, false)
}
