package replay_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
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

// auditDelayer calls delayAudit between the wait for quiescence and the audit's final reads.
type auditDelayer struct{ delayAudit func() }

func (d auditDelayer) ObservePhase(phase replay.Phase) {
	if phase == replay.PhaseAudit {
		d.delayAudit()
	}
}
func (auditDelayer) ObserveWait(string)          {}
func (auditDelayer) ObserveSecond(replay.Second) {}
func (auditDelayer) ObserveFault(fault.Record)   {}

// requireNoProbe watches the ledgers for longer than the interval between two probes.
func requireNoProbe(t *testing.T, api *client.Client) {
	const probeTimeout = 20 * time.Second
	for deadline := time.Now().Add(probeTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		response, err := api.ListOpenLegs(t.Context(), &pb.ListOpenLegsRequest{})
		require.NoError(t, err)
		if len(response.Legs) > 0 {
			t.Errorf("legs=%v are open after quiescence, expected none", response.Legs)
			return
		}
	}
}

func TestFilesAgreeAlthoughTheFinderProbesAVanishedParticipant(t *testing.T) {
	t.Parallel()
	input, output := writeFiles(t, t.TempDir(), map[string]string{
		"obligations.csv": obligationHeader + "1,A,B,1,10,100\n2,B,A,2,10,100\n3,C,D,1,5,100\n4,D,C,2,5,100\n",
		"accounts.csv":    "participant,ledger,balance\nA,1,10\nB,2,10\nC,1,5\nD,2,5\n",
		"changes.csv":     changeHeader + "0,vanish,,B,,,\n",
	}), t.TempDir()
	running := clustertest.Start(t, append([]string{"replica_count=1"}, shortTimeouts...)...)
	day, err := replay.LoadDay(input, running.Config.Settings, dayfile.ReadOptions{})
	require.NoError(t, err)
	api := running.NewOperatorClient()
	report, err := replay.Run(t.Context(), running.Access, day,
		replay.Options{OutputDirectory: output, Observer: auditDelayer{func() { requireNoProbe(t, api) }}})
	require.NoError(t, err)

	requireConsistentFiles(t, input, output, *report)
	cycles := readRows(t, output, "cycles.csv")
	for _, leg := range readRows(t, output, "legs.csv") {
		if !slices.ContainsFunc(cycles, func(cycle map[string]string) bool { return cycle["cycle_id"] == leg["cycle_id"] }) {
			t.Errorf("leg %v has no row in cycles.csv", leg)
		}
	}
	status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	for _, ledger := range status.Ledgers {
		if ledger.Status.Paused {
			t.Errorf("ledger=%d is paused after the run, expected it to run", ledger.Status.Ledger)
		}
	}
}
