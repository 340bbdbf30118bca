package history

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	// filterBitsPerKey gives about 0.1% false positives, so that a miss over
	// twenty tables reads a block 2% of the time.
	filterBitsPerKey = 16
	// filterBlockWords makes a block one cache line.
	filterBlockWords = 8
)

// filter is a split-block Bloom filter: a key sets one bit in each word of one block.
type filter []uint64

// probe holds the hashes of a key, which are the same for every filter.
type probe struct {
	blockHash, bitHash uint64
}

func newProbe(key []byte) probe {
	hash := xxhash.Sum64(key)
	// The high bits of hash select the block. The multiplication by an odd
	// constant spreads the others over the 48 bits that select the bits.
	return probe{blockHash: hash, bitHash: (hash * 0x9e3779b97f4a7c15) >> 16}
}

func newFilter(keyCount int) filter {
	return newSizedFilter(keyCount * filterBitsPerKey)
}

func newSizedFilter(bitCount int) filter {
	return make(filter, (bitCount/(64*filterBlockWords)+1)*filterBlockWords)
}

func (f filter) getBlock(key probe) *[filterBlockWords]uint64 {
	blockIndex, _ := bits.Mul64(key.blockHash, uint64(len(f)/filterBlockWords))
	return (*[filterBlockWords]uint64)(f[blockIndex*filterBlockWords:])
}

func (f filter) addKey(key probe) {
	block, hash := f.getBlock(key), key.bitHash
	for wordIndex := range block {
		block[wordIndex] |= 1 << (hash & 63)
		hash >>= 6
	}
}

// testFirstWords returns 0 if the first three words of the block rule out key, and 1 otherwise.
func (f filter) testFirstWords(key probe) uint64 {
	block, hash := f.getBlock(key), key.bitHash
	return block[0] >> (hash & 63) & (block[1] >> (hash >> 6 & 63)) & (block[2] >> (hash >> 12 & 63)) & 1
}

// mayContain has no branch on the block's words, so that the cache misses of
// consecutive filters overlap.
func (f filter) mayContain(key probe) bool {
	block, hash := f.getBlock(key), key.bitHash
	return block[0]>>(hash&63)&(block[1]>>(hash>>6&63))&(block[2]>>(hash>>12&63))&(block[3]>>(hash>>18&63))&
		(block[4]>>(hash>>24&63))&(block[5]>>(hash>>30&63))&(block[6]>>(hash>>36&63))&(block[7]>>(hash>>42&63))&1 != 0
}
