package node

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// electionPollCount polls without an answer about the lease outlast a failover of shard 1.
const electionPollCount = 6

// electWithoutLease lets one finder use the other shards if none is active while shard 1 is silent.
// The shard's next answer overrides the result.
func (r *finderRole) electWithoutLease(ctx context.Context) error {
	var answerCount uint64
	for pollCount, isElected := 0, false; wait.SleepUnlessDone(ctx, handoverPollInterval); pollCount++ {
		view := r.view.Load()
		canPlan := view.isStarted.Load() && view.heardLedgerCount.Load() > 0 && !r.isHandingOver.Load()
		if current := r.leaseAnswerCount.Load(); current != answerCount || !canPlan {
			answerCount, pollCount, isElected = current, 0, isElected && current == answerCount
		}
		if pollCount < electionPollCount || r.holdsLease.Load() && !isElected {
			continue
		}
		hasActivePeer, hasPreferredPeer := r.comparePeers(ctx, view)
		isElected = !hasActivePeer && (isElected || !hasPreferredPeer && r.hasOtherShard())
		if r.leaseAnswerCount.Load() == answerCount {
			r.setActive(isElected)
		}
	}
	return nil
}

// comparePeers reports whether another finder is active, and whether one hears more ledgers than view, or as many
// with a lower number.
func (r *finderRole) comparePeers(ctx context.Context, view *finderView) (hasActivePeer, hasPreferredPeer bool) {
	ownNumber, ownCount := r.environment.ID.Member, int(view.heardLedgerCount.Load())
	for index, connection := range r.environment.GetFinderConnections() {
		if number := uint32(index + 1); number != ownNumber {
			status := requestPeerStatus(ctx, pb.NewFinderServiceClient(connection))
			count := countHeardLedgers(status)
			hasActivePeer = hasActivePeer || status.GetActive() && count > 0
			hasPreferredPeer = hasPreferredPeer || count > ownCount || count == ownCount && number < ownNumber
		}
	}
	return hasActivePeer, hasPreferredPeer
}

// hasOtherShard reports whether a shard other than the first has a leader.
func (r *finderRole) hasOtherShard() bool {
	return slices.ContainsFunc(r.environment.GetShardClients()[1:], (*replica.Client).HasLeader)
}
