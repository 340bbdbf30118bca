package admission

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/base/wait"
)

const (
	// maxHandshakesPerSecond, for each thread, takes about half of it. handshakeBurst takes about 50 ms.
	maxHandshakesPerSecond, handshakeBurst = 1000, 100
	// This many handshakes for each thread begin at any lag.
	guaranteedHandshakesPerSecond = 50
	// maxConnectionWait is less than the time after which the SDK gives a dial up, or starts another one beside it.
	maxConnectionWait = 600 * time.Millisecond
	// pacingInterval separates the attempts to admit a connection that waits.
	pacingInterval = 5 * time.Millisecond
	// reservedFileCount is left to the gateway's connections to other nodes, and to its files.
	reservedFileCount = 512
)

// pacedListener accepts connections at once, and passes them on as fast as the gateway can do their handshakes. The newest
// goes first, because the client of an older one may have given up.
type pacedListener struct {
	net.Listener
	controller                       *Controller
	handshakes, guaranteedHandshakes *rateLimiter
	maxConnectionCount               int64
	connectionCount                  atomic.Int64
	// arrived is notified of each connection. failures has the errors of the inner listener.
	arrived  chan struct{}
	failures chan error
	closed   chan struct{}
	close    func() error

	mutex sync.Mutex
	// waiting is in the order of arrival.
	waiting []*countedConnection
}

// PaceListener returns a listener that admits the connections of inner. It closes any connection beyond the process's
// limit on open files, less a reserve.
func (c *Controller) PaceListener(inner net.Listener) net.Listener {
	var limit syscall.Rlimit
	// The call fails only for an invalid argument.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	fileCount := int64(min(limit.Cur, math.MaxInt32))
	return c.newPacedListener(inner, max(fileCount-reservedFileCount, fileCount/2), threads.GetLimit())
}

func (c *Controller) newPacedListener(inner net.Listener, maxConnectionCount int64, threadCount int) *pacedListener {
	l := &pacedListener{
		Listener: inner, controller: c, maxConnectionCount: maxConnectionCount,
		handshakes:           newRateLimiter(maxHandshakesPerSecond*threadCount, handshakeBurst*threadCount),
		guaranteedHandshakes: newRateLimiter(guaranteedHandshakesPerSecond*threadCount, handshakeBurst),
		arrived:              make(chan struct{}, 1), failures: make(chan error), closed: make(chan struct{}),
	}
	l.close = sync.OnceValue(func() error {
		close(l.closed)
		return inner.Close()
	})
	go l.receiveConnections()
	return l
}

func (l *pacedListener) receiveConnections() {
	defer l.closeWaitingConnections(0)
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			// The server decides whether to go on, and after what delay.
			select {
			case l.failures <- err:
				continue
			case <-l.closed:
				return
			}
		}
		connection := &countedConnection{Conn: accepted, listener: l, arrivedAt: time.Now()}
		l.controller.openConnections.Inc()
		if l.connectionCount.Add(1) > l.maxConnectionCount {
			l.refuseConnection(connection)
			continue
		}
		l.mutex.Lock()
		l.waiting = append(l.waiting, connection)
		l.mutex.Unlock()
		wait.NotifyWaiter(l.arrived)
	}
}

func (l *pacedListener) refuseConnection(connection *countedConnection) {
	l.controller.refusedConnections.Inc()
	// Nothing has been written, so no error matters.
	_ = connection.Close()
}

// closeWaitingConnections closes those that have waited for maxWait, and reports whether any is left.
func (l *pacedListener) closeWaitingConnections(maxWait time.Duration) (hasMore bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.waiting) > 0 && time.Since(l.waiting[0].arrivedAt) >= maxWait {
		l.refuseConnection(l.waiting[0])
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
	return len(l.waiting) > 0
}

// takeNewestConnection returns nil if none waits, or if the gateway has no capacity for a handshake now.
func (l *pacedListener) takeNewestConnection() (newest *countedConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.waiting) - 1
	if last >= 0 && (l.guaranteedHandshakes.takeToken() || l.controller.getLag() < maxStreamLag && l.handshakes.takeToken()) {
		newest, l.waiting[last], l.waiting = l.waiting[last], nil, l.waiting[:last]
	}
	return newest
}

// Accept implements net.Listener.
func (l *pacedListener) Accept() (net.Conn, error) {
	for {
		if newest := l.takeNewestConnection(); newest != nil {
			return newest, nil
		}
		if l.closeWaitingConnections(maxConnectionWait) {
			time.Sleep(pacingInterval)
			continue
		}
		select {
		case <-l.arrived:
		case err := <-l.failures:
			return nil, err
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

// Close implements net.Listener.
func (l *pacedListener) Close() error { return l.close() }

// countedConnection leaves its listener's count at its first Close.
type countedConnection struct {
	net.Conn
	listener  *pacedListener
	arrivedAt time.Time
	isClosed  atomic.Bool
}

func (c *countedConnection) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
		c.listener.controller.openConnections.Dec()
	}
	return c.Conn.Close()
}
