package replay_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/commands"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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

func TestReplayFailsAfterAWholeLedgerIsWiped(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	requireFailureAfterWipe(t, "ledger/2", "ledger=2 has lost all its writes")
}

func TestReplayFailsAfterAWholeShardIsWiped(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	requireFailureAfterWipe(t, "coordinator", "shard=1 has lost all its writes")
}

func requireFailureAfterWipe(t *testing.T, target, expected string) {
	t.Helper()
	// Without a cycle, no escrow waits for the lost group.
	day := writeFiles(t, t.TempDir(), map[string]string{
		"accounts.csv":    "participant,ledger,balance\nalice,2,10.00\nbob,2,10.00\n",
		"obligations.csv": obligationHeader + "a,alice,bob,2,1.00,0\nb,alice,bob,1,1.00,1500\n",
		"faults.json":     `[{"at_ms": 1000, "duration_ms": 100, "action": "wipe", "target": "` + target + `"}]`,
	})
	arguments := []string{"replay", day, "--output", t.TempDir(), "--data-directory", t.TempDir()}
	for _, override := range slices.Concat(clustertest.SmallProfile, shortTimeouts, []string{"replica_count=1", "archive_count=0"}) {
		arguments = append(arguments, "--set", override)
	}
	var output bytes.Buffer
	if status := commands.Run(arguments, nil, &output, &output); status == 0 ||
		!strings.Contains(output.String(), expected) {
		t.Errorf("exit status=%d, expected a failure with %q:\n%s", status, expected, &output)
	}
}
