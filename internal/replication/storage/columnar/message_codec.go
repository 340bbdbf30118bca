package columnar

import (
	"crypto/sha256"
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
	// The encoder empties its stage after maxStagedBytes of data. A byte adds at most one number, and one symbol to a
	// column, and few symbols take no byte.
	maxStagedBytes = stageSize - 64
	// maxPooledBytes keeps one large block from retaining its buffers.
	maxPooledBytes = 16 << 20
	// symbolRawByte stands for a byte that starts no shortest varint.
	symbolRawByte = 255
)

// messageCodec reads data at offset and writes the columns, or the reverse if it is decoding.
type messageCodec struct {
	isDecoding bool
	// data has slackBytes after size.
	data         []byte
	offset, size int
	// limit is the offset from which isAtEnd has more to do than a comparison.
	limit int
	// raw holds hashes, and opaque what S2 compresses. Decoding consumes them.
	raw, opaque []byte
	predictions
	columnReader
	buffer               []byte
	names, obligationIDs dictionary
	scratch              huff0.Scratch
	huffman              huffmanEncoder
	columnWriter
}

var (
	messageEncoders = sync.Pool{New: func() any { return new(messageCodec) }}
	messageDecoders = sync.Pool{New: func() any { return &messageCodec{isDecoding: true} }}
)

func (c *messageCodec) beginBlock(data []byte, size int) {
	c.resetColumns()
	c.data, c.offset, c.size, c.limit, c.predictions = data, 0, size, 0, predictions{}
	c.names.resetDictionary(columnNameIndex, columnNameSize)
	c.obligationIDs.resetDictionary(columnIDIndex, columnIDSize)
}

func (c *messageCodec) releaseTo(pool *sync.Pool) {
	if c.size <= maxPooledBytes {
		c.beginBlock(nil, 0)
		pool.Put(c)
	}
}

