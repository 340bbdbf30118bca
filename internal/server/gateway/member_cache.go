package gateway

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberCache holds names that are known to be members. Membership never ends,
// so an entry never becomes stale; a miss says nothing.
//
// It stores 64-bit hashes with a secret seed, which takes a third of the memory
// accesses of comparing names. With the maximum of members, another name is a
// hit with probability 3e-13. See journal/member-registry.md.
type memberCache struct {
	mutex  sync.RWMutex
	hashes compact.Map[struct{}]
}

// hashName is never 0, as compact.Map requires.
func hashName(name string) uint64 { return max(compact.HashString(name), 1) }

func (c *memberCache) addNames(names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range names {
		c.hashes.Insert(hashName(name))
	}
}

// prefetchPosts loads the entries of the parties of the posts among writes, so that their cache misses overlap.
func (c *memberCache) prefetchPosts(prefetcher *compact.Prefetcher, writes []*pb.Write) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, write := range writes {
		c.hashes.Prefetch(prefetcher, hashName(write.GetPost().GetDebtor()))
		c.hashes.Prefetch(prefetcher, hashName(write.GetPost().GetCreditor()))
	}
	prefetcher.Flush()
}

// hasNames reports whether each of names is cached or empty.
func (c *memberCache) hasNames(names ...string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, name := range names {
		if name != "" && c.hashes.Find(hashName(name)) == nil {
			return false
		}
	}
	return true
}
