package cluster_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func readBusinessDate(t *testing.T, started *clustertest.Cluster) string {
	t.Helper()
	shard := started.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	answer, err := shard.QueryLinearizable(t.Context(),
		pb.Encode(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{}}))
	requireNoError(t, err)
	var result pb.CoordinatorQueryResult
	requireNoError(t, result.UnmarshalVT(answer))
	return swap.FormatDate(result.Day.BusinessDate)
}

func TestRestoreDatesNoCycleAfterACutOffThatALedgerLacks(t *testing.T) {
	t.Parallel()
	const nextDate = "2026-03-03"
	// lateGroups has the indexes, among ledger 1, ledger 2 and the shard, of the snapshots that follow the last close.
	testCases := map[string]struct {
		closedDates  []string
		lateGroups   []int
		expectedDate string
	}{
		"first close":     {closedDates: []string{closedDate}, lateGroups: []int{2}},
		"one late ledger": {closedDates: []string{closedDate, nextDate}, lateGroups: []int{0, 2}, expectedDate: nextDate},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			profile := append(slices.Clone(minimalProfile), "ledger_count=2")
			original := clustertest.Start(t, profile...)
			api, lastIndex := original.NewOperatorClient(), len(testCase.closedDates)-1
			s := startCycleSubject(t, original, "member")
			for _, date := range testCase.closedDates[:lastIndex] {
				closeDay(t, api, date, false)
			}
			directory := t.TempDir()
			writeSnapshotBackup(t, original, directory, 0, 1, 2)
			closeDay(t, api, testCase.closedDates[lastIndex], false)
			writeSnapshotBackup(t, original, directory, testCase.lateGroups...)
			original.Kill()

			restored, _ := restoreBackup(t, openBackup(t, recovery.Source{Location: objectstore.Location{Address: directory}}), profile)
			if actual := readBusinessDate(t, restored); actual != testCase.expectedDate {
				t.Errorf("business_date=%q, expected %q", actual, testCase.expectedDate)
			}

			// Each withdrawal is funded by the cycle alone, so its account closes negative if the cycle has a later date.
			s.api = restored.NewOperatorClient()
			for ledger := range uint32(2) {
				resumption := &pb.PauseLedgerRequest{Ledger: ledger + 1, RequestId: "resume"}
				requireNoError(t, dropResult(s.api.PauseLedger(s.ctx, resumption)))
			}
			// A late ledger has fenced expectedDate, and refuses cycles until the other one has repeated that cut-off.
			clustertest.WaitUntil(t, func() error {
				if date := readBusinessDate(t, restored); date != "" && date == testCase.expectedDate {
					return fmt.Errorf("business_date=%q, expected a later one", date)
				}
				return nil
			})
			s.settleCycle("cycle")
			for _, withdrawal := range []*pb.FundsRequest{
				{Ledger: 1, Participant: s.creditor, RequestId: "spend", Amount: 300},
				{Ledger: 2, Participant: s.debtor, RequestId: "spend", Amount: 300},
			} {
				requireNoError(t, dropResult(s.api.Withdraw(s.ctx, withdrawal)))
			}
			dates := append(slices.Clone(testCase.closedDates), addDays(closedDate, lastIndex+1))
			for _, date := range dates[lastIndex:] {
				closeDay(t, s.api, date, false)
			}
			report, err := days.VerifyDays(t.Context(), s.api.ReadArchive, dates)
			if err != nil || report.CycleCount != 1 {
				t.Errorf("VerifyDays = %+v, %v; expected cycle_count=1", report, err)
			}
		})
	}
}

func startCycleSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	s := startSubject(t, started, name)
	requireNoError(t, dropResult(s.api.Deposit(s.ctx,
		&pb.FundsRequest{Ledger: 2, Participant: s.creditor, Amount: 300, RequestId: s.creditor})))
	requireNoError(t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 2, Debtor: s.creditor, Creditor: s.debtor, Id: "debt", Amount: 300})))
	return s
}

// writeSnapshotBackup makes directory a backup of format 2, and replaces the snapshots of the groups with groupIndexes.
func writeSnapshotBackup(t *testing.T, started *clustertest.Cluster, directory string, groupIndexes ...int) {
	var files []map[string]string
	for index, id := range started.Config.Settings.ListGroups() {
		path := filepath.Join(directory, id.GetGroupName()+".snapshot")
		if slices.Contains(groupIndexes, index) {
			var snapshot bytes.Buffer
			group := started.NewGroupClient(id.Role, id.Group)
			requireNoError(t, errors.Join(group.ExportSnapshot(t.Context(), &snapshot), os.WriteFile(path, snapshot.Bytes(), 0o600)))
			group.Close()
		}
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		files = append(files, map[string]string{"group": id.GetGroupName(), "sha256": fmt.Sprintf("%x", sha256.Sum256(content))})
	}
	manifest, err := json.Marshal(map[string]any{"version": 2, "cluster_id": started.Config.ID, "captured_at": time.Now(), "groups": files})
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "backup.json"), manifest, 0o600),
		started.Config.Save(filepath.Join(directory, config.ClusterFileName))))
}

func startSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	subject := newWriteSubject(writeRow{name: name})
	subject.t, subject.ctx, subject.api = t, t.Context(), started.NewOperatorClient()
	subject.prepareState()
	return subject
}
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
