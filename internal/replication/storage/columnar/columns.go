package columnar

import (
	"encoding/binary"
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
)

// The symbols of a balance. A number from firstBalanceSymbol on is the difference.
const (
	symbolAdded = iota
	symbolSubtracted
	firstBalanceSymbol
)

// columnReader returns the values that a columnWriter has taken. A number is a symbol for its bit length, and its bits
// below the highest, which all columns share in mantissas. Each column has the capacity for a further wordPair.
type columnReader struct {
	symbols   [columnSlotCount][]byte
	offsets   [columnSlotCount]int
	mantissas []byte
	// bitOffset is the position in mantissas.
	bitOffset uint64
	hasFailed bool
}

func (c *columnReader) resetColumns() {
	for index := range c.symbols {
		c.symbols[index] = c.symbols[index][:0]
	}
	*c = columnReader{symbols: c.symbols, mantissas: c.mantissas[:0]}
}

func (c *columnReader) readSymbol(source column) byte {
	source %= columnSlotCount
	symbols, offset := c.symbols[source], c.offsets[source]
	if uint(offset) >= uint(len(symbols)) {
		c.hasFailed = true
		return 0
	}
	c.offsets[source]++
	return symbols[offset]
}

func (c *columnReader) readBits(bitCount uint64) uint64 {
	start := c.bitOffset / 8
	if start+wordBytes > uint64(len(c.mantissas)) {
		c.hasFailed = true
		return 0
	}
	word := binary.LittleEndian.Uint64(c.mantissas[start:start+wordBytes]) >> (c.bitOffset % 8)
	c.bitOffset += bitCount
	return word & (1<<(bitCount&63) - 1)
}

// readMantissa returns the number whose symbol has given its bit length.
func (c *columnReader) readMantissa(length byte) uint64 {
	if length <= maxShortBits {
		return 1<<(length&63)>>1 | c.readBits(max(uint64(length), 1)-1)
	}
	low := c.readBits(32)
	return 1<<(length-1) | c.readBits(uint64(length-33)&31)<<32 | low
}

func (c *columnReader) readNumber(source column) uint64 { return c.readMantissa(c.readSymbol(source)) }

func (c *columnReader) readDifference(source column, previous uint64) uint64 {
	return previous + decodeZigzag(c.readNumber(source))
}

func (c *columnReader) readGuess(source column, guess uint64) uint64 {
	if symbol := c.readSymbol(source); symbol > 0 {
		return c.readMantissa(symbol - 1)
	}
	return guess
}

func (c *columnReader) readBalance(source column, previous, amount uint64) uint64 {
	switch symbol := c.readSymbol(source); symbol {
	case symbolAdded:
		return previous + amount
	case symbolSubtracted:
		return previous - amount
	default:
		return previous + decodeZigzag(c.readMantissa(symbol-firstBalanceSymbol))
	}
}

// loadColumns prepares the decoding of what takeColumns has stored.
func (c *columnReader) loadColumns(stored []byte, scratch *huff0.Scratch) {
	var size uint64
	offset := 0
	c.hasFailed = true
	for index := range columnCount {
		size, offset = parseUint(stored, offset)
		// Each chunk takes at least two bytes.
		if offset == failedOffset || size > uint64(len(stored)-offset)/2*chunkBytes {
			return
		}
		c.symbols[index] = slices.Grow(c.symbols[index], int(size)+pairBytes)[:size]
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
