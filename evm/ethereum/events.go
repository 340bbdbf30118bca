package ethereum

import (
	"context"
	"fmt"
	"math/big"
	"unicode/utf8"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/evm/contracts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScanBlocks is the longest range of one query of logs.
const maxScanBlocks = 2048

// scanState saves queries of logs. It changes no result.
type scanState struct {
	// No event after sequence precedes block.
	sequence, block uint64
	// blockCount adapts to the node's limits on a query.
	blockCount uint64
}

var (
	depositedID = contracts.Vault.ABI.Events["Deposited"].ID
	paidID      = contracts.Vault.ABI.Events["Paid"].ID
	startedID   = contracts.Vault.ABI.Events["IncarnationStarted"].ID
)

// ReadEvents implements chain.Adapter.
func (v *Vault) ReadEvents(ctx context.Context, after *pb.ChainEvent, limit int) (events []*pb.ChainEvent, _ error) {
	options, lastSequence, err := v.readFinalized(ctx)
	if err != nil {
		return nil, err
	}
	finalizedBlock, afterSequence := options.BlockNumber.Uint64(), after.GetSequence()
	if after.GetBlockNumber() > finalizedBlock {
		// This node is behind those of the other attestors.
		return nil, nil
	}
	if err := v.checkCanonical(ctx, after); err != nil {
		return nil, err
	}
	if lastSequence <= afterSequence {
		v.scan.sequence, v.scan.block = afterSequence, finalizedBlock
		return nil, nil
	}
	fromBlock := max(after.GetBlockNumber(), v.firstBlock)
	if v.scan.sequence == afterSequence {
		fromBlock = max(fromBlock, v.scan.block)
	}
	for count := int(min(lastSequence-afterSequence, uint64(limit))); len(events) < count; {
		if fromBlock > finalizedBlock {
			return nil, fmt.Errorf("the node has omitted the event with sequence=%d", afterSequence+uint64(len(events))+1)
		}
		logs, nextBlock, err := v.readLogs(ctx, fromBlock, finalizedBlock)
		if err != nil {
			return nil, err
		}
		for _, entry := range logs {
			event, err := v.decodeLog(entry)
			if err != nil {
				return nil, err
			}
			if len(events) < count && event.Sequence == afterSequence+uint64(len(events))+1 {
				events = append(events, event)
			}
		}
		fromBlock = nextBlock
	}
	return events, nil
}

func (v *Vault) checkCanonical(ctx context.Context, event *pb.ChainEvent) error {
	if event == nil {
		return nil
	}
	// The node's own hash holds for any format of header.
	var block *struct{ Hash common.Hash }
	err := v.node.Client.Client().CallContext(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(event.BlockNumber), false)
	switch {
	case err != nil:
		return fmt.Errorf("read block=%d: %w", event.BlockNumber, err)
	case block == nil:
		return fmt.Errorf("the node lacks block=%d", event.BlockNumber)
	case block.Hash.Hex() != event.BlockHash:
		return fmt.Errorf("%w: block=%d has hash=%s, expected %s", chain.ErrFinalityViolated, event.BlockNumber, block.Hash, event.BlockHash)
	}
	return nil
}

// readLogs returns the vault's events from fromBlock up to nextBlock, which is as far towards lastBlock as the node allows.
func (v *Vault) readLogs(ctx context.Context, fromBlock, lastBlock uint64) (_ []types.Log, nextBlock uint64, _ error) {
	for {
		nextBlock = min(fromBlock+v.scan.blockCount, lastBlock+1)
		logs, err := v.node.FilterLogs(ctx, goethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(fromBlock), ToBlock: new(big.Int).SetUint64(nextBlock - 1),
			Addresses: []common.Address{v.Address}, Topics: [][]common.Hash{{depositedID, paidID, startedID}},
		})
		if err == nil {
			v.scan.blockCount = min(v.scan.blockCount+v.scan.blockCount/8+1, maxScanBlocks)
			return logs, nextBlock, nil
		}
		// Nodes report a range that is too large in many ways.
		if nextBlock-fromBlock == 1 || ctx.Err() != nil {
			return nil, 0, fmt.Errorf("read the logs of block=%d: %w", fromBlock, err)
		}
		v.scan.blockCount = (nextBlock - fromBlock) / 2
	}
}

func (v *Vault) decodeLog(entry types.Log) (*pb.ChainEvent, error) {
	var fields struct {
		Sequence, Amount, PaidTotal, Incarnation uint64
		Sender, Recipient                        common.Address
		Participant                              []byte
	}
	name, address := "Deposited", &fields.Sender
	if len(entry.Topics) > 0 && entry.Topics[0] == paidID {
		name, address = "Paid", &fields.Recipient
	} else if len(entry.Topics) > 0 && entry.Topics[0] == startedID {
		name = "IncarnationStarted"
	}
	if err := v.bound.UnpackLog(&fields, name, entry); err != nil {
		return nil, fmt.Errorf("decode a log of block=%d: %w", entry.BlockNumber, err)
	}
	event := &pb.ChainEvent{
		Sequence: fields.Sequence, BlockNumber: entry.BlockNumber, BlockHash: entry.BlockHash.Hex(), Address: FormatAddress(*address),
		Deposit: int64(fields.Amount), PaidTotal: int64(fields.PaidTotal), IncarnationId: fields.Incarnation,
	}
	// Other bytes are no member's name, and no message could carry them.
	if utf8.Valid(fields.Participant) {
		event.Participant = string(fields.Participant)
	}
	return event, nil
}
