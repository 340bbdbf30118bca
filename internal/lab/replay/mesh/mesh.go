// Package mesh connects the runners of one benchmark, each to every other, over mutual TLS.
// The messages from one runner to another stay in order. Any failure ends the mesh.
package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

const (
	// connectTimeout is the time within which the runners must be started.
	connectTimeout    = time.Minute
	handshakeTimeout  = 5 * time.Second
	dialRetryInterval = 100 * time.Millisecond
	// maxQueuedFrames bounds what waits for one peer. Send then blocks.
	maxQueuedFrames = 4096
	bufferBytes     = 64 << 10
)

// frameKind is the first byte of a frame. The size of its payload follows in four bytes.
type frameKind byte

const (
	frameMessage frameKind = iota
	frameExchange
	// frameEnd distinguishes a runner that has finished from one that has failed.
	frameEnd

	frameHeaderBytes = 5
)

type frame struct {
	kind    frameKind
	payload []byte
}

// Config describes one runner's end of a mesh.
type Config struct {
	// Addresses lists every runner as host:port. This one listens on that of Index.
	Addresses []string
	Index     int
	// ServerTLS must refuse any client that is not a runner.
	ServerTLS, ClientTLS *tls.Config
	// Handle receives the messages of Send, concurrently for different senders.
	Handle func(message []byte) error
}

// Mesh is one runner's connections.
type Mesh struct {
	config Config
	// failure ends with the mesh.
	failure context.Context
	fail    context.CancelCauseFunc
	// peers is nil at config.Index.
	peers   []*peer
	writers sync.WaitGroup
}

type peer struct {
	outgoing chan frame
	// exchanged receives the peer's values of Exchange, of which it can be one ahead.
	exchanged chan []byte
}

// Connect returns when every runner is connected. The mesh lasts until ctx ends, and ends it with fail.
func Connect(ctx context.Context, fail context.CancelCauseFunc, config Config) (*Mesh, error) {
	listener, err := tls.Listen("tcp", config.Addresses[config.Index], config.ServerTLS)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	m := &Mesh{config: config, failure: ctx, fail: fail, peers: make([]*peer, len(config.Addresses))}
	for index := range m.peers {
		if index != config.Index {
			m.peers[index] = &peer{outgoing: make(chan frame, maxQueuedFrames), exchanged: make(chan []byte, 2)}
		}
	}
	go m.acceptPeers(listener)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for index, target := range m.peers {
		if target == nil {
			continue
		}
		connection, err := m.dialPeer(ctx, config.Addresses[index])
		if err != nil {
			return nil, fmt.Errorf("connect to the runner at %s: %w", config.Addresses[index], err)
		}
		m.writers.Go(func() { m.reportFailure(index, m.writeFrames(connection, target.outgoing)) })
	}
	// The listener stays open until every peer has been heard.
	if _, err := m.Exchange(ctx, nil); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Mesh) reportFailure(index int, err error) {
	if err != nil {
		m.fail(fmt.Errorf("the runner at %s has failed: %w", m.config.Addresses[index], err))
	}
}

// dialPeer starts the connection with this runner's index.
func (m *Mesh) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	for {
		connection, err := (&tls.Dialer{Config: m.config.ClientTLS}).DialContext(ctx, "tcp", address)
		if err == nil {
			context.AfterFunc(m.failure, func() { _ = connection.Close() })
			_, err = connection.Write([]byte{byte(m.config.Index)})
			return connection, err
		}
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if isUntrusted || !wait.SleepUnlessDone(ctx, dialRetryInterval) {
			return nil, err
		}
	}
}

func (m *Mesh) acceptPeers(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return // Connect has closed the listener, or reports the missing peer.
		}
		go m.servePeer(connection)
	}
}

// servePeer ignores a connection that fails its handshake.
func (m *Mesh) servePeer(connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(m.failure, func() { _ = connection.Close() })()
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = connection.Close() })
	reader := bufio.NewReaderSize(connection, bufferBytes)
	index, err := reader.ReadByte()
	timeout.Stop()
	if err != nil {
		return
	}
	if int(index) >= len(m.peers) || m.peers[index] == nil {
		m.fail(fmt.Errorf("%s has runner index=%d, expected one of the others below %d",
			connection.RemoteAddr(), index, len(m.peers)))
		return
	}
	m.reportFailure(int(index), m.readFrames(reader, m.peers[index]))
}

func (m *Mesh) readFrames(reader io.Reader, source *peer) error {
	var header [frameHeaderBytes]byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		payload := make([]byte, binary.LittleEndian.Uint32(header[1:]))
		if _, err := io.ReadFull(reader, payload); err != nil {
			return err
		}
		switch frameKind(header[0]) {
		case frameMessage:
			if err := m.config.Handle(payload); err != nil {
				return err
			}
		case frameExchange:
			source.exchanged <- payload
		default:
			close(source.exchanged)
			return nil
		}
	}
}

func (m *Mesh) writeFrames(connection net.Conn, outgoing <-chan frame) error {
	writer := bufio.NewWriterSize(connection, bufferBytes)
	for {
		var next frame
		select {
		case next = <-outgoing:
		case <-m.failure.Done():
			return nil
		}
		header := append(writer.AvailableBuffer(), byte(next.kind))
		// The writer keeps its first error.
		_, _ = writer.Write(binary.LittleEndian.AppendUint32(header, uint32(len(next.payload))))
		_, err := writer.Write(next.payload)
		if len(outgoing) == 0 {
			err = writer.Flush()
		}
		if err != nil || next.kind == frameEnd {
			return err
		}
	}
}

func (m *Mesh) queueFrame(target *peer, next frame) {
	select {
	case target.outgoing <- next:
	case <-m.failure.Done():
	}
}

func (m *Mesh) broadcastFrame(next frame) {
	for _, target := range m.peers {
		if target != nil {
			m.queueFrame(target, next)
		}
	}
}

// Send takes ownership of message. It blocks while the runner at index is far behind.
func (m *Mesh) Send(index int, message []byte) {
	m.queueFrame(m.peers[index], frame{kind: frameMessage, payload: message})
}

// Exchange returns every runner's value, by index, once each has called it. What
// they sent to this runner before their call has then been handled.
func (m *Mesh) Exchange(ctx context.Context, value []byte) ([][]byte, error) {
	m.broadcastFrame(frame{kind: frameExchange, payload: value})
	values := make([][]byte, len(m.peers))
	for index, source := range m.peers {
		isOpen, err := true, error(nil)
		values[index] = value
		if source == nil {
			continue
		}
		select {
		case values[index], isOpen = <-source.exchanged:
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-m.failure.Done():
			err = context.Cause(m.failure)
		}
		if !isOpen {
			err = io.EOF
		}
		if err != nil {
			return nil, fmt.Errorf("wait for the runner at %s: %w", m.config.Addresses[index], err)
		}
	}
	return values, nil
}

// Finish follows the last Exchange. Without it, the other runners fail when this one ends.
func (m *Mesh) Finish() {
	m.broadcastFrame(frame{kind: frameEnd})
	m.writers.Wait()
}
