package transport

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"
)

type recordingConnection struct {
	net.Conn
	writes [][]byte
	err    error
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.writes = append(c.writes, bytes.Clone(data))
	return len(data), c.err
}

// recordSplitter writes one record at a time, as TLS does.
type recordSplitter struct{ net.Conn }

func (s recordSplitter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, tlsRecordBytes) {
		if _, err := s.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsOfOneWriteShareOneSystemCall(t *testing.T) {
	raw := &recordingConnection{}
	batching := &socket{Conn: raw}
	for index, size := range []int{writeBufferBytes, 1, tlsRecordBytes, tlsRecordBytes + 1} {
		data := bytes.Repeat([]byte{byte(index)}, size)
		count, err := batching.writeBatched(recordSplitter{batching}, data)
		if count != size || err != nil || len(raw.writes) != index+1 || !bytes.Equal(raw.writes[index], data) {
			t.Fatalf("size=%d: count=%d, error=%v, write_count=%d; expected one more write with the same bytes",
				size, count, err, len(raw.writes))
		}
	}
	raw.err = net.ErrClosed
	_, err := batching.writeBatched(recordSplitter{batching}, make([]byte, writeBufferBytes))
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("error=%v, expected %v", err, net.ErrClosed)
	}
}
