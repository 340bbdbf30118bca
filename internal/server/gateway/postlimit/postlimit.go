// Package postlimit refuses the postings that exceed what a cluster can net and settle. A ledger alone would accept
// them, and every cycle would then wait behind a backlog that grows without bound. See journal/decisions/overload.md.
package postlimit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	pollInterval = 100 * time.Millisecond
	// pollTimeout outlasts a step of a saturated finder. A finder that does not answer limits nothing.
	pollTimeout = 2 * time.Second
	// idlePollCount polls without half of minRate end the polling.
	idlePollCount = 50
	// burstDuration of the limit may be admitted at once.
	burstDuration = 50 * time.Millisecond
	// A batch of up to maxSmallBatchCount postings may run further ahead of the limit than an SDK's largest batch takes
	// it, so an import does not get members' single postings refused.
	maxSmallBatchCount      = 8
	smallBatchBurstDuration = 500 * time.Millisecond
	// protocolDelay is the time that the measurement of an idle cluster has beside two commit delays.
	protocolDelay = 350 * time.Millisecond
)

// Limiter admits postings. It is safe for concurrent use.
type Limiter struct {
	finders     []pb.FinderServiceClient
	getSettings func() *config.Settings
	delayGauge  prometheus.Gauge

	mutex sync.Mutex
	// limit is in postings per second, or +Inf. nextAdmissionAt is when the admitted postings are within it.
	limit           float64
	nextAdmissionAt time.Time
	admittedCount   int64
	cursors         [config.MaxLedgerCount]uint64
	// oldestAdmissionAt is that of the next sample, or zero.
	oldestAdmissionAt time.Time
}

// NewLimiter returns a limiter that admits everything until FollowFinder runs.
func NewLimiter(finders []pb.FinderServiceClient, getSettings func() *config.Settings, registerer prometheus.Registerer) *Limiter {
	return &Limiter{
		finders: finders, getSettings: getSettings, limit: math.Inf(1),
		delayGauge: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
			Name: "netting_delay_seconds", Help: "How far netting and settlement are behind the postings. It is 0 while those are few.",
		}),
	}
}

// AdmitPostings takes all of postingCount postings or none. A batch without postings is always admitted.
func (l *Limiter) AdmitPostings(postingCount int) *pb.Error {
	if postingCount == 0 {
		return nil
	}
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	excess := max(l.nextAdmissionAt.Sub(now), 0)
	if excess > smallBatchBurstDuration || excess > burstDuration && postingCount > maxSmallBatchCount {
		return pb.NewError(apierror.Overloaded, "netting is behind, so the gateway admits only %.0f postings per second", l.limit)
	}
	l.admittedCount += int64(postingCount)
	l.nextAdmissionAt = now.Add(excess + time.Duration(float64(postingCount)/l.limit*float64(time.Second)))
	return nil
}

// ObserveConfirmation takes the cursor at which ledger has confirmed a new posting that was admitted at admittedAt.
func (l *Limiter) ObserveConfirmation(ledger uint32, cursor uint64, admittedAt time.Time) {
	// The slowest ledger's delay would hide the backlog of a fast one, which is the earliest sign of an overload. A
	// quarter of the difference is in the fast ledger's batch window.
	settings := l.getSettings()
	admittedAt = admittedAt.Add(-max(settings.MaxCommitDelay-settings.GetLedger(ledger).CommitDelay, 0) * 3 / 4)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cursors[ledger-1] = cursor
	if l.oldestAdmissionAt.IsZero() || admittedAt.Before(l.oldestAdmissionAt) {
		l.oldestAdmissionAt = admittedAt
	}
}

func (l *Limiter) takeSample() sample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	taken := sample{
		time: now, admittedCount: l.admittedCount, cursors: slices.Clone(l.cursors[:]), oldestAdmissionAt: cmp.Or(l.oldestAdmissionAt, now),
	}
	l.oldestAdmissionAt = time.Time{}
	return taken
}

func (l *Limiter) setLimit(limit float64, delay time.Duration) {
	l.delayGauge.Set(delay.Seconds())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limit = limit; math.IsInf(limit, 1) {
		l.nextAdmissionAt = time.Time{}
	}
}

// FollowFinder adjusts the limit until ctx ends. It asks the finders only while postings are many.
func (l *Limiter) FollowFinder(ctx context.Context) {
	var state controller
	finderIndex, remainingPollCount, previous := 0, 0, l.takeSample()
	for len(l.finders) > 0 && wait.SleepUntilMultiple(ctx, pollInterval) {
		var status *pb.FinderStatus
		if remainingPollCount > 0 {
			remainingPollCount--
			if status = l.fetchStatus(ctx, finderIndex); !status.GetActive() {
				finderIndex = (finderIndex + 1) % len(l.finders)
			}
		}
		latest := l.takeSample()
		if float64(latest.admittedCount-previous.admittedCount) > minRate/2*latest.time.Sub(previous.time).Seconds() {
			remainingPollCount = idlePollCount
		}
		previous = latest
		if !status.GetActive() {
			state.samples = nil
			l.setLimit(math.Inf(1), 0)
			continue
		}
		limit := state.computeLimit(latest, status, 2*l.getSettings().MaxCommitDelay+protocolDelay)
		l.setLimit(limit, state.delay)
	}
}

// fetchStatus returns nil if the finder does not answer.
func (l *Limiter) fetchStatus(ctx context.Context, finderIndex int) *pb.FinderStatus {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, _ := l.finders[finderIndex].GetStatus(ctx, &pb.GetFinderStatusRequest{})
	return status
}
