// Package reconcile_test runs reconcile.py against a cluster.
package reconcile_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// example is one run of reconcile.py for the member acme.
type example struct {
	t       *testing.T
	command *exec.Cmd
	lines   *bufio.Scanner
}

func startExample(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, date string) *example {
	return startExampleWithFile(ctx, t, cluster, "debts.csv", date)
}

func startExampleWithFile(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, path, date string) *example {
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	command := exec.CommandContext(ctx, "python3", "-u", "reconcile.py", path, date)
	command.Env = append(os.Environ(), "CERVANE_ADDRESS="+config.Addresses[0], "CERVANE_CA_FILE="+config.CAFile,
		"CERVANE_TOKEN="+cluster.IssueParticipantToken("acme"))
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	return &example{t: t, command: command, lines: bufio.NewScanner(output)}
}

func (e *example) waitForLine(expected string) {
	e.t.Helper()
	var skipped []string
	for e.lines.Scan() {
		if e.lines.Text() == expected {
			return
		}
		skipped = append(skipped, e.lines.Text())
	}
	e.t.Fatalf("output = %q and exit = %v, expected the line %q", strings.Join(skipped, "\n"), e.command.Wait(),
		expected)
}

// postCounterDebt lets the finder net amount of acme's invoice-1, and waits until it has settledAmount in all.
func postCounterDebt(ctx context.Context, t *testing.T, api *client.Client, id string, amount, settledAmount int64) {
	_, err := api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 3, Debtor: "birch", Creditor: "acme", Id: id, Amount: amount})
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		debt, err := api.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: "acme", Id: "invoice-1"})
		if debt.GetSettled() != settledAmount {
			return errors.Join(err, fmt.Errorf("obligation = {%v}, expected settled=%d", debt, settledAmount))
		}
		return nil
	})
}

func TestExampleRefusesASplitAmount(t *testing.T) {
	cluster := clustertest.Start(t, "replica_count=1", "finder_count=0")
	_, err := cluster.NewOperatorClient().AddMember(t.Context(), &pb.AddMemberRequest{Participant: "birch"})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "debts.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,ledger,creditor,amount\nsplit,1,birch,1,250.00\n"), 0o600))
	run := startExampleWithFile(t.Context(), t, cluster, path, "2026-03-02")
	if run.lines.Scan() {
		t.Fatalf("output = %q, expected a refusal", run.lines.Text())
	}
	if run.command.Wait() == nil {
		t.Error("exit status = 0, expected a failure")
	}
}

func TestExampleReconcilesAcrossReconnect(t *testing.T) {
	cluster := clustertest.Start(t, "replica_count=1")
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	api := cluster.NewOperatorClient()
	for ledger, participant := range []string{"acme", "cedar", "birch"} {
		_, err := api.Deposit(ctx,
			&pb.FundsRequest{Ledger: uint32(ledger + 1), Participant: participant, Amount: 100_000, RequestId: "wire"})
		require.NoError(t, err)
	}
	first := startExample(ctx, t, cluster, "2026-03-02")
	first.waitForLine("imported 3 debts of acme")
	first.waitForLine("ledger 1: +100000 with $issuer for wire")
	postCounterDebt(ctx, t, api, "before", 10_000, 10_000)
	first.waitForLine("ledger 1: -10000 with birch for invoice-1")
	_, restart := cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
	// If the kill meets a ListDays call, the example sees the end of its stream only after the gateway's return.
	restart()
	first.waitForLine("reconnecting")
	postCounterDebt(ctx, t, api, "after", 5000, 15_000)
	_, err := api.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: "2026-03-02"})
	require.NoError(t, err)

	// The second day has one cycle, and the close pays the rest of the two invoices on ledger 1.
	second := startExample(ctx, t, cluster, "2026-03-03")
	postCounterDebt(ctx, t, api, "next-day", 1000, 16_000)
	_, err = api.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: "2026-03-03", PayDue: true})
	require.NoError(t, err)
	first.waitForLine("5 entries of 2026-03-02 match the events")
	second.waitForLine("4 entries of 2026-03-03 match the events")
	require.NoError(t, errors.Join(first.command.Wait(), second.command.Wait()))
}
