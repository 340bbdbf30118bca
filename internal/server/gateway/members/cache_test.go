package members

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkMemberCacheLookup measures what the registry adds to one post between known members.
func BenchmarkMemberCacheLookup(b *testing.B) {
	const memberCount = 400_000
	var cache Cache
	for index := range memberCount {
		cache.addNames(0, fmt.Sprint("firm-", index))
	}
	// Requests carry their own copies of the names.
	names := make([]string, 1<<20)
	for index := range names {
		names[index] = fmt.Sprint("firm-", rand.N(memberCount))
	}
	for index := 0; b.Loop(); index = (index + 2) % len(names) {
		if !cache.HasNames(names[index], names[index+1]) {
			b.Fatalf("names %q are not cached", names[index:index+2])
		}
	}
}

func TestRemovalOutranksEarlierReadsOfTheRegistry(t *testing.T) {
	var cache, earlierRead Cache
	expectCached := func(step string, expected bool) {
		t.Helper()
		if actual := cache.HasNames("acme"); actual != expected {
			t.Errorf("after %s, hasNames = %t, expected %t", step, actual, expected)
		}
	}
	cache.addNames(1, "acme")
	cache.AddRemoval("acme", 2)
	expectCached("the removal", false)
	cache.addNames(1, "acme")
	expectCached("a delayed look-up", false)
	earlierRead.addNames(0, "acme")
	cache.replaceNames(1, &earlierRead)
	expectCached("a delayed read of all members", false)
	cache.addNames(2, "acme")
	cache.AddRemoval("acme", 2)
	expectCached("the name was added again", true)
}
