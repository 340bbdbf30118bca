// Package admission keeps a gateway whose processors are saturated from starting more work than it can finish. It holds
// back new connections before their TLS handshake and participants' calls before any work on them, and refuses
// those that have waited in vain. See journal/decisions/connected-members.md.
package admission

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/base/threads"
)

// Controller decides which connections and calls a gateway takes.
type Controller struct {
	meter *lagMeter
	// getLag is that of meter.
	getLag          func() time.Duration
	guaranteedCalls *rateLimiter
	threadCount     int

	refusedCalls, refusedConnections prometheus.Counter
	openConnections                  prometheus.Gauge

	mutex sync.Mutex
	// callBudget is the number of calls that could start at budgetUpdatedAt.
	callBudget      float64
	budgetUpdatedAt time.Time
	// heldCalls has a queue for each priority, and heldCounts the number of each participant's calls in them.
	heldCalls  [priorityCount][]heldCall
	heldCounts map[string]int
	// refusalsPaidAt is the time from which the refusals so far of each kind are within their rate.
	refusalsPaidAt [callKindCount]time.Time
	// backlogResumeAt is the time from which calls of KindBacklog are admitted again.
	backlogResumeAt time.Time
	// isReleasing is true while releaseHeldCalls runs.
	isReleasing bool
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
		meter: meter, getLag: meter.getLag, threadCount: threads.GetLimit(),
		heldCounts: map[string]int{}, budgetUpdatedAt: time.Now(),
		guaranteedCalls: newRateLimiter(guaranteedCallsPerSecond*threads.GetLimit(), guaranteedCallBurst),
		refusedCalls:    refusals.WithLabelValues("call"), refusedConnections: refusals.WithLabelValues("connection"),
		openConnections: factory.NewGauge(prometheus.GaugeOpts{Name: "open_connections", Help: "Connections of API clients."}),
	}, nil
}

// MeasureLag returns when ctx ends.
func (c *Controller) MeasureLag(ctx context.Context) { c.meter.receiveProbes(ctx) }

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
