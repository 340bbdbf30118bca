package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// postCreditorDebt posts a debt that can spend the creditor's receipt from settleCycle.
func (s *writeSubject) postCreditorDebt(id string) {
	s.t.Helper()
	requireNoError(s.t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: s.creditor, Creditor: s.debtor, Id: id, Amount: 200})))
}

// settleCreditorDebt settles amount of that debt against a new one on ledger 2.
func (s *writeSubject) settleCreditorDebt(id string, amount int64) {
	s.t.Helper()
	otherID := fmt.Sprint(s.debtor, id, amount)
	requireNoError(s.t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 2, Debtor: s.debtor, Creditor: s.creditor, Id: otherID, Amount: amount})))
	cycle, err := s.api.SubmitCycle(s.ctx, &pb.CycleSubmission{SubmissionId: otherID, Amount: amount, Legs: []*pb.Leg{
		{Ledger: 1, Payer: s.creditor, Payee: s.debtor, Allocations: []*pb.Allocation{{ObligationId: id,
			Amount: amount}}},
		{Ledger: 2, Payer: s.debtor, Payee: s.creditor, Allocations: []*pb.Allocation{{ObligationId: otherID,
			Amount: amount}}},
	}})
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		s.t.Fatalf("SubmitCycle = %v, %v; expected SETTLED", cycle, err)
	}
}

func (s *writeSubject) holdCreditorDebt(id string, isHeld bool) {
	s.t.Helper()
	requireNoError(s.t, dropResult(s.api.HoldObligation(s.ctx, &pb.HoldObligationRequest{
		Ledger: 1, Debtor: s.creditor, Party: s.creditor, Id: id, RequestId: id, Release: !isHeld,
	})))
}

func (s *writeSubject) requireHeldCreditorDebts(expectedIDs ...string) {
	s.t.Helper()
	listed, err := s.api.ListObligations(s.ctx, &pb.ListObligationsRequest{Ledger: 1, Participant: s.creditor})
	requireNoError(s.t, err)
	var heldIDs []string
	for _, debt := range listed.Obligations {
		if debt.HeldByDebtor && debt.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
			heldIDs = append(heldIDs, debt.Id)
		}
	}
	if !slices.Equal(heldIDs, expectedIDs) {
		s.t.Errorf("participant=%q has the held debts %q, expected %q", s.creditor, heldIDs, expectedIDs)
	}
}

func resumeBothLedgers(t *testing.T, restored *clustertest.Cluster) {
	for ledger := range uint32(2) {
		requireNoError(t, dropResult(restored.NewOperatorClient().PauseLedger(t.Context(),
			&pb.PauseLedgerRequest{RequestId: "resume", Ledger: ledger + 1})))
	}
}

func (s *writeSubject) withdrawReceipt() error {
	return dropResult(s.api.Withdraw(s.ctx, newFundsRequest(s.creditor, "debit", 90)))
}

func TestReapplyHoldsDebtsThatCanSpendTheFundsOfARejectedDebit(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	debits := map[string]func(s *writeSubject) error{
		"withdrawal": (*writeSubject).withdrawReceipt,
		"transfer": func(s *writeSubject) error {
			return dropResult(s.api.Transfer(s.ctx,
				&pb.TransferRequest{Ledger: 1, Payer: s.creditor, Payee: s.debtor, Amount: 90, RequestId: "debit"}))
		},
		"payment": func(s *writeSubject) error {
			return dropResult(s.api.PayObligation(s.ctx,
				&pb.PayObligationRequest{Ledger: 1, Debtor: s.creditor, Id: "old", Amount: 90, RequestId: "debit"}))
		},
	}
	subjects := map[string]*writeSubject{}
	for name := range debits {
		subjects[name] = startCycleSubject(t, original, name)
		subjects[name].postCreditorDebt("old")
	}
	backup, _ := createBackup(t, original)
	for name, s := range subjects {
		s.settleCycle(name)
		s.postCreditorDebt("-earlier")
		s.settleCreditorDebt("-earlier", 5)
		requireNoError(t, debits[name](s))
		for _, id := range []string{"settled", "partial", "own", "released"} {
			s.postCreditorDebt(id)
		}
		s.settleCreditorDebt("settled", 200)
		s.settleCreditorDebt("partial", 5)
		s.holdCreditorDebt("own", true)
	}
	restored, lossDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	requireCounts := func(isDryRun bool, rejectedCount, heldCount int) {
		t.Helper()
		result := reapplyWrites(t, restored, lossDirectory, isDryRun)
		if len(result.Rejected) != rejectedCount || len(result.HeldDebts) != heldCount {
			t.Errorf("result = %+v, expected %d rejected writes and %d held debts", result, rejectedCount, heldCount)
		}
	}
	requireCounts(true, 3, 9)
	requireCounts(false, 3, 9)
	for _, s := range subjects {
		s.api = restored.NewOperatorClient()
		s.requireHeldCreditorDebts("old", "partial", "own", "released")
		s.holdCreditorDebt("released", false)
	}
	requireCounts(false, 3, 6)
	resumeBothLedgers(t, restored)
	for name, s := range subjects {
		s.requireHeldCreditorDebts("old", "partial", "own")
		s.settleCycle(name)
	}
	requireCounts(false, 0, 0)
	for _, s := range subjects {
		s.requireHeldCreditorDebts("own")
	}
}

