package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

// tlsRecordBytes is the largest payload of a TLS record, and tlsOverheadDivisor bounds what records add to a payload.
const (
	tlsRecordBytes     = 16 << 10
	tlsOverheadDivisor = 32
)

// socket is the connection below TLS. It sends the records of one large write in one system call instead of one each.
type socket struct {
	net.Conn
	// mutex orders the writes. TLS also writes while it reads.
	mutex sync.Mutex
	// collected is nil except during writeBatched.
	collected *[]byte
	// transferredBytes is the result of sharedConnection.CountTransferredBytes, and acknowledgedBytes its last sample.
	transferredBytes, acknowledgedBytes atomic.Uint64
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.transferredBytes.Add(uint64(byteCount))
	return byteCount, err
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collected == nil {
		return s.Conn.Write(data)
	}
	*s.collected = append(*s.collected, data...)
	return len(data), nil
}

// writeBatched writes data to secured, which is the TLS connection over s. Calls must not overlap.
func (s *socket) writeBatched(secured net.Conn, data []byte) (int, error) {
	if len(data) <= tlsRecordBytes {
		return secured.Write(data)
	}
	buffer := buffers.Get(len(data) + len(data)/tlsOverheadDivisor)
	defer buffers.Put(buffer)
	*buffer = (*buffer)[:0]
	s.mutex.Lock()
	s.collected = buffer
	s.mutex.Unlock()

	_, err := secured.Write(data)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collected = nil
	if err == nil {
		_, err = s.Conn.Write(*buffer)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}
