package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The codecs handle varints and short texts as whole words, because a branch on their sizes is unpredictable. Their
// buffers therefore have slackBytes after the data, and no result depends on those.
const (
	wordBytes  = 8
	pairBytes  = 2 * wordBytes
	slackBytes = 2 * len(window{})

	continuationBits = 0x8080808080808080
)

// window is a part of a buffer in which an offset of one byte needs no bounds check.
type window [256 + 2*pairBytes]byte

// wordPair is the unit in which short texts are compared and copied.
type wordPair [pairBytes]byte

// span locates bytes in the buffer of a block.
type span struct{ start, size int }

func getWindow(data []byte, offset int) *window {
	return (*window)(data[offset : offset+len(window{})])
}

func getPair(data []byte, offset int) *wordPair { return (*wordPair)(data[offset : offset+pairBytes]) }

func (w *window) loadWord(offset uint8) uint64 { return binary.LittleEndian.Uint64(w[offset:]) }

func (p *wordPair) loadWords() (low, high uint64) {
	return binary.LittleEndian.Uint64(p[:]), binary.LittleEndian.Uint64(p[wordBytes:])
}

// pairMasks selects the first bytes of a wordPair, by their number.
var pairMasks = func() (masks [pairBytes + 1][2]uint64) {
	for size := range masks {
		masks[size] = [2]uint64{1<<(8*size) - 1, 1<<(8*max(size-wordBytes, 0)) - 1}
	}
	return masks
}()

// loadPrefix is loadWords with zeros after size bytes.
func (p *wordPair) loadPrefix(size int) (low, high uint64) {
	mask := &pairMasks[min(uint(size), pairBytes)]
	return binary.LittleEndian.Uint64(p[:]) & mask[0], binary.LittleEndian.Uint64(p[wordBytes:]) & mask[1]
}

// getPrefixSize returns the number of leading bytes that two texts in data share.
func getPrefixSize(data []byte, left, right span) (size int) {
	for limit := min(left.size, right.size); ; size += pairBytes {
		leftLow, leftHigh := getPair(data, left.start+size).loadWords()
		rightLow, rightHigh := getPair(data, right.start+size).loadWords()
		lowCount := bits.TrailingZeros64(leftLow ^ rightLow)
		equalCount := (lowCount + lowCount>>6*bits.TrailingZeros64(leftHigh^rightHigh)) >> 3
		if size+pairBytes >= limit || equalCount < pairBytes {
			return min(size+equalCount, limit)
		}
	}
}

// minVarints has the least value of each size of a shortest varint, by the lastIndex of decodeVarint.
var minVarints = [wordBytes + 1]uint64{0, 1 << 7, 1 << 14, 1 << 21, 1 << 28, 1 << 35, 1 << 42, 1 << 49, math.MaxUint64}

// decodeVarint returns the varint that starts word, and the index of its last byte. If it is padded or longer than word,
// value is less than minVarints[lastIndex].
func decodeVarint(word uint64) (value uint64, lastIndex int) {
	lastBits := ^word & continuationBits
	word &= (lastBits - 1) &^ continuationBits
	word -= word & 0x7f007f007f007f00 >> 1
	word -= word & 0x3fff00003fff0000 >> 2 * 3
	return word&0x0fffffff | word>>32<<28, bits.TrailingZeros64(lastBits) >> 3
}

// encodeVarint is the inverse of decodeVarint for a value of at most maxShortBits.
func encodeVarint(value uint64) (word uint64, lastIndex int) {
	// The product is a division by 7.
	lastIndex = (bits.Len64(value|1) - 1) * 37 >> 8
	value = value&0x0fffffff | value>>28<<32
	value += value & 0x0fffc0000fffc000 * 3
	value += value & 0x3f803f803f803f80
	return value | continuationBits&(1<<(8*lastIndex&63)-1), lastIndex
}

// copyHash is an assignment without a call of memmove.
func copyHash(target, source *hash) {
	*(*wordPair)(target[:]), *(*wordPair)(target[pairBytes:]) = wordPair(source[:]), wordPair(source[pairBytes:])
}

// isEqualHash is a comparison without a call of memequal.
func isEqualHash(left, right *hash) bool {
	return wordPair(left[:]) == wordPair(right[:]) && wordPair(left[pairBytes:]) == wordPair(right[pairBytes:])
}
