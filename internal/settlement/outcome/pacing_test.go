package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const backlogCount = swap.BaseInFlight + 1_000

// startBacklog submits backlogCount funded cycles at once, and requires that the shard gets only the first ones.
func startBacklog(t *testing.T, cluster *sim.Cluster) (*gateway, *answers) {
	submissions := make([]*pb.CycleSubmission, backlogCount)
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 2}}
	cluster.Deposit(backlogCount, hops...)
	template := cluster.PostCycle("debt", backlogCount, hops...)
	for _, leg := range template.Legs {
		leg.Allocations[0].Amount = 1
	}
	for index := range submissions {
		submissions[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 1, Legs: template.Legs}
	}
	g := newGateway(t, cluster)
	received := g.startSubmissions(submissions...)
	if count := cluster.Shard.GetStatus().SubmittedCount; count != swap.BaseInFlight {
		t.Fatalf("the shard has submitted_count=%d, expected %d", count, swap.BaseInFlight)
	}
	return g, received
}

// runWithHeartbeats shows the gateway that the shard is reachable, and delivers no outcome.
func runWithHeartbeats(t *testing.T, g *gateway, duration time.Duration) {
	for range duration / outcome.CheckInterval {
		require.NoError(t, g.tracker.HandleRecord(g.cluster.GetNowMS(), nil))
		g.runFor(outcome.CheckInterval)
	}
}

func TestQueuedSubmissionsSettleAsCapacityAllows(t *testing.T) {
	cluster := sim.NewCluster(t)
	// A record makes the tracker submit, which the shard cannot execute while it applies an entry.
	var record []byte
	cluster.Shard.OnOutcome = func(cycle *pb.Cycle) { record = wire.AppendOutcome(record, new(wire.ConvertCycle(cycle))) }
	g, received := startBacklog(t, cluster)
	for range 20 {
		cluster.RunFor(100 * time.Millisecond)
		outcomes := record
		record = nil
		require.NoError(t, g.tracker.HandleRecord(cluster.GetNowMS(), outcomes))
	}
	if len(received.results) != backlogCount {
		t.Fatalf("result_count=%d, expected %d", len(received.results), backlogCount)
	}
	for _, result := range received.results {
		if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED || result.Duplicate {
			t.Fatalf("result={%v}, expected a new SETTLED cycle", result)
		}
	}
}

func TestQueuedSubmissionsWithoutCapacityLeaveTheirIDsUnused(t *testing.T) {
	cluster := sim.NewCluster(t)
	cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger == 2 && message.IsNewWork })
	g, received := startBacklog(t, cluster)
	runWithHeartbeats(t, g, 7*time.Second)
	if len(received.results) != backlogCount-swap.BaseInFlight {
		t.Fatalf("result_count=%d, expected %d", len(received.results), backlogCount-swap.BaseInFlight)
	}
	for _, result := range received.results {
		cycle := cluster.Shard.GetCycle(fmt.Sprint(result.Index))
		if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_OVERLOADED || cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
			t.Fatalf("result={%v} has cycle={%v}, expected OVERLOADED and no cycle", result, cycle)
		}
	}
}

func TestCyclesInDoubtLeaveTheCapacityToOtherLedgers(t *testing.T) {
	cluster := sim.NewCluster(t)
	unrelated := preparePair(cluster, "unrelated", 3, 4)
	// The backlog's payer gets no reserved capacity.
	hops := []sim.Hop{{Payer: "alice", Ledger: 3}, {Payer: "dave", Ledger: 4}}
	cluster.Deposit(100, hops...)
	samePayer := cluster.PostCycle("same-payer", 100, hops...)
	g, _ := startBacklog(t, cluster)
	cluster.RunUntilLegs("0", 1, pb.LegClaimed, time.Second)
	cluster.GetLedger(2).IsDown = true
	received := g.startSubmissions(unrelated, samePayer)
	runWithHeartbeats(t, g, 5*time.Second)
	if status := cluster.Shard.GetStatus(); status.InDoubtCount < swap.BaseInFlight {
		t.Fatalf("status={%v}, expected %d cycles in doubt", status, swap.BaseInFlight)
	}
	for _, id := range []string{"unrelated", "same-payer"} {
		if cycle := cluster.Shard.GetCycle(id); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Errorf("cycle={%v} has results=%v, expected SETTLED", cycle, received.results)
		}
	}
}

