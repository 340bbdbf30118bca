package ethereum

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A transaction has at most maxPayoutsPerTransaction payouts, and gas for all to be paid, because another attestor's
	// signatures may arrive before it. The vault gives a transfer 200,000, and EIP-7825 allows a transaction 16.7 million.
	maxPayoutsPerTransaction = 50
	gasPerPayout             = 280_000
	baseGas                  = 300_000
	// maxTransactionFee is the default of Geth's --rpc.txfeecap, in wei. It bounds the gas limit times the fee cap.
	maxTransactionFee = params.Ether
)

// Signer sends an attestor's transactions. It has one unmined transaction at a time, and always uses the chain's own count
// as the nonce, so a dropped or reorganised transaction leaves no gap. No other program may use its key meanwhile.
type Signer struct {
	Key *ecdsa.PrivateKey
	// MaxFeePerGas is in wei.
	MaxFeePerGas *big.Int
	// ResendInterval is how long a transaction may stay unmined before it is replaced, with higher fees.
	ResendInterval time.Duration

	// These describe the last attempt to send a transaction. feeCap is nil before the first.
	nonce       uint64
	sentAt      time.Time
	feeCap, tip *big.Int
}

// call is an idempotent method of the vault that returns the number of its changes.
type call struct {
	method    string
	arguments []any
	gasLimit  int
}

// StartIncarnation implements chain.Adapter.
func (v *Vault) StartIncarnation(ctx context.Context, incarnationID uint64) error {
	return v.sendFirstChange(ctx, func(*big.Int) []call { return []call{{"startIncarnation", []any{incarnationID}, baseGas}} })
}

// SubmitPayouts implements chain.Adapter.
func (v *Vault) SubmitPayouts(ctx context.Context, incarnationID uint64, payouts []*pb.Payout) error {
	return v.sendFirstChange(ctx, func(feeCap *big.Int) (calls []call) {
		for batch := range slices.Chunk(payouts, getPayoutsPerTransaction(feeCap)) {
			recipients, totals := make([]common.Address, len(batch)), make([]uint64, len(batch))
			for index, payout := range batch {
				recipients[index], totals[index] = common.HexToAddress(payout.Address), uint64(payout.OrderedTotal)
			}
			calls = append(calls, call{"signPayouts", []any{incarnationID, recipients, totals}, baseGas + gasPerPayout*len(batch)})
		}
		return calls
	})
}

// getPayoutsPerTransaction returns the number of payouts that maxTransactionFee covers at feeCap, but at least 1.
func getPayoutsPerTransaction(feeCap *big.Int) int {
	if feeCap.Sign() == 0 {
		return maxPayoutsPerTransaction
	}
	gasLimit := new(big.Int).Div(big.NewInt(maxTransactionFee), feeCap).Int64()
	return int(min(max((gasLimit-baseGas)/gasPerPayout, 1), maxPayoutsPerTransaction))
}

// sendFirstChange sends the first result of buildCalls that would change the vault, unless a recent transaction is still unmined.
func (v *Vault) sendFirstChange(ctx context.Context, buildCalls func(feeCap *big.Int) []call) error {
	signer, sender := v.Signer, crypto.PubkeyToAddress(v.Signer.Key.PublicKey)
	nonce, err := v.node.NonceAt(ctx, sender, nil)
	if err != nil {
		return fmt.Errorf("read the nonce: %w", err)
	}
	isReplacement := signer.feeCap != nil && nonce == signer.nonce
	if isReplacement && time.Since(signer.sentAt) < signer.ResendInterval {
		return nil
	}
	feeCap, tip, err := signer.selectFees(ctx, v.node, isReplacement)
	if err != nil {
		return err
	}
	for _, call := range buildCalls(feeCap) {
		changeCount, err := CallMethod[*big.Int](v.Contract, &bind.CallOpts{Context: ctx, From: sender}, call.method, call.arguments...)
		if err != nil {
			return err
		}
		if changeCount.Sign() == 0 {
			continue
		}
		signer.nonce, signer.sentAt, signer.feeCap, signer.tip = nonce, time.Now(), feeCap, tip
		options := v.node.NewTransactor(ctx, signer.Key)
		options.Nonce, options.GasLimit = new(big.Int).SetUint64(nonce), uint64(call.gasLimit)
		options.GasFeeCap, options.GasTipCap = feeCap, tip
		_, err = v.SendTransaction(options, call.method, call.arguments...)
		return err
	}
	return nil
}

// selectFees outbids the last attempt if isReplacement. After a restart, that attempt is unknown, and the node's refusals
// raise the fees.
func (s *Signer) selectFees(ctx context.Context, node *Node, isReplacement bool) (feeCap, tip *big.Int, _ error) {
	header, err := node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("read the latest block: %w", err)
	}
	if header.BaseFee == nil || header.BaseFee.Cmp(s.MaxFeePerGas) > 0 {
		return nil, nil, fmt.Errorf("base_fee=%s wei, expected at most max_fee=%s", header.BaseFee, s.MaxFeePerGas)
	}
	tip, err = node.SuggestGasTipCap(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("read the priority fee: %w", err)
	}
	feeCap = new(big.Int).Add(new(big.Int).Lsh(header.BaseFee, 1), tip)
	if isReplacement {
		feeCap, tip = raiseFee(s.feeCap, feeCap), raiseFee(s.tip, tip)
	}
	feeCap = slices.MinFunc([]*big.Int{feeCap, s.MaxFeePerGas}, (*big.Int).Cmp)
	return feeCap, slices.MinFunc([]*big.Int{tip, feeCap}, (*big.Int).Cmp), nil
}

// raiseFee returns at least suggested, and an eighth more than previous. Nodes require a tenth.
func raiseFee(previous, suggested *big.Int) *big.Int {
	raised := new(big.Int).Rsh(previous, 3)
	raised.Add(raised, previous).Add(raised, common.Big1)
	return slices.MaxFunc([]*big.Int{raised, suggested}, (*big.Int).Cmp)
}
