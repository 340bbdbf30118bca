package compact

import (
	"math/rand/v2"
	"testing"
)

func TestShardsGrowAtDifferentSizes(t *testing.T) {
	const stepCount, insertionsPerStep = 64, 4096
	random := rand.New(rand.NewPCG(1, 2))
	var index ShardedIndex
	var slotCounts [shardCount]int
	for step := range 2 * stepCount {
		for range insertionsPerStep {
			index.Insert(random.Uint64(), 0)
		}
		grownCount := 0
		for number := range index.shards {
			if slotCount := len(index.shards[number].slots); slotCount != slotCounts[number] {
				slotCounts[number], grownCount = slotCount, grownCount+1
			}
		}
		// Each of these steps adds at most 1/64 to the table.
		if step >= stepCount && grownCount > shardCount/8 {
			t.Fatalf("step=%d has grown_count=%d shards, expected at most %d", step, grownCount, shardCount/8)
		}
	}
	if first, last := selectShard(0), selectShard(1<<64-1); first != 0 || last != shardCount-1 {
		t.Errorf("the hashes select shards %d to %d, expected 0 to %d", first, last, shardCount-1)
	}
}
