package ethereum

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/evm/contracts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Vault is the chain.Adapter of a contract Vault.
type Vault struct {
	*Contract
	Token *Contract
	// Scale is the number of the token's units in a minor unit.
	Scale *big.Int
	// Signer is nil unless the adapter submits payouts.
	Signer *Signer

	// deploymentBlock is the contract's FIRST_BLOCK; see findFirstBlock.
	deploymentBlock uint64
	// checksBalance is true once the contract has answered CHECKS_BALANCE.
	checksBalance bool
	scan          scanState
	queue         payoutQueue
}

// OpenVault reads the constants of the vault at address.
func OpenVault(ctx context.Context, node *Node, address common.Address) (*Vault, error) {
	contract, options := node.BindContract(contracts.Vault, address), &bind.CallOpts{Context: ctx}
	token, tokenError := CallMethod[common.Address](contract, options, "TOKEN")
	scale, scaleError := CallMethod[*big.Int](contract, options, "SCALE")
	firstBlock, blockError := CallMethod[*big.Int](contract, options, "FIRST_BLOCK")
	if err := cmp.Or(tokenError, scaleError, blockError); err != nil {
		return nil, err
	}
	return &Vault{
		Contract: contract, Token: node.BindContract(contracts.TestToken, token), Scale: scale,
		deploymentBlock: firstBlock.Uint64(), scan: scanState{blockCount: maxScanBlocks},
	}, nil
}

// DeployVault deploys a vault of token, for a ledger with decimalPlaces.
func DeployVault(
	ctx context.Context, node *Node, key *ecdsa.PrivateKey, token common.Address, decimalPlaces uint32, minDeposit uint64,
	attestors [3]common.Address,
) (*Vault, error) {
	scale, err := ReadScale(ctx, node.BindContract(contracts.TestToken, token), decimalPlaces)
	if err != nil {
		return nil, err
	}
	contract, err := node.DeployContract(ctx, key, contracts.Vault, token, scale, minDeposit, attestors)
	if err != nil {
		return nil, err
	}
	return OpenVault(ctx, node, contract.Address)
}

// ReadScale returns the Vault.Scale with which one token is one unit of a currency with decimalPlaces.
func ReadScale(ctx context.Context, token *Contract, decimalPlaces uint32) (*big.Int, error) {
	decimals, err := CallMethod[uint8](token, &bind.CallOpts{Context: ctx}, "decimals")
	if err != nil {
		return nil, err
	}
	if uint32(decimals) < decimalPlaces {
		return nil, fmt.Errorf("the token has decimals=%d, expected at least the ledger's %d", decimals, decimalPlaces)
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(uint32(decimals)-decimalPlaces)), nil), nil
}

// DepositTokens approves and deposits amount, in minor units, for participant.
func (v *Vault) DepositTokens(ctx context.Context, key *ecdsa.PrivateKey, participant string, amount int64) error {
	if err := v.ensureAllowance(ctx, key, v.ConvertToUnits(amount)); err != nil {
		return err
	}
	return v.ExecuteTransaction(ctx, key, "deposit", []byte(participant), uint64(amount))
}

// ensureAllowance lets the vault take units from the owner of key. USDT changes an allowance only from or to 0.
func (v *Vault) ensureAllowance(ctx context.Context, key *ecdsa.PrivateKey, units *big.Int) error {
	allowance, err := CallMethod[*big.Int](v.Token, &bind.CallOpts{Context: ctx}, "allowance", crypto.PubkeyToAddress(key.PublicKey), v.Address)
	if err != nil || allowance.Cmp(units) >= 0 {
		return err
	}
	if allowance.Sign() != 0 {
		if err := v.Token.ExecuteTransaction(ctx, key, "approve", v.Address, common.Big0); err != nil {
			return err
		}
	}
	return v.Token.ExecuteTransaction(ctx, key, "approve", v.Address, units)
}

// ConvertToUnits returns amount, which is in minor units, in the token's units.
func (v *Vault) ConvertToUnits(amount int64) *big.Int {
	return new(big.Int).Mul(big.NewInt(amount), v.Scale)
}

// ReadBalance returns the tokens of owner in minor units, rounded down.
func (v *Vault) ReadBalance(options *bind.CallOpts, owner common.Address) (int64, error) {
	balance, err := CallMethod[*big.Int](v.Token, options, "balanceOf", owner)
	if err != nil {
		return 0, err
	}
	if !balance.Div(balance, v.Scale).IsInt64() {
		return math.MaxInt64, nil
	}
	return balance.Int64(), nil
}

// FormatAddress returns the form in which a ledger stores address.
func FormatAddress(address common.Address) string { return strings.ToLower(address.Hex()) }

// DescribeVault implements chain.Adapter.
func (v *Vault) DescribeVault() *pb.Vault {
	return &pb.Vault{
		Id: fmt.Sprintf("eip155:%s:%s", v.node.chainID, FormatAddress(v.Address)), AddressPattern: "0x[0-9a-f]{40}",
		HasEip55Checksum:  true,
		ExcludedAddresses: []string{FormatAddress(common.Address{}), FormatAddress(v.Address), FormatAddress(v.Token.Address)},
	}
}

// ParseVaultID returns the address in the ID that DescribeVault has given a vault.
func ParseVaultID(id string) common.Address {
	return common.HexToAddress(id[strings.LastIndex(id, ":")+1:])
}

// readFinalized returns the latest finalized block, and the sequence of the vault's last event there.
func (v *Vault) readFinalized(ctx context.Context) (finalized *blockHeader, lastSequence uint64, err error) {
	if finalized, err = v.node.readHeader(ctx, rpc.FinalizedBlockNumber); err != nil {
		return nil, 0, err
	}
	lastSequence, err = CallMethod[uint64](v.Contract, finalized.newCallOptions(ctx), "lastSequence")
	if errors.Is(err, bind.ErrNoCode) {
		// The deployment is not final.
		return finalized, 0, nil
	}
	return finalized, lastSequence, err
}

// ReadState implements chain.Adapter.
func (v *Vault) ReadState(ctx context.Context) (chain.State, error) {
	finalized, lastSequence, err := v.readFinalized(ctx)
	if err != nil || lastSequence == 0 {
		return chain.State{}, err
	}
	holdings, err := v.ReadBalance(finalized.newCallOptions(ctx), v.Address)
	return chain.State{LastSequence: lastSequence, Holdings: holdings}, err
}
