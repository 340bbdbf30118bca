package replay_test

import (
	"encoding/json"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/test/longtest"
)

// TestDaySurvivesTheLossOfDisks relies on the audit, which fails the command if a confirmed write or a SETTLED cycle
// is lost, or if a stream cannot be resumed at its cursor.
func TestDaySurvivesTheLossOfDisks(t *testing.T) {
	t.Parallel()
	destroy := func(atMS int64, target string) fault.Fault {
		return fault.Fault{AtMS: atMS, DurationMS: new(int64(100)), Action: fault.ActionDestroy, Target: target}
	}
	for name, faults := range map[string][]fault.Fault{
		"ledger":                   {destroy(2000, "ledger/2")},
		"shard":                    {destroy(2000, "coordinator")},
		"two groups at once":       {destroy(2000, "ledger/1"), destroy(2000, "coordinator")},
		"archive, and then ledger": {destroy(1000, "archive"), destroy(3000, "ledger/2")},
		"site with the archive":    {destroy(2000, "site/1")},
		"pause of the archive, and then shard": {
			{AtMS: 500, DurationMS: new(int64(2000)), Action: fault.ActionPause, Target: "archive"}, destroy(3000, "coordinator"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			longtest.AcquireClusterSlot(t)
			encoded, err := json.Marshal(faults)
			if err != nil {
				t.Fatal(err)
			}
			input, output := generateDay(t, string(encoded)), t.TempDir()
			// The log is compacted several times, so a refill and a rebuild need a snapshot.
			report := runOnSmallCluster[replay.Report](t, []string{"snapshot_bytes=20000"}, "replay", input, "--output", output)
			requireConsistentFiles(t, input, output, report)
			for _, record := range report.Faults {
				if record.Error != "" || len(record.Nodes) == 0 {
					t.Errorf("fault %s has nodes=%v and error=%q, expected it to start", record.Fault, record.Nodes, record.Error)
				}
			}
			if len(report.Faults) != len(faults) || len(report.Rejections) > 0 {
				t.Errorf("the report has %d faults and rejections=%v, expected %d and none", len(report.Faults), report.Rejections, len(faults))
			}
		})
	}
}
