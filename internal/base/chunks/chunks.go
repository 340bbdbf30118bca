// Package chunks carries a byte stream in the messages of an RPC.
package chunks

import (
	"bufio"
	"io"
	"slices"
)

// MaxBytes bounds one chunk.
const MaxBytes = 1 << 20

// WriteBuffered passes the bytes that produce writes to send, in chunks that are as large as possible.
func WriteBuffered(produce func(io.Writer) error, send func(data []byte) error) error {
	buffered := bufio.NewWriterSize(Writer(send), MaxBytes)
	if err := produce(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

// Writer sends what it is given in bounded chunks. gRPC has encoded a
// message when Send returns, so the caller may reuse its buffer.
type Writer func(data []byte) error

func (send Writer) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, MaxBytes) {
		if err := send(chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// Reader reads the concatenation of Data and of the chunks from Receive,
// which returns io.EOF after the last one.
type Reader struct {
	Data    []byte
	Receive func() ([]byte, error)
}

func (r *Reader) Read(buffer []byte) (count int, err error) {
	for len(r.Data) == 0 {
		r.Data, err = r.Receive()
		if err != nil {
			return 0, err
		}
	}
	count = copy(buffer, r.Data)
	r.Data = r.Data[count:]
	return count, nil
}