func TestHoldForADebitOutlastsASuspensionAndASecondReport(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	s.settleCycle("cycle")
	requireNoError(t, s.withdrawReceipt())
	s.postCreditorDebt("later")
	setSuspended := func(isSuspended bool) {
		requireNoError(t, dropResult(s.api.ConfigureParticipant(s.ctx, &pb.ConfigureParticipantRequest{
			RequestId: fmt.Sprint(isSuspended), Participant: s.creditor, Suspended: &isSuspended,
		})))
	}
	setSuspended(true)
	restored, firstDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	reapplyWrites(t, restored, firstDirectory, false)
	restored, secondDirectory := restoreWithLossReport(t, restored, backup, twoLedgerProfile)
	s.api = restored.NewOperatorClient()
	for _, directory := range []string{secondDirectory, firstDirectory, secondDirectory} {
		reapplyWrites(t, restored, directory, false)
		s.requireHeldCreditorDebts("later")
	}
	requireNoError(t, os.WriteFile(filepath.Join(firstDirectory, "legs.csv"), []byte("cycle_id;leg_index\n"), 0o600))
	if _, err := restored.ReapplyWrites(s.ctx, firstDirectory, false); !strings.Contains(fmt.Sprint(err), "header=") {
		t.Errorf("error = %v, expected one for the header of legs.csv", err)
	}
	setSuspended(false)
	resumeBothLedgers(t, restored)
	s.settleCycle("cycle")
	reapplyWrites(t, restored, firstDirectory, false)
	s.requireHeldCreditorDebts()
}

func TestKnownIssueDebitAppliesAfterTheFinderChoosesOtherCycles(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	s.settleCycle("cycle")
	s.postCreditorDebt("earlier")
	s.settleCreditorDebt("earlier", 5)
	requireNoError(t, dropResult(s.api.Withdraw(s.ctx, newFundsRequest(s.creditor, "debit", 295))))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	s.api = restored.NewOperatorClient()
	rejected := reapplyWrites(t, restored, lossDirectory, false).Rejected
	if len(rejected) > 0 {
		resumeBothLedgers(t, restored)
		s.settleCycle("cycle")
		s.settleCreditorDebt("earlier", 200)
		rejected = reapplyWrites(t, restored, lossDirectory, false).Rejected
	}
	var err error
	if len(rejected) > 0 {
		err = fmt.Errorf("rejected = %+v, expected none", rejected)
	}
	knownissue.ExpectFailure(t, "free funds", err)
}

// requireReapplyCounts runs ReapplyWrites, and checks the lengths of Rejected and HeldDebts.
func requireReapplyCounts(
	t *testing.T, restored *clustertest.Cluster, directory string, rejectedCount, heldCount int,
) *cluster.ReapplyResult {
	t.Helper()
	result := reapplyWrites(t, restored, directory, false)
	if len(result.Rejected) != rejectedCount || len(result.HeldDebts) != heldCount {
		t.Fatalf("result = %+v, expected %d rejected writes and %d held debts", result, rejectedCount, heldCount)
	}
	return result
}

