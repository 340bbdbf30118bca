package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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
			backup, directory := createBackup(t, original)
			closeDay(t, api, testCase.closedDates[lastIndex], false)
			lateBackup, lateDirectory := createBackup(t, original)
			original.Kill()
			for _, index := range testCase.lateGroups {
				backup.Groups[index] = lateBackup.Groups[index]
				fileName := backup.Groups[index].Group + ".snapshot"
				requireNoError(t, os.Rename(filepath.Join(lateDirectory, fileName), filepath.Join(directory, fileName)))
			}

			restored, _ := restoreBackup(t, backup, profile)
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
