package cluster_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restoreWithLossReport ends original, and returns the restored cluster with the directory of the report.
func restoreWithLossReport(
	t *testing.T, original *clustertest.Cluster, backup *cluster.Backup, profile []string,
) (restored *clustertest.Cluster, lossDirectory string) {
	t.Helper()
	lossDirectory = t.TempDir()
	loss, err := original.WriteLossReport(t.Context(), backup, lossDirectory)
	if err != nil || len(loss.UnreadLedgers) > 0 {
		t.Fatalf("WriteLossReport = %+v, %v; expected every ledger to be read", loss, err)
	}
	original.Kill()
	restored, _ = restoreBackup(t, backup, profile)
	return restored, lossDirectory
}

func reapplyWrites(
	t *testing.T, restored *clustertest.Cluster, directory string, isDryRun bool,
) *cluster.ReapplyResult {
	t.Helper()
	result, err := restored.ReapplyWrites(t.Context(), directory, isDryRun)
	requireNoError(t, err)
	return result
}

func startSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	subject := newWriteSubject(writeRow{name: name})
	subject.t, subject.ctx, subject.api = t, t.Context(), started.NewOperatorClient()
	subject.prepareState()
	return subject
}

// settleCycle settles 300 of the debt on ledger 1 against one in the other direction on ledger 2.
func (s *writeSubject) settleCycle(submissionID string) {
	s.t.Helper()
	cycle, err := s.api.SubmitCycle(s.ctx, &pb.CycleSubmission{SubmissionId: submissionID, Amount: 300, Legs: []*pb.Leg{
		{Ledger: 1, Payer: s.debtor, Payee: s.creditor, Allocations: []*pb.Allocation{{ObligationId: "debt",
			Amount: 300}}},
		{Ledger: 2, Payer: s.creditor, Payee: s.debtor, Allocations: []*pb.Allocation{{ObligationId: "debt",
			Amount: 300}}},
	}})
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		s.t.Fatalf("SubmitCycle = %v, %v; expected SETTLED", cycle, err)
	}
}

// A restore undoes a cycle. The later writes must not take over the part that it had settled.
func TestReappliedWritesLeaveLostCyclesToBeSettled(t *testing.T) {
	profile := []string{"ledger_count=2", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	cancelled, paid, unfunded := startSubject(t, original, "cancelled"), startSubject(t, original, "paid"),
		startSubject(t, original, "unfunded")
	subjects, api, ctx := []*writeSubject{cancelled, paid, unfunded}, cancelled.api, t.Context()
	for _, s := range subjects {
		requireNoError(t, dropResult(api.Deposit(ctx,
			&pb.FundsRequest{Ledger: 2, Participant: s.creditor, Amount: 300, RequestId: s.creditor})))
		requireNoError(t, dropResult(api.PostObligation(ctx,
			&pb.PostObligationRequest{Ledger: 2, Debtor: s.creditor, Creditor: s.debtor, Id: "debt", Amount: 300})))
	}
	backup, _ := createBackup(t, original)
	for _, s := range subjects {
		s.settleCycle(s.debtor)
	}
	cancelDebt := func(debtor, id string) {
		request := &pb.CancelObligationRequest{Ledger: 1, Debtor: debtor, Id: id, RequestId: "cancel"}
		requireNoError(t, dropResult(api.CancelObligation(ctx, request)))
	}
	cancelDebt(cancelled.debtor, "debt")
	requireNoError(t, dropResult(api.CancelObligation(ctx,
		&pb.CancelObligationRequest{Ledger: 1, Debtor: cancelled.debtor, Id: "debt", RequestId: "second"})))
	requireNoError(t, paid.payDebt("pay", 0))
	// The creditor pays from the cycle's receipt, and writes off the rest.
	requireNoError(t, dropResult(api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: unfunded.creditor, Creditor: unfunded.debtor, Id: "back",
			Amount: 90})))
	requireNoError(t, dropResult(api.PayObligation(ctx,
		&pb.PayObligationRequest{Ledger: 1, Debtor: unfunded.creditor, Id: "back", Amount: 60, RequestId: "pay"})))
	cancelDebt(unfunded.creditor, "back")

	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	api = restored.NewOperatorClient()
	rejected := reapplyWrites(t, restored, lossDirectory, false).Rejected
	if len(rejected) != 2 || !strings.Contains(rejected[0].Cause, "free funds") ||
		rejected[1].Kind != "cancel_obligation" {
		t.Fatalf("rejected = %+v, expected the unfunded payment and the cancellation that follows it", rejected)
	}
	for ledger := range uint32(2) {
		requireNoError(t, dropResult(api.PauseLedger(ctx, &pb.PauseLedgerRequest{RequestId: "resume",
			Ledger: ledger + 1})))
	}
	for index, expected := range []string{"1000 0 | debt 0/300", "800 200 | debt 200/500", "1000 0 | debt 0/500"} {
		subjects[index].api = api
		subjects[index].requireState(expected)
		subjects[index].settleCycle("again-" + subjects[index].debtor)
	}
	if rejected := reapplyWrites(t, restored, lossDirectory, false).Rejected; len(rejected) > 0 {
		t.Errorf("rejected = %+v after the cycles, expected none", rejected)
	}
	for index, expected := range []string{"700 300", "500 500", "760 240 | debt 300/500"} {
		subjects[index].requireState(expected)
	}
}

func TestReapplyChecksItsInputBeforeAnyWrite(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	subject := startSubject(t, original, "checked")
	backup, _ := createBackup(t, original)
	laterBackup, _ := createBackup(t, original)
	requireNoError(t, subject.payDebt("first", 1))
	requireNoError(t, subject.payDebt("second", 2))
	laterDirectory := t.TempDir()
	requireNoError(t, dropResult(original.WriteLossReport(t.Context(), laterBackup, laterDirectory)))
	requireFailure := func(started *clustertest.Cluster, directory, expected string) {
		t.Helper()
		if _, err := started.ReapplyWrites(t.Context(), directory, false); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	requireFailure(original, laterDirectory, "was not restored from the backup")
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	requireFailure(restored, laterDirectory, "was not restored from the backup")

	path := filepath.Join(lossDirectory, "ledger-1.jsonl")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	firstLine, _, _ := bytes.Cut(content, []byte("\n"))
	for expected, damaged := range map[string][]byte{"has 1 lines": firstLine, "line 2": content[:len(content)-9]} {
		requireNoError(t, os.WriteFile(path, damaged, 0o600))
		requireFailure(restored, lossDirectory, expected)
	}
	subject.api = restored.NewOperatorClient()
	subject.requireState(subject.initialState)
}

func TestLostRegistryLeavesTheMembersWithAccounts(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	startSubject(t, original, "new")
	original.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	result := reapplyWrites(t, restored, lossDirectory, false)
	if result.Loss.UnreadRegistry == "" || result.CountsByKind["add_member"].Applied != 2 || len(result.Rejected) > 0 {
		t.Errorf("result = %+v, expected an unread registry and 2 added members", result)
	}
}
