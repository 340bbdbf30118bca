package transport

import (
	"math/bits"
	"sync"
)

// maxPooledExponent covers a message of twice the size at which replicas send a batch.
const maxPooledExponent = 21

// bufferPool implements mem.BufferPool with a size class for each power of two.
// gRPC's default pool clears 1 MiB for every message above 32 KiB. This one
// clears nothing, so each user must overwrite the whole buffer.
type bufferPool struct {
	classes [maxPooledExponent + 1]sync.Pool
}

var buffers = new(bufferPool)

// Get returns a buffer of length bytes with arbitrary contents.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1) - 1))
	if exponent > maxPooledExponent {
		return new(make([]byte, length))
	}
	buffer, isReused := p.classes[exponent].Get().(*[]byte)
	if !isReused {
		buffer = new(make([]byte, 1<<exponent))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put takes ownership of buffer.
func (p *bufferPool) Put(buffer *[]byte) {
	if exponent := bits.Len(uint(cap(*buffer))) - 1; exponent >= 0 && cap(*buffer) <= 1<<maxPooledExponent {
		p.classes[exponent].Put(buffer)
	}
}
