//go:build !linux

package transport

import "net"

// limitUnacknowledgedWrites does nothing, because only Linux has TCP_USER_TIMEOUT.
func limitUnacknowledgedWrites(net.Conn) {}

// getSendProgress reports none, so an upload does not extend the timeout of a ping or a probe.
func getSendProgress(net.Conn) (acknowledgedBytes uint64, hasBacklog bool) { return 0, false }
