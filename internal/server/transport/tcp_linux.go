package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// controlSocket does nothing unless raw is an open TCP connection.
func controlSocket(raw net.Conn, use func(descriptor int)) {
	if tcp, isTCP := raw.(*net.TCPConn); isTCP {
		if control, err := tcp.SyscallConn(); err == nil {
			_ = control.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}

// limitUnacknowledgedWrites replaces the TCP_USER_TIMEOUT that gRPC has derived from maxPingDelay.
func limitUnacknowledgedWrites(raw net.Conn) {
	controlSocket(raw, func(descriptor int) {
		// After a failure, the silenceWatch still ends the connection.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(keepaliveTimeout.Milliseconds()))
	})
}

// getSendProgress returns the bytes that the peer has acknowledged, or 0 if that is unknown, and whether others wait to
// be sent.
func getSendProgress(raw net.Conn) (acknowledgedBytes uint64, hasBacklog bool) {
	controlSocket(raw, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			acknowledgedBytes, hasBacklog = info.Bytes_acked, info.Notsent_bytes > 0
		}
	})
	return acknowledgedBytes, hasBacklog
}
