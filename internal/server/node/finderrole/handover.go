package finderrole

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A standby must hear more ledgers in handoverPollCount polls in a row, because either finder may be the first
	// to hear a ledger that returns.
	handoverPollInterval = 500 * time.Millisecond
	handoverPollCount    = 3
	// handoverDuration lets a standby take the lease also if the release is lost.
	handoverDuration = 2 * finder.LeaseDuration
	// handoverRetryDelay bounds the cost of a standby that cannot take the lease.
	handoverRetryDelay = 10 * time.Second
)

// watchStandbys makes the active finder leave the lease to a standby that hears more ledgers.
func (r *Role) watchStandbys(ctx context.Context) error {
	for pollCount := 0; wait.SleepUnlessDone(ctx, handoverPollInterval); {
		pollCount++
		if !r.holdsLease.Load() || !r.hasBetterStandby(ctx) {
			pollCount = 0
		}
		if pollCount < handoverPollCount {
			continue
		}
		pollCount = 0
		r.config.Logger.Warn("finder leaves the lease to a standby that hears more ledgers")
		r.handOver(ctx)
	}
	return nil
}

// handOver releases the lease, and competes for it again after handoverDuration.
func (r *Role) handOver(ctx context.Context) {
	r.isHandingOver.Store(true)
	if cancel := r.cancelPoll.Load(); cancel != nil {
		(*cancel)()
	}
	wait.NotifyWaiter(r.handoverStarts)
	wait.SleepUnlessDone(ctx, handoverDuration)
	r.isHandingOver.Store(false)
	if wait.SleepUnlessDone(ctx, handoverPollInterval) && r.holdsLease.Load() {
		wait.SleepUnlessDone(ctx, handoverRetryDelay)
	}
}

// hasBetterStandby reports whether another finder hears more ledgers than this one.
func (r *Role) hasBetterStandby(ctx context.Context) bool {
	view := r.view.Load()
	ownCount := int(view.heardLedgerCount.Load())
	if ownCount == len(view.ledgers) {
		return false
	}
	for index, connection := range r.config.ListFinders() {
		isOther := uint32(index+1) != r.config.ID.Member
		if isOther && countHeardLedgers(requestPeerStatus(ctx, pb.NewFinderServiceClient(connection))) > ownCount {
			return true
		}
	}
	return false
}

// requestPeerStatus returns nil for a finder that does not answer.
func requestPeerStatus(ctx context.Context, peer pb.FinderServiceClient) *pb.FinderStatus {
	ctx, cancel := context.WithTimeout(ctx, handoverPollInterval)
	defer cancel()
	status, _ := peer.GetStatus(ctx, &pb.GetFinderStatusRequest{})
	return status
}

func countHeardLedgers(status *pb.FinderStatus) (count int) {
	for _, ledger := range status.GetLedgers() {
		if ledger.Loaded && ledger.Reachable {
			count++
		}
	}
	return count
}
