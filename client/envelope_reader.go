package client

import (
	"encoding/binary"
	"io"
	"math"
)

// envelopePrefixBytes are a byte of flags and a message's size.
const envelopePrefixBytes = 5

// envelopeReader is the request body of a bidirectional stream. Connect writes a message's prefix by itself, which
// would cost a frame, a system call and a wake-up of the gateway. Read returns it with the start of the message.
type envelopeReader struct {
	io.ReadCloser
	// unreadBytes remain of the current message.
	unreadBytes int64
}

func (r *envelopeReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	switch {
	case r.unreadBytes > 0 || size == 0:
		r.unreadBytes -= int64(size)
		return size, err
	case size != envelopePrefixBytes || r.unreadBytes < 0:
		// The boundaries are unknown from here on, so no further read is certain to return.
		r.unreadBytes = math.MaxInt64
		return size, err
	}
	r.unreadBytes = int64(binary.BigEndian.Uint32(buffer[1:]))
	if err != nil || r.unreadBytes == 0 || size == len(buffer) {
		return size, err
	}
	messageSize, err := r.Read(buffer[size:])
	return size + messageSize, err
}
