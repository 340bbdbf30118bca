package columnar

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/cervane/cervane/internal/base/flat"
)

// This file and message_layouts.go compress the flat messages between nodes: the requests of a log entry, and a
// shard's outcomes. Such a block stands alone. It is its size, a checksum, and then the columns, the raw bytes and the
// opaque bytes, each after its size.
//
// Every function codes any input without loss, and advances alike in both directions. A layout that does not match the
// input therefore only costs space, and the encoder has no failing path.

const (
	// MaxMessageBytes is the greatest size of the data of one block.
	MaxMessageBytes = 1 << 30
	// slackBytes follow the decoded data, so that a malformed varint is found after it is written.
	slackBytes = binary.MaxVarintLen64
	// maxPooledBytes keeps one large block from retaining its buffers.
	maxPooledBytes = 16 << 20
	// symbolRawByte stands for a byte that starts no shortest varint.
	symbolRawByte = 255
)

// messageCodec reads data at offset and writes the columns, or the reverse if it is decoding.
type messageCodec struct {
	columns
	data []byte
	// size is that of the decoded data.
	offset, size int
	// raw holds hashes, and opaque what S2 compresses. Decoding consumes them.
	raw, opaque []byte
	predictions
	names, obligationIDs dictionary
	scratch              huff0.Scratch
	buffer               []byte
}

var (
	messageEncoders = sync.Pool{New: func() any { return new(messageCodec) }}
	messageDecoders = sync.Pool{New: func() any { return new(messageCodec) }}
)

func (c *messageCodec) beginBlock(data []byte, size int) {
	c.resetColumns()
	c.data, c.offset, c.size, c.predictions = data, 0, size, predictions{}
	c.names.resetDictionary(columnNameIndex, columnNameSize)
	c.obligationIDs.resetDictionary(columnIDIndex, columnIDSize)
}

func (c *messageCodec) releaseTo(pool *sync.Pool) {
	if c.size <= maxPooledBytes {
		c.beginBlock(nil, 0)
		pool.Put(c)
	}
}

