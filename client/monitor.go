package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/wait"
)

// A frozen gateway and an overloaded one are both silent, so a client leaves its gateway only once another one has
// answered while the first still has not. See journal/decisions/sdk-connections.md.
const (
	// callProbeDelay is the longest silence before a probe while a call awaits an answer.
	callProbeDelay = 750 * time.Millisecond
	// maxProgressDelay is that for a stream of events or outcomes, whose gateway reports progress every 5 s.
	maxProgressDelay = 6 * time.Second
	// While calls get answers or streams get data, the gateway is probed at its interval, but at most this often, to learn of errStarved.
	minBusyProbeInterval = 3 * time.Second
	// A search for a replacement starts if no byte arrives within probeTimeout of a probe. This timeout and the following
	// ones are shortened at random, by up to half, so that the clients of a gateway do not act together.
	probeTimeout = 1200 * time.Millisecond
	// The same endpoint is a replacement too after these delays, because it may be a load balancer.
	silentRedialDelay  = 4 * time.Second
	unreadyRedialDelay = 500 * time.Millisecond
	// abandonTimeout closes a silent connection without a replacement.
	abandonTimeout = 16 * time.Second
	// The searches of a client whose gateway stays unready back off up to maxSearchDelay.
	minSearchDelay = 2 * time.Second
	maxSearchDelay = time.Minute

	// The timeouts grow by searchDelayPerStream for each stream of the gateway, up to maxStreamAllowance, with jitter. A pause
	// of a second would otherwise send its thousands of clients' handshakes to the other gateways, and overload those.
	searchDelayPerStream, maxStreamAllowance = 500 * time.Microsecond, 3 * time.Second
	// For latencyRetention, the timeouts grow by twice the last measured latency, up to maxLatencyAllowance.
	latencyRetention    = time.Minute
	maxLatencyAllowance = 5 * time.Second
	// Silence is counted in sleeps of at most maxSilenceStep, so that a pause of this process does not pass for one of the gateway.
	maxSilenceStep = 400 * time.Millisecond
)

// errStarved is the result of a probe whose gateway is ready, but slow.
var errStarved = errors.New("the gateway is starved of CPU time")

// applyJitter returns a random duration from limit / 2 to limit.
func applyJitter(limit time.Duration) time.Duration { return limit - rand.N(limit/2+1) }

// monitorConnection probes c, and replaces it if its gateway fails. It returns once c is closed.
func (p *gatewayPool) monitorConnection(c *connection) {
	var searchDelay time.Duration
	var nextSearchAt time.Time
	stopSearch := context.CancelFunc(func() {})
	for c.waitUntilProbeIsDue() {
		c.probedAt = c.getAge()
		if c.http.Reserve() != nil {
			// After GOAWAY the connection takes no probe, and ends with its calls.
			wait.SleepUnlessDone(c.ctx, callProbeDelay)
			continue
		}
		switch err := p.superviseProbe(c); {
		case err == nil:
			stopSearch()
			searchDelay, nextSearchAt = 0, time.Time{}
		case c.ctx.Err() == nil && time.Now().After(nextSearchAt):
			stopSearch()
			stopSearch = p.startSearch(c, unreadyRedialDelay, err)
			searchDelay = min(max(2*searchDelay, minSearchDelay), maxSearchDelay)
			nextSearchAt = time.Now().Add(applyJitter(searchDelay))
		}
	}
}

