package compact_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestMapAgreesWithBuiltInMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 0)), map[uint64]int{}
	actual := compact.Map[int]{}
	for step := 1; step < 200_000; step++ {
		key := 1 + random.Uint64N(5000)
		value := actual.Find(key)
		if (value == nil) != (expected[key] == 0) || value != nil && *value != expected[key] {
			t.Fatalf("Find(%d) = %v at step=%d, expected %d", key, value, step, expected[key])
		}
		if expected[key] != 0 && random.IntN(2) == 0 {
			actual.Remove(key)
			delete(expected, key)
		} else {
			*actual.Insert(key), expected[key] = step, step
		}
	}
	if actual.GetCount() != len(expected) {
		t.Errorf("GetCount() = %d, expected %d", actual.GetCount(), len(expected))
	}
}

func TestClearedMapHasNoKey(t *testing.T) {
	var table compact.Map[int]
	for key := uint64(1); key <= 1000; key++ {
		*table.Insert(key) = 1
	}
	table.Clear()
	if count := table.GetCount(); count != 0 || table.Find(5) != nil || *table.Insert(6) != 0 {
		t.Errorf("key_count=%d after Clear, expected 0, no key, and a zero value for a new one", count)
	}
}

func TestHashFilterPassesItsHashesAndFewOthers(t *testing.T) {
	var filter compact.HashFilter
	random, added := rand.New(rand.NewPCG(1, 2)), make([]uint64, 1000)
	for index := range added {
		added[index] = random.Uint64()
		filter.Add(added[index])
	}
	for _, hash := range added {
		if !filter.MayContain(hash) {
			t.Fatalf("MayContain(%x) is false after Add", hash)
		}
	}
	passedCount := 0
	for range 1_000_000 {
		if filter.MayContain(random.Uint64()) {
			passedCount++
		}
	}
	if filter.Clear(); passedCount > 200 || filter.MayContain(added[0]) {
		t.Errorf("passed_count=%d of a million other hashes, expected at most 200, and none after Clear", passedCount)
	}
}
