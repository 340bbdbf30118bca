package cluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A paused ledger has no open leg, but the shards still admit cycles for it to refuse. One that a snapshot catches has
// no outcome until a restored cluster starts. So a backup also holds each shard's admission, and waits for those cycles.

const holdRenewalInterval = coordinator.MaxAdmissionHoldMS * time.Millisecond / 4

// drainShards returns once no shard has a cycle without an outcome. That stays so until release is called.
func (j *backupJob) drainShards(ctx context.Context) (release func(), err error) {
	holdContext, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	var drains errgroup.Group
	for index, shard := range j.groups[j.ledgerCount:] {
		drains.Go(func() error {
			isHeld, err := beginHold(ctx, shard)
			if err == nil && isHeld {
				renewals.Go(func() { renewHold(holdContext, shard) })
				err = waitUntilDecided(ctx, shard)
			}
			if err != nil {
				return fmt.Errorf("wait for the cycles of shard %d: %w", index+1, err)
			}
			return nil
		})
	}
	return func() {
		cancel()
		renewals.Wait()
	}, drains.Wait()
}

// renewHold ends the hold when ctx ends. A hold whose renewal or end fails lapses by itself.
func renewHold(ctx context.Context, shard *replica.Client) {
	for wait.SleepUnlessDone(ctx, holdRenewalInterval) {
		_, _ = holdAdmission(ctx, shard, coordinator.MaxAdmissionHoldMS)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdRenewalInterval)
	defer cancel()
	_, _ = holdAdmission(ctx, shard, 0)
}

// shardClient is the part of replica.Client that a hold needs.
type shardClient interface {
	GetStatus(ctx context.Context) []*pb.MemberStatus
	Execute(ctx context.Context, payload []byte, priority replica.Priority) ([]byte, error)
}

// beginHold returns false for a shard of an earlier version, which refuses every command of this build and may never be
// without a cycle.
func beginHold(ctx context.Context, shard shardClient) (isHeld bool, err error) {
	var version uint32
	for _, member := range shard.GetStatus(ctx) {
		version = max(version, member.Version)
	}
	if version != 0 && version < machine.NewestVersion {
		return false, nil
	}
	return holdAdmission(ctx, shard, coordinator.MaxAdmissionHoldMS)
}

func holdAdmission(ctx context.Context, shard shardClient, durationMS int64) (isHeld bool, err error) {
	encoded, err := shard.Execute(ctx, pb.Encode(&pb.CoordinatorRequest{AdmissionHoldMs: &durationMS}),
		replica.PriorityHigh)
	if err != nil {
		return false, err
	}
	var response pb.CoordinatorResponse
	err = response.UnmarshalVT(encoded)
	return response.IsAdmissionHeld, err
}

func waitUntilDecided(ctx context.Context, shard *replica.Client) error {
	query := pb.Encode(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}})
	for {
		encoded, err := shard.Query(ctx, query, replica.Linearizable)
		if err != nil {
			return err
		}
		var result pb.CoordinatorQueryResult
		if err := result.UnmarshalVT(encoded); err != nil || result.Status.GetInFlightCount() == 0 {
			return err
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("%d cycles still have no outcome", result.Status.InFlightCount)
		}
	}
}
