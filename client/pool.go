package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"

	"github.com/cervane/cervane/internal/base/dnscache"
)

const (
	// dialHeadStart, with jitter, is how long a dial runs before the next endpoint is tried beside it. It grows by
	// headStartFactor for each other running dial, because several slow gateways suggest an overload.
	dialHeadStart   = 1500 * time.Millisecond
	headStartFactor = 4
	// The delay after a failed dial doubles between these bounds, with jitter.
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
	// After errHandshakeFailed it is at least the duration of that dial, and at most this for each endpoint of the pool.
	maxOverloadDelay = 4 * time.Second
	// minRetirementAge bounds the handshakes of a client whose only address keeps answering UNAVAILABLE.
	minRetirementAge = 5 * time.Second
)

// gatewayPool selects a gateway, and holds the connections that calls share.
type gatewayPool struct {
	dialer gatewayDialer
	names  *dnscache.Cache
	// ipSeed gives each client its own order of the IP addresses of a name.
	ipSeed maphash.Seed
	// currentIndex is that of the endpoint to try first.
	currentIndex atomic.Int64
	prefetchOnce sync.Once

	mutex sync.Mutex
	// endpoints begins with one for each address, and grows when a name has several IP addresses.
	endpoints []*endpoint
	// The calls that the framed protocol suits share the connections of shared, and the others those of sharedBulk.
	shared, sharedBulk *connectionSet
	// dialEnded is closed and replaced at the end of each dial.
	dialEnded chan struct{}
}

// endpoint is one of the IP addresses of an element of Config.Addresses.
type endpoint struct {
	index         int64
	address, host string
	ipIndex       int
	// proxy is nil for a direct connection.
	proxy *url.URL

	// The mutex of the pool guards these. dialError is that of the last dial.
	dialError          error
	failedAt, redialAt time.Time
	redialDelay        time.Duration
}

// connectionSet is the state of the connections that all calls share, of a call that needs its own, or of a search.
// The mutex of the pool guards it.
type connectionSet struct {
	slots map[*endpoint]*connectionSlot
	// requiresProbe accepts only a connection whose gateway has answered that it is ready.
	// With rejectsStarved, it must not be starved either.
	requiresProbe, rejectsStarved bool
	// prefersFramed offers the framed protocol beside HTTP/2.
	prefersFramed bool
	isClosed      bool
}

type connectionSlot struct {
	connections []*connection
	// headStartEnd is zero unless a dial is running.
	headStartEnd time.Time
	// notBefore postpones the next dial.
	notBefore time.Time
}

func newConnectionSet() *connectionSet { return &connectionSet{slots: map[*endpoint]*connectionSlot{}} }

func (s *connectionSet) getSlot(target *endpoint) *connectionSlot {
	if s.slots[target] == nil {
		s.slots[target] = &connectionSlot{}
	}
	return s.slots[target]
}

func (s *connectionSet) getHeadStart() time.Duration {
	headStart := dialHeadStart
	for _, slot := range s.slots {
		if !slot.headStartEnd.IsZero() {
			headStart = min(headStart*headStartFactor, 2*dialTimeout)
		}
	}
	return headStart
}

// recordDial takes the result of a dial in a pool of endpointCount endpoints.
func (e *endpoint) recordDial(err error, duration time.Duration, endpointCount int) {
	e.dialError = err
	switch {
	case err == nil:
		e.redialDelay, e.redialAt = 0, time.Time{}
		return
	case errors.Is(err, errHandshakeFailed):
		e.redialDelay = min(max(2*e.redialDelay, minRedialDelay, duration), maxOverloadDelay*time.Duration(endpointCount))
	default:
		e.redialDelay = min(max(2*e.redialDelay, minRedialDelay), maxRedialDelay)
	}
	e.failedAt = time.Now()
	e.redialAt = e.failedAt.Add(applyJitter(e.redialDelay))
}

// reserveConnection returns nil if no connection of the slot takes another call.
func (s *connectionSlot) reserveConnection() *connection {
	s.connections = slices.DeleteFunc(s.connections, func(c *connection) bool { return c.ctx.Err() != nil })
	if index := slices.IndexFunc(s.connections, (*connection).reserveCall); index >= 0 {
		return s.connections[index]
	}
	return nil
}

