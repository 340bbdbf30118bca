package node_test

import (
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestFindersThatRestartWithoutShard1NetOnAnotherShard(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2", "shard_count=2")
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "c", "d", 30)
	waitForIdleFinder(t, api, 2)
	_, restartFirst := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-1"})
	_, restartSecond := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-2"})
	postDebt(t, api, "b", "a", 30)
	_, restartShard := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator-1-1"})
	restartFirst()
	restartSecond()
	waitForIdleFinder(t, api, 1)

	restartShard()
	postDebt(t, api, "d", "c", 30)
	waitForIdleFinder(t, api, 0)
}
