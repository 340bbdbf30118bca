package cli

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestCommandsServeTheOtherLedgersWhileOneIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0", "ledger.2.currency=CHF")
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	for _, ledger := range []string{"1", "2"} {
		operator.getOutput(t, "account", "deposit", "alice", "--ledger", ledger, "--amount", "1")
		operator.getOutput(t, "obligation", "post", "debt", "--ledger", ledger, "--debtor", "alice", "--creditor", "bob", "--amount", "3")
	}
	operator.getOutput(t, "day", "close", "2026-03-02")
	_, restart := cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	requirePartial := func(expected string, arguments ...string) {
		t.Helper()
		var errorOutput bytes.Buffer
		command := operator.newCommand(t.Context(), arguments...)
		command.Stderr = &errorOutput
		output, err := command.Output()
		if err == nil || !strings.Contains(errorOutput.String(), "partial: it lacks ledgers=[2]") ||
			!strings.Contains(string(output), expected) || strings.Contains(string(output), "CHF") {
			t.Errorf("arguments=%q returned %v, expected a partial answer with %q: %s%s", arguments, err, expected, output, &errorOutput)
		}
	}
	requirePartial("CLOSED without ledgers [2]", "day", "list")
	requirePartial("2026-03-02,alice,1,USD", "day", "statement", "alice")
	requirePartial("3.00", "position", "alice")
	requirePartial("Closed 2026-03-03 on ledgers [1]", "day", "close", "2026-03-03", "--pay-due")
	requirePartial("2026-03-03,1,USD,alice,debt,bob,2.00", "day", "unpaid")
	dollars := operator.getOutput(t, "day", "statement", "alice", "--currency", "USD")

	restart()
	operator.getOutput(t, "day", "close", "2026-03-03", "--pay-due")
	if whole := operator.getOutput(t, "day", "statement", "alice"); !strings.HasPrefix(whole, dollars) {
		t.Errorf("the final statement is %q, expected it to start with %q", whole, dollars)
	}
	if unpaid := operator.getOutput(t, "day", "unpaid"); !strings.Contains(unpaid, "2026-03-03,2,CHF,alice,debt,bob,2.00") {
		t.Errorf("the unpaid debts are %q, expected 2.00 on ledger 2", unpaid)
	}
	operator.getOutput(t, "day", "verify")
}

// On the cluster's first day, the statements of a trade need both of its ledgers.
func TestCloseReturnsWhileALedgerWaitsForItsTradeWithOneThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0", "ledger.2.currency=CHF")
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	for _, party := range []string{"alice", "bob"} {
		for _, ledger := range []string{"1", "2"} {
			operator.getOutput(t, "account", "deposit", party, "--ledger", ledger, "--amount", "1")
		}
	}
	alice, bob := newRemoteUser(t, cluster, cluster.IssueParticipantToken("alice")), newRemoteUser(t, cluster, cluster.IssueParticipantToken("bob"))
	alice.getOutput(t, strings.Fields("trade post fx --counterparty bob --pay 1 --pay-ledger 1 --receive 1 --receive-ledger 2")...)
	bob.getOutput(t, strings.Fields("trade post fx --counterparty alice --pay 1 --pay-ledger 2 --receive 1 --receive-ledger 1")...)
	clustertest.WaitUntil(t, func() error {
		if trade := alice.getOutput(t, "trade", "get", "fx", "--counterparty", "bob", "--ledger", "1"); !strings.Contains(trade, "SETTLED") {
			return fmt.Errorf("the trade is %q, expected SETTLED", trade)
		}
		return nil
	})
	_, restart := cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})

	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	output, err := operator.newCommand(ctx, "day", "close", "2026-03-02").CombinedOutput()
	if ctx.Err() != nil || err == nil || !strings.Contains(string(output), "partial: it lacks ledgers=[1 2]") {
		t.Fatalf("day close returned %v with output=%q, expected a partial answer without both ledgers", err, output)
	}
	if strings.Contains(string(output), "permission read") {
		t.Errorf("output=%q names a permission that the token has", output)
	}
	restart()
	operator.getOutput(t, "day", "close", "2026-03-02")
	operator.getOutput(t, "day", "verify")
}
