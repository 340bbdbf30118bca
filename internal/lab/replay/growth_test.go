package replay_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// settleOnAddedLedger adds ledger 2, in yen, and waits until a cycle of 500 has settled there.
func settleOnAddedLedger(ctx context.Context, t *testing.T, access *cluster.Access, traffic replay.Traffic) error {
	_, err := access.AddNodes(ctx, cluster.Addition{
		Role: config.RoleLedger, LedgerValues: []string{"currency=JPY", "decimals=0"},
		StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {}, OnRestarted: func(config.NodeID) {},
	})
	if err != nil {
		return err
	}
	_, err = traffic.Client.Deposit(ctx, &pb.FundsRequest{Ledger: 2, Participant: "A", Amount: 700, RequestId: "yen"})
	if err != nil {
		return err
	}
	_, err = traffic.Client.PostObligations(ctx, &pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{
		{Ledger: 2, Debtor: "A", Creditor: "B", Id: "yen", Amount: 500},
		{Ledger: 2, Debtor: "B", Creditor: "A", Id: "yen", Amount: 500},
	}})
	if err != nil {
		return err
	}
	clustertest.WaitUntil(t, func() error {
		debt, err := traffic.Client.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 2, Debtor: "A", Id: "yen"})
		if debt.GetSettled() != 500 {
			return fmt.Errorf("obligation = %v, %w; expected settled=500", debt, err)
		}
		return nil
	})
	return nil
}

func TestRunWritesRowsOfAnAddedLedgerInItsPrecision(t *testing.T) {
	running := clustertest.Start(t, "ledger_count=1", "replica_count=1")
	input := writeFiles(t, t.TempDir(),
		map[string]string{"obligations.csv": obligationHeader + "x,A,B,1,3\nx,B,A,1,3\n"})
	day, err := replay.LoadDay(input, running.Config.Settings, dayfile.ReadOptions{})
	if err != nil {
		t.Fatal(err)
	}
	output := t.TempDir()
	_, err = replay.Run(t.Context(), running.Access, day, replay.Options{
		OutputDirectory: output,
		During: func(ctx context.Context, traffic replay.Traffic) error {
			return settleOnAddedLedger(ctx, t, running.Access, traffic)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []struct{ file, column, value string }{
		{"cycles.csv", "amount", "500"}, {"cycles.csv", "amount", "3.00"},
		{"legs.csv", "amount", "500"}, {"balances.csv", "balance", "700"},
	} {
		rows := readRows(t, output, expected.file)
		if !slices.ContainsFunc(rows,
			func(row map[string]string) bool { return row[expected.column] == expected.value }) {
			t.Errorf("%s has rows %v, expected one with %s=%s", expected.file, rows, expected.column, expected.value)
		}
	}
}
