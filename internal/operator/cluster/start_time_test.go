package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRestartedLedgerTakesTheTimeOfTheRunningGroups(t *testing.T) {
	t.Parallel()
	const step = 24 * time.Hour
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0")
	started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "all", ValueMS: step.Milliseconds()})
	// Every other process starts after the step, while its group keeps its time.
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if !slices.Contains(firstLedgerIDs, id) {
			killNodes(started, []config.NodeID{id})()
			started.RequireReady()
		}
	}
	release := killNodes(started, firstLedgerIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	release()
	started.RequireReady()
	timeMS := depositOnFirstLedger(t, started.NewOperatorClient(), "first").GetTimeMs()
	if lead := time.Until(time.UnixMilli(timeMS)); lead > time.Hour {
		t.Errorf("ledger 1 is %s ahead, expected it to have the other groups' time", lead)
	}
}
