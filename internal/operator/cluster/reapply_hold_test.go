package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (s *writeSubject) getDebt() *pb.Obligation {
	s.t.Helper()
	debt, err := s.api.GetObligation(s.ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: s.debtor, Id: "debt"})
	requireNoError(s.t, err)
	return debt
}

func TestReapplyHoldsDebtUntilItsRestrictionApplies(t *testing.T) {
	profile := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	restrictions := map[string]func(s *writeSubject) error{
		"cancelled": func(s *writeSubject) error {
			return dropResult(s.api.CancelObligation(s.ctx,
				&pb.CancelObligationRequest{Ledger: 1, Debtor: s.debtor, Id: "debt", RequestId: "cancel"}))
		},
		"lowered": func(s *writeSubject) error {
			return s.amendDebt(&pb.AmendObligationRequest{RequestId: "amend", Amount: 100})
		},
		"held":     func(s *writeSubject) error { return s.holdDebt("hold", s.debtor, true) },
		"disputed": func(s *writeSubject) error { return s.holdDebt("hold", s.creditor, true) },
	}
	subjects, expected := map[string]*writeSubject{}, map[string]string{}
	for name := range restrictions {
		subjects[name] = startSubject(t, original, name)
	}
	backup, _ := createBackup(t, original)
	for name, s := range subjects {
		requireNoError(t, s.payDebt("pay", 30))
		requireNoError(t, restrictions[name](s))
		expected[name] = s.describeState()
	}
	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	api := restored.NewOperatorClient()
	requireNoError(t, dropResult(api.PauseLedger(t.Context(),
		&pb.PauseLedgerRequest{RequestId: "payments", Ledger: 1, Paused: true, ResumePayments: true})))
	// Without their funds, the payments are rejected like those that an undone cycle has funded.
	for _, s := range subjects {
		s.api = api
		requireNoError(t, dropResult(api.Withdraw(s.ctx, newFundsRequest(s.debtor, "withdrawal", 1000))))
	}
	for range 2 {
		reapplyWrites(t, restored, lossDirectory, false)
		for name, s := range subjects {
			if debt := s.getDebt(); !debt.HeldByDebtor {
				t.Errorf("%s: debt = {%v}, expected held_by_debtor while its writes are rejected", name, debt)
			}
		}
	}
	requireNoError(t, dropResult(api.PauseLedger(t.Context(), &pb.PauseLedgerRequest{RequestId: "resume", Ledger: 1})))
	for _, s := range subjects {
		depositFunds(t, api, s.debtor, s.debtor+"-again")
	}
	for range 2 {
		if rejected := reapplyWrites(t, restored, lossDirectory, false).Rejected; len(rejected) > 0 {
			t.Errorf("rejected = %+v, expected none", rejected)
		}
		for name, s := range subjects {
			s.requireState(expected[name])
		}
		requirePaused(t, restored, 1, false)
	}
}

func requirePaused(t *testing.T, started *clustertest.Cluster, ledger uint32, expected bool) {
	t.Helper()
	status, err := started.NewOperatorClient().GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
	requireNoError(t, err)
	if actual := status.Ledgers[ledger-1].Status; actual == nil || actual.Paused != expected {
		t.Errorf("status = {%v}, expected paused=%t on ledger=%d", actual, expected, ledger)
	}
}

func TestReapplyPausesLedgerThatWasAddedAfterRestore(t *testing.T) {
	profile := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	requireNoError(t, dropResult(original.NewOperatorClient().Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 2, Participant: "alice", Amount: 5, RequestId: "deposit"})))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	addNodes(t, restored.Access, newAddition(config.RoleLedger))
	requirePaused(t, restored, 2, true)
	reapplyWrites(t, restored, lossDirectory, false)
	requirePaused(t, restored, 2, true)
	requireNoError(t, dropResult(restored.NewOperatorClient().PauseLedger(t.Context(),
		&pb.PauseLedgerRequest{RequestId: "resume", Ledger: 2})))
	reapplyWrites(t, restored, lossDirectory, false)
	requirePaused(t, restored, 2, false)
}

func TestBackupKeepsOperatorLease(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	requireNoError(t, dropResult(started.NewOperatorClient().PauseLedger(t.Context(),
		&pb.PauseLedgerRequest{RequestId: "incident", Ledger: 1, Paused: true, LeaseMs: new(int64(3_600_000))})))
	createBackup(t, started)
	requirePaused(t, started, 1, true)
	requirePaused(t, started, 2, false)
}
