// Package ethereum implements chain.Adapter for the contract Vault on a chain with Ethereum's JSON-RPC API.
package ethereum

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/cervane/cervane/evm/contracts"
)

// Node is a connection to a chain.
type Node struct {
	*ethclient.Client
	chainID *big.Int
}

// Dial connects to the JSON-RPC endpoint at address.
func Dial(ctx context.Context, address string) (*Node, error) {
	client, err := ethclient.DialContext(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("connect to the chain: %w", err)
	}
	chainID, err := client.ChainID(ctx)
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("read the chain's ID: %w", err)
	}
	return &Node{client, chainID}, nil
}

// blockHeader has the node's own hash, which holds for any format of header.
type blockHeader struct {
	Number hexutil.Uint64
	Hash   common.Hash
	// L1BlockNumber is nil except on an Arbitrum chain, where it is a contract's block.number.
	L1BlockNumber *hexutil.Uint64
}

func (h *blockHeader) newCallOptions(ctx context.Context) *bind.CallOpts {
	return &bind.CallOpts{Context: ctx, BlockNumber: new(big.Int).SetUint64(uint64(h.Number))}
}

func (n *Node) readHeader(ctx context.Context, number rpc.BlockNumber) (header *blockHeader, _ error) {
	if err := n.Client.Client().CallContext(ctx, &header, "eth_getBlockByNumber", number, false); err != nil {
		return nil, fmt.Errorf("read block=%s: %w", number, err)
	}
	if header == nil {
		return nil, fmt.Errorf("the node lacks block=%s", number)
	}
	return header, nil
}

// Contract is a deployed contract.
type Contract struct {
	Address common.Address
	node    *Node
	bound   *bind.BoundContract
}

// BindContract performs no I/O.
func (n *Node) BindContract(artifact contracts.Artifact, address common.Address) *Contract {
	return &Contract{address, n, bind.NewBoundContract(address, artifact.ABI, n, n, n)}
}

// NewTransactor returns the options of a transaction that key signs.
func (n *Node) NewTransactor(ctx context.Context, key *ecdsa.PrivateKey) *bind.TransactOpts {
	options := bind.NewKeyedTransactor(key, n.chainID)
	options.Context = ctx
	return options
}

// DeployContract returns once the contract is in a block.
func (n *Node) DeployContract(ctx context.Context, key *ecdsa.PrivateKey, artifact contracts.Artifact, arguments ...any) (*Contract, error) {
	input, err := artifact.ABI.Pack("", arguments...)
	if err != nil {
		return nil, err
	}
	address, transaction, err := bind.DeployContract(n.NewTransactor(ctx, key), artifact.Bytecode, n, input)
	if err != nil {
		return nil, fmt.Errorf("deploy the contract: %w", err)
	}
	return n.BindContract(artifact, address), n.waitForSuccess(ctx, transaction)
}

func (n *Node) waitForSuccess(ctx context.Context, transaction *types.Transaction) error {
	receipt, err := bind.WaitMined(ctx, n, transaction.Hash())
	if err != nil {
		return fmt.Errorf("transaction=%s has been sent, and may yet succeed: %w", transaction.Hash(), err)
	}
	if receipt.Status != types.ReceiptStatusSuccessful {
		return fmt.Errorf("transaction=%s has reverted", transaction.Hash())
	}
	return nil
}

// SendTransaction calls method, and does not wait for a block.
func (c *Contract) SendTransaction(options *bind.TransactOpts, method string, arguments ...any) (*types.Transaction, error) {
	transaction, err := c.bound.Transact(options, method, arguments...)
	if err != nil {
		return nil, fmt.Errorf("send %s to contract=%s: %w", method, c.Address, err)
	}
	return transaction, nil
}

// ExecuteTransaction calls method, and returns once that has succeeded in a block.
func (c *Contract) ExecuteTransaction(ctx context.Context, key *ecdsa.PrivateKey, method string, arguments ...any) error {
	transaction, err := c.SendTransaction(c.node.NewTransactor(ctx, key), method, arguments...)
	if err != nil {
		return err
	}
	return c.node.waitForSuccess(ctx, transaction)
}

// CallMethod returns the only result of method, without a transaction.
func CallMethod[Result any](c *Contract, options *bind.CallOpts, method string, arguments ...any) (result Result, _ error) {
	if err := c.bound.Call(options, &[]any{&result}, method, arguments...); err != nil {
		return result, fmt.Errorf("call %s of contract=%s: %w", method, c.Address, err)
	}
	return result, nil
}
