package finderrole

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A standby probes the holder once it has seen no renewal for maxRenewalAge. Both times together exceed the lease,
	// and end before shard 1 answers again if its leader has failed with the holder.
	maxRenewalAge      = 2 * finder.LeaseInterval
	holderProbeTimeout = 4 * finder.LeaseInterval
	// grantMargin covers the way of a submission through its shard, and of its grant to a finder.
	grantMargin = 150 * time.Millisecond
)

// renewal is a state of the lease, and the time at which this finder first saw it.
type renewal struct {
	holder      string
	expiresAtMS int64
	seenAt      time.Time
	// isUnreachable is true if the holder has failed the last probe since, or has answered that it is starved.
	isUnreachable atomic.Bool
}

// observeLease reports whether the holder of lease is known to be unreachable.
func (r *Role) observeLease(lease *pb.FinderLease) (isHolderUnreachable bool) {
	if last := r.renewal.Load(); last != nil && last.holder == lease.GetHolder() && last.expiresAtMS == lease.GetExpiresAtMs() {
		return last.isUnreachable.Load()
	}
	r.renewal.Store(&renewal{holder: lease.GetHolder(), expiresAtMS: lease.GetExpiresAtMs(), seenAt: time.Now()})
	return false
}

// watchHolder detects the failure of the active finder while shard 1 fails over, as after the loss of their site.
func (r *Role) watchHolder(ctx context.Context) error {
	for wait.SleepUntilMultiple(ctx, finder.LeaseInterval) {
		last := r.renewal.Load()
		if last == nil || time.Since(last.seenAt) < maxRenewalAge {
			continue
		}
		holder, err := config.ParseNodeID(last.holder)
		finders := r.config.ListFinders()
		if err != nil || holder == r.config.ID || int(holder.Member) > len(finders) {
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, holderProbeTimeout)
		candidacy, err := pb.NewFinderServiceClient(finders[holder.Member-1]).GetCandidacy(probeContext, &pb.GetFinderStatusRequest{})
		cancel()
		last.isUnreachable.Store(status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded ||
			candidacy.GetDelayNs() >= int64(succession.MinStall))
	}
	return nil
}

// watchExits lets a standby take the lease of a killed holder without waiting for its expiry. A holder that is paused,
// or whose machine or link has failed, gives no such evidence.
func (r *Role) watchExits(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for watchedCount := 0; ; {
		for ; watchedCount < r.config.GetSettings().FinderCount; watchedCount++ {
			if peer := (config.NodeID{Role: config.RoleFinder, Member: uint32(watchedCount + 1)}); peer != r.config.ID {
				watchers.Go(func() { r.watchExit(ctx, peer) })
			}
		}
		if !wait.SleepUntilMultiple(ctx, settingsCheckInterval) {
			return nil
		}
	}
}

// getGrantDelay returns the time until the view has the legs that an exited holder had submitted. A finder that
// planned sooner would take the same debts, and its refused cycles would be later than any that had waited.
func (r *Role) getGrantDelay() time.Duration {
	return r.config.GetSettings().MaxCommitDelay + grantMargin
}

func (r *Role) watchExit(ctx context.Context, peer config.NodeID) {
	for r.config.WaitForExit(ctx, peer) {
		last, grantDelay := r.renewal.Load(), r.getGrantDelay()
		if last == nil || last.holder != peer.String() || grantDelay >= finder.LeaseDuration {
			continue
		}
		r.config.Logger.Info("the active finder's process has exited", "holder", last.holder)
		wait.SleepUnlessDone(ctx, grantDelay)
		select {
		case r.exitedHolders <- last.holder:
		default:
		}
	}
}
