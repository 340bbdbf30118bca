package replica

import (
	"bufio"
	"io"
	"slices"
)

// writeChunks passes the bytes that produce writes to send, in messages of at
// most targetMessageBytes.
func writeChunks(produce func(io.Writer) error, send func(data []byte) error) error {
	buffered := bufio.NewWriterSize(chunkWriter(send), targetMessageBytes)
	if err := produce(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

// chunkWriter sends what it is given in bounded messages. gRPC has encoded a
// message when Send returns, so the caller may reuse its buffer.
type chunkWriter func(data []byte) error

func (send chunkWriter) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, targetMessageBytes) {
		if err := send(chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// chunkReader reads the concatenation of data and of the chunks from receive,
// which returns io.EOF after the last one.
type chunkReader struct {
	data    []byte
	receive func() ([]byte, error)
}

func (r *chunkReader) Read(buffer []byte) (count int, err error) {
	for len(r.data) == 0 {
		r.data, err = r.receive()
		if err != nil {
			return 0, err
		}
	}
	count = copy(buffer, r.data)
	r.data = r.data[count:]
	return count, nil
}
