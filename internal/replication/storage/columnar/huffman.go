package columnar

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// These values are those of the Huffman-coded literals of RFC 8878, section 4.2.
const (
	maxCodeBits = 11
	// A table whose last symbol is at most maxDirectSymbol can list its weights in 4 bits each, after directTableFlag.
	maxDirectSymbol, directTableFlag = 128, 128
	streamCount                      = 4
)

// huffmanEncoder writes what huff0.Compress4X does, in half the time. A column has few distinct symbols and long runs,
// for which that function's single histogram waits for its own stores, and compressing the table takes a third of the time.
type huffmanEncoder struct {
	// histograms are zero between calls. None counts more than a quarter of chunkBytes, and 3 symbols.
	histograms [4][256]uint16
	// leaves has a count and then a byte for the symbol, for each symbol of the chunk.
	leaves  []uint32
	lengths [256]uint8
	codes   [256]uint16
	output  []byte
	scratch huff0.Scratch
}

// compressChunk returns the table and the codes of chunk, or nil if they would be no shorter. chunk must have
// minHuffmanBytes and two distinct symbols. The result is valid until the next call.
func (h *huffmanEncoder) compressChunk(chunk []byte) []byte {
	h.countSymbols(chunk)
	lastSymbol := int(byte(h.leaves[len(h.leaves)-1]))
	if lastSymbol > maxDirectSymbol {
		h.scratch.Reuse = huff0.ReusePolicyNone
		// An error means that the codes would be no shorter.
		compressed, _, _ := huff0.Compress4X(chunk, &h.scratch)
		return compressed
	}
	slices.Sort(h.leaves)
	clear(h.lengths[:])
	maxLength := h.assignLengths(1)
	for minCount := uint32(2 + len(chunk)>>maxCodeBits); maxLength > maxCodeBits; minCount *= 2 {
		maxLength = h.assignLengths(minCount)
	}
	h.assignCodes(lastSymbol, maxLength)
	// A symbol takes less than 2 bytes, and the rest covers the table and the word that follows each stream.
	h.output = slices.Grow(h.output[:0], 2*len(chunk)+maxDirectSymbol)
	output := h.appendTable(h.output, lastSymbol, maxLength)
	sizesOffset, segmentSize := len(output), (len(chunk)+streamCount-1)/streamCount
	output = output[:sizesOffset+2*(streamCount-1)]
	for index := range streamCount {
		start := len(output)
		output = h.appendStream(output, chunk[index*segmentSize:min((index+1)*segmentSize, len(chunk))])
		if index < streamCount-1 {
			const _ = uint16(chunkBytes/streamCount*maxCodeBits/8 + 1)
			binary.LittleEndian.PutUint16(output[sizesOffset+2*index:], uint16(len(output)-start))
		}
	}
	if len(output) >= len(chunk) {
		return nil
	}
	return output
}

// countSymbols sets leaves, in the order of their symbols.
func (h *huffmanEncoder) countSymbols(chunk []byte) {
	histograms := &h.histograms
	var union uint32
	for ; len(chunk) >= 4; chunk = chunk[4:] {
		union |= binary.LittleEndian.Uint32(chunk)
		histograms[0][chunk[0]]++
		histograms[1][chunk[1]]++
		histograms[2][chunk[2]]++
		histograms[3][chunk[3]]++
	}
	for _, symbol := range chunk {
		union |= uint32(symbol)
		histograms[0][symbol]++
	}
	h.leaves = h.leaves[:0]
	for symbol := range 1 + (union|union>>8|union>>16|union>>24)&math.MaxUint8 {
		count := uint32(histograms[0][symbol]) + uint32(histograms[1][symbol]) +
			uint32(histograms[2][symbol]) + uint32(histograms[3][symbol])
		if count > 0 {
			h.leaves = append(h.leaves, count<<8|symbol)
		}
	}
	clear(histograms[:])
}