func newGatewayPool(addresses []string, dialer gatewayDialer) (*gatewayPool, error) {
	p := &gatewayPool{
		dialer: dialer, names: dnscache.New(net.DefaultResolver.LookupHost), ipSeed: maphash.MakeSeed(),
		shared: newConnectionSet(), sharedBulk: newConnectionSet(), dialEnded: make(chan struct{}),
	}
	p.shared.prefersFramed = true
	getProxy := httpproxy.FromEnvironment().ProxyFunc()
	for index, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("client: address=%q, expected host:port: %w", address, err)
		}
		proxy, err := getProxy(&url.URL{Scheme: "https", Host: address})
		if err != nil {
			return nil, fmt.Errorf("client: select the proxy for address=%q: %w", address, err)
		}
		p.endpoints = append(p.endpoints, &endpoint{index: int64(index), address: address, host: host, proxy: proxy})
	}
	return p, nil
}

// leaveGateway selects the endpoint after the one at index. Concurrent failures on one endpoint advance the index once.
func (p *gatewayPool) leaveGateway(index int64) {
	p.currentIndex.CompareAndSwap(index, (index+1)%int64(p.countEndpoints()))
}

// retireConnections makes later calls dial again if there is only one endpoint, which may be a load balancer. A retired
// connection keeps its calls, and ends at its idle timeout.
func (p *gatewayPool) retireConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.endpoints) > 1 {
		return
	}
	for _, set := range []*connectionSet{p.shared, p.sharedBulk} {
		slot := set.getSlot(p.endpoints[0])
		slot.connections = slices.DeleteFunc(slot.connections, func(c *connection) bool { return c.getAge() > minRetirementAge })
	}
}

func (p *gatewayPool) countEndpoints() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.endpoints)
}

// acquireConnection reserves a call on a connection of set. It fails once a dial of every endpoint has failed.
func (p *gatewayPool) acquireConnection(ctx context.Context, set *connectionSet) (*connection, error) {
	for startedAt := time.Now(); ctx.Err() == nil; {
		p.mutex.Lock()
		selected, retryAt, err := p.selectConnectionLocked(set, startedAt)
		dialEnded := p.dialEnded
		p.mutex.Unlock()
		if selected != nil || err != nil {
			return selected, err
		}
		select {
		case <-dialEnded:
		case <-time.After(time.Until(retryAt)):
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// selectConnectionLocked returns a reserved connection, an error, or the latest time at which to call it again.
func (p *gatewayPool) selectConnectionLocked(set *connectionSet, startedAt time.Time) (*connection, time.Time, error) {
	now, firstIndex, hasFailed := time.Now(), p.currentIndex.Load(), p.haveAllFailedLocked(startedAt)
	retryAt := now.Add(dialTimeout)
	for offset := range p.endpoints {
		target := p.endpoints[(int(firstIndex)+offset)%len(p.endpoints)]
		slot := set.getSlot(target)
		if selected := slot.reserveConnection(); selected != nil {
			p.currentIndex.CompareAndSwap(firstIndex, target.index)
			return selected, now, nil
		}
		if hasFailed {
			continue
		}
		if slot.headStartEnd.IsZero() {
			dialAt := slices.MaxFunc([]time.Time{target.redialAt, slot.notBefore}, time.Time.Compare)
			if dialAt.After(now) {
				retryAt = slices.MinFunc([]time.Time{retryAt, dialAt}, time.Time.Compare)
				continue
			}
			slot.headStartEnd = now.Add(applyJitter(set.getHeadStart()))
			go p.runDial(set, target)
		}
		if slot.headStartEnd.After(now) {
			return nil, slot.headStartEnd, nil
		}
	}
	if hasFailed {
		return nil, now, p.joinDialErrorsLocked()
	}
	return nil, retryAt, nil
}

func (p *gatewayPool) haveAllFailedLocked(since time.Time) bool {
	return !slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return e.dialError == nil || e.failedAt.Before(since) })
}

// joinDialErrorsLocked wraps a certificate's error, which is final, only if every address has one.
func (p *gatewayPool) joinDialErrorsLocked() error {
	var joined error
	isUntrusted := map[string]bool{}
	for _, failed := range p.endpoints {
		_, found := errors.AsType[*tls.CertificateVerificationError](failed.dialError)
		isUntrusted[failed.address] = isUntrusted[failed.address] || found
		if joined == nil {
			joined = failed.dialError
		} else {
			joined = fmt.Errorf("%w; %w", joined, failed.dialError)
		}
	}
	if slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return !isUntrusted[e.address] }) {
		return errors.New(joined.Error())
	}
	return joined
}

