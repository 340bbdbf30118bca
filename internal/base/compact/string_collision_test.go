package compact

import "testing"

func TestStringSetDistinguishesEqualHashes(t *testing.T) {
	const other, value = "another long name", "a name that is hashed"
	var set StringSet
	set.AddString(other)
	// A collision of 64 bits cannot be found by search, so other also gets a slot with the key of value.
	key := buildStringKey(value)
	set.fillSlot(stringSlot{head: key.head, tail: key.tail, number: 1})
	requireNumber := func(expected int32) {
		t.Helper()
		numbers := make([]int32, 1)
		set.FindStrings(&Prefetcher{}, []string{value}, numbers)
		if actual := set.FindString(value); actual != expected || numbers[0] != expected {
			t.Fatalf("FindString has number=%d and FindStrings has number=%d, expected %d",
				actual, numbers[0], expected)
		}
	}
	requireNumber(None)
	set.AddString(value)
	requireNumber(1)
}
