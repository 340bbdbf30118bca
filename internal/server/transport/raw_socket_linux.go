package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a non-blocking TCP socket without announcing the system calls to the scheduler. Each
// announcement wakes the runtime's monitor thread, which costs as much as the message. That thread still wakes at every
// timer, so it preempts a long computation before Raft's next deadline. See journal/decisions/message-overhead.md.
type rawSocket struct {
	*net.TCPConn
	reader, writer rawTransfer
}

// rawTransfer is the state of one direction. It keeps its callback, so that a call allocates nothing.
type rawTransfer struct {
	mutex sync.Mutex
	// poll repeats attempt, and waits for the socket between the calls, until it returns true.
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool
	data    []byte
	// byteCount and errno are the result of attempt.
	byteCount int
	errno     syscall.Errno
}

// wrapRawSocket returns connection itself unless it is an open TCP connection.
func wrapRawSocket(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	control, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	s := &rawSocket{TCPConn: tcp}
	s.reader.poll, s.reader.attempt = control.Read, func(descriptor uintptr) bool {
		return s.reader.callKernel(syscall.SYS_READ, descriptor) != syscall.EAGAIN
	}
	s.writer.poll, s.writer.attempt = control.Write, func(descriptor uintptr) bool {
		for s.writer.byteCount < len(s.writer.data) {
			if errno := s.writer.callKernel(syscall.SYS_WRITE, descriptor); errno != 0 {
				return errno != syscall.EAGAIN
			}
		}
		return true
	}
	return s
}

// callKernel transfers the start of what remains of t.data.
func (t *rawTransfer) callKernel(trap, descriptor uintptr) syscall.Errno {
	remaining := t.data[t.byteCount:]
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var count uintptr
		count, _, t.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&remaining[0])), uintptr(len(remaining)))
		if t.errno == 0 {
			t.byteCount += int(count)
		}
	}
	return t.errno
}

func (t *rawTransfer) transferBytes(operation string, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.byteCount, t.errno = data, 0, 0
	err := t.poll(t.attempt)
	t.data = nil
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.byteCount, err
}

// Read implements net.Conn.
func (s *rawSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.reader.transferBytes("read", buffer)
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return byteCount, err
}

// Write implements net.Conn.
func (s *rawSocket) Write(data []byte) (int, error) { return s.writer.transferBytes("write", data) }
