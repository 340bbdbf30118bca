package compact

import (
	"math/rand/v2"
	"testing"
)

func TestPrefetcherBoundsItsQueue(t *testing.T) {
	var prefetcher Prefetcher
	lines := make([][cacheLineBytes]byte, 3*maxQueuedAddresses)
	for _, lineCount := range []int{0, 1, maxQueuedAddresses - 1, len(lines)} {
		for index := range lineCount {
			Prefetch(&prefetcher, &lines[index])
		}
		if actual, expected := len(prefetcher.getUnissued()), min(lineCount, maxQueuedAddresses); actual != expected {
			t.Errorf("line_count=%d left %d addresses, expected %d", lineCount, actual, expected)
		}
		prefetcher.FlushPart(1)
		PrefetchRange(&prefetcher, lines, 0, lineCount)
		prefetcher.Flush()
	}
}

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
			if slotCount := len(index.shards[number].buckets); slotCount != slotCounts[number] {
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
