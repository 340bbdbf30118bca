package compact_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestBucketIndexFindsExactlyThePresentElements(t *testing.T) {
	const elementCount = 1500
	for name, getHash := range map[string]func(int32) uint64{
		"distinct hashes": func(element int32) uint64 { return compact.HashPair(uint64(element), 0) },
		"few hashes":      func(element int32) uint64 { return compact.HashPair(uint64(element%40), 0) },
		// More elements pass the last bucket than its overflow count can hold, and wrap around.
		"one bucket": func(element int32) uint64 { return uint64(element%3)<<25 | 1<<25 - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			var index compact.BucketIndex
			random, present := rand.New(rand.NewPCG(5, 6)), map[uint64][]int32{}
			for step := range 20_000 {
				element := random.Int32N(elementCount)
				hash := getHash(element)
				// The index fills and drains in turn. It ignores the removal of an absent element.
				switch position, isPresent := slices.BinarySearch(present[hash], element); {
				case step/5000%2 == 0 && !isPresent:
					index.Insert(hash, element)
					present[hash] = slices.Insert(present[hash], position, element)
				case step/5000%2 == 1 || random.IntN(4) == 0:
					index.Remove(hash, element)
					present[hash] = slices.DeleteFunc(present[hash], func(other int32) bool { return other == element })
				}
				hash = getHash(random.Int32N(elementCount))
				if actual := slices.Sorted(index.Find(hash)); !slices.Equal(actual, present[hash]) {
					t.Fatalf("step=%d: Find(%#x) returned %v, expected %v", step, hash, actual, present[hash])
				}
			}
			for hash, elements := range present {
				for _, element := range elements {
					index.Remove(hash, element)
				}
			}
			if !index.IsEmpty() {
				t.Error("IsEmpty() = false after the removal of every element")
			}
		})
	}
}
