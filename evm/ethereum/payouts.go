package ethereum

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/cervane/cervane/evm/contracts"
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

	// last is the attempt that a replacement must outbid, or nil before the first.
	last   *attempt
	sentAt time.Time
}

type attempt struct {
	nonce       uint64
	feeCap, tip *big.Int
}

// call is an idempotent method of the vault that returns the number of its changes.
type call struct {
	method    string
	arguments []any
	gasLimit  int
}

// ReadLatestIncarnation implements chain.Adapter.
func (v *Vault) ReadLatestIncarnation(ctx context.Context) (uint64, error) {
	return CallMethod[uint64](v.Contract, &bind.CallOpts{Context: ctx}, "incarnationId")
}

// StartIncarnation implements chain.Adapter.
func (v *Vault) StartIncarnation(ctx context.Context, incarnationID uint64) error {
	next, err := v.Signer.prepareAttempt(ctx, v.node)
	if next != nil {
		_, err = v.sendIfChanging(ctx, next, call{"startIncarnation", []any{incarnationID}, baseGas})
	}
	return err
}

// SubmitPayouts implements chain.Adapter. It sends the first batch of v.queue that would change the vault.
func (v *Vault) SubmitPayouts(ctx context.Context, incarnationID uint64, payouts []*pb.Payout) error {
	next, err := v.Signer.prepareAttempt(ctx, v.node)
	if next == nil {
		return err
	}
	var refusal error
	for batch := range slices.Chunk(v.queue.sortPayouts(payouts), getPayoutsPerTransaction(next.feeCap)) {
		v.queue.moveToEnd(batch)
		batch, batchRefusal := v.selectRecordablePayouts(ctx, batch)
		refusal = cmp.Or(refusal, batchRefusal)
		recipients, totals := make([]common.Address, len(batch)), make([]uint64, len(batch))
		for index, payout := range batch {
			recipients[index], totals[index] = common.HexToAddress(payout.Address), uint64(payout.OrderedTotal)
		}
		isSent, err := v.sendIfChanging(ctx, next, call{"signPayouts", []any{incarnationID, recipients, totals}, baseGas + gasPerPayout*len(batch)})
		if isSent || err != nil {
			return errors.Join(refusal, err)
		}
	}
	return refusal
}

// selectRecordablePayouts protects a vault of release 0.5.0, which does not record a transfer that returns false, and so
// repeats it at each signature. For such a vault it returns only the payouts whose simulated transfer succeeds.
func (v *Vault) selectRecordablePayouts(ctx context.Context, payouts []*pb.Payout) (recordable []*pb.Payout, refusal error) {
	if !v.checksBalance {
		// An error of the node is taken for the safe answer, until the next call.
		v.checksBalance, _ = CallMethod[bool](v.Contract, &bind.CallOpts{Context: ctx}, "CHECKS_BALANCE")
	}
	if v.checksBalance {
		return payouts, nil
	}
	for _, payout := range payouts {
		// Packing fails only for arguments of other types.
		input, _ := contracts.TestToken.ABI.Pack("transfer", common.HexToAddress(payout.Address), v.Scale)
		result, err := v.node.CallContract(ctx, goethereum.CallMsg{From: v.Address, To: &v.Token.Address, Data: input}, nil)
		switch {
		case err != nil && hasErrorText(err, "revert"):
			// The token blocks the address.
		case err != nil:
			refusal = fmt.Errorf("simulate a transfer to address=%s: %w", payout.Address, err)
		case len(result) > 0 && new(big.Int).SetBytes(result).Sign() == 0:
			refusal = fmt.Errorf("the payout to address=%s is not signed: the token's transfer returns false, "+
				"so a vault of release 0.5.0 would pay it repeatedly", payout.Address)
		default:
			recordable = append(recordable, payout)
		}
	}
	return recordable, refusal
}

func hasErrorText(err error, text string) bool {
	return strings.Contains(strings.ToLower(err.Error()), text)
}

// getPayoutsPerTransaction returns the number of payouts that maxTransactionFee covers at feeCap, but at least 1.
func getPayoutsPerTransaction(feeCap *big.Int) int {
	if feeCap.Sign() == 0 {
		return maxPayoutsPerTransaction
	}
	gasLimit := new(big.Int).Div(big.NewInt(maxTransactionFee), feeCap).Int64()
	return int(min(max((gasLimit-baseGas)/gasPerPayout, 1), maxPayoutsPerTransaction))
}

// prepareAttempt returns the nonce and the fees of the next transaction, or nil while a recent one is still unmined.
func (s *Signer) prepareAttempt(ctx context.Context, node *Node) (*attempt, error) {
	nonce, err := node.NonceAt(ctx, crypto.PubkeyToAddress(s.Key.PublicKey), nil)
	if err != nil {
		return nil, fmt.Errorf("read the nonce: %w", err)
	}
	isReplacement := s.last != nil && nonce == s.last.nonce
	if isReplacement && time.Since(s.sentAt) < s.ResendInterval {
		return nil, nil
	}
	feeCap, tip, err := s.selectFees(ctx, node, isReplacement)
	if err != nil {
		return nil, err
	}
	return &attempt{nonce, feeCap, tip}, nil
}

// sendIfChanging sends call unless it would change nothing in the vault.
func (v *Vault) sendIfChanging(ctx context.Context, next *attempt, call call) (isSent bool, _ error) {
	options := v.node.NewTransactor(ctx, v.Signer.Key)
	changeCount, err := CallMethod[*big.Int](v.Contract, &bind.CallOpts{Context: ctx, From: options.From}, call.method, call.arguments...)
	if err != nil || changeCount.Sign() == 0 {
		return false, err
	}
	options.Nonce, options.GasLimit = new(big.Int).SetUint64(next.nonce), uint64(call.gasLimit)
	options.GasFeeCap, options.GasTipCap = next.feeCap, next.tip
	if _, err = v.SendTransaction(options, call.method, call.arguments...); err == nil || v.needsHigherFees(options, err) {
		v.Signer.last, v.Signer.sentAt = next, time.Now()
	}
	return err == nil, err
}

// needsHigherFees reports whether the next attempt must outbid one that has failed with sendError. Nodes word the refusal of a
// replacement in many ways, so a waiting transaction with the same nonce counts as one.
func (v *Vault) needsHigherFees(options *bind.TransactOpts, sendError error) bool {
	if hasErrorText(sendError, "underpriced") {
		return true
	}
	pendingNonce, err := v.node.PendingNonceAt(options.Context, options.From)
	return err == nil && pendingNonce > options.Nonce.Uint64() && !hasErrorText(sendError, "funds")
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
		feeCap, tip = raiseFee(s.last.feeCap, feeCap), raiseFee(s.last.tip, tip)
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
