package replay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/commands"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestReplayFailsAfterAWholeLedgerIsWiped(t *testing.T) {
	t.Parallel()
	// Without a cycle, no escrow waits for the lost ledger.
	day := writeFiles(t, t.TempDir(), map[string]string{
		"accounts.csv":    "participant,ledger,balance\nalice,2,10.00\nbob,2,10.00\n",
		"obligations.csv": obligationHeader + "a,alice,bob,2,1.00,0\nb,alice,bob,1,1.00,1500\n",
		"faults.json":     `[{"at_ms": 1000, "duration_ms": 100, "action": "wipe", "target": "ledger/2"}]`,
	})
	arguments := []string{"replay", day, "--output", t.TempDir(), "--data-directory", t.TempDir()}
	for _, override := range slices.Concat(clustertest.SmallProfile, shortTimeouts, []string{"replica_count=1"}) {
		arguments = append(arguments, "--set", override)
	}
	var output bytes.Buffer
	const expected = "ledger=2 has lost all its writes"
	if status := commands.Run(arguments, nil, &output, &output); status == 0 ||
		!strings.Contains(output.String(), expected) {
		t.Errorf("exit status=%d, expected a failure with %q:\n%s", status, expected, &output)
	}
}
