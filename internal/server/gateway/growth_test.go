package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	twoGateways    = []string{"ledger_count=1", "replica_count=1", "finder_count=0", "gateway_count=2"}
	errEndOfStream = errors.New("the test has read what it expects")
)

// addGroup adds a ledger or a shard. betweenRestarts runs when one of two gateways has restarted. It gets a client
// of the other gateway, without retries, and f.operator uses the restarted one.
func (f *fixture) addGroup(t *testing.T, role config.Role, betweenRestarts func(unrestarted *client.Client)) {
	t.Helper()
	addresses, restartCount := f.GetGatewayAddresses(), 0
	_, err := f.AddNodes(t.Context(), cluster.Addition{
		Role: role, StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {},
		OnRestarted: func(id config.NodeID) {
			if id.Role != config.RoleGateway {
				return
			}
			restartCount++
			if restartCount == 1 && betweenRestarts != nil {
				f.operator = f.newGatewayClient(t, int(id.Member)-1)
				betweenRestarts(f.newClient(t, func(config *client.Config) {
					config.Addresses, config.RetryTimeout = []string{addresses[2-id.Member]}, -1
				}))
			}
		},
	})
	requireNoError(t, err)
}

func TestGatewayReadsAnAddedLedgerBeforeItsRestart(t *testing.T) {
	f := startFixture(t, twoGateways...)
	f.addGroup(t, config.RoleLedger, func(unrestarted *client.Client) {
		ctx := newTestContext(t)
		settled := f.submitAndExpect(t, f.prepareCycle(t, "new", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
		f.applyWrites(t, newPost(2, "new-0", "open", "new-1", 7))

		for _, request := range []*pb.GetCycleRequest{{SubmissionId: "new"}, {CycleId: settled.CycleId}} {
			cycle, err := unrestarted.GetCycle(ctx, request)
			if cycle.GetStatus() != settled.Status || len(cycle.GetLegStatuses()) != 2 {
				t.Fatalf("GetCycle(%v) = %v, %v; expected SETTLED with 2 leg statuses", request, cycle, err)
			}
		}
		network, err := unrestarted.GetNetwork(ctx, &pb.GetNetworkRequest{})
		if len(network.GetLedgers()) != 2 {
			t.Errorf("GetNetwork = %v, %v; expected 2 ledgers", network, err)
		}
		clustertest.WaitUntil(t, func() error {
			status, err := unrestarted.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
			if len(status.GetLedgers()) != 2 {
				t.Fatalf("GetClusterStatus = %v, %v; expected 2 ledgers", status, err)
			}
			added := status.Ledgers[1]
			if added.Status.GetOpenObligationCount() != 1 || len(added.Replicas) != 1 || added.Replicas[0].Name == "" {
				return fmt.Errorf("ledger={%v}, expected 1 open obligation and 1 named replica", added)
			}
			return nil
		})
		listed, err := unrestarted.ListPositions(ctx, &pb.ListPositionsRequest{Participant: "new-1"})
		if positions := listed.GetPositions(); len(positions) != 1 || positions[0].Net != 7 {
			t.Errorf("ListPositions = %v, %v; expected net=7 on ledger 2", listed, err)
		}
		payments, err := unrestarted.ListPayments(ctx, &pb.ListPaymentsRequest{Ledger: 2, Debtor: "new-1", Id: "new"})
		if len(payments.GetPayments()) != 1 {
			t.Errorf("ListPayments = %v, %v; expected 1 payment", payments, err)
		}
		err = unrestarted.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{Participant: "new-0"},
			func(batch *pb.LedgerEventBatch) error {
				if batch.Ledger == 2 && len(batch.Events) > 0 {
					return errEndOfStream
				}
				return nil
			})
		if !errors.Is(err, errEndOfStream) {
			t.Errorf("FollowParticipant = %v, expected events of ledger 2", err)
		}

		// A client repeats these, unlike a request for a ledger that does not exist.
		unavailable := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		expectError(t, getError(unrestarted.Deposit(ctx, newDeposit(2, "new-0", "d", 1).GetDeposit())), unavailable)
		expectError(t, getError(unrestarted.SubmitCycle(ctx, newSubmission("next", 5, 1, 2))), unavailable)
		expectError(t, getError(unrestarted.Deposit(ctx, newDeposit(3, "new-0", "d", 1).GetDeposit())),
			pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)
	})
}

func TestFollowAllCyclesIncludesAnAddedShard(t *testing.T) {
	const cycleCount = 16
	f := startFixture(t, twoGateways...)
	ctx, follower := newTestContext(t), f.operator
	batches, ended := make(chan *pb.StreamCyclesResponse, 10_000), make(chan error, 1)
	go func() {
		ended <- follower.FollowAllCycles(ctx, func(batch *pb.StreamCyclesResponse) error {
			batches <- batch
			return nil
		})
	}()
	<-batches
	f.addGroup(t, config.RoleCoordinator, func(unrestarted *client.Client) {
		for shard, expectedCode := range map[uint32]pb.ErrorCode{
			2: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 3: pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		} {
			stream, err := unrestarted.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: shard})
			requireNoError(t, err)
			stream.Receive()
			expectError(t, stream.Err(), expectedCode)
		}
	})
	for index := range cycleCount {
		f.submitAndExpect(t, newSubmission(fmt.Sprint("unposted-", index), 5, 1, 1),
			pb.CycleStatus_CYCLE_STATUS_REFUSED)
	}
	shardsByID, addedShardCycleCount := map[string]uint32{}, 0
	for len(shardsByID) < cycleCount {
		select {
		case err := <-ended:
			t.Fatalf("FollowAllCycles = %v after %d outcomes, expected %d", err, len(shardsByID), cycleCount)
		case batch := <-batches:
			for _, cycle := range batch.Cycles {
				if shardsByID[cycle.SubmissionId] != 0 {
					t.Errorf("submission_id=%q is streamed twice", cycle.SubmissionId)
				}
				shardsByID[cycle.SubmissionId] = batch.Shard
				addedShardCycleCount += int(batch.Shard) - 1
			}
		}
	}
	if addedShardCycleCount == 0 {
		t.Errorf("shards by submission ID = %v, expected a cycle on shard 2", shardsByID)
	}
}

// The stream reopens while ledger 2 has yet to report its tip.
func TestFollowParticipantFromTipReadsAnAddedLedgerFromGenesis(t *testing.T) {
	f := startFixture(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	f.applyWrites(t, newDeposit(1, "alice", "before", 1))
	restartLedger := f.killNodes("ledger/2")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	isAdded, request := false, &pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true}
	err := f.operator.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		if batch.Ledger == 3 && len(batch.Events) > 0 {
			return errEndOfStream
		}
		if !isAdded {
			isAdded = true
			// This ends the stream, whose reopening waits for this function.
			f.killNodes("gateway")()
			restartLedger()
			f.RequireReady()
			f.addGroup(t, config.RoleLedger, nil)
			f.applyWrites(t, newDeposit(3, "alice", "after", 1))
		}
		return nil
	})
	if !errors.Is(err, errEndOfStream) {
		t.Errorf("FollowParticipant = %v, expected the deposit on ledger 3", err)
	}
}