// assignLengths builds the Huffman tree of the sorted leaves, with counts of at least minCount, and returns its depth.
func (h *huffmanEncoder) assignLengths(minCount uint32) (maxLength uint8) {
	// The leaves come first. Inner nodes arise in the order of their counts, so the two parts are both sorted queues.
	var counts [2*maxDirectSymbol + 1]uint32
	var parents [len(counts)]uint16
	var depths [len(counts)]uint8
	leafCount := len(h.leaves)
	for index, leaf := range h.leaves {
		counts[index] = max(leaf>>8, minCount)
	}
	root, nextLeaf, nextInner := 2*leafCount-2, 0, leafCount
	for node := leafCount; node <= root; node++ {
		for range 2 {
			child := nextInner
			if nextLeaf < leafCount && (nextInner == node || counts[nextLeaf] <= counts[nextInner]) {
				child, nextLeaf = nextLeaf, nextLeaf+1
			} else {
				nextInner++
			}
			counts[node], parents[child] = counts[node]+counts[child], uint16(node)
		}
	}
	for node := root - 1; node >= 0; node-- {
		depths[node] = depths[parents[node]] + 1
	}
	for index, leaf := range h.leaves {
		h.lengths[byte(leaf)], maxLength = depths[index], max(maxLength, depths[index])
	}
	return maxLength
}

// assignCodes numbers the longest codes first, and those of one length by their symbols.
func (h *huffmanEncoder) assignCodes(lastSymbol int, maxLength uint8) {
	var counts, nextCodes [maxCodeBits + 1]uint16
	for _, leaf := range h.leaves {
		counts[h.lengths[byte(leaf)]]++
	}
	for length := maxLength; length > 1; length-- {
		nextCodes[length-1] = (nextCodes[length] + counts[length]) / 2
	}
	for symbol, length := range h.lengths[:lastSymbol+1] {
		if length > 0 {
			h.codes[symbol] = nextCodes[length]
			nextCodes[length]++
		}
	}
}

// appendTable omits the weight of lastSymbol, which follows from the others.
func (h *huffmanEncoder) appendTable(output []byte, lastSymbol int, maxLength uint8) []byte {
	getWeight := func(symbol int) byte {
		if h.lengths[symbol] == 0 || symbol == lastSymbol {
			return 0
		}
		return maxLength + 1 - h.lengths[symbol]
	}
	output = append(output, byte(directTableFlag+lastSymbol-1))
	for symbol := 0; symbol < lastSymbol; symbol += 2 {
		output = append(output, getWeight(symbol)<<4|getWeight(symbol+1))
	}
	return output
}

// appendStream appends the codes of segment from last to first, and then a set bit. output must have the capacity.
func (h *huffmanEncoder) appendStream(output, segment []byte) []byte {
	// The codes of groupSize symbols and the bits of a partial byte fit a word.
	const groupSize = 5
	size, buffer := uint64(len(output)), output[:cap(output)]
	var word, bitCount uint64
	addSymbol := func(symbol byte) {
		word |= uint64(h.codes[symbol]) << (bitCount & 63)
		bitCount += uint64(h.lengths[symbol])
	}
	for ; len(segment) >= groupSize; segment = segment[:len(segment)-groupSize] {
		group := (*[groupSize]byte)(segment[len(segment)-groupSize:])
		addSymbol(group[4])
		addSymbol(group[3])
		addSymbol(group[2])
		addSymbol(group[1])
		addSymbol(group[0])
		binary.LittleEndian.PutUint64(buffer[size:size+wordBytes:size+wordBytes], word)
		word, size, bitCount = word>>(bitCount&56), size+bitCount/8, bitCount%8
	}
	for _, symbol := range slices.Backward(segment) {
		addSymbol(symbol)
	}
	binary.LittleEndian.PutUint64(buffer[size:], word|1<<bitCount)
	return buffer[:size+bitCount/8+1]
}
