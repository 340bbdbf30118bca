package swap_test

import (
	"math"
	"math/big"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Each side stays within one minor unit of the agreed rate, and ends at its exact amount.
func TestSlicesPayTheAgreedAmounts(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		amounts := rapid.SliceOfN(rapid.Int64Range(1, swap.MaxAmount), 2, 2).Draw(t, "amounts")
		trade, err := swap.BuildTrade(&pb.PostTradeRequest{
			Id: "fx", Party: "bob", Counterparty: "alice", PayLedger: 2, PayAmount: amounts[1], ReceiveLedger: 1, ReceiveAmount: amounts[0],
			SliceCount: rapid.Uint32Range(1, uint32(min(amounts[0], amounts[1], math.MaxUint32))).Draw(t, "slice_count"),
		})
		if err != nil {
			t.Fatal(err)
		}
		for step := 0; trade.SettledSliceCount < trade.SliceCount; step++ {
			funds := amounts
			if step < 3 {
				funds = []int64{rapid.Int64Range(0, amounts[0]).Draw(t, "first"), rapid.Int64Range(0, amounts[1]).Draw(t, "second")}
			}
			toSlice := swap.FindFundedSlice(trade, funds[0], funds[1])
			if toSlice == trade.SettledSliceCount {
				continue
			}
			legs := swap.BuildTradeSwap("s", trade, toSlice).Legs
			for index, side := range []*pb.TradeSide{trade.First, trade.Second} {
				amount := legs[index].Allocations[0].Amount
				side.Paid += amount
				exact := new(big.Int).Mul(big.NewInt(amounts[index]), big.NewInt(int64(toSlice)))
				if exact.Quo(exact, big.NewInt(int64(trade.SliceCount))); amount < 1 || amount > funds[index] || side.Paid != exact.Int64() {
					t.Fatalf("side={%v} has paid amount=%d of funds=%d, expected paid=%s", side, amount, funds[index], exact)
				}
				if inferred := swap.InferCashLeg(side.Ledger, legs[1-index], legs[1-index]); !proto.Equal(inferred, legs[index]) {
					t.Fatalf("InferCashLeg = {%v}, expected {%v}", inferred, legs[index])
				}
			}
			trade.SettledSliceCount = toSlice
		}
	})
}

func TestLongestPurposeFitsAnID(t *testing.T) {
	t.Parallel()
	purpose := &pb.LegPurpose{
		TradeId: string(make([]byte, swap.MaxTradeIDBytes)), FromSlice: math.MaxUint32, ToSlice: math.MaxUint32, CounterAmount: swap.MaxAmount,
	}
	if id := swap.GetAllocationID(&pb.Allocation{Purpose: purpose}); len(id) > swap.MaxIDBytes || !proto.Equal(swap.ParsePurposeID(id), purpose) {
		t.Fatalf("id=%q, expected at most %d bytes that decode to the purpose", id, swap.MaxIDBytes)
	}
}

func TestClientCannotSubmitCashLegs(t *testing.T) {
	t.Parallel()
	purpose := &pb.LegPurpose{PayerRole: pb.MoveRole_MOVE_ROLE_REQUESTER, PayeeRole: pb.MoveRole_MOVE_ROLE_REQUESTER}
	for _, allocation := range []*pb.Allocation{
		{ObligationId: "x", Amount: 1, Purpose: purpose}, {ObligationId: swap.GetAllocationID(&pb.Allocation{Purpose: purpose}), Amount: 1},
	} {
		if swap.ValidateLeg(&pb.Leg{Payer: "alice", Payee: "bob", Allocations: []*pb.Allocation{allocation}}, 1) == nil {
			t.Errorf("ValidateLeg has accepted allocation={%v}", allocation)
		}
	}
}
