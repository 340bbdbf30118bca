package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func connectRawSockets(t *testing.T) (dialed, accepted *rawSocket) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	wrapSocket := func(connection net.Conn, err error) *rawSocket {
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return wrapRawSocket(connection).(*rawSocket)
	}
	return wrapSocket(net.Dial("tcp", listener.Addr().String())), wrapSocket(listener.Accept())
}

func TestRawSocketTransfersMoreThanItsBuffersHold(t *testing.T) {
	t.Parallel()
	sender, receiver := connectRawSockets(t)
	expected := bytes.Repeat([]byte(rand.Text()), 1<<19)
	go func() {
		if byteCount, err := sender.Write(expected); byteCount != len(expected) || err != nil {
			t.Errorf("Write() = %d, %v, expected %d", byteCount, err, len(expected))
		}
		_ = sender.CloseWrite()
	}()
	actual, err := io.ReadAll(receiver)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("ReadAll() = %d bytes and %v, expected the %d that were written", len(actual), err, len(expected))
	}
}

func TestRawSocketReportsWhyAReadHasEnded(t *testing.T) {
	t.Parallel()
	for expected, endRead := range map[error]func(reader, peer *rawSocket) error{
		os.ErrDeadlineExceeded: func(reader, _ *rawSocket) error { return reader.SetReadDeadline(time.Now()) },
		net.ErrClosed:          func(reader, _ *rawSocket) error { return reader.Close() },
		syscall.ECONNRESET:     func(_, peer *rawSocket) error { return errors.Join(peer.SetLinger(0), peer.Close()) },
	} {
		reader, peer := connectRawSockets(t)
		result := make(chan error)
		go func() {
			_, err := reader.Read(make([]byte, 1))
			result <- err
		}()
		require.NoError(t, endRead(reader, peer))
		if err := <-result; !errors.Is(err, expected) {
			t.Errorf("Read() = %v, expected %v", err, expected)
		}
	}
}
