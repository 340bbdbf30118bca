package ethereum_test

import (
	_ "embed"
	"errors"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/cervane/cervane/evm/chain/chaintest"
	"github.com/cervane/cervane/evm/contracts"
	"github.com/cervane/cervane/evm/ethereum"
	"github.com/cervane/cervane/evm/ethereum/anviltest"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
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

//go:embed testdata/vault-0.5.0.hex
var releasedVaultBytecode string

// deployReleasedVault replaces the vault of h with one of release 0.5.0.
func deployReleasedVault(t *testing.T, h *anviltest.Harness) {
	var attestors [3]common.Address
	for index, key := range h.Attestors {
		attestors[index] = crypto.PubkeyToAddress(key.PublicKey)
	}
	artifact := contracts.Artifact{ABI: contracts.Vault.ABI, Bytecode: common.FromHex(strings.TrimSpace(releasedVaultBytecode))}
	contract, err := h.Node.DeployContract(t.Context(), h.Depositor, artifact, h.Vault.Token.Address, h.Vault.Scale, uint64(1), attestors)
	require.NoError(t, err)
	h.Vault, err = ethereum.OpenVault(t.Context(), h.Node, contract.Address)
	require.NoError(t, err)
}

// startFundedVault deposits 100, and leaves the chain mining a block for each transaction.
func startFundedVault(t *testing.T, h *anviltest.Harness, isReleased, returnsFalse bool) {
	require.NoError(t, h.CallNode(t.Context(), "evm_setAutomine", true))
	if isReleased {
		deployReleasedVault(t, h)
	}
	require.NoError(t, errors.Join(h.Vault.DepositTokens(t.Context(), h.Depositor, "alice", 100),
		h.Vault.Token.ExecuteTransaction(t.Context(), h.Depositor, "setReturnsFalse", returnsFalse)))
}

func TestTokenThatReturnsFalseIsNeverPaidTwice(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isReleased, returnsFalse bool
		expectedBalance          int64
	}{
		"new vault":                         {returnsFalse: true, expectedBalance: 10},
		"vault of 0.5.0":                    {isReleased: true, returnsFalse: true},
		"vault of 0.5.0 and a normal token": {isReleased: true, expectedBalance: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, ctx := anviltest.Start(t), t.Context()
			startFundedVault(t, h, testCase.isReleased, testCase.returnsFalse)
			payouts := []*pb.Payout{{Address: h.NewAddress(), OrderedTotal: 10}}
			for index := range h.Attestors {
				if err := h.OpenAdapter(index).SubmitPayouts(ctx, 0, payouts); (err != nil) != (testCase.expectedBalance == 0) {
					t.Errorf("error=%v, expected one only if nothing is paid", err)
				}
				h.MineBlock()
			}
			if balance := h.ReadBalance(payouts[0].Address); balance != testCase.expectedBalance {
				t.Errorf("balance=%d, expected %d", balance, testCase.expectedBalance)
			}
		})
	}
}

func TestDepositReplacesALeftoverAllowance(t *testing.T) {
	t.Parallel()
	h, ctx := anviltest.Start(t), t.Context()
	require.NoError(t, h.CallNode(ctx, "evm_setAutomine", true))
	for _, allowance := range []*big.Int{common.Big0, common.Big1} {
		require.NoError(t, h.Vault.Token.ExecuteTransaction(ctx, h.Depositor, "approve", h.Vault.Address, allowance))
	}
	require.NoError(t, h.Vault.DepositTokens(ctx, h.Depositor, "alice", 100))
	if balance := h.ReadBalance(h.Vault.Address.Hex()); balance != 100 {
		t.Errorf("balance=%d, expected 100", balance)
	}
}

func TestRefusalForLackOfEtherRaisesNoFee(t *testing.T) {
	t.Parallel()
	h, ctx := anviltest.Start(t), t.Context()
	adapter, address := h.OpenAdapter(0), crypto.PubkeyToAddress(h.Attestors[0].PublicKey)
	require.NoError(t, h.CallNode(ctx, "anvil_setBalance", address, hexutil.Uint64(0)))
	for range 45 {
		if adapter.StartIncarnation(ctx, 7) == nil {
			t.Fatal("the node has accepted a transaction without ether, expected a refusal")
		}
	}
	require.NoError(t, h.CallNode(ctx, "anvil_setBalance", address, hexutil.Uint64(params.Ether/200)))
	require.NoError(t, adapter.StartIncarnation(ctx, 7))
}

func TestKnownIssueReleasedVaultPaysOutATokenThatReturnsFalse(t *testing.T) {
	t.Parallel()
	h, ctx := anviltest.Start(t), t.Context()
	startFundedVault(t, h, true, true)
	payouts := []*pb.Payout{{Address: h.NewAddress(), OrderedTotal: 10}}
	knownissue.ExpectFailure(t, "is not signed", h.OpenAdapter(0).SubmitPayouts(ctx, 0, payouts))
}
