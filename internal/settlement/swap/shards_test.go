package swap_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
)

func TestAddedShardsExtendEachPathAndShareTheLoad(t *testing.T) {
	const idCount, initialCount, finalCount = 60_000, 2, 6
	admittedCounts := map[int]int{}
	for index := range idCount {
		id := fmt.Sprint("cycle-", index)
		previous := []int{swap.GetShard(id, initialCount)}
		for count := initialCount; count <= finalCount; count++ {
			visited := swap.Shards{Count: count, AddedCount: count - initialCount}.ListVisited(id, nil)
			if !slices.Equal(visited, previous) && !slices.Equal(visited, append(previous, count)) {
				t.Fatalf("%s visits %v of %d shards, expected %v and at most the added one",
					id, visited, count, previous)
			}
			previous = visited
		}
		admittedCounts[swap.Shards{Count: finalCount, AddedCount: finalCount - initialCount}.GetLast(id)]++
	}
	for shard := 1; shard <= finalCount; shard++ {
		actual, expected := admittedCounts[shard], idCount/finalCount
		if actual < expected*95/100 || actual > expected*105/100 {
			t.Errorf("shard %d admits %d IDs, expected %d within 5%%", shard, actual, expected)
		}
	}
}
