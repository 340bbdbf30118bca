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

	"github.com/cervane/cervane/internal/base/flat"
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
	flat.Decoder
	// err is nil if the batch is well formed or truncated.
	err error
}

func newFieldDecoder(fields []byte) decoder { return decoder{Decoder: flat.Decoder{Data: fields}} }

// newDecoder consumes the format byte. An empty batch has no items.
func newDecoder(batch []byte, format byte) decoder {
	d := newFieldDecoder(batch)
	if len(batch) > 0 && d.ReadUint8() != format {
		d.setError(fmt.Errorf("the batch has format=%d, expected %d", batch[0], format))
	}
	return d
}

// GetError returns why reading ended early, or nil at the end of a well-formed batch.
func (d *decoder) GetError() error {
	if d.err == nil && d.IsMalformed() {
		return errTruncated
	}
	return d.err
}

func (d *decoder) setError(err error) {
	if !d.IsMalformed() {
		d.err = err
	}
	d.MarkMalformed()
}

// readCount reads a byte that may not exceed limit.
func (d *decoder) readCount(field string, limit uint8) uint8 {
	count := d.ReadUint8()
	if count > limit {
		d.setError(fmt.Errorf("%s=%d, expected at most %d", field, count, limit))
		return 0
	}
	return count
}

func (d *decoder) readHash(hash *Hash) {
	if bytes := d.ReadFixed(swap.SecretSize); bytes != nil {
		*hash = Hash(bytes)
	}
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