func TestRunWithoutProgressReleasesDebtsOfUndoneCycles(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	s.settleCycle("cycle")
	requireNoError(t, s.withdrawReceipt())
	s.postCreditorDebt("partial")
	s.postCreditorDebt("unpaid")
	s.settleCreditorDebt("partial", 5)
	restored, directory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	s.api = restored.NewOperatorClient()
	requireReapplyCounts(t, restored, directory, 1, 2)
	resumeBothLedgers(t, restored)
	for _, expectedCount := range []int{1, 0} {
		counts := requireReapplyCounts(t, restored, directory, 1, 1).CountsByKind["release of a hold"]
		if counts.Applied != expectedCount {
			t.Errorf("releases = %+v, expected applied=%d", counts, expectedCount)
		}
		s.requireHeldCreditorDebts("unpaid")
	}
	s.settleCycle("cycle")
	s.settleCreditorDebt("partial", 5)
	requireReapplyCounts(t, restored, directory, 0, 0)
}

func TestSecondRestoreHoldsTheDebtsThatTheFirstHeld(t *testing.T) {
	running := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, running, "member")
	backup, _ := createBackup(t, running)
	s.settleCycle("cycle")
	s.postCreditorDebt("paid")
	requireNoError(t, dropResult(s.api.PayObligation(s.ctx,
		&pb.PayObligationRequest{Ledger: 1, Debtor: s.creditor, Id: "paid", Amount: 200, RequestId: "debit"})))
	s.postCreditorDebt("partial")
	for range 2 {
		s.settleCreditorDebt("partial", 5)
		var directory string
		running, directory = restoreWithLossReport(t, running, backup, twoLedgerProfile)
		s.api = running.NewOperatorClient()
		requireReapplyCounts(t, running, directory, 1, 2)
		resumeBothLedgers(t, running)
		s.settleCycle("cycle")
		requireReapplyCounts(t, running, directory, 0, 0)
		paid, err := s.api.GetObligation(s.ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: s.creditor, Id: "paid"})
		if err != nil || paid.HeldByDebtor {
			t.Errorf("GetObligation = %v, %v; expected held_by_debtor=false", paid, err)
		}
	}
}

func TestReapplyRefusesAChangedLegsFile(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	s.settleCycle("cycle")
	s.postCreditorDebt("000123")
	s.settleCreditorDebt("000123", 5)
	requireNoError(t, s.withdrawReceipt())
	restored, directory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	path := filepath.Join(directory, "legs.csv")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	header, _, _ := strings.Cut(string(content), "\n")
	for _, changed := range []string{header, strings.Replace(string(content), ",000123,", ",123,", 1)} {
		requireNoError(t, os.WriteFile(path, []byte(changed), 0o600))
		if _, err := restored.ReapplyWrites(s.ctx, directory, false); !strings.Contains(fmt.Sprint(err), "legs_sha256") {
			t.Errorf("error = %v for content=%q, expected one for legs_sha256", err, changed)
		}
	}
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireReapplyCounts(t, restored, directory, 1, 0)
}

func TestKnownIssueSecondReportHoldsNoDebtForAnAppliedDebit(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	s := startCycleSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	s.settleCycle("cycle")
	requireNoError(t, s.withdrawReceipt())
	s.postCreditorDebt("later")
	restored, firstDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	reapplyWrites(t, restored, firstDirectory, false)
	restored, secondDirectory := restoreWithLossReport(t, restored, backup, twoLedgerProfile)
	s.api = restored.NewOperatorClient()
	reapplyWrites(t, restored, firstDirectory, false)
	resumeBothLedgers(t, restored)
	s.settleCycle("cycle")
	requireReapplyCounts(t, restored, firstDirectory, 0, 0)
	reapplyWrites(t, restored, secondDirectory, false)
	debt, err := s.api.GetObligation(s.ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: s.creditor, Id: "later"})
	requireNoError(t, err)
	// The manual's remedy is a last run of the first report.
	reapplyWrites(t, restored, firstDirectory, false)
	s.requireHeldCreditorDebts()
	if debt.HeldByDebtor {
		err = fmt.Errorf("id=%q has held_by_debtor=true after the second report, expected false", debt.Id)
	}
	knownissue.ExpectFailure(t, "held_by_debtor=true", err)
}
