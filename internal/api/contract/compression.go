package contract

import (
	"io"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"
)

// StreamCompression names Snappy's framing format. It leaves 43% of a busy ledger's events,
// for a quarter of the time in which Zstandard leaves 37%; see journal/measurements/stream-scaling.md.
const StreamCompression = "snappy"

// snappyBlockBytes is the largest block of the format.
const snappyBlockBytes = 64 << 10

// NewStreamCompressor returns an encoder of StreamCompression.
func NewStreamCompressor() connect.Compressor {
	return s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1))
}

// NewStreamDecompressor returns a decoder of StreamCompression.
func NewStreamDecompressor() connect.Decompressor {
	return snappyDecompressor{s2.NewReader(nil, s2.ReaderMaxBlockSize(snappyBlockBytes))}
}

type snappyDecompressor struct{ *s2.Reader }

func (d snappyDecompressor) Reset(source io.Reader) error {
	d.Reader.Reset(source)
	return nil
}

func (snappyDecompressor) Close() error { return nil }
