// Package anvil runs a development chain on a loopback address, with a vault of a worthless token. It serves the demo and the tests.
package anvil

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os/exec"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/cervane/cervane/evm/contracts"
	"github.com/cervane/cervane/evm/ethereum"
)

// FinalityDepth is the number of blocks that follow the finalized one.
const FinalityDepth = 4

// Chain mines a block for each transaction, until its "evm_setAutomine" is called.
type Chain struct {
	Address string
	Node    *ethereum.Node
	// Vault is for a ledger with two decimal places.
	Vault     *ethereum.Vault
	Attestors [3]*ecdsa.PrivateKey
	// Depositor holds more tokens than a ledger can.
	Depositor *ecdsa.PrivateKey

	process *exec.Cmd
}

// Start runs executable, which keeps its cache in directory.
func Start(ctx context.Context, executable, directory string) (*Chain, error) {
	c := &Chain{process: exec.Command(executable, "--host", "127.0.0.1", "--port", "0", "--no-cors", "--accounts", "1",
		"--slots-in-an-epoch", fmt.Sprint(FinalityDepth/2), "--gas-limit", "60000000", "--cache-path", directory)}
	output, err := c.process.StdoutPipe()
	if err := errors.Join(err, c.process.Start()); err != nil {
		return nil, fmt.Errorf("start Anvil: %w", err)
	}
	for lines := bufio.NewScanner(output); c.Address == "" && lines.Scan(); {
		if address, isAddress := strings.CutPrefix(lines.Text(), "Listening on "); isAddress {
			c.Address = "http://" + address
		}
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	if c.Node, err = ethereum.Dial(ctx, c.Address); err == nil {
		err = c.deployContracts(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends the process.
func (c *Chain) Stop() {
	_ = c.process.Process.Kill()
	_ = c.process.Wait()
}

// CallNode calls a JSON-RPC method, and drops its result.
func (c *Chain) CallNode(ctx context.Context, method string, arguments ...any) error {
	if err := c.Node.Client.Client().CallContext(ctx, nil, method, arguments...); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

// MineBlocks includes the waiting transactions in the first one.
func (c *Chain) MineBlocks(ctx context.Context, blockCount int) error {
	return c.CallNode(ctx, "anvil_mine", hexutil.Uint64(blockCount))
}

// CreateKey returns a key that can pay for its gas.
func (c *Chain) CreateKey(ctx context.Context) (*ecdsa.PrivateKey, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	balance := new(big.Int).Mul(big.NewInt(1_000_000), big.NewInt(params.Ether))
	return key, c.CallNode(ctx, "anvil_setBalance", crypto.PubkeyToAddress(key.PublicKey), (*hexutil.Big)(balance))
}

func (c *Chain) deployContracts(ctx context.Context) (err error) {
	var attestors [3]common.Address
	for index := range attestors {
		if c.Attestors[index], err = c.CreateKey(ctx); err != nil {
			return err
		}
		attestors[index] = crypto.PubkeyToAddress(c.Attestors[index].PublicKey)
	}
	if c.Depositor, err = c.CreateKey(ctx); err != nil {
		return err
	}
	token, err := c.Node.DeployContract(ctx, c.Depositor, contracts.TestToken)
	if err != nil {
		return err
	}
	if c.Vault, err = ethereum.DeployVault(ctx, c.Node, c.Depositor, token.Address, 2, 1, attestors); err != nil {
		return err
	}
	supply := new(big.Int).Lsh(common.Big1, 200)
	err = errors.Join(token.ExecuteTransaction(ctx, c.Depositor, "mint", crypto.PubkeyToAddress(c.Depositor.PublicKey), supply),
		token.ExecuteTransaction(ctx, c.Depositor, "approve", c.Vault.Address, supply))
	return errors.Join(err, c.MineBlocks(ctx, FinalityDepth))
}

// OpenAdapter returns an adapter that signs with key, and reaches the chain at address.
func (c *Chain) OpenAdapter(ctx context.Context, address string, key *ecdsa.PrivateKey) (*ethereum.Vault, error) {
	node, err := ethereum.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	vault, err := ethereum.OpenVault(ctx, node, c.Vault.Address)
	if err != nil {
		return nil, err
	}
	vault.Signer = &ethereum.Signer{Key: key, MaxFeePerGas: big.NewInt(1000 * params.GWei), ResendInterval: 200 * time.Millisecond}
	return vault, nil
}
