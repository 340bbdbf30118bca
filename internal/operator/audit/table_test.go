package audit

import (
	"math"
	"strconv"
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

func TestLargeTableDoublesItsPartsAtDifferentCounts(t *testing.T) {
	const keyCount, stepCount = 400_000, 100
	var actual largeTable[int]
	getKey := func(index int) fingerprint { return hashText(strconv.Itoa(index)) }
	previousSlotCount := 0
	for index := range keyCount {
		actual.putValue(getKey(index), index)
		if index%(keyCount/stepCount) != 0 {
			continue
		}
		slotCount := 0
		for _, part := range actual.parts {
			slotCount += len(part.slots)
		}
		if index > keyCount/4 && 4*slotCount > 5*previousSlotCount {
			t.Fatalf("slotCount=%d at index=%d, expected under 25%% above %d", slotCount, index, previousSlotCount)
		}
		previousSlotCount = slotCount
	}
	for index := 0; index < 2*keyCount; index += 2 {
		actual.removeKey(getKey(index))
	}
	visitedCount := 0
	for key, value := range actual.iterateEntries() {
		if stored, _ := actual.getValue(key); key != getKey(stored) || stored != *value || stored%2 == 0 {
			t.Fatalf("key=%d has value=%d, expected its own odd index", key, stored)
		}
		visitedCount++
	}
	if visitedCount != keyCount/2 || actual.count != keyCount/2 {
		t.Errorf("visitedCount=%d and count=%d, expected %d", visitedCount, actual.count, keyCount/2)
	}
}
