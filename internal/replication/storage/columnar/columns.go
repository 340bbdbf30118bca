package columnar

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// column identifies the symbols of one field in a section. The values are stored.
type column uint8

const (
	columnHeader column = iota
	columnRun
	columnOpaqueSize
	columnDistance
	columnLockIndex
	columnStates
	columnPosition
	columnCause
	columnIsNewSwap
	columnNumber
	columnAmount
	columnTimeout
	columnLockedAt
	columnLedgers
	columnPayer
	columnPayee
	columnPayerBalance
	columnPayerReserved
	columnPayeeBalance
	columnNettableChange
	columnTextSize
	columnPrefixSize
	columnText
	columnFlags
	columnPending
	columnSettled
	columnFree
	columnSequence
	columnAge
	columnExtraFlags
	columnPaymentCursor
	columnCount
)

// A column is stored in chunks of at most chunkBytes symbols. Each starts with one of these modes, or with
// modeHuffman plus the size of its Huffman table and codes.
const (
	modeRaw = iota
	modeRepeated
	modeHuffman

	chunkBytes = 128 << 10
	// A Huffman table costs more time and space than it saves on fewer than minHuffmanBytes symbols.
	minHuffmanBytes = 64
	// maxShortBits and the up to 7 bits of a partial byte fit a word.
	maxShortBits = 56
	wordBytes    = 8
)

// columns appends values to columns of symbols or, if isDecoding, overwrites the values with the next ones. A
// number is a symbol for its bit length, and its bits below the highest, which all columns append to mantissas.
type columns struct {
	symbols   [columnCount][]byte
	offsets   [columnCount]int
	mantissas []byte
	// bitOffset is the position in mantissas. When encoding, partialByte has the bits that follow mantissas.
	bitOffset   uint64
	partialByte uint64
	isDecoding  bool
	hasFailed   bool
}

func (c *columns) resetColumns() {
	for index := range c.symbols {
		c.symbols[index] = c.symbols[index][:0]
	}
	*c = columns{symbols: c.symbols, mantissas: c.mantissas[:0]}
}

func (c *columns) readSymbol(source column) byte {
	symbols, offset := c.symbols[source], c.offsets[source]
	if uint(offset) >= uint(len(symbols)) {
		c.hasFailed = true
		return 0
	}
	c.offsets[source]++
	return symbols[offset]
}

func (c *columns) writeSymbol(target column, symbol byte) {
	c.symbols[target] = append(c.symbols[target], symbol)
}

func (c *columns) codeByte(field column, value *byte) {
	if c.isDecoding {
		*value = c.readSymbol(field)
	} else {
		c.writeSymbol(field, *value)
	}
}

// writeBits appends the low bitCount bits of value, at most maxShortBits.
func (c *columns) writeBits(value, bitCount uint64) {
	usedCount := c.bitOffset % 8
	word := c.partialByte | value&(1<<(bitCount&63)-1)<<usedCount
	byteCount := (usedCount + bitCount) / 8
	c.mantissas = binary.LittleEndian.AppendUint64(c.mantissas, word)[:uint64(len(c.mantissas))+byteCount]
	c.partialByte, c.bitOffset = word>>(8*byteCount&63), c.bitOffset+bitCount
}

func (c *columns) readBits(bitCount uint64) uint64 {
	start := c.bitOffset / 8
	if start+wordBytes > uint64(len(c.mantissas)) {
		c.hasFailed = true
		return 0
	}
	word := binary.LittleEndian.Uint64(c.mantissas[start:]) >> (c.bitOffset % 8)
	c.bitOffset += bitCount
	return word & (1<<(bitCount&63) - 1)
}

// writeNumber leaves the symbols below firstSymbol to the caller.
func (c *columns) writeNumber(target column, value uint64, firstSymbol byte) {
	length := uint64(bits.Len64(value))
	c.writeSymbol(target, firstSymbol+byte(length))
	if length > maxShortBits {
		c.writeBits(value, 32)
		value, length = value>>32, length-32
	}
	c.writeBits(value, max(length, 1)-1)
}

// readNumber returns the number whose symbol has given its bit length.
func (c *columns) readNumber(length byte) uint64 {
	if length <= maxShortBits {
		return 1<<(length&63)>>1 | c.readBits(uint64(max(length, 1)-1))
	}
	low := c.readBits(32)
	return 1<<(length-1) | c.readBits(uint64(length-33)&31)<<32 | low
}

func (c *columns) codeNumber(field column, value *uint64) {
	if c.isDecoding {
		*value = c.readNumber(c.readSymbol(field))
	} else {
		c.writeNumber(field, *value, 0)
	}
}

