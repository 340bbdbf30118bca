package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func startAuditedCluster(t *testing.T) *remoteUser {
	cluster := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	operator.getOutput(t, "account", "deposit", "alice", "--ledger", "1", "--amount", "9")
	return operator
}

func TestAuditContinuesFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	operator, directory := startAuditedCluster(t), filepath.Join(t.TempDir(), "checkpoint")
	runAudit := func(flags ...string) (report audit.Report) {
		t.Helper()
		output := operator.getOutput(t, append([]string{"audit", "--json", "--checkpoint", directory}, flags...)...)
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		return report
	}
	postDebt := func(id string) {
		operator.getOutput(t, "obligation", "post", id, "--ledger", "1", "--debtor", "alice", "--creditor", "bob", "--amount", "3")
	}
	postDebt("first")
	operator.getOutput(t, "day", "close", "2026-03-02")
	if report := runAudit(); report.Counts.PostedObligations != 1 || report.CheckpointMS != 0 {
		t.Errorf("the first report is %+v, expected one post and no checkpoint", report)
	}
	// The close pays a debt that only the checkpoint knows.
	postDebt("second")
	operator.getOutput(t, "day", "close", "2026-03-03", "--pay-due")
	if report := runAudit(); report.Counts.PostedObligations != 1 || report.CheckpointMS == 0 || report.ClosedDays == nil {
		t.Errorf("the second report is %+v, expected one post after a checkpoint, and the new day", report)
	}
	if report := runAudit("--reread=false"); report.Counts.Events != 0 || report.ClosedDays != nil {
		t.Errorf("the third report is %+v, expected no event and no day", report)
	}
	for _, flags := range [][]string{{"--reread"}, nil} {
		if report := runAudit(flags...); report.Counts.Events != 0 || report.ClosedDays == nil || report.ClosedDays.DayCount != 2 {
			t.Errorf("the report with flags=%q is %+v, expected no new event and both days", flags, report)
		}
	}

	requireRefusal := func(user *remoteUser, expected string) {
		t.Helper()
		output, err := user.newCommand(t.Context(), "audit", "--checkpoint", directory).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("the audit returned %v, expected a failure with %q: %s", err, expected, output)
		}
	}
	// The refusal of the streams races with the end of an audit that has nothing to read.
	otherCluster := startAuditedCluster(t)
	for range 10 {
		requireRefusal(otherCluster, "cannot be continued")
	}
	files, err := filepath.Glob(filepath.Join(directory, "current", "files", "*"))
	require.NoError(t, err)
	for _, path := range files {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)-1]++
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	requireRefusal(operator, "--checkpoint")
}
