package replay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/commands"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/longtest"
)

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
