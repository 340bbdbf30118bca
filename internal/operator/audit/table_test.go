package audit

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestTableAgreesWithAMap(t *testing.T) {
	// Keys at both ends of the range collide, and their probes wrap around.
	keys := rapid.OneOf(rapid.Uint64Range(1, 20), rapid.Uint64Range(math.MaxUint64-20, math.MaxUint64),
		rapid.Uint64Min(1))
	rapid.Check(t, func(t *rapid.T) {
		var actual table[int]
		expected := map[fingerprint]int{}
		for step := range 300 {
			if key := fingerprint(keys.Draw(t, "key")); rapid.Bool().Draw(t, "is_removal") {
				actual.removeKey(key)
				delete(expected, key)
			} else {
				actual.putValue(key, step)
				expected[key] = step
			}
			for key, expectedValue := range expected {
				if value, found := actual.getValue(key); !found || value != expectedValue ||
					actual.count != len(expected) {
					t.Fatalf("key=%d has value=%d found=%t among count=%d, expected %d among %d",
						key, value, found, actual.count, expectedValue, len(expected))
				}
			}
		}
	})
}
