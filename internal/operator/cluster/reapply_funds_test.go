package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
