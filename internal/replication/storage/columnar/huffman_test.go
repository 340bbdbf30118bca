package columnar

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/huff0"
)

func TestHuffmanChunksAreDecodedByTheLibrary(t *testing.T) {
	t.Parallel()
	random, encoder := rand.New(rand.NewPCG(1, 2)), new(huffmanEncoder)
	for _, size := range []int{minHuffmanBytes, 65, 66, 67, 1000, 9001, chunkBytes - 1, chunkBytes} {
		for _, lastSymbol := range []int{1, 2, 30, maxDirectSymbol - 1, maxDirectSymbol, maxDirectSymbol + 1, 255} {
			// With the last scale, an unlimited code would exceed maxCodeBits.
			for _, scale := range []float64{1000, 20, 0.1, 1.5} {
				chunk := make([]byte, size)
				for index := range chunk {
					chunk[index] = byte(int(random.ExpFloat64()*scale) % (lastSymbol + 1))
				}
				chunk[0], chunk[1] = 0, byte(lastSymbol)
				stored, actual := appendChunk(nil, chunk, encoder), make([]byte, size)
				if parseChunk(stored, 0, actual, new(huff0.Scratch)) != len(stored) || !bytes.Equal(actual, chunk) {
					t.Fatalf("size=%d, last_symbol=%d and scale=%g were not restored", size, lastSymbol, scale)
				}
				reference, _, err := huff0.Compress4X(chunk, nil)
				if maxSize := len(reference) + len(reference)/50 + lastSymbol/2 + 8; err == nil && len(stored) > maxSize {
					t.Errorf("size=%d, last_symbol=%d and scale=%g took stored_bytes=%d, expected at most %d",
						size, lastSymbol, scale, len(stored), maxSize)
				}
			}
		}
	}
}
