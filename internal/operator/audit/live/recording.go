package live

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Recording keeps what a client is told during its traffic, for a Follower that starts afterwards.
// Acknowledgements go to disk. Of the outcomes it keeps each batch's digest and time of
// receipt, and the Follower checks that the shard's history repeats that batch.
type Recording struct {
	ledgers []*acknowledgementFile
	shards  []*shardRecording
	// streams ends with the first error of a shard's stream as its cause.
	streams *taskGroup
}

type shardRecording struct {
	position *streamPosition
	// receipts has one element for each batch with outcomes. The Follower consumes it.
	receipts []receipt
}

type receipt struct {
	cursor, digest uint64
	receivedAtMS   int64
}

// NewRecording creates a file for each of ledgerCount ledgers in directory, or in the default
// temporary directory if that is "". Close releases them.
func NewRecording(directory string, ledgerCount int) (*Recording, error) {
	r := &Recording{}
	for range ledgerCount {
		file, err := createAcknowledgementFile(directory)
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.ledgers = append(r.ledgers, file)
	}
	return r, nil
}

// AddAcknowledgement records that ledger applied write at cursor. The calls for one ledger must not overlap.
func (r *Recording) AddAcknowledgement(ledger uint32, cursor uint64, write *pb.Write) {
	r.ledgers[ledger-1].addWrite(cursor, write)
}

// RecordOutcomes starts to read partition's share of shardCount shards from their beginning, with Options.StreamClients
// and Options.OnStreamedOutcome. It calls fail if a stream ends before StopOutcomes.
func (r *Recording) RecordOutcomes(
	ctx context.Context, fail context.CancelCauseFunc, partition audit.Partition, shardCount int, options Options,
) {
	r.streams = newTaskGroup(ctx, fail)
	for number := uint32(1); int(number) <= shardCount; number++ {
		shard := &shardRecording{position: newStreamPosition()}
		r.shards = append(r.shards, shard)
		if !hasShard(partition, int(number)) {
			shard.position.markRemote()
			continue
		}
		r.streams.startTask(func(ctx context.Context) error {
			return fmt.Errorf("record the outcomes of shard=%d: %w", number, shard.recordOutcomes(ctx, number, options))
		})
	}
}

func (s *shardRecording) recordOutcomes(ctx context.Context, shard uint32, options Options) error {
	cycle := &pb.Cycle{}
	handle := func(batch *pb.StreamCyclesResponse, cycles [][]byte) error {
		nowMS := time.Now().UnixMilli()
		if len(cycles) > 0 {
			s.receipts = append(s.receipts,
				receipt{cursor: batch.Cursor, digest: hashCycles(cycles), receivedAtMS: nowMS})
		}
		for _, encoded := range cycles {
			if err := audit.DecodeCycle(encoded, cycle); err != nil {
				return err
			}
			options.OnStreamedOutcome(cycle)
		}
		s.position.activeAtMS.Store(nowMS)
		s.position.cursor.Store(batch.Cursor)
		return nil
	}
	return selectClient(options.StreamClients, shard).FollowEncodedCycles(ctx, &pb.StreamCyclesRequest{Shard: shard},
		handle)
}

func hashCycles(cycles [][]byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, encoded := range cycles {
		_, _ = digest.Write(encoded) // It never fails.
	}
	return digest.Sum64()
}

// StopOutcomes returns when every outcome that the shards have now is recorded.
func (r *Recording) StopOutcomes(ctx context.Context, api *client.Client) error {
	if r.streams == nil {
		return nil
	}
	defer r.streams.stopTasks()
	status, err := api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return fmt.Errorf("read the cluster's status: %w", err)
	}
	for index, shard := range status.Shards[:min(len(status.Shards), len(r.shards))] {
		cursor := shard.GetStatus().GetEventCursor()
		if !r.shards[index].position.waitForCursor(ctx, cursor, DefaultUnreachableTimeout) {
			return fmt.Errorf("the outcomes of shard=%d did not reach cursor=%d", index+1, cursor)
		}
	}
	return nil
}

// Close stops the recording and deletes its files.
func (r *Recording) Close() (err error) {
	if r.streams != nil {
		r.streams.stopTasks()
	}
	for _, file := range r.ledgers {
		err = errors.Join(err, file.file.Close())
	}
	return err
}

// takeReceipt returns when a batch with outcomes was first received, or 0 if it was not.
func (r *Recording) takeReceipt(auditor *audit.Auditor, shard uint32, cursor uint64, cycles [][]byte) int64 {
	if int(shard) > len(r.shards) {
		return 0
	}
	receipts := &r.shards[shard-1].receipts
	for len(*receipts) > 0 && (*receipts)[0].cursor <= cursor {
		first := (*receipts)[0]
		*receipts = (*receipts)[1:]
		if first.cursor == cursor && first.digest == hashCycles(cycles) {
			return first.receivedAtMS
		}
		auditor.ObserveChangedOutcomes(shard, first.cursor)
	}
	return 0
}

// replayAcknowledgements gives auditor those of ledger up to the first one that follows cursor.
func (r *Recording) replayAcknowledgements(auditor *audit.Auditor, ledger uint32, cursor uint64) error {
	if int(ledger) > len(r.ledgers) {
		return nil
	}
	err := r.ledgers[ledger-1].readWrites(cursor, func(write *pb.Write) { auditor.ObserveWrite(ledger, write) })
	if err != nil {
		return fmt.Errorf("replay the acknowledgements of ledger=%d: %w", ledger, err)
	}
	return nil
}

// replayRemainder gives auditor what the client was told beyond the end of the history.
func (r *Recording) replayRemainder(auditor *audit.Auditor) (err error) {
	for index := range r.shards {
		r.takeReceipt(auditor, uint32(index+1), math.MaxUint64, nil)
	}
	for index := range r.ledgers {
		err = errors.Join(err, r.replayAcknowledgements(auditor, uint32(index+1), math.MaxUint64))
	}
	return err
}
