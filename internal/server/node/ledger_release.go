package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/ledger"
)

// A leader asks its ledger to release the debts of a value date as fast as the apply loop has time for them.
// See journal/decisions/value-date-release.md.
const (
	releaseInterval = 50 * time.Millisecond
	// idleReleaseInterval applies while nothing awaits its release.
	idleReleaseInterval = 500 * time.Millisecond
	// maxReleaseBusyShare of the apply loop's time leaves its queue short. It exceeds workerStartShare, so that the legs
	// of the released debts get the workers.
	maxReleaseBusyShare = 0.9
	// releaseIncreaseCount is added to the size of a request in each interval below that share.
	releaseIncreaseCount = 1000
	// maxUnansweredReleaseCount requests cover a commit of 400 ms.
	maxUnansweredReleaseCount = 8
)

// releasePacer sizes the requests by additive increase and multiplicative decrease. The zero value is ready.
type releasePacer struct {
	count int
	// observedAt is the time of the last interval's end, and busyTime the apply loop's total then.
	observedAt, busyTime time.Duration
}

// getNextCount ends an interval at now, when the apply loop has been busy for busyTime in all.
func (p *releasePacer) getNextCount(now, busyTime time.Duration, hasBacklog bool) int {
	switch {
	case !hasBacklog:
		p.count = 0
	case float64(busyTime-p.busyTime) > maxReleaseBusyShare*float64(now-p.observedAt):
		// One long entry fills an interval, so a deeper cut would leave the loop idle for several.
		p.count = p.count * 9 / 10
	default:
		p.count = min(p.count+releaseIncreaseCount, ledger.MaxReleaseCount)
	}
	p.observedAt, p.busyTime = now, busyTime
	return p.count
}

// runRelease reads load under the replica's state lock.
func (r *ledgerRole) runRelease(ctx context.Context, load *applyLoad) error {
	var pacer releasePacer
	var unansweredCount atomic.Int32
	for interval := idleReleaseInterval; wait.SleepUntilMultiple(ctx, interval); {
		var busyTime time.Duration
		var hasBacklog bool
		if r.isLeader.Load() {
			r.member.WithState(func() { busyTime, hasBacklog = load.totalBusyTime, r.state.HasReleaseBacklog() })
		}
		if interval = idleReleaseInterval; hasBacklog {
			interval = releaseInterval
		}
		count := pacer.getNextCount(r.readMonotonicClock(), busyTime, hasBacklog)
		if count > 0 && unansweredCount.Load() < maxUnansweredReleaseCount {
			unansweredCount.Add(1)
			// A failed request only slows the release.
			r.member.Submit(ledger.EncodeReleaseRequest(count), replica.PriorityNormal, func([]byte, error) { unansweredCount.Add(-1) })
		}
	}
	return nil
}
