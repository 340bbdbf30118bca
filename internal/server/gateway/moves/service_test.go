package moves_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildRequest(participant string, amount int64) *pb.MoveFundsRequest {
	return &pb.MoveFundsRequest{Participant: participant, FromLedger: 1, ToLedger: 2, Amount: amount, RequestId: "move"}
}

func TestConcurrentMovesSelectDistinctProviders(t *testing.T) {
	t.Parallel()
	const moveCount = 10
	f := apitest.StartFixture(t, "replica_count=1", "finder_count=0", "gateway_count=2")
	for index := range moveCount {
		bank, firm, limit := fmt.Sprint("bank-", index), fmt.Sprint("firm-", index), &pb.AccountSettings{ProviderLimit: new(int64(100))}
		f.ApplyWrites(t, apitest.NewDeposit(1, firm, firm, 100), apitest.NewDeposit(2, bank, bank, 100))
		f.ApplyWrites(t, apitest.NewSettings(1, bank, limit), apitest.NewSettings(2, bank, limit))
	}
	gateways := []*client.Client{f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)}
	var calls sync.WaitGroup
	for index := range moveCount {
		calls.Go(func() {
			cycle, err := gateways[index%2].MoveFunds(t.Context(), buildRequest(fmt.Sprint("firm-", index), 100))
			if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
				t.Errorf("move %d has reason=%s and error=%v, expected SETTLED", index, cycle.GetReason(), err)
			}
		})
	}
	calls.Wait()
}

func TestReusedRequestIDKeepsItsRefusal(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 900))
	addProvider(t, f, 1000, 1000, 1, 2)
	requireRefusal := func(amount int64) *pb.Cycle {
		t.Helper()
		cycle, err := f.Operator.MoveFunds(t.Context(), buildRequest("alice", amount))
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED {
			t.Fatalf("amount=%d has cycle={%v} and error=%v, expected REFUSED", amount, cycle, err)
		}
		return cycle
	}
	restartShard := f.KillNodes("coordinator")
	id := requireRefusal(100).SubmissionId
	requireRefusal(200)
	restartShard()
	clustertest.WaitUntil(t, func() error {
		if cycle, err := f.Operator.GetCycle(t.Context(), &pb.GetCycleRequest{SubmissionId: id}); len(cycle.GetLegs()) == 0 {
			return fmt.Errorf("cycle={%v} and error=%w, expected the legs that the shard has logged", cycle, err)
		}
		return nil
	})
	requireRefusal(100)
	requireRefusal(200)
}

func TestPrefixesOfMovesAndTradesAreReserved(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	for _, prefix := range []string{swap.MovePrefix, swap.TradePrefix} {
		apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycle(t.Context(), apitest.NewSubmission(prefix+"x", 1, 1, 2))),
			apierror.InvalidArgument, "reserved prefix")
	}
}

func TestMoveIsReportedAsADuplicateAndHidesItsToken(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 900))
	addProvider(t, f, 1000, 1000, 1, 2)
	alice, lookup := f.NewParticipantClient("alice"), &pb.GetCycleRequest{}
	for _, expectsDuplicate := range []bool{false, true} {
		cycle, err := alice.MoveFunds(t.Context(), buildRequest("alice", 100))
		require.NoError(t, err)
		if lookup.SubmissionId = cycle.SubmissionId; cycle.GetDuplicate() != expectsDuplicate {
			t.Errorf("duplicate=%t, expected %t", cycle.GetDuplicate(), expectsDuplicate)
		}
	}
	for api, expectsTokenID := range map[*client.Client]bool{alice: true, f.Operator: true, f.NewParticipantClient("bank"): false} {
		cycle, err := api.GetCycle(t.Context(), lookup)
		require.NoError(t, err)
		if actor := cycle.Actor; actor.GetRole() != pb.ActorRole_ACTOR_ROLE_PARTICIPANT || (actor.TokenId != "") != expectsTokenID {
			t.Errorf("actor={%v}, expected a participant with has_token_id=%t", actor, expectsTokenID)
		}
	}
}

func TestLiquidityHidesTheProvidersFunds(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	addProvider(t, f, 4321, 5000, 2, 3)
	// No move can use a provider with a limit on one ledger, or the caller's own offer.
	limit := &pb.AccountSettings{ProviderLimit: new(int64(9000))}
	f.ApplyWrites(t, apitest.NewDeposit(2, "single", "single", 8192), apitest.NewDeposit(2, "alice", "alice", 7777))
	f.ApplyWrites(t, apitest.NewSettings(2, "single", limit), apitest.NewSettings(1, "alice", limit), apitest.NewSettings(2, "alice", limit))
	f.ApplyWrites(t, apitest.NewDeposit(3, "alice", "alice", 1))
	alice := f.NewParticipantClient("alice")
	for api, expected := range map[*client.Client]string{alice: "19877 4000 [3]", f.Operator: "20290 7777 [1]"} {
		response, err := api.GetLiquidity(t.Context(), &pb.GetLiquidityRequest{Ledger: 2})
		require.NoError(t, err)
		if row := response.Ledgers[0]; fmt.Sprint(row.Available, row.LargestAvailable, row.LargestFromLedgers) != expected {
			t.Errorf("liquidity={%v}, expected available, largest_available and largest_from_ledgers=%s", row, expected)
		}
	}
	// A move without funds costs nothing, so its reason must not tell more.
	var reasons []pb.RefusalReason
	for _, amount := range []int64{4321, 4322} {
		cycle, err := alice.MoveFunds(t.Context(), &pb.MoveFundsRequest{FromLedger: 3, ToLedger: 2, Amount: amount, RequestId: fmt.Sprint(amount)})
		require.NoError(t, err)
		reasons = append(reasons, cycle.Reason)
	}
	if len(slices.Compact(reasons)) != 1 {
		t.Errorf("reasons=%v, expected one for both sides of the provider's balance", reasons)
	}
}
