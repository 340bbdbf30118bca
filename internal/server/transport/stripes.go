package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// With random packet loss, Reno and CUBIC limit one TCP connection to about 220 KB/s at 1% and 80 ms. A connection
// between distant nodes therefore spreads its bytes over further TCP connections, its stripes, once loss limits it.
// See journal/decisions/striped-connections.md.
const (
	// maxStripes includes the original TCP connection, which has index 0.
	maxStripes = 16
	// minChunkBytes is the least that a write sends on one stripe before it considers another.
	minChunkBytes = 4 << 10
	// growthDelay is how long loss must limit all stripes before their number grows by growthFactor.
	growthDelay  = 100 * time.Millisecond
	growthFactor = 4
)

// A frame's header has its kind in the first of four bytes, and a big-endian value in the others. The receiver reads one
// stripe at a time, so it needs no buffer to restore the order.
const (
	frameHeaderBytes = 4
	maxFrameValue    = 1<<24 - 1

	// frameData precedes value bytes of the connection.
	frameData = 0
	// frameSwitch continues on the stripe whose index is value.
	frameSwitch = 1
	// frameGrow asks the client for value stripes in all.
	frameGrow = 2
)

// sendState is the kernel's view of the sending side of a TCP connection. It is zero if that is unknown.
type sendState struct {
	acknowledgedBytes uint64
	// queuedBytes are unacknowledged, and include unsentBytes. windowBytes is the congestion window.
	queuedBytes, unsentBytes, windowBytes int
	roundTrip, minRoundTrip               time.Duration
	hasRetransmitted, isClosed            bool
}

// isLimitedByLoss excludes a full link, whose queue prolongs the round trip. More stripes would only add to that queue.
func (s sendState) isLimitedByLoss() bool {
	return s.unsentBytes > 0 && s.hasRetransmitted && s.roundTrip < s.minRoundTrip*3/2
}

// stripe is one TLS connection of a stripedConnection.
type stripe struct {
	secured net.Conn
	socket  *socket
}

// stripedConnection is one byte stream over several stripes. Calls of Read must not overlap, nor those of Write.
type stripedConnection struct {
	// ctx ends when the connection is closed.
	ctx          context.Context
	getSendState func(raw net.Conn) sendState
	// dialStripe starts to add the stripe at index. It is nil in the server.
	dialStripe func(index int)

	mutex   sync.Mutex
	stripes [maxStripes]atomic.Pointer[stripe]
	// attached has a channel for each stripe, which is closed once stripes has it.
	attached [maxStripes]chan struct{}
	// isDialing is set for the stripes that the client has or is dialing.
	isDialing [maxStripes]atomic.Bool

	readIndex, unreadBytes int
	header                 [frameHeaderBytes]byte

	writeIndex int
	// limitedSince is zero unless loss has limited the last write.
	limitedSince time.Time
}

func newStripedConnection(ctx context.Context, first *stripe, getSendState func(net.Conn) sendState) *stripedConnection {
	c := &stripedConnection{ctx: ctx, getSendState: getSendState}
	for index := range c.attached {
		c.attached[index] = make(chan struct{})
	}
	c.stripes[0].Store(first)
	close(c.attached[0])
	return c
}

// attachStripe takes ownership of added unless it fails.
func (c *stripedConnection) attachStripe(index int, added *stripe) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return net.ErrClosed
	}
	if index >= maxStripes || !c.stripes[index].CompareAndSwap(nil, added) {
		return fmt.Errorf("stripe_index=%d, expected an unused one below %d", index, maxStripes)
	}
	close(c.attached[index])
	return nil
}

// closeStripes follows the end of ctx.
func (c *stripedConnection) closeStripes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for attached := range c.listStripes {
		// The only error reports a second Close.
		_ = attached.socket.Close()
	}
}

func (c *stripedConnection) listStripes(yield func(*stripe) bool) {
	for index := range c.stripes {
		if attached := c.stripes[index].Load(); attached != nil && !yield(attached) {
			return
		}
	}
}

func (c *stripedConnection) Read(buffer []byte) (int, error) {
	for c.unreadBytes == 0 {
		if err := c.readFrameHeader(); err != nil {
			return 0, err
		}
	}
	byteCount, err := c.stripes[c.readIndex].Load().secured.Read(buffer[:min(len(buffer), c.unreadBytes)])
	c.unreadBytes -= byteCount
	return byteCount, err
}

