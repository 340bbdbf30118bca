package swap_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
)

func TestValidateIDChecksEveryByte(t *testing.T) {
	for length := 1; length <= 13; length++ {
		for position := range length {
			for symbol := range 256 {
				id := []byte("~ ~ ~ ~ ~ ~ ~")[:length]
				id[position] = byte(symbol)
				isExpectedValid := symbol >= ' ' && symbol <= '~'
				if err := swap.ValidateID("id", string(id)); (err == nil) != isExpectedValid {
					t.Fatalf("id=%q has error=%v, expected is_valid=%t", id, err, isExpectedValid)
				}
			}
		}
	}
}
