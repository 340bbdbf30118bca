package live

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	fileBufferBytes = 256 << 10
	// recordHeaderBytes holds a write's cursor and the size of its encoding.
	recordHeaderBytes = 8 + 4
)

// acknowledgementFile holds one ledger's acknowledged writes, in the order of their results. It has no
// name, so it does not outlast the process. Every write is added before the first is read.
type acknowledgementFile struct {
	file *os.File
	// writer keeps its first error until it is flushed.
	writer *bufio.Writer
	reader *bufio.Reader
}

func createAcknowledgementFile(directory string) (*acknowledgementFile, error) {
	file, err := os.CreateTemp(directory, "acknowledgements-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &acknowledgementFile{file: file, writer: bufio.NewWriterSize(file, fileBufferBytes)}, nil
}

func (f *acknowledgementFile) addWrite(cursor uint64, write *pb.Write) {
	record := binary.LittleEndian.AppendUint64(f.writer.AvailableBuffer(), cursor)
	record, _ = pb.AppendMessage(binary.LittleEndian.AppendUint32(record, 0), write)
	binary.LittleEndian.PutUint32(record[8:], uint32(len(record)-recordHeaderBytes))
	_, _ = f.writer.Write(record)
}

// readWrites passes the next writes to handle, and stops before the first one whose cursor exceeds lastCursor.
func (f *acknowledgementFile) readWrites(lastCursor uint64, handle func(*pb.Write)) error {
	if f.reader == nil {
		if err := f.writer.Flush(); err != nil {
			return err
		}
		f.reader = bufio.NewReaderSize(io.NewSectionReader(f.file, 0, math.MaxInt64), fileBufferBytes)
	}
	for {
		header, err := f.reader.Peek(recordHeaderBytes)
		if len(header) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || binary.LittleEndian.Uint64(header) > lastCursor {
			return err
		}
		record := make([]byte, recordHeaderBytes+binary.LittleEndian.Uint32(header[8:]))
		if _, err := io.ReadFull(f.reader, record); err != nil {
			return err
		}
		write := &pb.Write{}
		if err := write.UnmarshalVT(record[recordHeaderBytes:]); err != nil {
			return err
		}
		handle(write)
	}
}
