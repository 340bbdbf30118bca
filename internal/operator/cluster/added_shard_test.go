package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func waitForUnavailableLedger(t *testing.T, started *clustertest.Cluster, shard uint32) {
	t.Helper()
	group := started.NewGroupClient(config.RoleCoordinator, shard)
	defer group.Close()
	query := pb.Encode(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}})
	clustertest.WaitUntil(t, func() error {
		reply, err := group.QueryLinearizable(t.Context(), query)
		requireNoError(t, err)
		result := &pb.CoordinatorQueryResult{}
		requireNoError(t, result.UnmarshalVT(reply))
		if ledgers := result.Status.GetAdmission().GetLedgers(); len(ledgers) == 0 || !ledgers[0].Unavailable {
			return fmt.Errorf("ledgers = %v, expected an unavailable one", ledgers)
		}
		return nil
	})
}

func TestAddedShardGetsNoCycleUntilItReachesTheLedgers(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	var endPartition func()
	addition := newAddition(config.RoleCoordinator)
	addition.NodeTimeout = 3 * time.Second
	addition.OnWritten = func([]config.Node) {
		started.RequireReady()
		_, endPartition = started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "coordinator/2"})
		waitForUnavailableLedger(t, started, 2)
	}
	_, err := started.AddNodes(t.Context(), addition)
	requireErrorContaining(t, err, "shard=2 has not reached every ledger")
	_, err = started.GetStoredSettings(t.Context())
	requireErrorContaining(t, err, "the addition of coordinator-2-1 is incomplete")

	endPartition()
	requireNoError(t, started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
	if stored, err := started.GetStoredSettings(t.Context()); err != nil || stored.ShardCount != 2 {
		t.Errorf("stored shard_count = %d, %v; expected 2", stored.ShardCount, err)
	}
}

// A ledger whose members accept connections is reported only after a longer silence.
func TestAddedShardGetsNoCycleWhileALedgerIsSilent(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	addition := newAddition(config.RoleCoordinator)
	addition.NodeTimeout = 2 * time.Second
	addition.OnWritten = func([]config.Node) {
		started.RequireReady()
		started.InjectFault(fault.Fault{Action: fault.ActionPartitionOutbound, Target: "ledger/2"})
	}
	_, err := started.AddNodes(t.Context(), addition)
	requireErrorContaining(t, err, "shard=2 has not reached every ledger")
}

func TestKnownIssueAddedShardSettlesASubmissionWithoutTheInitialShard(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	addNodes(t, started.Access, newAddition(config.RoleCoordinator))
	id := "cycle"
	for (swap.Shards{Count: 2, AddedCount: 1}).GetLast(id) != 2 {
		id += "x"
	}
	api := started.NewOperatorClient()
	submission := &pb.CycleSubmission{SubmissionId: id, Amount: 5, Legs: postMutualDebts(t, api, id, [2]uint32{1, 2})}
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator/1"})
	cycle, err := api.SubmitCycle(t.Context(), submission)
	if err == nil && cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		err = fmt.Errorf("status=%s, expected SETTLED", cycle.Status)
	}
	knownissue.ExpectFailure(t, "status=CYCLE_STATUS_REFUSED", err)
}
