// Package dnscache separates the lookup of a host name from the timeouts of connecting. A lookup continues after its
// caller has left, and its result serves later callers while the nameserver is slow or fails.
package dnscache

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// refreshTimeout is how long after its start a lookup is awaited although an earlier result is known.
	refreshTimeout = 100 * time.Millisecond
	// lookupTimeout exceeds the default timeouts of a resolver with three nameservers.
	lookupTimeout = time.Minute
)

// LookupFunc returns the IP addresses of host, like net.Resolver.LookupHost.
type LookupFunc func(ctx context.Context, host string) ([]string, error)

// Cache holds the last result for each host. It is safe for concurrent use.
type Cache struct {
	lookupHost LookupFunc

	mutex sync.Mutex
	// lookups holds the latest lookup of each host.
	lookups map[string]*lookup
}

type lookup struct {
	startedAt time.Time
	done      chan struct{}
	// The mutex of the cache guards these. Until the lookup succeeds, addresses is the previous result.
	addresses []string
	err       error
	isDone    bool
}

// New returns an empty cache of the results of lookupHost.
func New(lookupHost LookupFunc) *Cache {
	return &Cache{lookupHost: lookupHost, lookups: map[string]*lookup{}}
}

// LookupHost returns the IP addresses of host, which the caller must not modify.
func (c *Cache) LookupHost(ctx context.Context, host string) ([]string, error) {
	if net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	running, hasResult := c.startLookup(host)
	var expired <-chan time.Time
	if hasResult {
		expired = time.After(refreshTimeout - time.Since(running.startedAt))
	}
	select {
	case <-running.done:
	case <-expired:
	case <-ctx.Done():
		return nil, &net.DNSError{Err: ctx.Err().Error(), Name: host, IsTimeout: true}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(running.addresses) == 0 {
		return nil, running.err
	}
	return running.addresses, nil
}

// Prefetch starts a lookup of host, unless one is running.
func (c *Cache) Prefetch(host string) { c.startLookup(host) }

func (c *Cache) startLookup(host string) (running *lookup, hasResult bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.lookups[host]
	if previous != nil && !previous.isDone {
		return previous, len(previous.addresses) > 0
	}
	running = &lookup{startedAt: time.Now(), done: make(chan struct{})}
	if previous != nil {
		running.addresses = previous.addresses
	}
	c.lookups[host] = running
	go func() {
		defer close(running.done)
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := c.lookupHost(ctx, host)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		running.err, running.isDone = err, true
		if err == nil {
			running.addresses = addresses
		}
	}()
	return running, len(running.addresses) > 0
}

// DialTCP connects to the first IP address of address, a host:port, that accepts. They share the time until the
// deadline of ctx.
func (c *Cache) DialTCP(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, err := c.LookupHost(ctx, host)
	for index, ipAddress := range ipAddresses {
		var dialer net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(ipAddresses)-index)
		}
		connection, dialError := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
		if dialError == nil {
			return connection, nil
		}
		err = cmp.Or(err, dialError)
	}
	return nil, err
}
