// Package disk holds what all of a replica's files share: checksummed frames,
// versioned headers, private directories and reference-counted files.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrCorrupt reports stored or transferred bytes that fail validation or that
// the device cannot read. A crash or a power loss alone never causes it.
var ErrCorrupt = errors.New("data is corrupt")

// NewCorruptionError returns an error that wraps ErrCorrupt.
func NewCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrCorrupt)
}

// ErrUndecodable reports bytes that have a valid checksum and cannot be decoded. The disk has returned what was
// written, and every replica may hold the same bytes, so it is no reason to discard the data.
var ErrUndecodable = errors.New("data has a valid checksum but cannot be decoded")

// NewDecodingError returns an error that wraps ErrUndecodable.
func NewDecodingError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrUndecodable)
}

const (
	// FrameOverhead is the size of the payload length and the checksum that
	// precede a payload.
	FrameOverhead = 8
	// MaxPayloadBytes is the size at which a block continues in a further frame. It limits no reader.
	MaxPayloadBytes = 256 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers the length too, so that zeros are not a valid frame.
func computeChecksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:4], castagnoliTable), castagnoliTable, frame[FrameOverhead:])
}

// sealFrame fills in the prefix of a frame whose payload is in position.
func sealFrame(frame []byte) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-FrameOverhead))
	binary.LittleEndian.PutUint32(frame[4:], computeChecksum(frame))
}

// AppendFrame appends a frame that holds payload to buffer.
func AppendFrame(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, make([]byte, FrameOverhead)...), payload...)
	sealFrame(buffer[start:])
	return buffer
}

// AppendMessageFrame is AppendFrame for the encoding of message, without a copy.
func AppendMessageFrame(buffer []byte, message pb.SizedMarshaler) []byte {
	start := len(buffer)
	buffer, _ = pb.AppendMessage(append(buffer, make([]byte, FrameOverhead)...), message)
	sealFrame(buffer[start:])
	return buffer
}

// AppendFrames is AppendFrame for a non-empty payload of any size, which JoinFrames restores.
func AppendFrames(buffer, payload []byte) []byte {
	for part := range slices.Chunk(payload, MaxPayloadBytes) {
		buffer = AppendFrame(buffer, part)
	}
	return buffer
}

// JoinFrames returns the concatenated payloads of frames, in their storage.
func JoinFrames(frames []byte) ([]byte, error) {
	joined, rest, err := ParseFrame(frames)
	for len(rest) > 0 {
		var payload []byte
		payload, rest, err = ParseFrame(rest)
		joined = append(joined, payload...)
	}
	return joined, err
}

// ParseFrame returns the payload of the frame at the start of data, and the
// bytes that follow the frame.
func ParseFrame(data []byte) (payload, rest []byte, err error) {
	if len(data) < FrameOverhead {
		return nil, nil, NewCorruptionError("frame has size=%d, expected at least %d", len(data), FrameOverhead)
	}
	size := FrameOverhead + int64(binary.LittleEndian.Uint32(data))
	if size > int64(len(data)) {
		return nil, nil, NewCorruptionError("frame has size=%d, expected at most %d", size, len(data))
	}
	if actual, expected := computeChecksum(data[:size]), binary.LittleEndian.Uint32(data[4:]); actual != expected {
		return nil, nil, NewCorruptionError("frame has checksum=%08x, expected %08x", actual, expected)
	}
	return data[FrameOverhead:size], data[size:], nil
}

// ReadFrame reads and verifies one frame, and returns all of its bytes in the
// storage of buffer. It reads nothing beyond the frame.
func ReadFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	frame, err := appendFromReader(buffer[:0], reader, FrameOverhead)
	if err != nil {
		return nil, err
	}
	frame, err = appendFromReader(frame, reader, int(binary.LittleEndian.Uint32(frame)))
	if err != nil {
		return nil, err
	}
	_, _, err = ParseFrame(frame)
	return frame, err
}

// appendFromReader grows buffer as the bytes arrive, because size is unverified.
func appendFromReader(buffer []byte, reader io.Reader, size int) ([]byte, error) {
	for end := len(buffer) + size; len(buffer) < end; {
		start := len(buffer)
		step := min(end-start, max(start, 1<<20))
		buffer = slices.Grow(buffer, step)[:start+step]
		if _, err := io.ReadFull(reader, buffer[start:]); err != nil {
			return nil, convertReadError(err)
		}
	}
	return buffer, nil
}

// convertReadError also reports missing bytes as corruption: every read has a known size.
func convertReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return NewCorruptionError("data is truncated")
	}
	return ConvertMediaError(err)
}

// ReadAt reads size bytes at offset into the storage of buffer.
func ReadAt(reader io.ReaderAt, buffer []byte, offset, size int64) ([]byte, error) {
	if offset < 0 || size < 0 {
		return nil, NewDecodingError("invalid range with offset=%d, size=%d", offset, size)
	}
	return appendFromReader(buffer[:0], io.NewSectionReader(reader, offset, size), int(size))
}

// AppendBlock appends a frame that holds data compressed with S2 to buffer.
func AppendBlock(buffer, data []byte) []byte {
	start, maxSize := len(buffer), FrameOverhead+s2.MaxEncodedLen(len(data))
	buffer = slices.Grow(buffer, maxSize)
	frame := buffer[start : start+maxSize]
	frame = frame[:FrameOverhead+len(s2.Encode(frame[FrameOverhead:], data))]
	sealFrame(frame)
	return buffer[:start+len(frame)]
}

// AppendUncompressedBlock is AppendBlock without the time of compression. data must not be empty.
func AppendUncompressedBlock(buffer, data []byte) []byte {
	// In S2, this tag starts a literal, and its length less one follows in 4 bytes.
	const longLiteralTag = 63 << 2
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, make([]byte, FrameOverhead)...), uint64(len(data)))
	buffer = append(binary.LittleEndian.AppendUint32(append(buffer, longLiteralTag), uint32(len(data)-1)), data...)
	sealFrame(buffer[start:])
	return buffer
}

// DecodeBlock decompresses the payload of a block into the storage of buffer.
func DecodeBlock(buffer, payload []byte) ([]byte, error) {
	data, err := s2.Decode(buffer, payload)
	if err != nil {
		return nil, NewDecodingError("decompress block: %v", err)
	}
	return data, nil
}

// DecodeBlocks decompresses the consecutive blocks in frames, one after the other, into the storage of buffer.
func DecodeBlocks(buffer, frames []byte) ([]byte, error) {
	payload, rest, err := ParseFrame(frames)
	if err != nil {
		return nil, err
	}
	data, err := DecodeBlock(buffer, payload)
	if err != nil || len(rest) == 0 {
		return data, err
	}
	following, err := DecodeBlocks(nil, rest)
	return append(data, following...), err
}
