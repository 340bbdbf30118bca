package finderrole

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const preferenceRoundLength = time.Second

// leaseDelays measures the polls of the lease from their planned time, which covers the finder's CPU and its route to
// shard 1. The active finder and the standbys poll alike.
type leaseDelays struct {
	mutex sync.Mutex
	sum   time.Duration
	count int
}

func (d *leaseDelays) addDelay(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sum, d.count = d.sum+delay, d.count+1
}

// takeMean returns the mean since its last call, or preferenceRoundLength if no poll has been answered.
func (d *leaseDelays) takeMean() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sum, count := d.sum, d.count
	d.sum, d.count = 0, 0
	if count == 0 {
		return preferenceRoundLength
	}
	return sum / time.Duration(count)
}

// GetCandidacy implements pb.FinderServiceServer.
func (r *Role) GetCandidacy(ctx context.Context, _ *pb.GetFinderStatusRequest) (*pb.Candidacy, error) {
	if err := auth.RequireRole(ctx, config.RoleFinder); err != nil {
		return nil, err
	}
	return r.candidacy.Load(), nil
}

// followPreference makes the active finder leave the lease to a standby in a preferred site or on a faster machine.
func (r *Role) followPreference(ctx context.Context) error {
	var (
		holdDown   succession.HoldDown
		candidates []*succession.Candidate
		wasActive  bool
		reason     succession.Reason
	)
	for startedAt := time.Now(); wait.SleepUnlessDone(ctx, preferenceRoundLength); {
		now, isActive, preference := time.Since(startedAt), r.holdsLease.Load(), r.config.GetPreference()
		if isActive && !wasActive {
			holdDown.ObserveGain(now)
		} else if wasActive && !isActive {
			holdDown.ObserveLoss(now, reason)
		}
		wasActive, reason = isActive, succession.ReasonNone
		view := r.view.Load()
		own := &pb.Candidacy{
			IsEligible: view.isStarted.Load() && !holdDown.IsRunning(now), SiteRank: uint32(preference.SiteRank),
			DelayNs: int64(r.leaseDelays.takeMean()), ReachedCount: uint32(view.heardLedgerCount.Load()),
		}
		r.candidacy.Store(own)
		if !preference.IsEnabled || !isActive && !holdDown.IsRunning(now) {
			candidates = nil
			continue
		}
		candidates = r.pollCandidates(ctx, candidates, own)
		if !isActive {
			for _, candidate := range candidates {
				holdDown.ObserveRound(now, own, candidate.Candidacy)
			}
			continue
		}
		if _, reason = succession.CountRound(own, candidates); reason != succession.ReasonNone {
			r.config.Logger.Info("finder leaves the lease to a standby", "reason", reason)
			r.handOver(ctx)
			candidates = nil
		}
	}
	return nil
}

// pollCandidates returns an element for each finder. This one, and one that hears fewer ledgers, has no candidacy.
func (r *Role) pollCandidates(ctx context.Context, candidates []*succession.Candidate, own *pb.Candidacy) []*succession.Candidate {
	ctx, cancel := context.WithTimeout(ctx, preferenceRoundLength)
	defer cancel()
	var polls sync.WaitGroup
	for index, connection := range r.config.ListFinders() {
		if index == len(candidates) {
			candidates = append(candidates, &succession.Candidate{})
		}
		if candidate := candidates[index]; uint32(index+1) != r.config.ID.Member {
			polls.Go(func() {
				candidate.Candidacy, _ = pb.NewFinderServiceClient(connection).GetCandidacy(ctx, &pb.GetFinderStatusRequest{})
				if candidate.IsCurrent = true; candidate.Candidacy.GetReachedCount() < own.ReachedCount {
					candidate.Candidacy = nil
				}
			})
		}
	}
	polls.Wait()
	return candidates
}
