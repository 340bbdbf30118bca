package replay_test

import (
	"testing"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/test/longtest"
)

// requireCompleteFigures checks the figures of a run on a fresh cluster against its audit.
func requireCompleteFigures(t *testing.T, report *replay.Report) {
	t.Helper()
	counts, settledCount := report.Audit.Counts, report.Outcomes["SETTLED"]
	if !report.Audit.Passed || settledCount == 0 || settledCount != report.Audit.Outcomes["SETTLED"] {
		t.Errorf("audit passed=%t with outcomes %v, expected a pass with the runner's %v",
			report.Audit.Passed, report.Audit.Outcomes, report.Outcomes)
	}
	if report.ObligationsPosted != counts.PostedObligations ||
		report.ObligationsDischarged != counts.DischargedObligations {
		t.Errorf("%d obligations are posted and %d discharged, expected the audit's %+v",
			report.ObligationsPosted, report.ObligationsDischarged, counts)
	}
}

func TestDeferredAuditKeepsTheFiguresOfPostedTraffic(t *testing.T) {
	longtest.SkipIfShort(t)
	result := runOnSmallCluster[struct{ Runs []cases.Run }](t, nil,
		"bench", "scarce", "--seed=1", "--duration=4s", "--rate=1000", "--participants=2000", "--defer-audit")
	report := result.Runs[0].Report
	requireCompleteFigures(t, report)
	if funded := report.FundedLatency; !report.IsAuditDeferred || funded == nil || funded.P50 == 0 ||
		funded.Max > report.Latency.Max {
		t.Errorf("audit_deferred=%t funded_latency=%v, expected a part of latency=%v",
			report.IsAuditDeferred, funded, report.Latency)
	}
	// A cycle settles after its last posting, so a count by the time of the audit would come later still.
	var postedCount, settledCount int64
	for _, second := range report.Series {
		postedCount += second.ObligationsPosted
		settledCount += second.CyclesSettled
		if settledCount > 0 && postedCount == 0 {
			t.Fatalf("second=%d has settled cycles before any posting", second.Second)
		}
	}
}

func TestDeferredAuditOfAReplayWritesTheSameFiles(t *testing.T) {
	longtest.SkipIfShort(t)
	input := generateDay(t, `[{"at_ms": 1000, "duration_ms": 500, "action": "kill", "target": "coordinator/leader"}]`)
	output := t.TempDir()
	report := runOnSmallCluster[replay.Report](t, nil, "replay", input, "--output", output, "--defer-audit")
	requireCompleteFigures(t, &report)
	requireConsistentFiles(t, input, output, report)
}
