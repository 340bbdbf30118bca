package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bug-audit-refuses-open-day.md.
func TestKnownIssueAuditReadsHistoryThatOnlyAnOpenDayRetains(t *testing.T) {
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

	output, err := operator.newCommand(t.Context(), "audit", "--since", sinceText).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("audit --since %s returned %w: %s", sinceText, err, output)
	}
	knownissue.ExpectFailure(t, "where the retained history starts", err)
}