func (c *stripedConnection) readFrameHeader() error {
	if _, err := io.ReadFull(c.stripes[c.readIndex].Load().secured, c.header[:]); err != nil {
		return err
	}
	kind, value := c.header[0], int(binary.BigEndian.Uint32(c.header[:])&maxFrameValue)
	switch {
	case kind == frameData:
		c.unreadBytes = value
	case kind == frameSwitch && value < maxStripes:
		// The client can use a stripe before the server's handshake has attached it.
		select {
		case <-c.attached[value]:
			c.readIndex = value
		case <-c.ctx.Done():
			return net.ErrClosed
		}
	case kind == frameGrow && c.dialStripe != nil:
		c.dialStripes(value)
	default:
		return fmt.Errorf("a striped connection has a frame with kind=%d and value=%d", kind, value)
	}
	return nil
}

func (c *stripedConnection) dialStripes(stripeCount int) {
	for index := 1; index < min(stripeCount, maxStripes); index++ {
		if !c.isDialing[index].Swap(true) {
			c.dialStripe(index)
		}
	}
}

func appendFrameHeader(buffer []byte, kind byte, value int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(kind)<<24|uint32(value))
}

func (c *stripedConnection) Write(data []byte) (int, error) {
	var states [maxStripes]sendState
	stripeCount := 0
	for index := range c.stripes {
		if attached := c.stripes[index].Load(); attached != nil {
			// selectStripe takes a window of 0 for a missing stripe.
			states[index], stripeCount = c.getSendState(attached.socket.Conn), stripeCount+1
			states[index].windowBytes = max(states[index].windowBytes, 1)
			if states[index].isClosed {
				return 0, fmt.Errorf("stripe_index=%d: %w", index, net.ErrClosed)
			}
		}
	}
	buffer := buffers.Get(len(data) + 3*frameHeaderBytes)
	defer buffers.Put(buffer)
	frames := (*buffer)[:0]
	if c.shouldGrow(states[selectStripe(&states, c.writeIndex, 0)]) && stripeCount < maxStripes {
		if c.dialStripe != nil {
			c.dialStripes(stripeCount * growthFactor)
		} else {
			frames = appendFrameHeader(frames, frameGrow, stripeCount*growthFactor)
		}
	}
	for rest := data; len(rest) > 0; {
		index := selectStripe(&states, c.writeIndex, min(len(rest), minChunkBytes))
		if index != c.writeIndex {
			if err := c.writeFrames(appendFrameHeader(frames, frameSwitch, index)); err != nil {
				return 0, err
			}
			frames, c.writeIndex = frames[:0], index
		}
		state := &states[index]
		size := min(len(rest), maxFrameValue)
		if stripeCount > 1 {
			size = min(size, max(state.windowBytes-state.queuedBytes, minChunkBytes))
		}
		frames = append(appendFrameHeader(frames, frameData, size), rest[:size]...)
		rest, state.queuedBytes = rest[size:], state.queuedBytes+size
	}
	if err := c.writeFrames(frames); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *stripedConnection) writeFrames(frames []byte) error {
	current := c.stripes[c.writeIndex].Load()
	_, err := current.socket.writeBatched(current.secured, frames)
	return err
}

// selectStripe keeps currentIndex if size more bytes fit its congestion window, because a busy stripe detects a loss
// sooner. Otherwise it selects the stripe that needs the fewest round trips for them.
func selectStripe(states *[maxStripes]sendState, currentIndex, size int) int {
	countRoundTrips := func(index int) float64 {
		return float64(states[index].queuedBytes+size) / float64(states[index].windowBytes)
	}
	bestIndex := currentIndex
	if countRoundTrips(currentIndex) <= 1 {
		return bestIndex
	}
	for index := range states {
		if states[index].windowBytes > 0 && countRoundTrips(index) < countRoundTrips(bestIndex) {
			bestIndex = index
		}
	}
	return bestIndex
}

// shouldGrow takes the state of the stripe that a write would use.
func (c *stripedConnection) shouldGrow(state sendState) bool {
	switch {
	case !state.isLimitedByLoss():
		c.limitedSince = time.Time{}
	case c.limitedSince.IsZero():
		c.limitedSince = time.Now()
	case time.Since(c.limitedSince) >= growthDelay:
		c.limitedSince = time.Time{}
		return true
	}
	return false
}
