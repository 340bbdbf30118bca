package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

// See journal/bug-audit-refuses-open-day.md.
func TestAuditReadsHistoryThatOnlyAnOpenDayRetains(t *testing.T) {
	t.Parallel()
	// The audit needs 62 s of history before its start, and a margin of a tenth of the retention.
	const retention = 70 * time.Second
	cluster := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0", "first_timeout=2s",
		"stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s", "history_retention="+retention.String())
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	// From the first close on, no event of an open day expires.
	operator.getOutput(t, "day", "close", time.Now().UTC().AddDate(0, 0, -2).Format(time.DateOnly))
	sinceText := time.Now().UTC().Format(time.RFC3339)
	operator.getOutput(t, "account", "deposit", "alice", "--ledger", "1", "--amount", "1")
	time.Sleep(retention + time.Second)

	for _, arguments := range [][]string{{"audit", "--since", sinceText}, {"audit"}} {
		output, err := operator.newCommand(t.Context(), arguments...).CombinedOutput()
		if err != nil || strings.Contains(string(output), "Audited 0 events") {
			t.Errorf("arguments=%q returned error=%v, expected a pass that reads the deposit: %s", arguments, err, output)
		}
	}
}
