package journal

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/cervane/cervane/internal/base/flat"
)

// ErrMalformed reports bytes that no Encoder has written.
var ErrMalformed = errors.New("journal data is malformed")

// appendUint is binary.AppendUvarint. It also takes negative values, at 10 bytes each.
func appendUint[Integer ~int | ~int32 | ~int64 | ~uint32 | ~uint64](buffer []byte, value Integer) []byte {
	return appendVarint(buffer, uint64(value))
}

// appendSigned is binary.AppendVarint.
func appendSigned(buffer []byte, value int64) []byte {
	return appendVarint(buffer, uint64(value<<1^value>>63))
}

// appendVarint has no branch on the size, which the processor cannot predict for amounts.
// It may overwrite 8 bytes of the spare capacity of buffer.
func appendVarint(buffer []byte, value uint64) []byte {
	length := len(buffer)
	if value >= 1<<56 || cap(buffer)-length < 8 {
		return binary.AppendUvarint(buffer, value)
	}
	// The product is a division by 7.
	extraByteCount := uint(bits.Len64(value|1)-1) * 37 >> 8
	// Move each group of 7 bits into a byte of its own.
	value = value&0x0fffffff | value&0x00fffffff0000000<<4
	value = value&0x00003fff00003fff | value&0x0fffc0000fffc000<<2
	value = value&0x007f007f007f007f | value&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(buffer[length:length+8], value|0x8080808080808080&(1<<(8*extraByteCount&63)-1))
	return buffer[:length+1+int(extraByteCount)]
}

// window is spare capacity of a buffer. An offset of one byte needs no bounds check, and so
// filling a window takes a third of the instructions of appending. Its user writes less than its size.
type window [256]byte

// openWindow returns buffer with enough capacity, and the window after its end.
func openWindow(buffer []byte) ([]byte, *window) {
	buffer = slices.Grow(buffer, len(window{}))
	return buffer, (*window)(buffer[len(buffer) : len(buffer)+len(window{})])
}

// closeWindow extends buffer by the first size bytes of its window.
func closeWindow(buffer []byte, size uint8) []byte { return buffer[:len(buffer)+int(size)] }

// putUint is appendUint at offset. It returns the next offset.
func (w *window) putUint(offset uint8, value uint64) uint8 {
	for ; value >= 0x80; value >>= 7 {
		w[offset] = byte(value) | 0x80
		offset++
	}
	w[offset] = byte(value)
	return offset + 1
}

func (w *window) putInt(offset uint8, value int64) uint8 { return w.putUint(offset, uint64(value)) }

func (w *window) putSigned(offset uint8, value int64) uint8 {
	return w.putUint(offset, uint64(value<<1^value>>63))
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func getDecodingError(d *flat.Decoder) error {
	if d.IsMalformed() {
		return ErrMalformed
	}
	return nil
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
