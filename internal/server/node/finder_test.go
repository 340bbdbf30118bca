package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func postDebt(t *testing.T, api *client.Client, debtor, creditor string, amount int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		request := &pb.PostObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt", Creditor: creditor, Amount: amount}
		_, err := api.PostObligation(t.Context(), request)
		return err
	})
}

// waitForIdleFinder waits until exactly one finder is active, and is idle with the expected view.
func waitForIdleFinder(t *testing.T, api *client.Client, expectedOpenCount uint64) (name string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		var active []*pb.FinderInfo
		for _, finder := range response.Finders {
			if finder.Status.GetActive() {
				active = append(active, finder)
			}
		}
		if len(active) != 1 || !active[0].Status.Idle || active[0].Status.OpenObligationCount != expectedOpenCount {
			return fmt.Errorf("active finders = %v, expected one that is idle with open_obligation_count=%d", active,
				expectedOpenCount)
		}
		name = active[0].Name
		return nil
	})
	return name
}

func TestStandbyTakesOverAndRestartedFinderRebuildsItsView(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2")
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "c", "d", 30)
	first := waitForIdleFinder(t, api, 2)

	_, restartFirst := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: first})
	postDebt(t, api, "b", "a", 30)
	second := waitForIdleFinder(t, api, 1)

	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: second})
	postDebt(t, api, "d", "c", 30)
	restartFirst()
	if third := waitForIdleFinder(t, api, 0); first == second || third != first {
		t.Errorf("the active finders were %s, %s and %s, expected the first to hand over and return",
			first, second, third)
	}
}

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

func TestFinderThatIsCutOffFromALedgerHandsOverToAStandby(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2")
	api := started.NewOperatorClient()
	first, err := config.ParseNodeID(waitForIdleFinder(t, api, 0))
	if err != nil {
		t.Fatal(err)
	}
	block := &pb.LinkBlock{Inbound: true, Outbound: true}
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if id.Role != config.RoleLedger || id.Group != 1 {
			block.ReachableNodes = append(block.ReachableNodes, id.String())
		}
	}
	state := &pb.FaultState{Sequence: time.Now().UnixNano(), LinkBlocks: []*pb.LinkBlock{block}}
	if err := started.SetFaultState(t.Context(), first, state); err != nil {
		t.Fatal(err)
	}
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "b", "a", 30)
	clustertest.WaitUntil(t, func() error {
		debt, err := api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "a", Id: "debt"})
		if debt.GetState() != pb.ObligationState_OBLIGATION_STATE_SETTLED {
			return fmt.Errorf("GetObligation returned {%v}, %w, expected SETTLED", debt, err)
		}
		return nil
	})
}

func TestAdviceNamesAnUnreachableLedger(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=1")
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	waitForLedgers := func(expected ...uint32) {
		clustertest.WaitUntil(t, func() error {
			advice, err := api.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{Participant: "a"})
			if err != nil || !slices.Equal(advice.UnreachableLedgers, expected) {
				return fmt.Errorf("GetFundingAdvice returned {%v}, %w, expected ledgers=%v", advice, err, expected)
			}
			return nil
		})
	}
	waitForLedgers()
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	waitForLedgers(2)
}

// Without a hint, the closing post would be two commit delays older than its claim.
func TestReservationFollowsItsPostWithinTheCommitDelay(t *testing.T) {
	const commitDelay = 2 * time.Second
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=1", "netting_window=0s",
		fmt.Sprint("min_commit_delay=", commitDelay), fmt.Sprint("max_commit_delay=", commitDelay))
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	waitForIdleFinder(t, api, 1)
	postDebt(t, api, "b", "a", 30)
	waitForIdleFinder(t, api, 0)
	closed, err := api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "b", Id: "debt"})
	require.NoError(t, err)
	if openMS := closed.ClosedAtMs - closed.PostedAtMs; openMS < commitDelay.Milliseconds() || openMS >= 2*commitDelay.Milliseconds() {
		t.Errorf("the obligation was open for %d ms, expected one to two times commit_delay=%s", openMS, commitDelay)
	}
}
