package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// revocationDelay is the promised time after which another gateway's revocation acts here.
	revocationDelay = revocationPollInterval + 2*groupclient.ProbeTimeout
	// revocationWaitTimeout is as long as a write would wait for a ledger that does not answer.
	revocationWaitTimeout = 3 * time.Second
	revocationWaitStep    = 10 * time.Millisecond
)

// pollTime holds the start of a read of the revocations. Its end may be much later, after a pause of the process.
type pollTime struct{ startedAt atomic.Pointer[time.Time] }

func (p *pollTime) setStart(startedAt time.Time) { p.startedAt.Store(&startedAt) }

// advanceStart is setStart for polls that overlap. It keeps a later start.
func (p *pollTime) advanceStart(startedAt time.Time) {
	for {
		previous := p.startedAt.Load()
		if previous != nil && previous.After(startedAt) || p.startedAt.CompareAndSwap(previous, &startedAt) {
			return
		}
	}
}

func (p *pollTime) isRecent() bool { return p.isWithin(revocationDelay) }

func (p *pollTime) isWithin(maxAge time.Duration) bool {
	startedAt := p.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) <= maxAge
}

// waitUntilRecent gives up at deadline, or when ctx ends.
func (p *pollTime) waitUntilRecent(ctx context.Context, deadline time.Time) bool {
	for !p.isRecent() {
		if time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, revocationWaitStep) {
			return false
		}
	}
	return true
}

// waitForPoll lets a gateway that was paused ask the ledgers before it trusts a token. It does not wait for an answer,
// because reads of cycles and of the cluster's status need no ledger.
func (r *tokenRegistry) waitForPoll(ctx context.Context) {
	if r.lastPoll.startedAt.Load() != nil {
		r.lastPoll.waitUntilRecent(ctx, time.Now().Add(revocationWaitTimeout))
	}
}

// revocationGate holds back one call's writes while no ledger has recently reported its revocations. They would apply
// on a shard, or on a ledger when it returns, although their token has long been revoked.
type revocationGate struct {
	tokens *tokenRegistry
	// deadline is shared by a stream's messages during one outage, and else zero.
	deadline time.Time
}

// admitWrites returns nil if the writes may be sent. Otherwise they have no effect.
func (g *revocationGate) admitWrites(ctx context.Context) *pb.Error {
	if g.deadline.IsZero() {
		g.deadline = time.Now().Add(revocationWaitTimeout)
	}
	if !g.tokens.lastAnswer.waitUntilRecent(ctx, g.deadline) {
		return apierror.GetFirst(access.GetTokenEnd(ctx), errRevocationsUnknown)
	}
	g.deadline = time.Time{}
	return access.GetTokenEnd(ctx)
}
