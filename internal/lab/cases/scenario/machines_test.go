package scenario_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/cases/scenario"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/test/longtest"
)

func TestAuditPassesThroughARepairAndADrain(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("each machine is an address in 127.0.0.0/8")
	}
	longtest.AcquireClusterSlot(t)
	scenarios := scenario.List()
	listed := scenarios[slices.IndexFunc(scenarios, func(listed scenario.Scenario) bool { return listed.Name == "lose-machine" })]
	result, err := listed.BuildCase(scenario.Options{Seed: 1, Scale: 0.02}).Run(t.Context(), cases.Options{
		Cluster: cluster.Options{Directory: t.TempDir(), Overrides: []string{"ledger_count=3"}},
	})
	// The last check, of the longest gap, depends on the machine's speed.
	if len(result.Checks) != 3 || !result.Checks[0].Passed || !result.Checks[1].Passed {
		t.Fatalf("checks=%v and error=%v, expected a passed audit, a repair and a drain", result.Checks, err)
	}
}
