package finderrole

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const preferenceRoundLength = time.Second

// durationSamples collects the durations of one round. It is safe for concurrent use.
type durationSamples struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (d *durationSamples) addSample(sample time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.samples = append(d.samples, sample)
}

// takeSamples starts a new round. The mean of a round without samples is its length.
func (d *durationSamples) takeSamples() (mean, minimum time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.samples) == 0 {
		return preferenceRoundLength, 0
	}
	for _, sample := range d.samples {
		mean += sample / time.Duration(len(d.samples))
	}
	minimum, d.samples = slices.Min(d.samples), d.samples[:0]
	return mean, minimum
}

// sleepForRound returns the finder's delay in that round: the lateness of its timers (CPU), and the variation of its
// polls of the lease (links). A cycle waits for the finder's CPU twice, at its debts and at its plan. The variation
// counts half, because a slow shard adds to it on every finder.
// Starvation ends the round early.
func (r *Role) sleepForRound(
	ctx context.Context, startedAt time.Time, starvation *succession.StarvationDetector,
) (delay time.Duration, isStarved, isRunning bool) {
	var lateness durationSamples
	for endsAt := time.Now().Add(preferenceRoundLength); time.Now().Before(endsAt) && !isStarved; {
		sleptAt := time.Since(startedAt)
		if !wait.SleepUnlessDone(ctx, finder.LeaseInterval) {
			return 0, false, false
		}
		now := time.Since(startedAt)
		lateness.addSample(now - sleptAt - finder.LeaseInterval)
		isStarved = starvation.ObserveInterval(sleptAt, now)
	}
	meanLateness, _ := lateness.takeSamples()
	meanPoll, minPoll := r.leasePolls.takeSamples()
	return 2*meanLateness + (meanPoll-minPoll)/2, isStarved, true
}

// GetCandidacy implements pb.FinderServiceServer.
func (r *Role) GetCandidacy(ctx context.Context, request *pb.GetFinderStatusRequest) (*pb.Candidacy, error) {
	if err := auth.RequireRole(ctx, config.RoleFinder); err != nil {
		return nil, err
	}
	candidacy := proto.CloneOf(r.candidacy.Load())
	if request.GetMeasuresSpeed() {
		candidacy.BusyShare = r.measureShare()
	}
	return candidacy, nil
}

// followPreference makes the active finder leave the lease to a standby in a preferred site or on a faster machine.
func (r *Role) followPreference(ctx context.Context) error {
	var (
		holdDown   succession.HoldDown
		starvation succession.StarvationDetector
		candidates []*succession.Candidate
		wasActive  bool
		reason     succession.Reason
	)
	for startedAt := time.Now(); ; {
		delay, isStarved, isRunning := r.sleepForRound(ctx, startedAt, &starvation)
		if !isRunning {
			return nil
		}
		now, isActive, preference := time.Since(startedAt), r.holdsLease.Load(), r.config.GetPreference()
		if isActive && !wasActive {
			holdDown.ObserveGain(now)
		} else if wasActive && !isActive {
			holdDown.ObserveLoss(now, reason)
		}
		wasActive, reason = isActive, succession.ReasonNone
		view := r.view.Load()
		backlog := r.backlog.finishRound()
		own := &pb.Candidacy{
			Rank: uint32(preference.Rank), DelayNs: int64(delay), ReachedCount: uint32(view.heardLedgerCount.Load()),
			BacklogNs: int64(backlog),
		}
		if view.isStarted.Load() {
			own.IsEligible, own.TakeoverRoundCount = !holdDown.IsRunning(now), holdDown.GetTakeoverRoundCount(now)
		}
		r.candidacy.Store(proto.CloneOf(own))
		if !preference.IsEnabled || !isActive && !holdDown.IsRunning(now) {
			candidates = nil
			continue
		}
		if !isActive {
			candidates = r.pollCandidates(ctx, candidates, own, false)
			for _, candidate := range candidates {
				holdDown.ObserveRound(now, own, candidate.Candidacy)
			}
			continue
		}
		if isStarved {
			// A poll would wait for another stall.
			_, reason = succession.FindUnstarvedCandidate(candidates)
		}
		if reason == succession.ReasonNone {
			candidates = r.pollCandidates(ctx, candidates, own, backlog > succession.BacklogMargin)
			_, reason = succession.CountRound(own, candidates)
		}
		if reason != succession.ReasonNone {
			r.config.Logger.Info("finder leaves the lease to a standby", "reason", reason,
				"delay_ms", delay.Milliseconds(), "backlog_ms", backlog.Milliseconds())
			r.handOver(ctx)
			candidates = nil
		}
	}
}

// pollCandidates returns an element for each finder. This one, and one that hears fewer ledgers, has no candidacy.
// If measuresSpeed is true, it also sets own.BusyShare: only the active finder plans, so the finders' own loads say nothing
// about the speed of their machines.
func (r *Role) pollCandidates(ctx context.Context, candidates []*succession.Candidate, own *pb.Candidacy, measuresSpeed bool) []*succession.Candidate {
	ctx, cancel := context.WithTimeout(ctx, preferenceRoundLength)
	defer cancel()
	var polls sync.WaitGroup
	for index, connection := range r.config.ListFinders() {
		if index == len(candidates) {
			candidates = append(candidates, &succession.Candidate{})
		}
		if candidate := candidates[index]; uint32(index+1) != r.config.ID.Member {
			polls.Go(func() {
				candidate.Candidacy, _ = pb.NewFinderServiceClient(connection).GetCandidacy(ctx, &pb.GetFinderStatusRequest{MeasuresSpeed: measuresSpeed})
				if candidate.IsCurrent = true; candidate.Candidacy.GetReachedCount() < own.ReachedCount {
					candidate.Candidacy = nil
				}
			})
		}
	}
	if measuresSpeed {
		own.BusyShare = r.measureShare()
	}
	polls.Wait()
	return candidates
}