// codeDifference suits a value near previous.
func (c *columns) codeDifference(field column, value *uint64, previous uint64) {
	if c.isDecoding {
		*value = previous + decodeZigzag(c.readNumber(c.readSymbol(field)))
	} else {
		c.writeNumber(field, encodeZigzag(*value-previous), 0)
	}
}

// codeGuess suits a value that either equals guess or is unrelated to it.
func (c *columns) codeGuess(field column, value *uint64, guess uint64) {
	if c.isDecoding {
		*value = guess
		if symbol := c.readSymbol(field); symbol > 0 {
			*value = c.readNumber(symbol - 1)
		}
	} else if *value == guess {
		c.writeSymbol(field, 0)
	} else {
		c.writeNumber(field, *value, 1)
	}
}

// codeBalance suits a value that often differs from previous by exactly amount.
func (c *columns) codeBalance(field column, value *uint64, previous, amount uint64) {
	const symbolAdded, symbolSubtracted, firstSymbol = 0, 1, 2
	if c.isDecoding {
		switch symbol := c.readSymbol(field); symbol {
		case symbolAdded:
			*value = previous + amount
		case symbolSubtracted:
			*value = previous - amount
		default:
			*value = previous + decodeZigzag(c.readNumber(symbol-firstSymbol))
		}
		return
	}
	switch difference := *value - previous; difference {
	case amount:
		c.writeSymbol(field, symbolAdded)
	case -amount:
		c.writeSymbol(field, symbolSubtracted)
	default:
		c.writeNumber(field, encodeZigzag(difference), firstSymbol)
	}
}

// appendColumns appends the stored form: each column's size and chunks, and then the mantissas.
func (c *columns) appendColumns(buffer []byte, scratch *huff0.Scratch) []byte {
	for _, symbols := range &c.symbols {
		buffer = binary.AppendUvarint(buffer, uint64(len(symbols)))
		for chunk := range slices.Chunk(symbols, chunkBytes) {
			buffer = appendChunk(buffer, chunk, scratch)
		}
	}
	// The last word lets readBits load a whole one at any offset.
	return binary.LittleEndian.AppendUint64(append(buffer, c.mantissas...), c.partialByte)
}

func appendChunk(buffer, chunk []byte, scratch *huff0.Scratch) []byte {
	if bytes.Count(chunk, chunk[:1]) == len(chunk) {
		return append(buffer, modeRepeated, chunk[0])
	}
	if len(chunk) >= minHuffmanBytes {
		scratch.Reuse = huff0.ReusePolicyNone
		// An error means that the codes would be no shorter.
		if compressed, _, err := huff0.Compress4X(chunk, scratch); err == nil {
			return append(binary.AppendUvarint(buffer, modeHuffman+uint64(len(compressed))), compressed...)
		}
	}
	return append(append(buffer, modeRaw), chunk...)
}

// loadColumns prepares the decoding of what appendColumns has stored.
func (c *columns) loadColumns(stored []byte, scratch *huff0.Scratch) {
	var size uint64
	offset := 0
	c.isDecoding, c.hasFailed = true, true
	for index := range c.symbols {
		size, offset = parseUint(stored, offset)
		// Each chunk takes at least two bytes.
		if offset == failedOffset || size > uint64(len(stored)-offset)/2*chunkBytes {
			return
		}
		c.symbols[index] = slices.Grow(c.symbols[index], int(size))[:size]
		for chunk := range slices.Chunk(c.symbols[index], chunkBytes) {
			offset = parseChunk(stored, offset, chunk, scratch)
		}
	}
	if offset != failedOffset {
		c.mantissas, c.hasFailed = append(c.mantissas, stored[offset:]...), false
	}
}

// parseChunk fills chunk, and returns the offset that follows it in stored, or failedOffset.
func parseChunk(stored []byte, offset int, chunk []byte, scratch *huff0.Scratch) (end int) {
	var content []byte
	switch mode, offset := parseUint(stored, offset); mode {
	case modeRaw:
		content, end = parseBytes(stored, offset, uint64(len(chunk)))
		copy(chunk, content)
	case modeRepeated:
		chunk[0], end = parseByte(stored, offset)
		for filled := 1; filled < len(chunk); filled *= 2 {
			copy(chunk[filled:], chunk[:filled])
		}
	default:
		content, end = parseBytes(stored, offset, mode-modeHuffman)
		_, codes, err := huff0.ReadTable(content, scratch)
		if err == nil {
			_, err = scratch.Decoder().Decompress4X(chunk[:0:len(chunk)], codes)
		}
		if err != nil {
			return failedOffset
		}
	}
	return end
}
