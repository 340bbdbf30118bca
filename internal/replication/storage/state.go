package storage

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const stateBlockBytes = 256 << 10

// stateFormat holds the state machine's bytes as a sequence of blocks.
var stateFormat = disk.Format{Name: "cervane-state", Version: 1}

func appendState(file *disk.File, writeState func(writer io.Writer) error) error {
	writer := bufio.NewWriterSize(&stateWriter{file: file}, stateBlockBytes)
	if err := writeState(writer); err != nil {
		return err
	}
	return writer.Flush()
}

type stateWriter struct {
	file  *disk.File
	frame []byte
}

func (w *stateWriter) Write(data []byte) (writtenCount int, err error) {
	for block := range slices.Chunk(data, stateBlockBytes) {
		w.frame = disk.AppendBlock(w.frame[:0], block)
		if err := w.file.AppendWithWriteback(w.frame); err != nil {
			return writtenCount, err
		}
		writtenCount += len(block)
	}
	return writtenCount, nil
}

func readState(file *disk.File, restore func(reader io.Reader) error) error {
	reader := &stateReader{source: file.NewReader(file.GetSize())}
	if err := stateFormat.ReadHeader(reader.source); err != nil {
		return file.WrapError(err)
	}
	err := restore(reader)
	// The reader's error has priority: restore may have replaced or ignored it.
	return cmp.Or(file.WrapError(reader.err), err)
}

type stateReader struct {
	source             *bufio.Reader
	frame, block, rest []byte
	err                error
}

func (r *stateReader) Read(buffer []byte) (int, error) {
	for len(r.rest) == 0 && r.err == nil {
		_, r.err = r.source.Peek(1)
		if errors.Is(r.err, io.EOF) {
			r.err = nil
			return 0, io.EOF
		}
		r.err = disk.ConvertMediaError(r.err)
		if r.err == nil {
			r.err = r.readBlock()
		}
	}
	readCount := copy(buffer, r.rest)
	r.rest = r.rest[readCount:]
	return readCount, r.err
}

func (r *stateReader) readBlock() (err error) {
	r.frame, err = disk.ReadFrame(r.source, r.frame)
	if err != nil {
		return err
	}
	r.block, err = disk.DecodeBlock(r.block, r.frame[disk.FrameOverhead:])
	r.rest = r.block
	return err
}
