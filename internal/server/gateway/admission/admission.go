// Package admission keeps a gateway whose processors are saturated from starting more work than it can finish. It holds
// back new connections before their TLS handshake and participants' calls before their request is read, and refuses
// those that have waited in vain. See journal/decisions/connected-members.md.
package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A call is admitted while the lag is below a limit. That is minCallLag for a participant with many calls in progress,
	// and up to callLagRange more for one with few.
	minCallLag, callLagRange = 30 * time.Millisecond, 60 * time.Millisecond
	// maxStreamLag is higher, and also applies to connections, so that members get their streams back before others post.
	maxStreamLag = 200 * time.Millisecond

	// A call that is not admitted tries again holdCount times, after up to holdInterval each. That outlasts a garbage
	// collection, costs less than a retry, and slows down a client that does not back off.
	holdCount, holdInterval = 4, 150 * time.Millisecond
	// maxHeldCalls bounds the memory of the calls that wait to about 200 MiB.
	maxHeldCalls = 10_000
	// A refusal over HTTP costs half as much as a post. Beyond this rate for each thread, it therefore asks for the long pause.
	shortPausesPerSecond, shortPauseBurst = 50, 500
	// This is the same rate for the framed protocol, whose refusals then take about a tenth of the thread.
	shortFramedPausesPerSecond, shortFramedPauseBurst = 2500, 10_000
	shortPause, longPause                             = time.Second, 6 * time.Second

	// This many calls for each thread are admitted at any lag, which other processes or bulk traffic may cause.
	guaranteedCallsPerSecond = 100
	guaranteedCallBurst      = 2048
)

// Controller decides which connections and calls a gateway takes.
type Controller struct {
	meter *lagMeter
	// getLag is that of meter.
	getLag          func() time.Duration
	guaranteedCalls *rateLimiter
	heldCallCount   atomic.Int64
	// overloadedAt is the time of the last refusal beyond shortPausesPerSecond, or nil.
	overloadedAt                   atomic.Pointer[time.Time]
	shortPauses, shortFramedPauses *rateLimiter

	refusedCalls, refusedConnections prometheus.Counter
	openConnections                  prometheus.Gauge
}

// NewController returns a controller whose caller then calls MeasureLag.
func NewController(registerer prometheus.Registerer) (*Controller, error) {
	meter, err := newLagMeter()
	if err != nil {
		return nil, fmt.Errorf("create the pipe that measures the gateway's lag: %w", err)
	}
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lag_seconds", Help: "How long input waits for the gateway's processors. It is 0 while calls are few.",
	}, func() float64 { return meter.getLag().Seconds() })
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "overload_refusals_total", Help: "Calls and connections that the gateway had no capacity for.",
	}, []string{"kind"})
	return &Controller{
		meter: meter, getLag: meter.getLag,
		shortPauses:       newRateLimiter(shortPausesPerSecond*threads.GetLimit(), shortPauseBurst*threads.GetLimit()),
		shortFramedPauses: newRateLimiter(shortFramedPausesPerSecond*threads.GetLimit(), shortFramedPauseBurst*threads.GetLimit()),
		guaranteedCalls:   newRateLimiter(guaranteedCallsPerSecond*threads.GetLimit(), guaranteedCallBurst),
		refusedCalls:      refusals.WithLabelValues("call"), refusedConnections: refusals.WithLabelValues("connection"),
		openConnections: factory.NewGauge(prometheus.GaugeOpts{Name: "open_connections", Help: "Connections of API clients."}),
	}, nil
}

type framedKey struct{}

// MarkFramed returns the parent context for calls of the framed protocol.
func MarkFramed(ctx context.Context) context.Context {
	return context.WithValue(ctx, framedKey{}, true)
}

// MeasureLag returns when ctx ends.
func (c *Controller) MeasureLag(ctx context.Context) { c.meter.receiveProbes(ctx) }

// IsOverloaded reports whether many calls have been refused within the last seconds.
func (c *Controller) IsOverloaded() bool {
	overloadedAt := c.overloadedAt.Load()
	return overloadedAt != nil && time.Since(*overloadedAt) < 2*shortPause
}

// AdmitCall takes a call of a participant that has callCount in progress, with this one. It may wait.
func (c *Controller) AdmitCall(ctx context.Context, callCount int) *pb.Error {
	return c.admitBelowLag(ctx, minCallLag+callLagRange/time.Duration(max(callCount-1, 1)))
}

// AdmitEventStream is AdmitCall for a participant's stream of events. Only its first few have precedence.
func (c *Controller) AdmitEventStream(ctx context.Context, callCount int) *pb.Error {
	const maxPreferredCalls = 4
	if callCount > maxPreferredCalls {
		return c.AdmitCall(ctx, callCount)
	}
	return c.admitBelowLag(ctx, maxStreamLag)
}

func (c *Controller) admitBelowLag(ctx context.Context, maxLag time.Duration) *pb.Error {
	// A random limit makes the share of the admitted calls fall gradually with the lag.
	isAdmitted := func() bool { return c.getLag() < maxLag/2+rand.N(maxLag) }
	if c.guaranteedCalls.takeToken() || isAdmitted() {
		return nil
	}
	defer c.heldCallCount.Add(-1)
	if c.heldCallCount.Add(1) <= maxHeldCalls {
		for range holdCount {
			if wait.SleepUnlessDone(ctx, holdInterval-rand.N(holdInterval/2)) && isAdmitted() {
				return nil
			}
		}
	}
	c.refusedCalls.Inc()
	pause := shortPause
	if !c.shortPauses.takeToken() {
		c.overloadedAt.Store(new(time.Now()))
		if ctx.Value(framedKey{}) == nil || !c.shortFramedPauses.takeToken() {
			pause = longPause
		}
	}
	refusal := pb.NewError(apierror.Overloaded, "the gateway is overloaded; retry in %s", pause)
	refusal.RetryAfterMs = pause.Milliseconds()
	return refusal
}

// rateLimiter is a token bucket.
type rateLimiter struct {
	interval, burstDuration time.Duration

	mutex sync.Mutex
	// fullAt is the time at which the bucket is full again.
	fullAt time.Time
}

func newRateLimiter(perSecond, burst int) *rateLimiter {
	interval := time.Second / time.Duration(perSecond)
	return &rateLimiter{interval: interval, burstDuration: time.Duration(burst) * interval}
}

func (l *rateLimiter) takeToken() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	spent := max(l.fullAt.Sub(now), 0) + l.interval
	if spent > l.burstDuration {
		return false
	}
	l.fullAt = now.Add(spent)
	return true
}