// superviseProbe returns the result of a probe for which c has a reservation. It closes c if that stays silent.
func (p *gatewayPool) superviseProbe(c *connection) error {
	allowance := c.getLatencyAllowance() + applyJitter(c.getStreamAllowance())
	searchAfter, abandonAfter := applyJitter(probeTimeout)+allowance, applyJitter(abandonTimeout)+allowance
	result := make(chan error, 1)
	go func() { result <- c.sendProbe(c.ctx) }()
	var silence time.Duration
	stopSearch := context.CancelFunc(func() {})
	defer func() { stopSearch() }()
	for readAt := c.readAt.Load(); ; {
		step := maxSilenceStep
		if silence < searchAfter {
			step = min(step, searchAfter-silence)
		}
		select {
		case err := <-result:
			return err
		case <-time.After(step):
		}
		if latest := c.readAt.Load(); latest != readAt {
			stopSearch()
			readAt, silence = latest, 0
			continue
		}
		silence += step
		if silence >= abandonAfter {
			c.closeWithCause(abandonedError{fmt.Errorf("%s has sent nothing for %s", c.address, silence.Round(time.Second))})
		} else if silence == searchAfter {
			reason := fmt.Errorf("%s has not answered a probe within %s", c.address, silence.Round(time.Millisecond))
			stopSearch = p.startSearch(c, silentRedialDelay, reason)
		}
	}
}

// startSearch looks for a replacement of c, until every endpoint has been tried, c is closed or stop is called.
func (p *gatewayPool) startSearch(c *connection, redialDelay time.Duration, reason error) (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(c.ctx)
	go p.replaceConnection(ctx, c, applyJitter(redialDelay), reason)
	return stop
}

// waitUntilProbeIsDue returns false once c is closed.
func (c *connection) waitUntilProbeIsDue() bool {
	for {
		delay := c.getProbeDelay()
		if delay <= 0 {
			return c.ctx.Err() == nil
		}
		select {
		case <-time.After(delay):
		case <-c.waitStarted:
		case <-c.ctx.Done():
			return false
		}
	}
}

func (c *connection) getProbeDelay() time.Duration {
	interval, allowance := time.Duration(c.probeInterval.Load()), c.getLatencyAllowance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readAt := time.Duration(c.readAt.Load())
	// A stream that receives data without a pause must learn of errStarved too.
	probeAt := c.probedAt + max(interval, minBusyProbeInterval)
	switch {
	case c.waitingCount > 0 || c.waitStartedAt > readAt:
		probeAt = min(probeAt, max(readAt, c.waitStartedAt)+min(interval, callProbeDelay))
	case c.progressCount > 0:
		probeAt = min(probeAt, readAt+min(interval, maxProgressDelay))
	case c.callCount > 0:
		probeAt = min(probeAt, readAt+interval)
	default:
		return idleConnectionTimeout
	}
	return probeAt + allowance - c.getAge()
}

// sendProbe returns nil unless the gateway, or a proxy before it, fails or reports that it is not ready or is starved.
func (c *connection) sendProbe(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+c.address+contract.ProbePath, nil)
	if err != nil {
		c.http.Release()
		return err
	}
	startedAt := c.getAge()
	response, err := c.http.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("probe %s: %w", c.address, err)
	}
	defer response.Body.Close()
	c.observeLatency(c.getAge() - startedAt)
	c.observeHeader(response.Header)
	if response.StatusCode >= http.StatusBadGateway {
		return fmt.Errorf("%s is not ready: path=%s has HTTP status %q", c.address, contract.ProbePath, response.Status)
	}
	if response.Header.Get(contract.StarvedHeader) != "" {
		return fmt.Errorf("%s: %w", c.address, errStarved)
	}
	return nil
}

func (c *connection) observeLatency(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latency, c.measuredAt = latency, c.getAge()
}

// getStreamAllowance is 0 for a gateway that has sent no probe interval, or has few streams.
func (c *connection) getStreamAllowance() time.Duration {
	streamCount := max(time.Duration(c.probeInterval.Load())-callProbeDelay, 0) / contract.ProbeIntervalPerStream
	return min(streamCount*searchDelayPerStream, maxStreamAllowance)
}

func (c *connection) getLatencyAllowance() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getAge()-c.measuredAt > latencyRetention {
		return 0
	}
	return min(2*c.latency, maxLatencyAllowance)
}
