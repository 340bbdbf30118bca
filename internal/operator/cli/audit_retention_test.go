package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

// shortRetention covers the 62 s of history that the audit needs before its start, and a margin of a tenth.
const shortRetention = 70 * time.Second

// startShortRetention returns a cluster whose first day has closed.
func startShortRetention(t *testing.T, ledgerCount int) (*clustertest.Cluster, *remoteUser) {
	t.Helper()
	cluster := clustertest.Start(t, fmt.Sprint("ledger_count=", ledgerCount), "replica_count=1", "finder_count=0",
		"first_timeout=2s", "stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s",
		"history_retention="+shortRetention.String())
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	// From the first close on, no event of an open day expires.
	operator.getOutput(t, "day", "close", time.Now().UTC().AddDate(0, 0, -2).Format(time.DateOnly))
	return cluster, operator
}

// See journal/bugs/audit/audit-refuses-open-day.md.
func TestAuditReadsHistoryThatOnlyAnOpenDayRetains(t *testing.T) {
	t.Parallel()
	_, operator := startShortRetention(t, 1)
	sinceText := time.Now().UTC().Format(time.RFC3339)
	operator.getOutput(t, "account", "deposit", "alice", "--ledger", "1", "--amount", "1")
	time.Sleep(shortRetention + time.Second)

	for _, arguments := range [][]string{{"audit", "--since", sinceText}, {"audit"}} {
		output, err := operator.newCommand(t.Context(), arguments...).CombinedOutput()
		if err != nil || strings.Contains(string(output), "Audited 0 events") {
			t.Errorf("arguments=%q returned error=%v, expected a pass that reads the deposit: %s", arguments, err, output)
		}
	}
}

func TestAuditWithoutALedgerFailsIfItOmitsHistoryOfAnOpenDay(t *testing.T) {
	t.Parallel()
	cluster, operator := startShortRetention(t, 2)
	arguments := []string{"audit", "--unreachable-timeout=10s", "--outage", "2," + time.Now().UTC().Format(time.RFC3339)}
	operator.getOutput(t, "account", "deposit", "alice", "--ledger", "1", "--amount", "1")
	retentionEnd := time.Now().Add(shortRetention)
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	// No event precedes the default period yet.
	operator.getOutput(t, arguments...)

	time.Sleep(time.Until(retentionEnd))
	output, err := operator.newCommand(t.Context(), arguments...).CombinedOutput()
	if expected := "incomplete: ledger=1 retains history"; err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("the audit returned error=%v, expected a failure with %q: %s", err, expected, output)
	}
}
