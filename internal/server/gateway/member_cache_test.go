package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkMemberCacheLookup measures what the registry adds to one post between known members.
func BenchmarkMemberCacheLookup(b *testing.B) {
	const memberCount = 400_000
	var cache memberCache
	for index := range memberCount {
		cache.addNames(0, fmt.Sprint("firm-", index))
	}
	// Requests carry their own copies of the names.
	names := make([]string, 1<<20)
	for index := range names {
		names[index] = fmt.Sprint("firm-", rand.N(memberCount))
	}
	for index := 0; b.Loop(); index = (index + 2) % len(names) {
		if !cache.hasNames(names[index], names[index+1]) {
			b.Fatalf("names %q are not cached", names[index:index+2])
		}
	}
}
