package columnar

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// stageSize is the number of symbols of each column, and of numbers, that fit between two calls of flushStage.
	stageSize = 4096
	// stagePaddingBytes put the stages of the columns into different sets of the processor's cache.
	stagePaddingBytes = 64
	// columnSlotCount is the power of two from columnCount on, with which an index needs no bounds check.
	columnSlotCount = 32
	_               = columnSlotCount - columnCount
)

// columnWriter collects the columns of a section. It writes to arrays of a fixed size first, which takes a third of the
// instructions of appending to slices, and lets its methods be inlined.
type columnWriter struct {
	symbols   [columnCount][]byte
	mantissas []byte
	// partialByte has the partialBitCount bits that follow mantissas.
	partialByte, partialBitCount uint64

	stagedCounts  [columnSlotCount]uint32
	numberCount   uint32
	stagedSymbols [columnSlotCount][stageSize + stagePaddingBytes]byte
	stagedNumbers [stageSize]uint64
}

func (w *columnWriter) writeSymbol(target column, symbol byte) {
	target %= columnSlotCount
	w.stagedSymbols[target][w.stagedCounts[target]%stageSize] = symbol
	w.stagedCounts[target]++
}

// writeMantissa writes the bits of value below its highest.
func (w *columnWriter) writeMantissa(value uint64) {
	w.stagedNumbers[w.numberCount%stageSize] = value
	w.numberCount++
}

func (w *columnWriter) writeNumber(target column, value uint64) {
	w.writeSymbol(target, byte(bits.Len64(value)))
	w.writeMantissa(value)
}

// writeDifference suits a value near previous.
func (w *columnWriter) writeDifference(target column, value, previous uint64) {
	w.writeNumber(target, encodeZigzag(value-previous))
}

// writeGuess writes symbol 0 if isGuessed, and otherwise value.
func (w *columnWriter) writeGuess(target column, value uint64, isGuessed bool) {
	symbol := 1 + bits.Len64(value)
	if isGuessed {
		symbol, value = 0, 0
	}
	w.writeSymbol(target, byte(symbol))
	w.writeMantissa(value)
}

// writeBalance suits a difference that is often exactly amount, or its negation.
func (w *columnWriter) writeBalance(target column, difference, amount uint64) {
	value := encodeZigzag(difference)
	symbol := firstBalanceSymbol + bits.Len64(value)
	if difference == -amount {
		symbol, value = symbolSubtracted, 0
	}
	if difference == amount {
		symbol, value = symbolAdded, 0
	}
	w.writeSymbol(target, byte(symbol))
	w.writeMantissa(value)
}

// writeText writes the size of the prefix that text shares with previous to prefixField, and the rest to the next column.
func (w *columnWriter) writeText(prefixField column, data []byte, text, previous span) (prefixSize int) {
	prefixSize = getPrefixSize(data, text, previous)
	w.writeSymbol(prefixField, byte(prefixSize))
	target, restSize := (prefixField+1)%columnSlotCount, text.size-prefixSize
	if int(w.stagedCounts[target])+restSize >= stageSize {
		w.flushColumn(target)
	}
	stage := w.stagedSymbols[target][w.stagedCounts[target]%stageSize:]
	w.stagedCounts[target] += uint32(restSize)
	*(*wordPair)(stage) = *getPair(data, text.start+prefixSize)
	if restSize > pairBytes {
		copy(stage, data[text.start+prefixSize:text.start+text.size])
	}
	return prefixSize
}

func (w *columnWriter) flushColumn(target column) {
	w.symbols[target] = append(w.symbols[target], w.stagedSymbols[target][:stageSize:stageSize][:w.stagedCounts[target]]...)
	w.stagedCounts[target] = 0
}

// flushStage panics if the stage has overflowed.
func (w *columnWriter) flushStage() {
	for target := range columnCount {
		if w.stagedCounts[target] > 0 {
			w.flushColumn(target)
		}
	}
	numbers := w.stagedNumbers[:w.numberCount]
	w.mantissas, w.numberCount = slices.Grow(w.mantissas, wordBytes*(len(numbers)+1)), 0
	w.packMantissas(numbers)
}

// packMantissas requires the capacity for a word more than numbers have.
func (w *columnWriter) packMantissas(numbers []uint64) {
	output, size := w.mantissas[:cap(w.mantissas)], uint64(len(w.mantissas))
	word, bitCount := w.partialByte, w.partialBitCount
	for _, value := range numbers {
		if value >= 1<<maxShortBits {
			binary.LittleEndian.PutUint64(output[size:], word|uint64(uint32(value))<<(bitCount&63))
			word, size, value = uint64(uint32(value))>>((32-bitCount)&63), size+4, value>>32
		}
		highestIndex := uint64(bits.Len64(value|1) - 1)
		word |= value &^ (1 << (highestIndex & 63)) << (bitCount & 63)
		bitCount += highestIndex
		binary.LittleEndian.PutUint64(output[size:size+wordBytes:size+wordBytes], word)
		word, size, bitCount = word>>(bitCount&56), size+bitCount/8, bitCount%8
	}
	w.mantissas, w.partialByte, w.partialBitCount = output[:size], word, bitCount
}

// takeColumns appends the stored form, which is each column's size and chunks and then the mantissas, and empties w.
func (w *columnWriter) takeColumns(buffer []byte, huffman *huffmanEncoder) []byte {
	w.flushStage()
	for index, symbols := range &w.symbols {
		buffer = binary.AppendUvarint(buffer, uint64(len(symbols)))
		for chunk := range slices.Chunk(symbols, chunkBytes) {
			buffer = appendChunk(buffer, chunk, huffman)
		}
		w.symbols[index] = symbols[:0]
	}
	// The last word lets readBits load a whole one at any offset.
	buffer = binary.LittleEndian.AppendUint64(append(buffer, w.mantissas...), w.partialByte)
	w.mantissas, w.partialByte, w.partialBitCount = w.mantissas[:0], 0, 0
	return buffer
}

func appendChunk(buffer, chunk []byte, huffman *huffmanEncoder) []byte {
	if bytes.Equal(chunk[1:], chunk[:len(chunk)-1]) {
		return append(buffer, modeRepeated, chunk[0])
	}
	if len(chunk) >= minHuffmanBytes {
		if compressed := huffman.compressChunk(chunk); compressed != nil {
			return append(binary.AppendUvarint(buffer, modeHuffman+uint64(len(compressed))), compressed...)
		}
	}
	return append(append(buffer, modeRaw), chunk...)
}
