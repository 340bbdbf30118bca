package compact_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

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
