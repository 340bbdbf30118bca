// Package wire defines the flat encodings of the messages that every cycle
// needs: submissions, swap commands, their results, notices
// and outcomes. It performs no I/O.
//
// A batch is a header and a sequence of items. Encoding appends to the caller's
// buffer, and decoding fills the caller's item, so neither allocates. The strings
// and byte slices of a decoded item alias the batch.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// The first byte of a batch is its format. No protobuf message begins with a
// byte below 8. The registry uses 0, and 2 is left to a ledger's postings.
const (
	formatCommands    = 1
	formatResults     = 3
	formatNotices     = 4
	formatSubmissions = 5
	formatOutcomes    = 6
)

// MaxLedgers is the greatest ledger number that a batch can name.
const MaxLedgers = 64

// Hash is a secret or a hashlock.
type Hash = [swap.SecretSize]byte

var errTruncated = errors.New("the batch ends within an item")

// decoder consumes the fields of a batch. After an error, each field reads as zero.
type decoder struct {
	data   []byte
	offset int
	err    error
}

// newDecoder consumes the format byte. An empty batch has no items.
func newDecoder(batch []byte, format byte) decoder {
	d := decoder{data: batch}
	if len(batch) > 0 && d.readByte() != format {
		d.setError(fmt.Errorf("the batch has format=%d, expected %d", batch[0], format))
	}
	return d
}

// GetError returns why reading ended early, or nil at the end of a well-formed batch.
func (d *decoder) GetError() error { return d.err }

func (d *decoder) hasItem() bool { return d.offset < len(d.data) }

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.err = err
	}
	d.offset = len(d.data)
}

func (d *decoder) readByte() byte {
	if d.offset >= len(d.data) {
		d.setError(errTruncated)
		return 0
	}
	d.offset++
	return d.data[d.offset-1]
}

// readCount reads a byte that may not exceed limit.
func (d *decoder) readCount(field string, limit uint8) uint8 {
	count := d.readByte()
	if count > limit {
		d.setError(fmt.Errorf("%s=%d, expected at most %d", field, count, limit))
		return 0
	}
	return count
}

func (d *decoder) readUint() uint64 {
	var value uint64
	for offset, shift := d.offset, uint(0); offset < len(d.data) && shift < 64; offset, shift = offset+1, shift+7 {
		digit := d.data[offset]
		if value |= uint64(digit&0x7f) << shift; digit < 0x80 {
			d.offset = offset + 1
			return value
		}
	}
	d.setError(errTruncated)
	return 0
}

func (d *decoder) readInt() int64 { return int64(d.readUint()) }

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.data)-d.offset) {
		d.setError(errTruncated)
		return nil
	}
	start := d.offset
	d.offset += int(size)
	return d.data[start:d.offset:d.offset]
}

func (d *decoder) readHash(hash *Hash) {
	if bytes := d.readFixed(swap.SecretSize); bytes != nil {
		*hash = Hash(bytes)
	}
}

func (d *decoder) readBytes() []byte {
	if start := d.offset + 1; start <= len(d.data) {
		if size := int(d.data[start-1]); size < 0x80 && start+size <= len(d.data) {
			d.offset = start + size
			return d.data[start:d.offset:d.offset]
		}
	}
	return d.readFixed(d.readUint())
}

func (d *decoder) readString() string {
	bytes := d.readBytes()
	return unsafe.String(unsafe.SliceData(bytes), len(bytes))
}

// startBatch appends format if batch is empty.
func startBatch(batch []byte, format byte) []byte {
	if len(batch) == 0 {
		return append(batch, format)
	}
	return batch
}

// appendInt takes 10 bytes for a negative value, which no valid item has.
func appendInt(buffer []byte, value int64) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendBytes[Bytes ~string | ~[]byte](buffer []byte, value Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
