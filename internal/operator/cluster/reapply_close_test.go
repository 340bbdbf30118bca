package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReapplyLetsCloseInBackupEndWhileOneLedgerStaysPaused(t *testing.T) {
	profile := append(slices.Clone(minimalProfile), "ledger_count=2")
	original := clustertest.Start(t, profile...)
	api, ctx := original.NewOperatorClient(), t.Context()
	requireNoError(t, dropResult(api.PauseLedger(ctx, &pb.PauseLedgerRequest{RequestId: "p", Ledger: 2, Paused: true})))
	// With is_reapplied, the day stays BEGUN while a ledger is paused, so the backup is sure to hold that phase.
	date, _ := swap.ParseDate("date", closedDate)
	begin := pb.NewAdvanceCommand(&pb.LedgerDay{Date: date, LedgerCount: 2, IsReapplied: true})
	group := original.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	batch := wire.AppendLedgerCommand(wire.StartWrites(nil, wire.Actor{}), begin)
	requireNoError(t, dropResult(group.Execute(ctx, batch, replica.PriorityHigh)))
	backup, _ := createBackup(t, original)
	depositFunds(t, api, "alice", "lost")

	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	reapplyWrites(t, restored, lossDirectory, false)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.PauseLedger(ctx, &pb.PauseLedgerRequest{RequestId: "resume", Ledger: 1})))
	closeDay(t, api, closedDate, false)
	rows := readStatementRows(t, api, "alice", closedDate, closedDate)
	if !slices.Equal(rows, expectedRowsOfTwoDays[:3]) {
		t.Errorf("rows = %q, expected %q", rows, expectedRowsOfTwoDays[:3])
	}
}
