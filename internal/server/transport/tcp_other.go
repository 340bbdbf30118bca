//go:build !linux

package transport

import "net"

// limitUnacknowledgedWrites does nothing, because only Linux has TCP_USER_TIMEOUT.
func limitUnacknowledgedWrites(net.Conn) {}

// getAcknowledgedBytes returns 0, so a transfer does not extend the timeout of a ping.
func getAcknowledgedBytes(net.Conn) uint64 { return 0 }
