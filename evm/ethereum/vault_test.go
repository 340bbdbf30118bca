package ethereum_test

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cervane/cervane/evm/chain/chaintest"
	"github.com/cervane/cervane/evm/ethereum/anviltest"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConformance(t *testing.T) {
	chaintest.RunConformance(t, func(t *testing.T) chaintest.Harness { return anviltest.Start(t) })
}

func TestReplacedAttestorsSignatureCeasesToCount(t *testing.T) {
	t.Parallel()
	h, ctx := anviltest.Start(t), t.Context()
	h.SendDeposit("alice", 100)
	h.MineBlock()
	require.NoError(t, h.CallNode(ctx, "evm_setAutomine", true))
	successor, err := h.CreateKey(ctx)
	require.NoError(t, err)
	recipient, vault, successorAddress := h.NewAddress(), h.Vault, crypto.PubkeyToAddress(successor.PublicKey)
	payout := []any{uint64(0), []common.Address{common.HexToAddress(recipient)}, []uint64{40}}

	require.NoError(t, vault.ExecuteTransaction(ctx, h.Attestors[2], "signPayouts", payout...))
	for range 2 {
		require.NoError(t, vault.ExecuteTransaction(ctx, h.Attestors[0], "replaceAttestor", big.NewInt(2), successorAddress))
	}
	if vault.ExecuteTransaction(ctx, successor, "signPayouts", payout...) == nil {
		t.Fatal("the successor has signed after the votes of one attestor, expected a refusal")
	}
	require.NoError(t, vault.ExecuteTransaction(ctx, h.Attestors[1], "replaceAttestor", big.NewInt(2), successorAddress))
	require.NoError(t, vault.ExecuteTransaction(ctx, h.Attestors[0], "signPayouts", payout...))
	if vault.ExecuteTransaction(ctx, h.Attestors[2], "signPayouts", payout...) == nil || h.ReadBalance(recipient) != 0 {
		t.Fatalf("balance=%d, expected the replaced attestor to be refused and its signature not to count", h.ReadBalance(recipient))
	}
	require.NoError(t, vault.ExecuteTransaction(ctx, successor, "signPayouts", payout...))
	if balance := h.ReadBalance(recipient); balance != 40 {
		t.Errorf("balance=%d, expected 40", balance)
	}
}

func TestPayoutsFitANodesFeeCapAfterManyReplacements(t *testing.T) {
	t.Parallel()
	h, ctx := anviltest.Start(t), t.Context()
	payouts := make([]*pb.Payout, 50)
	for index := range payouts {
		payouts[index] = &pb.Payout{Address: h.NewAddress(), OrderedTotal: 1}
	}
	h.SendDeposit("alice", int64(len(payouts)))
	h.MineBlock()
	first, second := h.OpenAdapter(0), h.OpenAdapter(1)
	// Each replacement raises the fee by an eighth.
	for range 45 {
		h.DropTransactions()
		require.NoError(t, first.SubmitPayouts(ctx, 0, payouts))
	}
	// At any fee, a transaction has at least one payout.
	for range len(payouts) + 1 {
		h.MineBlock()
		require.NoError(t, errors.Join(first.SubmitPayouts(ctx, 0, payouts), second.SubmitPayouts(ctx, 0, payouts)))
	}
	for _, payout := range payouts {
		if balance := h.ReadBalance(payout.Address); balance != 1 {
			t.Fatalf("address=%s has balance=%d, expected 1", payout.Address, balance)
		}
	}
}