// AppendMessageBlock appends the compressed form of data, which has at most MaxMessageBytes, to buffer. It reads
// the spare capacity of data.
func AppendMessageBlock(buffer, data []byte, layout Layout) []byte {
	c := messageEncoders.Get().(*messageCodec)
	c.beginBlock(slices.Grow(data, slackBytes)[:len(data)+slackBytes], len(data))
	c.raw, c.opaque = c.raw[:0], c.opaque[:0]
	layout(c, c.size)
	buffer = binary.AppendUvarint(buffer, uint64(len(data)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(data, castagnoliTable))
	c.buffer = c.takeColumns(c.buffer[:0], &c.huffman)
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
	if !c.hasFailed {
		layout(c, c.size)
	}
	c.raw = nil
	if c.hasFailed || c.offset != c.size ||
		crc32.Checksum(c.data[:c.size], castagnoliTable) != binary.LittleEndian.Uint32(checksum) {
		return nil, ErrMalformed
	}
	return buffer[:start+c.size], nil
}

// hasMore reports whether a byte before end is uncoded.
func (c *messageCodec) hasMore(end int) bool { return c.offset < end && !c.hasFailed }

// isAtEnd reports whether all data is coded. Each primitive that writes symbols starts with it.
func (c *messageCodec) isAtEnd() bool { return c.offset >= c.limit && c.advanceLimit() }

func (c *messageCodec) advanceLimit() (isAtEnd bool) {
	if c.limit = c.size; !c.isDecoding && c.offset < c.size {
		c.flushStage()
		c.limit = min(c.offset+maxStagedBytes, c.size)
	}
	return c.offset >= c.size
}

// getEnd returns the offset that is size bytes ahead, or the end of the data.
func (c *messageCodec) getEnd(size uint64) int {
	return c.offset + int(min(size, uint64(max(c.size-c.offset, 0))))
}

func (c *messageCodec) codeSymbol(field column) (value byte) {
	if c.isAtEnd() {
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

// codeSymbols is codeSymbol for count bytes.
func (c *messageCodec) codeSymbols(field column, count byte) {
	field %= columnSlotCount
	switch offset := c.offsets[field]; {
	case count > pairBytes || c.offset+int(count) > c.limit || c.isDecoding && offset+int(count) > len(c.columnReader.symbols[field]):
		for range count {
			c.codeSymbol(field)
		}
		return
	case c.isDecoding:
		*getPair(c.data, c.offset) = *getPair(c.columnReader.symbols[field], offset)
		c.offsets[field] += int(count)
	default:
		*(*wordPair)(c.stagedSymbols[field][c.stagedCounts[field]%stageSize:]) = *getPair(c.data, c.offset)
		c.stagedCounts[field] += uint32(count)
	}
	c.offset += int(count)
}

// codeHash is codeBytes for a SHA-256 in raw.
func (c *messageCodec) codeHash() {
	switch size := len(c.raw); {
	case c.offset+sha256.Size > c.size || c.isDecoding && size < sha256.Size || !c.isDecoding && cap(c.raw)-size < sha256.Size:
		c.codeBytes(&c.raw, c.getEnd(sha256.Size))
		return
	case c.isDecoding:
		copyHash((*hash)(c.data[c.offset:]), (*hash)(c.raw))
		c.raw = c.raw[sha256.Size:]
	default:
		c.raw = c.raw[:size+sha256.Size]
		copyHash((*hash)(c.raw[size:]), (*hash)(c.data[c.offset:]))
	}
	c.offset += sha256.Size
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

// codeVarint codes a varint that takes one symbol if it equals guess. With isNear, another is coded as its difference.
func (c *messageCodec) codeVarint(field column, guess uint64, isNear bool) uint64 {
	if c.isAtEnd() {
		return 0
	}
	word := (*[wordBytes]byte)(c.data[c.offset : c.offset+wordBytes])
	if !c.isDecoding {
		value, lastIndex := decodeVarint(binary.LittleEndian.Uint64(word[:]))
		end := c.offset + lastIndex + 1
		if value < minVarints[lastIndex] || end > c.size {
			if value, end = parseUint(c.data[:c.size], c.offset); end == failedOffset {
				c.writeSymbol(field, symbolRawByte)
				c.codeBytes(&c.raw, c.offset+1)
				return 0
			}
		}
		number := value
		if isNear {
			number = encodeZigzag(value - guess)
		}
		c.offset = end
		c.writeGuess(field, number, value == guess)
		return value
	}
	value := guess
	if symbol := c.readSymbol(field); symbol == symbolRawByte {
		c.codeBytes(&c.raw, c.offset+1)
		return 0
	} else if symbol > 0 {
		if value = c.readMantissa(symbol - 1); isNear {
			value = guess + decodeZigzag(value)
		}
	}
	if value >= 1<<maxShortBits {
		c.offset += binary.PutUvarint(c.data[c.offset:], value)
		return value
	}
	encoded, lastIndex := encodeVarint(value)
	binary.LittleEndian.PutUint64(word[:], encoded)
	c.offset += lastIndex + 1
	return value
}

// codeUint codes a varint that equals guess or is unrelated to it.
func (c *messageCodec) codeUint(field column, guess uint64) uint64 {
	return c.codeVarint(field, guess, false)
}

// codeNearUint codes a varint that is close to *previous, and stores it there.
func (c *messageCodec) codeNearUint(field column, previous *uint64) {
	*previous = c.codeVarint(field, *previous, true)
}

// codeSize codes the size of a byte string, and returns the offset of its end.
func (c *messageCodec) codeSize(field column) (end int) { return c.getEnd(c.codeUint(field, 0)) }

// copyEarlier copies earlier, which precedes the offset, to the offset. It may overwrite a wordPair after the copy.
func (c *messageCodec) copyEarlier(earlier span) {
	for index := 0; ; index += pairBytes {
		*getPair(c.data, c.offset+index) = *getPair(c.data, earlier.start+index)
		if index+pairBytes >= earlier.size {
			return
		}
	}
}

// codeRepetition codes whether earlier, which precedes the offset, is repeated there, and then skips it.
func (c *messageCodec) codeRepetition(field column, earlier span) (isRepeated bool) {
	if earlier.size == 0 || c.offset+earlier.size > c.size || c.isAtEnd() {
		return false
	}
	if c.isDecoding {
		if isRepeated = c.readSymbol(field) != 0; isRepeated {
			c.copyEarlier(earlier)
		}
	} else {
		isRepeated = getPrefixSize(c.data, span{start: c.offset, size: earlier.size}, earlier) == earlier.size
		c.writeSymbol(field, flat.SelectFlag(isRepeated, 1))
	}
	if isRepeated {
		c.offset += earlier.size
	}
	return isRepeated
}

// getSpanSince returns the data from start to the offset.
func (c *messageCodec) getSpanSince(start int) span {
	return span{start: start, size: c.offset - start}
}

// codeText codes a byte for the size and that many bytes, as the size of the prefix that they share with *previous,
// and the rest. It uses the three columns from sizeField on, and stores the bytes' location in *previous.
func (c *messageCodec) codeText(sizeField column, previous *span) {
	end := c.getEnd(uint64(c.codeSymbol(sizeField)))
	text := span{start: c.offset, size: end - c.offset}
	if c.isDecoding {
		prefixSize, textField := int(c.readSymbol(sizeField+1)), (sizeField+2)%columnSlotCount
		symbols, start, restSize := c.columnReader.symbols[textField], c.offsets[textField], text.size-prefixSize
		if prefixSize > min(text.size, previous.size) || start+restSize > len(symbols) {
			c.hasFailed = true
			return
		}
		c.copyEarlier(span{start: previous.start, size: prefixSize})
		c.offsets[textField] += restSize
		*getPair(c.data, c.offset+prefixSize) = *getPair(symbols, start)
		if restSize > pairBytes {
			copy(c.data[c.offset+prefixSize:end], symbols[start:])
		}
	} else {
		c.writeText(sizeField+1, c.data, text, *previous)
	}
	*previous, c.offset = text, end
}