// checkSettlementWithoutQueueing submits a cycle of hops, and returns an error unless it settles within 1 s.
func checkSettlementWithoutQueueing(t *testing.T, g *gateway, id string, hops ...sim.Hop) error {
	t.Helper()
	g.cluster.Deposit(100, hops...)
	g.startSubmissions(g.cluster.PostCycle(id, 100, hops...))
	runWithHeartbeats(t, g, time.Second)
	if cycle := g.cluster.Shard.GetCycle(id); cycle.GetStatus() != settled {
		return fmt.Errorf("submission_id=%q has cycle={%v} after 1 s, expected SETTLED", id, cycle)
	}
	return nil
}

// startBacklogOfAbsentAgent is startBacklog with no mandate and no agent for bob.
func startBacklogOfAbsentAgent(t *testing.T) *gateway {
	cluster := sim.NewCluster(t)
	absent := sim.Hop{Payer: "bob", Ledger: 2}
	cluster.Deposit(1, absent)
	cluster.WithdrawMandate(absent)
	g, _ := startBacklog(t, cluster)
	return g
}

func TestBacklogOfAnAbsentAgentDelaysNoCounterparty(t *testing.T) {
	require.NoError(t, checkSettlementWithoutQueueing(
		t, startBacklogOfAbsentAgent(t), "counterparty", sim.Hop{Payer: "alice", Ledger: 3}, sim.Hop{Payer: "dave", Ledger: 4}))
}

func TestKnownIssueBacklogOfManyAbsentAgentsDelaysNoOtherPayer(t *testing.T) {
	const agentCount, cycleCount = 16, 2 * swap.BaseInFlight
	cluster := sim.NewCluster(t)
	var legsByAgent [agentCount][]*pb.Leg
	for agent := range agentCount {
		hops := []sim.Hop{{Payer: fmt.Sprint("partner-", agent), Ledger: 1}, {Payer: fmt.Sprint("absent-", agent), Ledger: 2}}
		cluster.Deposit(cycleCount, hops...)
		cluster.WithdrawMandate(hops[1])
		legs := cluster.PostCycle("debt", cycleCount, hops...).Legs
		legs[0].Allocations[0].Amount, legs[1].Allocations[0].Amount = 1, 1
		legsByAgent[agent] = legs
	}
	backlog := make([]*pb.CycleSubmission, cycleCount)
	for index := range backlog {
		backlog[index] = &pb.CycleSubmission{SubmissionId: fmt.Sprint(index), Amount: 1, Legs: legsByAgent[index%agentCount]}
	}
	g := newGateway(t, cluster)
	g.startSubmissions(backlog...)
	knownissue.ExpectFailure(t, "after 1 s, expected SETTLED", checkSettlementWithoutQueueing(
		t, g, "other-payers", sim.Hop{Payer: "carol", Ledger: 1}, sim.Hop{Payer: "dave", Ledger: 2}))
}

func TestBacklogOfAnAbsentAgentDelaysNoOtherPayer(t *testing.T) {
	g := startBacklogOfAbsentAgent(t)
	require.NoError(t, checkSettlementWithoutQueueing(t, g, "other-ledgers",
		sim.Hop{Payer: "carol", Ledger: 3}, sim.Hop{Payer: "dave", Ledger: 4}))
	require.NoError(t, checkSettlementWithoutQueueing(t, g, "same-ledgers",
		sim.Hop{Payer: "carol", Ledger: 1}, sim.Hop{Payer: "dave", Ledger: 2}))
}

func TestBacklogOfASilentLedgerIsBoundedAndDelaysNoOtherLedger(t *testing.T) {
	cluster := sim.NewCluster(t)
	submissions := make([]*pb.CycleSubmission, 2*swap.BaseInFlight)
	for index := range submissions {
		hops := []sim.Hop{
			{Payer: fmt.Sprint("payer-", index), Ledger: []uint32{1, 3, 4}[index%3]}, {Payer: fmt.Sprint("payee-", index), Ledger: 2},
		}
		cluster.Deposit(1, hops...)
		submissions[index] = cluster.PostCycle(fmt.Sprint(index), 1, hops...)
	}
	cluster.HoldMessages(func(message *sim.Message) bool { return message.Ledger == 2 && message.IsNewWork })
	g := newGateway(t, cluster)
	g.startSubmissions(submissions...)
	if count, limit := cluster.Shard.GetStatus().SubmittedCount, uint64(swap.BaseInFlight*5/4); count > limit {
		t.Errorf("the shard has submitted_count=%d, expected at most %d", count, limit)
	}
	require.NoError(t, checkSettlementWithoutQueueing(t, g, "other-ledgers",
		sim.Hop{Payer: "carol", Ledger: 3}, sim.Hop{Payer: "dave", Ledger: 4}))
}