// AppendMessageBlock appends the compressed form of data, which has at most MaxMessageBytes, to buffer.
func AppendMessageBlock(buffer, data []byte, layout Layout) []byte {
	c := messageEncoders.Get().(*messageCodec)
	c.beginBlock(data, len(data))
	c.raw, c.opaque = c.raw[:0], c.opaque[:0]
	layout(c, c.size)
	buffer = binary.AppendUvarint(buffer, uint64(len(data)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(data, castagnoliTable))
	c.buffer = c.appendColumns(c.buffer[:0], &c.scratch)
	buffer = appendString(appendString(buffer, c.buffer), c.raw)
	c.buffer = s2.Encode(c.buffer[:cap(c.buffer)], c.opaque)
	buffer = append(buffer, c.buffer...)
	c.releaseTo(&messageEncoders)
	return buffer
}

// GetMessageSize returns the size of the data in a result of AppendMessageBlock, or 0 if block is malformed.
func GetMessageSize(block []byte) int {
	if size, _ := parseUint(block, 0); size <= MaxMessageBytes {
		return int(size)
	}
	return 0
}

// DecodeMessageBlock appends to buffer the data that AppendMessageBlock has compressed with layout.
func DecodeMessageBlock(buffer, block []byte, layout Layout) ([]byte, error) {
	size, offset := parseUint(block, 0)
	checksum, offset := parseBytes(block, offset, crc32.Size)
	stored, offset := parseString(block, offset)
	raw, offset := parseString(block, offset)
	if offset == failedOffset || size > MaxMessageBytes {
		return nil, ErrMalformed
	}
	if opaqueSize, err := s2.DecodedLen(block[offset:]); err != nil || uint64(opaqueSize) > size {
		return nil, ErrMalformed
	}
	c := messageDecoders.Get().(*messageCodec)
	defer c.releaseTo(&messageDecoders)
	start := len(buffer)
	buffer = slices.Grow(buffer, int(size)+slackBytes)
	c.beginBlock(buffer[start:start+int(size)+slackBytes], int(size))
	opaque, err := s2.Decode(c.buffer[:cap(c.buffer)], block[offset:])
	if err != nil {
		return nil, ErrMalformed
	}
	c.buffer, c.raw, c.opaque = opaque, raw, opaque
	c.loadColumns(stored, &c.scratch)
	layout(c, c.size)
	c.raw = nil
	if c.hasFailed || c.offset != c.size ||
		crc32.Checksum(c.data[:c.size], castagnoliTable) != binary.LittleEndian.Uint32(checksum) {
		return nil, ErrMalformed
	}
	return buffer[:start+c.size], nil
}

// hasMore reports whether a byte before end is uncoded.
func (c *messageCodec) hasMore(end int) bool { return c.offset < end && !c.hasFailed }

// getEnd returns the offset that is size bytes ahead, or the end of the data.
func (c *messageCodec) getEnd(size uint64) int {
	return c.offset + int(min(size, uint64(max(c.size-c.offset, 0))))
}

func (c *messageCodec) codeSymbol(field column) (value byte) {
	if c.offset >= c.size {
		return 0
	}
	if c.isDecoding {
		value = c.readSymbol(field)
		c.data[c.offset] = value
	} else {
		value = c.data[c.offset]
		c.writeSymbol(field, value)
	}
	c.offset++
	return value
}

// codeBytes codes the data up to end as part of store, which is raw or opaque.
func (c *messageCodec) codeBytes(store *[]byte, end int) {
	switch size := end - c.offset; {
	case size <= 0:
		return
	case !c.isDecoding:
		*store = append(*store, c.data[c.offset:end]...)
	case size > len(*store):
		c.hasFailed = true
	default:
		copy(c.data[c.offset:end], *store)
		*store = (*store)[size:]
	}
	c.offset = end
}

// codeVarint codes a varint as its difference from base. A value that equals guess takes one symbol.
// With isNear, the difference may be negative.
func (c *messageCodec) codeVarint(field column, base, guess uint64, isNear bool) uint64 {
	if c.offset >= c.size {
		return 0
	}
	if c.isDecoding {
		return c.decodeVarint(field, base, guess, isNear)
	}
	value, end := parseUint(c.data, c.offset)
	switch {
	case end == failedOffset:
		c.writeSymbol(field, symbolRawByte)
		c.codeBytes(&c.raw, c.offset+1)
		return 0
	case value == guess:
		c.writeSymbol(field, 0)
	case isNear:
		c.writeNumber(field, encodeZigzag(value-base), 1)
	default:
		c.writeNumber(field, value, 1)
	}
	c.offset = end
	return value
}

func (c *messageCodec) decodeVarint(field column, base, guess uint64, isNear bool) uint64 {
	value := guess
	if symbol := c.readSymbol(field); symbol == symbolRawByte {
		c.codeBytes(&c.raw, c.offset+1)
		return 0
	} else if symbol > 0 {
		if value = c.readNumber(symbol - 1); isNear {
			value = base + decodeZigzag(value)
		}
	}
	c.offset += binary.PutUvarint(c.data[c.offset:], value)
	return value
}

// codeUint codes a varint that equals guess or is unrelated to it.
func (c *messageCodec) codeUint(field column, guess uint64) uint64 {
	return c.codeVarint(field, 0, guess, false)
}

// codeNearUint codes a varint that is close to *previous, and stores it there.
func (c *messageCodec) codeNearUint(field column, previous *uint64) {
	*previous = c.codeVarint(field, *previous, *previous, true)
}

// codeSize codes the size of a byte string, and returns the offset of its end.
func (c *messageCodec) codeSize(field column) (end int) { return c.getEnd(c.codeUint(field, 0)) }

// codeRepetition codes whether earlier, which precedes the offset, is repeated there, and then skips it.
func (c *messageCodec) codeRepetition(field column, earlier []byte) (isRepeated bool) {
	end := c.offset + len(earlier)
	if len(earlier) == 0 || end > c.size {
		return false
	}
	if c.isDecoding {
		if isRepeated = c.readSymbol(field) != 0; isRepeated {
			copy(c.data[c.offset:end], earlier)
		}
	} else {
		isRepeated = string(c.data[c.offset:end]) == string(earlier)
		c.writeSymbol(field, flat.SelectFlag(isRepeated, 1))
	}
	if isRepeated {
		c.offset = end
	}
	return isRepeated
}

// codeText codes a byte for the size and that many bytes, as the size of the prefix that they share with *previous,
// and the rest. It uses the three columns from sizeField on, and stores the bytes in *previous.
func (c *messageCodec) codeText(sizeField column, previous *[]byte) {
	end := c.getEnd(uint64(c.codeSymbol(sizeField)))
	text, prefixField, textField := c.data[c.offset:end], sizeField+1, sizeField+2
	if c.isDecoding {
		prefixSize := int(c.readSymbol(prefixField))
		rest := c.symbols[textField][c.offsets[textField]:]
		if prefixSize > min(len(text), len(*previous)) || len(text)-prefixSize > len(rest) {
			c.hasFailed = true
			return
		}
		copy(text, (*previous)[:prefixSize])
		c.offsets[textField] += copy(text[prefixSize:], rest)
	} else {
		prefixSize := getPrefixSize(text, *previous)
		c.writeSymbol(prefixField, byte(prefixSize))
		c.symbols[textField] = append(c.symbols[textField], text[prefixSize:]...)
	}
	*previous, c.offset = text, end
}
