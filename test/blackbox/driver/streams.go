package driver

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// streamLifetime is how often each stream is closed and resumed from its cursor, besides the breaks that faults cause.
const streamLifetime = 4 * time.Second

func (d *Driver) startStreams() {
	d.ledgerCursors = make([]atomic.Uint64, len(d.network.Ledgers))
	d.shardCursors = make([]atomic.Uint64, d.network.ShardCount)
	d.foundCycles = newFoundCycles()
	d.streams.Go(func() { d.pollFoundCycles(d.streams.ctx) })
	for _, ledger := range d.network.Ledgers {
		d.streams.Go(func() { d.followLedger(ledger.Ledger) })
	}
	for shard := range d.network.ShardCount {
		d.streams.Go(func() { d.followCycles(shard + 1) })
	}
}

// resumeStream calls follow again and again, until ctx ends or follow fails.
func (d *Driver) resumeStream(ctx context.Context, method string, follow func(context.Context) error) {
	for hasFailed := false; ctx.Err() == nil && !hasFailed; {
		streamCtx, cancel := context.WithTimeout(ctx, streamLifetime)
		hasFailed = d.recordStreamFailure(streamCtx, method, follow(streamCtx))
		cancel()
	}
}

// recordStreamFailure records an error that ctx did not cause. The SDK returns only those that it cannot retry.
func (d *Driver) recordStreamFailure(ctx context.Context, method string, err error) (hasFailed bool) {
	apiError := getError(ctx, err)
	if apiError == nil || apiError.Retryable {
		return false
	}
	d.recorder.Append(record.Entry{Label: record.Recovery, Method: method, Error: apiError})
	return true
}

func (d *Driver) followLedger(ledger uint32) {
	cursor := &d.ledgerCursors[ledger-1]
	d.resumeStream(d.streams.ctx, "StreamLedgerEvents", func(ctx context.Context) error {
		return d.operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: ledger, AfterCursor: cursor.Load()},
			func(batch *pb.LedgerEventBatch) error {
				d.recorder.Append(record.Entry{Label: record.LedgerStream, Response: batch})
				d.foundCycles.observeLegs(batch)
				cursor.Store(batch.Cursor)
				return nil
			})
	})
}

func (d *Driver) followCycles(shard uint32) {
	cursor := &d.shardCursors[shard-1]
	d.resumeStream(d.streams.ctx, "StreamCycles", func(ctx context.Context) error {
		return d.operator.FollowCycles(ctx, &pb.StreamCyclesRequest{Shard: shard, AfterCursor: cursor.Load()},
			func(response *pb.StreamCyclesResponse) error {
				d.recorder.Append(record.Entry{Label: record.CycleStream, Method: "StreamCycles", Response: response})
				for _, cycle := range response.Cycles {
					d.foundCycles.observeStreamedOutcome(cycle)
					if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
						d.settledCount.Add(1)
					}
				}
				cursor.Store(response.Cursor)
				return nil
			})
	})
}

// followParticipant records member's own stream until the actors stop. handleLeg may be nil, and must not block.
func (d *Driver) followParticipant(member participant, handleLeg func(*pb.LegEvent)) {
	const method = "StreamParticipantEvents"
	cursors := map[uint32]uint64{}
	d.resumeStream(d.actors.ctx, method, func(ctx context.Context) error {
		request := &pb.StreamParticipantEventsRequest{AfterCursors: maps.Clone(cursors), FromTip: true}
		return member.session.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
			d.recorder.Append(record.Entry{
				Label: record.ParticipantStream, Method: method, Caller: member.name, Response: batch,
			})
			cursors[batch.Ledger] = batch.Cursor
			for _, event := range batch.Events {
				if leg := event.GetLeg(); leg != nil && handleLeg != nil {
					handleLeg(leg)
				}
			}
			return nil
		})
	})
}
