package ethereum

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"sort"
	"unicode/utf8"

	goethereum "github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/evm/contracts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScanBlocks is the longest range of one query of logs.
const maxScanBlocks = 2048

// scanState keeps the progress of ReadEvents, also across a timeout.
type scanState struct {
	// finalized is the highest finalized block that was read. The other fields hold while the chain has it.
	finalized *blockHeader
	// No event after sequence precedes startBlock.
	sequence, startBlock uint64
	// events follow sequence, and are all that the node has returned for the blocks before nextBlock.
	events    []*pb.ChainEvent
	nextBlock uint64
	// blockCount adapts to the node's limits on a query.
	blockCount uint64
}

// seekEvent makes the scan continue with the event that follows after.
func (s *scanState) seekEvent(after *pb.ChainEvent) {
	if after.GetSequence() < s.sequence {
		s.startBlock, s.nextBlock, s.events = 0, 0, nil
	} else {
		s.events = s.events[min(after.GetSequence()-s.sequence, uint64(len(s.events))):]
	}
	s.sequence, s.startBlock = after.GetSequence(), max(s.startBlock, after.GetBlockNumber())
	s.nextBlock = max(s.nextBlock, s.startBlock)
}

func (s *scanState) getNextSequence() uint64 { return s.sequence + uint64(len(s.events)) + 1 }

// rewindAfterOmission makes the next call query the blocks again in which the missing event can be.
func (s *scanState) rewindAfterOmission() error {
	if s.nextBlock = s.startBlock; len(s.events) > 0 {
		s.nextBlock = s.events[len(s.events)-1].BlockNumber
	}
	return fmt.Errorf("the node has omitted the event with sequence=%d", s.getNextSequence())
}

var (
	depositedID = contracts.Vault.ABI.Events["Deposited"].ID
	paidID      = contracts.Vault.ABI.Events["Paid"].ID
	startedID   = contracts.Vault.ABI.Events["IncarnationStarted"].ID
)

// ReadEvents implements chain.Adapter.
func (v *Vault) ReadEvents(ctx context.Context, after *pb.ChainEvent, limit int) ([]*pb.ChainEvent, error) {
	finalized, lastSequence, err := v.readFinalized(ctx)
	if err != nil {
		return nil, err
	}
	scan, finalizedBlock := &v.scan, uint64(finalized.Number)
	if after.GetBlockNumber() > finalizedBlock {
		// This node is behind those of the other attestors.
		return nil, nil
	}
	if err := v.checkFinality(ctx, finalized, after); err != nil {
		return nil, err
	}
	scan.seekEvent(after)
	if lastSequence <= scan.sequence {
		if lastSequence == scan.sequence {
			scan.startBlock = max(scan.startBlock, finalizedBlock)
		}
		return nil, nil
	}
	if scan.startBlock == 0 {
		if scan.startBlock, err = v.findFirstBlock(ctx, finalized); err != nil {
			return nil, err
		}
		scan.seekEvent(after)
	}
	eventCount := int(min(lastSequence-scan.sequence, uint64(limit)))
	for len(scan.events) < eventCount {
		if err := v.scanNextRange(ctx, finalizedBlock); err != nil {
			return nil, err
		}
	}
	events := make([]*pb.ChainEvent, eventCount)
	for index := range events {
		events[index] = proto.CloneOf(scan.events[index])
	}
	return events, nil
}

// scanNextRange adds the events of one query to v.scan, which lacks an event up to finalizedBlock.
func (v *Vault) scanNextRange(ctx context.Context, finalizedBlock uint64) error {
	scan := &v.scan
	if scan.nextBlock > finalizedBlock {
		return scan.rewindAfterOmission()
	}
	logs, nextBlock, err := v.readLogs(ctx, scan.nextBlock, finalizedBlock)
	if err != nil {
		return err
	}
	for _, entry := range logs {
		switch event, err := v.decodeLog(entry); {
		case err != nil:
			return err
		case event.Sequence > scan.getNextSequence():
			return scan.rewindAfterOmission()
		case event.Sequence == scan.getNextSequence():
			scan.events = append(scan.events, event)
		}
	}
	scan.nextBlock = nextBlock
	return nil
}

// findFirstBlock returns a block that no event precedes. On an Arbitrum chain, v.deploymentBlock is one of the parent chain.
func (v *Vault) findFirstBlock(ctx context.Context, finalized *blockHeader) (_ uint64, err error) {
	if finalized.L1BlockNumber == nil {
		return v.deploymentBlock, nil
	}
	firstBlock := sort.Search(int(finalized.Number), func(number int) bool {
		header, readError := v.node.readHeader(ctx, rpc.BlockNumber(number))
		err = cmp.Or(err, readError)
		return err != nil || header.L1BlockNumber != nil && uint64(*header.L1BlockNumber)+1 >= v.deploymentBlock
	})
	if err != nil {
		return 0, err
	}
	return uint64(firstBlock), nil
}

// checkFinality fails if the chain has replaced the block of after, or a finalized block of an earlier call.
func (v *Vault) checkFinality(ctx context.Context, finalized *blockHeader, after *pb.ChainEvent) error {
	if after != nil {
		if err := v.checkCanonical(ctx, after.BlockNumber, after.BlockHash); err != nil {
			return err
		}
	}
	if previous := v.scan.finalized; previous != nil {
		if previous.Number > finalized.Number || previous.Hash == finalized.Hash {
			return nil
		}
		if err := v.checkCanonical(ctx, uint64(previous.Number), previous.Hash.Hex()); err != nil {
			return err
		}
	}
	v.scan.finalized = finalized
	return nil
}

func (v *Vault) checkCanonical(ctx context.Context, blockNumber uint64, expectedHash string) error {
	header, err := v.node.readHeader(ctx, rpc.BlockNumber(blockNumber))
	if err == nil && header.Hash.Hex() != expectedHash {
		return fmt.Errorf("%w: block=%d has hash=%s, expected %s", chain.ErrFinalityViolated, blockNumber, header.Hash, expectedHash)
	}
	return err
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
		// Nodes report a range that is too large in many ways, and by a timeout.
		v.scan.blockCount = max((nextBlock-fromBlock)/2, 1)
		if nextBlock-fromBlock == 1 || ctx.Err() != nil {
			return nil, 0, fmt.Errorf("read the logs of block=%d: %w", fromBlock, err)
		}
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
