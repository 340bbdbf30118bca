package finderrole

import (
	"context"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// electionPollCount polls without an answer about the lease outlast a failover of shard 1.
const electionPollCount = 6

// electWithoutLease lets one finder use the other shards if none is active while shard 1 is silent.
// The shard's next answer overrides the result.
func (r *Role) electWithoutLease(ctx context.Context) error {
	var answerCount uint64
	for pollCount, isElected := 0, false; wait.SleepUnlessDone(ctx, handoverPollInterval); pollCount++ {
		view := r.view.Load()
		canPlan := view.isStarted.Load() && view.heardLedgerCount.Load() > 0 && !r.isHandingOver.Load()
		if current := r.leaseAnswerCount.Load(); current != answerCount || !canPlan {
			answerCount, pollCount, isElected = current, 0, isElected && current == answerCount
		}
		r.isLeaseSilent.Store(pollCount >= electionPollCount)
		isHolder, isOtherShardReachable := r.holdsLease.Load() && !isElected, view.isOtherShardReachable.Load()
		if pollCount < electionPollCount || isHolder && isOtherShardReachable {
			continue
		}
		hasActivePeer, hasPreferredPeer := r.comparePeers(ctx, view)
		isElected = !hasActivePeer && !isHolder && (isElected || !hasPreferredPeer && isOtherShardReachable)
		// The last holder of the lease keeps its role until a peer has replaced it.
		if r.leaseAnswerCount.Load() == answerCount && (!isHolder || hasActivePeer) {
			r.setActive(isElected)
		}
	}
	return nil
}

// comparePeers reports whether another finder is active, and whether one hears more ledgers than view, or as many
// with a lower number. It ignores a finder that cannot submit cycles.
func (r *Role) comparePeers(ctx context.Context, view *graphView) (hasActivePeer, hasPreferredPeer bool) {
	ownNumber, ownCount := r.config.ID.Member, int(view.heardLedgerCount.Load())
	for index, connection := range r.config.ListFinders() {
		if number := uint32(index + 1); number != ownNumber {
			status := requestPeerStatus(ctx, pb.NewFinderServiceClient(connection))
			if status.GetCannotSubmit() {
				continue
			}
			count := countHeardLedgers(status)
			hasActivePeer = hasActivePeer || status.GetActive() && count > 0
			hasPreferredPeer = hasPreferredPeer || count > ownCount || count == ownCount && number < ownNumber
		}
	}
	return hasActivePeer, hasPreferredPeer
}
