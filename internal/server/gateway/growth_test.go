package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestGatewayReadsAnAddedLedgerBeforeItsRestart(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	f.AddGroup(t, config.RoleLedger, func(unrestarted *client.Client) {
		ctx := apitest.NewTestContext(t)
		settled := f.SubmitAndExpect(t, f.PrepareCycle(t, "new", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
		f.ApplyWrites(t, apitest.NewPost(2, "new-0", "open", "new-1", 7))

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
					return apitest.ErrEndOfStream
				}
				return nil
			})
		if !errors.Is(err, apitest.ErrEndOfStream) {
			t.Errorf("FollowParticipant = %v, expected events of ledger 2", err)
		}

		// A client repeats these, unlike a request for a ledger that does not exist.
		unavailable := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		apitest.ExpectError(t, apitest.GetError(unrestarted.Deposit(ctx, apitest.NewDeposit(2, "new-0", "d", 1).GetDeposit())), unavailable)
		apitest.ExpectError(t, apitest.GetError(unrestarted.SubmitCycle(ctx, apitest.NewSubmission("next", 5, 1, 2))), unavailable)
		apitest.ExpectError(t, apitest.GetError(unrestarted.Deposit(ctx, apitest.NewDeposit(3, "new-0", "d", 1).GetDeposit())),
			pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)
	})
}

func TestFollowAllCyclesIncludesAnAddedShard(t *testing.T) {
	t.Parallel()
	const cycleCount = 16
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	ctx, follower := apitest.NewTestContext(t), f.Operator
	batches, ended := make(chan *pb.StreamCyclesResponse, 10_000), make(chan error, 1)
	go func() {
		ended <- follower.FollowAllCycles(ctx, func(batch *pb.StreamCyclesResponse) error {
			batches <- batch
			return nil
		})
	}()
	<-batches
	f.AddGroup(t, config.RoleCoordinator, func(unrestarted *client.Client) {
		for shard, expectedCode := range map[uint32]pb.ErrorCode{
			2: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 3: pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		} {
			stream, err := unrestarted.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: shard})
			require.NoError(t, err)
			stream.Receive()
			apitest.ExpectError(t, stream.Err(), expectedCode)
		}
	})
	for index := range cycleCount {
		f.SubmitAndExpect(t, apitest.NewSubmission(fmt.Sprint("unposted-", index), 5, 1, 1),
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
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "before", 1))
	restartLedger := f.KillNodes("ledger/2")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	isAdded, request := false, &pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true}
	err := f.Operator.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		if batch.Ledger == 3 && len(batch.Events) > 0 {
			return apitest.ErrEndOfStream
		}
		if !isAdded {
			isAdded = true
			// This ends the stream, whose reopening waits for this function.
			f.KillNodes("gateway")()
			restartLedger()
			f.RequireReady()
			f.AddGroup(t, config.RoleLedger, nil)
			f.ApplyWrites(t, apitest.NewDeposit(3, "alice", "after", 1))
		}
		return nil
	})
	if !errors.Is(err, apitest.ErrEndOfStream) {
		t.Errorf("FollowParticipant = %v, expected the deposit on ledger 3", err)
	}
}
