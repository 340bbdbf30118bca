package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket does nothing unless raw is an open TCP connection.
func controlSocket(raw net.Conn, use func(descriptor int)) {
	if tcp, isTCP := raw.(syscall.Conn); isTCP {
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

func getSendState(raw net.Conn) (state sendState) {
	controlSocket(raw, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = sendState{
				acknowledgedBytes: info.Bytes_acked,
				queuedBytes:       int(info.Notsent_bytes) + int(info.Unacked)*int(info.Snd_mss),
				unsentBytes:       int(info.Notsent_bytes),
				windowBytes:       int(info.Snd_cwnd) * int(info.Snd_mss),
				roundTrip:         time.Duration(info.Rtt) * time.Microsecond,
				minRoundTrip:      time.Duration(info.Min_rtt) * time.Microsecond,
				hasRetransmitted:  info.Total_retrans > 0,
				isClosed:          info.State == unix.BPF_TCP_CLOSE,
			}
		}
	})
	return state
}
