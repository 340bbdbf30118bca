package journal

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for bitCount := range 65 {
		limit := uint64(1)<<bitCount - 1
		for _, value := range []uint64{limit, limit + 1, random.Uint64() & limit} {
			for spareBytes := range 12 {
				buffer := append(make([]byte, 0, 1+spareBytes), 0xee)
				expected := binary.AppendVarint(binary.AppendUvarint([]byte{0xee}, value), -int64(value))
				if actual := appendSigned(appendUint(buffer, value), -int64(value)); !bytes.Equal(actual, expected) {
					t.Fatalf("value=%d with spare_bytes=%d gave %x, expected %x", value, spareBytes, actual, expected)
				}
			}
		}
	}
}
