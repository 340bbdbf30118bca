package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// shardPollInterval bounds the delay of an added shard's first outcomes.
const shardPollInterval = time.Second

// FollowAllCycles is FollowCycles for every shard, from the tip. A shard that is added later is read from its
// beginning. The batches of each shard are in order, and the calls of handle do not overlap.
func (c *Client) FollowAllCycles(ctx context.Context, handle func(*pb.StreamCyclesResponse) error) error {
	return c.FollowAllCyclesSince(ctx, time.Now(), handle)
}

// FollowAllCyclesSince is FollowAllCycles with the outcomes from startedAt on, which must not be in the future.
func (c *Client) FollowAllCyclesSince(ctx context.Context, startedAt time.Time, handle func(*pb.StreamCyclesResponse) error) error {
	var handleMutex sync.Mutex
	handleBatch := func(batch *pb.StreamCyclesResponse) error {
		handleMutex.Lock()
		defer handleMutex.Unlock()
		return handle(batch)
	}
	start := newStreamStart(max(0, time.Since(startedAt).Milliseconds()+1))
	streams, ctx := errgroup.WithContext(ctx)
	streams.Go(func() error {
		var followedCount uint32
		for ticks := time.Tick(shardPollInterval); ; {
			network, err := c.GetNetwork(ctx, &pb.GetNetworkRequest{})
			if err != nil && ctx.Err() == nil && !GetError(err).Retryable {
				return err
			}
			for isInitial := followedCount == 0; followedCount < network.GetShardCount(); followedCount++ {
				request := &pb.StreamCyclesRequest{Shard: followedCount + 1, FromTip: isInitial}
				streams.Go(func() error { return c.followCyclesFrom(ctx, start, request, handleBatch) })
			}
			select {
			case <-ticks:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return streams.Wait()
}
