package httpio

import (
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// Connect refuses a message above its limit, but first reads or decompresses all
// of it, and it waits for a message indefinitely. This file bounds both.
const (
	// A message must advance within BodyStallTimeout, and after that time average minBodyBytesPerSecond.
	BodyStallTimeout      = 10 * time.Second
	minBodyBytesPerSecond = 1 << 10
	// envelopeBytes is the size of the flags and length before a gRPC or streamed message.
	envelopeBytes = 5
)

// BodyLimits bounds the body of one kind of request.
type BodyLimits struct {
	MaxBytes int64
	// IsStream applies the limits to each message, and lets the body be idle between messages.
	IsStream     bool
	StallTimeout time.Duration
}

// LimitBody bounds the size and the duration of the bodies that handler, or the server after it, reads.
func LimitBody(handler http.Handler, getLimits func(*http.Request) BodyLimits) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Body == http.NoBody {
			handler.ServeHTTP(writer, request)
			return
		}
		body := &limitedBody{
			ReadCloser: request.Body,
			limits:     getLimits(request),
			controller: http.NewResponseController(writer),
		}
		if !body.limits.IsStream {
			body.ReadCloser = http.MaxBytesReader(writer, request.Body, body.limits.MaxBytes+envelopeBytes)
			body.extendDeadline()
		}
		limited := *request
		limited.Body = body
		handler.ServeHTTP(writer, &limited)
	})
}

// limitedBody keeps a read deadline while a message is incomplete.
type limitedBody struct {
	io.ReadCloser
	limits     BodyLimits
	controller *http.ResponseController

	// The remaining fields describe the current message. deadline is zero before it begins.
	startedAt, deadline time.Time
	receivedBytes       int64
	envelope            [envelopeBytes]byte
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	if !b.limits.IsStream {
		count, err := b.ReadCloser.Read(buffer)
		b.receivedBytes += int64(count)
		if err == nil {
			b.extendDeadline()
		}
		return count, err
	}
	if size := b.getMessageEnd() - envelopeBytes; size > b.limits.MaxBytes {
		return 0, fmt.Errorf("the message has %d bytes, expected at most %d", size, b.limits.MaxBytes)
	}
	count, err := b.ReadCloser.Read(buffer[:min(int64(len(buffer)), b.getMessageEnd()-b.receivedBytes)])
	copy(b.envelope[min(b.receivedBytes, envelopeBytes):], buffer[:count])
	b.receivedBytes += int64(count)
	if b.receivedBytes == b.getMessageEnd() {
		b.receivedBytes = 0
		b.setDeadline(time.Time{})
	} else if count > 0 {
		b.extendDeadline()
	}
	return count, err
}

// getMessageEnd returns the size of a stream's current message with its envelope, as far as it is known.
func (b *limitedBody) getMessageEnd() int64 {
	if b.receivedBytes < envelopeBytes {
		return envelopeBytes
	}
	return envelopeBytes + int64(binary.BigEndian.Uint32(b.envelope[1:]))
}

func (b *limitedBody) extendDeadline() {
	now := time.Now()
	if b.deadline.IsZero() {
		b.startedAt = now
	}
	earned := time.Duration(b.receivedBytes) * time.Second / minBodyBytesPerSecond
	deadline := b.startedAt.Add(min(now.Sub(b.startedAt), earned) + b.limits.StallTimeout)
	// Each change is a message to the connection's goroutine, so small ones are skipped.
	if deadline.Sub(b.deadline) > b.limits.StallTimeout/10 {
		b.setDeadline(deadline)
	}
}

func (b *limitedBody) setDeadline(deadline time.Time) {
	b.deadline = deadline
	// It fails only if the connection is closed, which fails the read too.
	_ = b.controller.SetReadDeadline(deadline)
}

// LimitMessages bounds a request message to maxBytes, before and after decompression.
func LimitMessages(maxBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxBytes),
		connect.WithCompression("gzip",
			func() connect.Decompressor { return limitDecompressor(&gzip.Reader{}, maxBytes) },
			func() connect.Compressor { return gzip.NewWriter(io.Discard) }),
	)
}

// limitedDecompressor fails once it has produced more than maxBytes.
type limitedDecompressor struct {
	reader                  connect.Decompressor
	maxBytes, producedBytes int
}

func limitDecompressor(reader connect.Decompressor, maxBytes int) connect.Decompressor {
	return &limitedDecompressor{reader: reader, maxBytes: maxBytes}
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	d.producedBytes = 0
	return d.reader.Reset(source)
}

func (d *limitedDecompressor) Read(buffer []byte) (int, error) {
	if d.producedBytes > d.maxBytes {
		return 0, fmt.Errorf("the message decompresses to more than %d bytes", d.maxBytes)
	}
	count, err := d.reader.Read(buffer)
	d.producedBytes += count
	return count, err
}

func (d *limitedDecompressor) Close() error { return d.reader.Close() }
