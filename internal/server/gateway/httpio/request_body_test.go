package httpio

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

const testStallTimeout = 200 * time.Millisecond

func startTestServer(t *testing.T, handler http.Handler, usesHTTP2 bool) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = usesHTTP2
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

// readLimitedBody returns how much the server read of a body that send writes and never closes, and why it stopped.
func readLimitedBody(t *testing.T, limits BodyLimits, usesHTTP2 bool, send func(io.Writer)) (count int64, err error) {
	done := make(chan struct{})
	server := startTestServer(t, LimitBody(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		defer close(done)
		count, err = io.Copy(io.Discard, request.Body)
	}), func(*http.Request) BodyLimits { return limits }), usesHTTP2)
	reader, writer := io.Pipe()
	defer writer.Close()
	go send(writer)
	go func() {
		if response, err := server.Client().Post(server.URL, "application/grpc", reader); err == nil {
			_ = response.Body.Close()
		}
	}()
	<-done
	return count, err
}

func TestBodyIsBoundedInSizeAndTime(t *testing.T) {
	newEnvelope := func(size uint32) []byte { return binary.BigEndian.AppendUint32([]byte{0}, size) }
	testCases := []struct {
		name                string
		isStream, isTimeout bool
		// parts are sent with pauses that exceed the stall timeout.
		parts         [][]byte
		expectedCount int64
	}{
		{name: "too large", parts: [][]byte{make([]byte, 1<<20)}, expectedCount: 1005},
		{name: "stalled", parts: [][]byte{make([]byte, 10)}, isTimeout: true, expectedCount: 10},
		{name: "stream message too large", isStream: true, parts: [][]byte{newEnvelope(1001)}, expectedCount: 5},
		{
			name: "stream idle between messages, then stalled in one", isStream: true,
			isTimeout: true, expectedCount: 1016,
			parts: [][]byte{
				append(newEnvelope(1000), make([]byte, 1000)...), newEnvelope(0), append(newEnvelope(2), 1),
			},
		},
	}
	for _, testCase := range testCases {
		for _, usesHTTP2 := range []bool{true, false} {
			limits := BodyLimits{MaxBytes: 1000, IsStream: testCase.isStream, StallTimeout: time.Minute}
			if testCase.isTimeout {
				limits.StallTimeout = testStallTimeout
			}
			count, err := readLimitedBody(t, limits, usesHTTP2, func(writer io.Writer) {
				for _, part := range testCase.parts {
					_, _ = writer.Write(part)
					time.Sleep(2 * testStallTimeout)
				}
			})
			if count != testCase.expectedCount || err == nil ||
				errors.Is(err, os.ErrDeadlineExceeded) != testCase.isTimeout {
				t.Errorf("%s, http2=%t: read %d bytes and %v, expected %d and isTimeout=%t",
					testCase.name, usesHTTP2, count, err, testCase.expectedCount, testCase.isTimeout)
			}
		}
	}
}

func TestDecompressionStopsAtLimit(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, writeErr := writer.Write(make([]byte, 10<<20))
	decompressor := limitDecompressor(&gzip.Reader{}, 1000)
	if err := errors.Join(writeErr, writer.Close(), decompressor.Reset(&compressed)); err != nil {
		t.Fatal(err)
	}
	if count, err := io.Copy(io.Discard, decompressor); err == nil || count > 64<<10 {
		t.Errorf("decompressed %d bytes with error=%v, expected an error within one buffer of the limit", count, err)
	}
}

func TestUnreadResponseEndsCall(t *testing.T) {
	causes := make(chan error, 1)
	server := startTestServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, detecting := detectResponseStall(request.Context(), writer, testStallTimeout)
		defer interruptIOWhenDone(newInterruptibleBody(ctx, writer, request), writer, "StreamCycles")()
		for err := error(nil); err == nil; {
			_, err = detecting.Write(make([]byte, 1<<20))
		}
		causes <- context.Cause(ctx)
	}), true)
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if cause := <-causes; cause == nil || errors.Is(cause, context.Canceled) {
		t.Errorf("the call ended with cause=%v, expected the stall", cause)
	}
}
