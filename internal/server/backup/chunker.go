package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	meanChunkBytes = 2 << 20
	// maxChunkBytes is exceeded by at most one frame.
	maxChunkBytes = 16 << 20
)

// splitChunks verifies the frames of file, and passes them to visit in chunks, which it may keep.
//
// A frame's checksum decides whether a chunk ends with it. So the files of the history, which most of a snapshot
// shares with its predecessor, yield the same chunks at any offset.
func splitChunks(file io.Reader, visit func(chunk []byte) error) (err error) {
	reader := bufio.NewReader(file)
	var chunk, frame []byte
	for {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		frame, err = disk.ReadFrame(reader, frame)
		if err != nil {
			return err
		}
		chunk = append(chunk, frame...)
		checksum := binary.LittleEndian.Uint32(frame[disk.FrameOverhead-4:])
		if int(checksum%meanChunkBytes) < len(frame) || len(chunk) >= maxChunkBytes {
			if err := visit(chunk); err != nil {
				return err
			}
			chunk = nil
		}
	}
	if len(chunk) == 0 {
		return nil
	}
	return visit(chunk)
}
