package cluster_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

// A second cluster under the backup's cluster ID stands for groups that have begun again without their data.
func TestLossReportTrustsNoGroupThatBeganAgain(t *testing.T) {
	profile := []string{"ledger_count=1", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	depositFunds(t, original.NewOperatorClient(), "alice", "deposit")
	backup, _ := createBackup(t, original)
	lastCursor := depositFunds(t, original.NewOperatorClient(), "alice", "lost")
	original.Kill()

	emptied := clustertest.Start(t, profile...)
	api := emptied.NewOperatorClient()
	for index := 0; depositFunds(t, api, "bob", fmt.Sprint(index)) <= lastCursor; {
		index++
	}
	backup.ClusterID = emptied.Config.ID
	loss, err := emptied.WriteLossReport(t.Context(), backup, t.TempDir())
	requireNoError(t, err)
	if !strings.Contains(loss.UnreadLedgers[1], "has lost its data") ||
		!strings.Contains(loss.UnreadRegistry, "has lost its data") || loss.OtherChangeCount != 0 {
		t.Errorf("loss = %+v, expected an unread ledger, an unread registry and no change", loss)
	}
}

func TestLossReportNamesAShardThatBeganAgain(t *testing.T) {
	readShardIndex := func(started *clustertest.Cluster) uint64 {
		id := config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}
		return started.GetNodeStatuses(t.Context(), []config.NodeID{id})[id].GetAppliedIndex()
	}
	original := clustertest.Start(t, twoLedgerProfile...)
	startCycleSubject(t, original, "kept").settleCycle("kept")
	backup, _ := createBackup(t, original)
	lastIndex := readShardIndex(original)
	original.Kill()

	emptied := clustertest.Start(t, twoLedgerProfile...)
	emptied.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	clustertest.WaitUntil(t, func() error {
		if index := readShardIndex(emptied); index <= lastIndex {
			return fmt.Errorf("applied_index=%d, expected more than %d", index, lastIndex)
		}
		return nil
	})
	backup.ClusterID = emptied.Config.ID
	loss, err := emptied.WriteLossReport(t.Context(), backup, t.TempDir())
	requireNoError(t, err)
	if !strings.Contains(loss.UnreadShards[1], "has lost its data") {
		t.Errorf("unread_shards = %v, expected that shard 1 has lost its data", loss.UnreadShards)
	}
}