// runDial adds a connection to set, or records the failure. It continues if no call waits for it any more.
func (p *gatewayPool) runDial(set *connectionSet, target *endpoint) {
	startedAt := time.Now()
	opened, err := p.dialEndpoint(target, set.prefersFramed)
	var probeError error
	if err == nil && set.requiresProbe {
		ctx, cancel := context.WithTimeout(opened.ctx, dialTimeout)
		if probeError = opened.sendProbe(ctx); errors.Is(probeError, errStarved) && !set.rejectsStarved {
			probeError = nil
		}
		cancel()
	}
	if err != nil {
		p.leaveGateway(target.index)
	}
	p.mutex.Lock()
	slot, isDiscarded := set.getSlot(target), set.isClosed || probeError != nil
	slot.headStartEnd = time.Time{}
	if probeError != nil {
		slot.notBefore = time.Now().Add(dialTimeout)
	}
	target.recordDial(cmp.Or(err, probeError), time.Since(startedAt), len(p.endpoints))
	if err == nil && !isDiscarded {
		slot.connections = append(slot.connections, opened)
		go p.monitorConnection(opened)
	}
	close(p.dialEnded)
	p.dialEnded = make(chan struct{})
	p.mutex.Unlock()
	if err == nil && isDiscarded {
		opened.closeWithCause(nil)
	}
}

func (p *gatewayPool) dialEndpoint(target *endpoint, prefersFramed bool) (*connection, error) {
	p.prefetchOnce.Do(p.prefetchNames)
	var ipAddress string
	if target.proxy == nil {
		ipAddresses, err := p.names.LookupHost(context.Background(), target.host)
		if err != nil {
			return nil, err
		}
		p.addEndpoints(target, len(ipAddresses))
		ipAddress = slices.SortedFunc(slices.Values(ipAddresses), func(left, right string) int {
			return cmp.Compare(maphash.String(p.ipSeed, left), maphash.String(p.ipSeed, right))
		})[target.ipIndex%len(ipAddresses)]
	}
	opened, err := p.dialer.dialGateway(target.address, ipAddress, target.proxy, prefersFramed)
	if err == nil {
		opened.endpoint = target
	}
	return opened, err
}

// prefetchNames keeps a slow nameserver from delaying a later move to another address.
func (p *gatewayPool) prefetchNames() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.endpoints {
		if target.proxy == nil {
			p.names.Prefetch(target.host)
		}
	}
}

// addEndpoints gives the address of resolved one endpoint for each of its ipCount IP addresses.
func (p *gatewayPool) addEndpoints(resolved *endpoint, ipCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ipIndex := range ipCount {
		if !slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return e.address == resolved.address && e.ipIndex == ipIndex }) {
			p.endpoints = append(p.endpoints, &endpoint{
				index: int64(len(p.endpoints)), address: resolved.address, host: resolved.host, ipIndex: ipIndex,
			})
		}
	}
}

// acquireOwnConnection is acquireConnection for a set that no other call uses, and closes the rest of that set.
func (p *gatewayPool) acquireOwnConnection(ctx context.Context, set *connectionSet) (*connection, error) {
	selected, err := p.acquireConnection(ctx, set)
	p.mutex.Lock()
	set.isClosed = true
	p.mutex.Unlock()
	p.closeIdleConnections(set)
	return selected, err
}

func (p *gatewayPool) closeIdleConnections(set *connectionSet) {
	var connections []*connection
	p.mutex.Lock()
	for _, slot := range set.slots {
		connections = append(connections, slot.connections...)
	}
	p.mutex.Unlock()
	for _, c := range connections {
		c.closeIfIdle()
	}
}

// replaceConnection closes failed with reason if it finds a ready gateway before ctx ends. Later calls use that one.
// The endpoint of failed is tried only after redialDelay.
func (p *gatewayPool) replaceConnection(ctx context.Context, failed *connection, redialDelay time.Duration, reason error) {
	set, shared := newConnectionSet(), p.sharedBulk
	if set.prefersFramed = failed.prefersFramed; set.prefersFramed {
		shared = p.shared
	}
	set.requiresProbe, set.getSlot(failed.endpoint).notBefore = true, time.Now().Add(redialDelay)
	set.rejectsStarved = errors.Is(reason, errStarved)
	replacement, err := p.acquireOwnConnection(ctx, set)
	if err != nil {
		return
	}
	replacement.releaseCall()
	p.mutex.Lock()
	slot := shared.getSlot(replacement.endpoint)
	slot.connections = slices.Insert(slot.connections, 0, replacement)
	p.mutex.Unlock()
	failed.closeWithCause(abandonedError{reason})
}
