//go:build !linux

package transport

import "net"

// limitUnacknowledgedWrites does nothing, because only Linux has TCP_USER_TIMEOUT.
func limitUnacknowledgedWrites(net.Conn) {}

// getSendState reports nothing, so an upload does not extend the timeout of a ping or a probe, and no stripe is added.
func getSendState(net.Conn) sendState { return sendState{} }

// wrapRawSocket leaves the system calls to the standard library.
func wrapRawSocket(connection net.Conn) net.Conn { return connection }
