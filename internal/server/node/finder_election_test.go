package node_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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

func TestFinderWithoutAnyShardLeavesNettingToAnother(t *testing.T) {
	for name, restartsFinders := range map[string]bool{"active": false, "preferred": true} {
		t.Run(name, func(t *testing.T) {
			started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2", "shard_count=2")
			api := started.NewOperatorClient()
			postDebt(t, api, "a", "b", 30)
			isolatedName := waitForIdleFinder(t, api, 1)
			started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator-1-1"})
			if restartsFinders {
				isolatedName = "finder-1"
			}
			// The block is on the shard, so that it outlasts a restart of the finder.
			block := &pb.LinkBlock{Inbound: true, Outbound: true}
			for _, id := range started.Config.Settings.ListNodeIDs() {
				if id.String() != isolatedName {
					block.ReachableNodes = append(block.ReachableNodes, id.String())
				}
			}
			shard := config.NodeID{Role: config.RoleCoordinator, Group: 2, Member: 1}
			state := &pb.FaultState{Sequence: time.Now().UnixNano(), LinkBlocks: []*pb.LinkBlock{block}}
			require.NoError(t, started.SetFaultState(t.Context(), shard, state))
			if restartsFinders {
				_, restartFirst := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-1"})
				_, restartSecond := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder-2"})
				restartFirst()
				restartSecond()
			}
			postDebt(t, api, "b", "a", 30)
			if activeName := waitForIdleFinder(t, api, 0); activeName == isolatedName {
				t.Errorf("%s is active, expected the finder that reaches shard 2", activeName)
			}
		})
	}
}
